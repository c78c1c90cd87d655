package patch

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
)

// lists has sections of pieces, each of which is a list of varints.
type lists [][][]uint64

func (l lists) produce(write func(section int, piece []byte)) {
	for section, pieces := range l {
		for _, values := range pieces {
			var piece []byte
			for _, value := range values {
				piece = binary.AppendUvarint(piece, value)
			}
			write(section, piece)
		}
	}
}

func drawValues(random *rand.Rand, count int) []uint64 {
	values := make([]uint64, count)
	for i := range values {
		values[i] = 1<<28 + random.Uint64N(1<<40)
	}
	return values
}

func requireRoundTrip(t *testing.T, base *Base, baseContent []byte, content lists) (patchBytes int) {
	encoded := base.Encode(nil, content.produce)
	actual, err := Apply(baseContent, encoded)
	require.NoError(t, err)
	require.True(t, slices.Equal(new(Base).Reset(content.produce), actual))
	return len(encoded)
}

func TestPatchCostsWhatChanged(t *testing.T) {
	const pieceCount, pieceLength, changeCount, maxBytesPerChange = 1000, 100, 500, 16
	random, content := rand.New(rand.NewPCG(1, 1)), make(lists, 2)
	for section := range content {
		for range pieceCount {
			content[section] = append(content[section], drawValues(random, pieceLength))
		}
	}
	var base Base
	baseContent := base.Reset(content.produce)
	require.Less(t, requireRoundTrip(t, &base, baseContent, content), headerBytes+maxBytesPerChange)

	// A new piece in the first section must not displace those of the second.
	content[0] = append(content[0], drawValues(random, 1))
	for range changeCount {
		content[random.IntN(2)][random.IntN(pieceCount)][random.IntN(pieceLength)] = drawValues(random, 1)[0]
	}
	require.Less(t, requireRoundTrip(t, &base, baseContent, content), changeCount*maxBytesPerChange)
}

func TestPatchCostsWhatWasRemovedAndInserted(t *testing.T) {
	const pieceLength, runLength, changeCount, maxBytesPerChange = 50_000, 3, 300, 40
	random := rand.New(rand.NewPCG(4, 4))
	values := drawValues(random, pieceLength)
	var base Base
	baseContent := base.Reset(lists{{values}}.produce)
	values = append(values[pieceLength/4:], drawValues(random, runLength)...)
	for range changeCount / 2 {
		start := random.IntN(len(values) - runLength)
		values = slices.Delete(values, start, start+runLength)
		values = slices.Insert(values, random.IntN(len(values)), drawValues(random, runLength)...)
	}
	require.Less(t, requireRoundTrip(t, &base, baseContent, lists{{values}}), changeCount*maxBytesPerChange)
}

func TestAnyContentRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	drawContent := func() lists {
		content := make(lists, random.IntN(4))
		for section := range content {
			for range random.IntN(4) {
				values := make([]uint64, random.IntN(60<<random.IntN(6)))
				for i := range values {
					values[i] = uint64(random.IntN(8) / 7 * random.IntN(300))
				}
				content[section] = append(content[section], values)
			}
		}
		return content
	}
	var base Base
	for range 2000 {
		requireRoundTrip(t, &base, base.Reset(drawContent().produce), drawContent())
	}
}

func FuzzApply(f *testing.F) {
	values := drawValues(rand.New(rand.NewPCG(3, 3)), 8)
	var base Base
	baseContent := base.Reset(lists{{values}}.produce)
	values[4] = 1 << 30
	encoded := base.Encode(nil, lists{{values}, {{7}}}.produce)
	fixture.CheckBytes(f, "patch", encoded)
	_, err := Apply(baseContent[1:], encoded)
	require.ErrorIs(f, err, ErrOtherBase)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Apply(baseContent, data); err == nil && len(data) > headerBytes {
			_, err = Apply(baseContent, data[:len(data)-1])
			require.Error(t, err, "a truncated patch was accepted")
		}
	})
}
