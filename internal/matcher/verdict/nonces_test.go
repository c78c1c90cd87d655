package verdict

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestNonceSearchAgreesWithAMap(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), nonceTable{}
	expiryBatches := map[[2]uint64]uint64{}
	for batch := uint64(1); batch < 400; batch++ {
		var entries []nonceEntry
		search := table.newSearch(protocol.LatestRules)
		for trader := range protocol.TraderID(4) {
			for _, nonce := range []uint64{0, 4 * batch, 4*batch + 1, 4*batch + 4, 4*batch + 9, 4*batch + 10, 1 << 62, math.MaxUint64} {
				if random.IntN(3) == 0 || nonce >= 1<<62 && random.IntN(30) > 0 {
					continue
				}
				key := [2]uint64{uint64(trader), nonce}
				_, isUsed := search.find(trader, nonce, &protocol.Hash{}, batch)
				require.Equal(t, expiryBatches[key] >= batch, isUsed, "batch %d, trader %d, nonce %d", batch, trader, nonce)
				if lifetime := random.Uint64N(6); !isUsed {
					expiryBatches[key] = batch + lifetime
					entries = append(entries, nonceEntry{trader: trader, lifetime: uint16(lifetime), nonce: nonce})
				}
			}
		}
		table.add(batch, entries)
	}
}

func TestExpiredHighNonceNoLongerCausesSearches(t *testing.T) {
	const lifetime = 5
	var table nonceTable
	table.add(1, []nonceEntry{{lifetime: lifetime, nonce: 1 << 62}})
	for batch := uint64(2); batch <= 3*lifetime; batch++ {
		table.add(batch, []nonceEntry{{lifetime: lifetime, nonce: batch}})
	}
	require.EqualValues(t, 3*lifetime, table.getHighestNonce(0))
}

func TestSearchFindsEachTraderOfSparseAndDenseRuns(t *testing.T) {
	const traderCount, nonce = 300, 7
	for _, stride := range []protocol.TraderID{1, 3, 64, traderCount} {
		var entries []nonceEntry
		for trader := protocol.TraderID(0); trader < traderCount; trader += stride {
			for offset := range uint64(1 + trader%5) {
				entries = append(entries, nonceEntry{trader: trader, code: protocol.VerdictAdmitted, lifetime: 9, nonce: nonce + offset})
			}
		}
		var table nonceTable
		table.add(1, []nonceEntry{{trader: traderCount, code: protocol.VerdictAdmitted, lifetime: 9, nonce: nonce}})
		table.add(2, entries)
		for trader := range protocol.TraderID(traderCount + 1) {
			search := table.newSearch(protocol.Rules3)
			_, isUsed := search.find(trader, nonce, &protocol.Hash{}, 3)
			require.Equal(t, trader%stride == 0 || trader == traderCount, isUsed, "trader %d, stride %d", trader, stride)
		}
	}
}
