package container

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexTableFindsItsEntriesWhileItGrows(t *testing.T) {
	var table IndexTable
	random, keys, isPresent, migratingCount := rand.New(rand.NewPCG(1, 0)), []uint64{0}, []bool{false}, 0
	readKey := func(index uint32) uint64 { return keys[index] }
	for range 30 * maxEagerBuckets {
		keys, isPresent = append(keys, random.Uint64()), append(isPresent, true)
		last, other := uint32(len(keys)-1), random.Uint32N(uint32(len(keys)-1))
		if found := table.Get(keys[other], readKey); isPresent[other] != (found != 0) || (found != 0 && found != other) {
			t.Fatalf("record %d was found as %d", other, found)
		}
		switch choice := random.IntN(4); {
		case !isPresent[other] || choice > 1:
			table.Insert(keys[last], last, readKey)
		case choice == 1:
			keys[last], keys[other], isPresent[other] = keys[other], keys[last], false
			table.Replace(keys[last], other, last)
		default:
			isPresent[other], isPresent[last] = false, false
			table.Remove(keys[other], other)
		}
		if table.migration != nil {
			migratingCount++
		}
	}
	require.Greater(t, migratingCount, 4*maxEagerBuckets)
}

func TestIndexTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var table IndexTable
	expected, keys := map[uint64]uint32{}, []uint64{0}
	readKey := func(index uint32) uint64 { return keys[index] }
	for index := uint32(1); index < 100_000; index++ {
		key := random.Uint64N(30)<<32 | random.Uint64N(37)
		keys = append(keys, key)
		previous := table.Get(key, readKey)
		require.Equal(t, expected[key], previous)
		switch expected[key] = index; {
		case previous == 0:
			table.Insert(key, index, readKey)
		case random.IntN(4) == 0:
			delete(expected, key)
			table.Remove(key, previous)
		default:
			table.Replace(key, previous, index)
		}
		require.Len(t, expected, int(table.count))
	}
}
