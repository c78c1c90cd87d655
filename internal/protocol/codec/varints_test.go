package codec

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The inputs start at every offset of a page, and are followed by bytes that would continue them.
func TestUvarintsAgreesWithUvarint(t *testing.T) {
	random, buffer := rand.New(rand.NewPCG(1, 0)), make([]byte, 4200)
	validCount := 0
	for _, continuationPercent := range []int{0, 20, 50, 75, 90} {
		for i := range buffer {
			if buffer[i] = []byte{0, 1, 0x7f, byte(random.IntN(0x80))}[min(random.IntN(16), 3)]; random.IntN(100) < continuationPercent {
				buffer[i] |= 0x80
			}
		}
		for trial := range 10 * 4096 {
			data, actual := buffer[trial%4096:][:random.IntN(60)], make([]uint64, random.IntN(10))
			single, bulk, expected := NewDecoder(data), NewDecoder(data), make([]uint64, len(actual))
			for i := range expected {
				expected[i] = single.Uvarint()
			}
			if bulk.Uvarints(actual); !slices.Equal(expected, actual) || single.Offset() != bulk.Offset() || (single.Err() == nil) != (bulk.Err() == nil) {
				t.Fatalf("%x gives %v at offset %d with %v, expected %v at %d with %v", data, actual, bulk.Offset(), bulk.Err(), expected, single.Offset(), single.Err())
			}
			if single.Err() == nil {
				validCount++
			}
		}
	}
	if validCount < 50_000 {
		t.Fatalf("%d inputs are valid, expected at least 50000", validCount)
	}
}

// The capacities are around the one from which the assembly runs, and the bytes after them must stay zero.
func TestAppendUvarintsAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		values, expected := make([]uint64, random.IntN(5)), []byte{1}
		for i := range values {
			power := uint64(1) << random.IntN(64)
			values[i] = []uint64{power, power - 1, random.Uint64() >> random.IntN(64), EncodeZigzag(-int64(power))}[random.IntN(4)]
			expected = binary.AppendUvarint(expected, values[i])
		}
		memory, capacity := make([]byte, 64), max(1, len(values)*binary.MaxVarintLen64+random.IntN(3))
		actual := AppendUvarints(append(memory[:0:capacity], 1), values...)
		if !slices.Equal(expected, actual) || slices.Max(memory[capacity:]) != 0 {
			t.Fatalf("%d give %x in %x, expected %x within %d bytes", values, actual, memory, expected, capacity)
		}
	}
}

func TestEncodeZigzagAgreesWithTheStandardLibrary(t *testing.T) {
	for _, value := range []int64{0, 1, -1, 64, -65, math.MaxInt64, math.MinInt64} {
		if actual, expected := AppendUvarints(nil, EncodeZigzag(value)), binary.AppendVarint(nil, value); !slices.Equal(expected, actual) {
			t.Fatalf("%d gives %x, expected %x", value, actual, expected)
		}
	}
}
