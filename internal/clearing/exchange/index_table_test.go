package exchange

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexTableFindsItsEntriesWhileItGrows(t *testing.T) {
	var table indexTable
	random, keys, isPresent, migratingCount := rand.New(rand.NewPCG(1, 0)), []uint64{0}, []bool{false}, 0
	readKey := func(index uint32) uint64 { return keys[index] }
	for range 30 * maxEagerBuckets {
		keys, isPresent = append(keys, random.Uint64()), append(isPresent, true)
		last, other := uint32(len(keys)-1), random.Uint32N(uint32(len(keys)-1))
		if found := table.get(keys[other], readKey); isPresent[other] != (found != 0) || (found != 0 && found != other) {
			t.Fatalf("record %d was found as %d", other, found)
		}
		switch choice := random.IntN(4); {
		case !isPresent[other] || choice > 1:
			table.insert(keys[last], last, readKey)
		case choice == 1:
			keys[last], keys[other], isPresent[other] = keys[other], keys[last], false
			table.replace(keys[last], other, last)
		default:
			isPresent[other], isPresent[last] = false, false
			table.remove(keys[other], other)
		}
		if table.migration != nil {
			migratingCount++
		}
	}
	require.Greater(t, migratingCount, 4*maxEagerBuckets)
}
