package verdict

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// The run lengths vary, so generations fill up, and the last batches are further apart than a slot can express.
func TestNonceSearchAgreesWithAMap(t *testing.T) {
	const lastBatch = 400 + 2*batchOffsetMask
	random, table := rand.New(rand.NewPCG(1, 0)), nonceTable{}
	expiryBatches := map[[2]uint64]uint64{}
	for batch := uint64(1); batch < lastBatch; batch++ {
		traderCount, maxLifetime := protocol.TraderID(1+batch%100), uint64(6)
		if batch > 400 {
			traderCount, maxLifetime = protocol.TraderID(random.IntN(101)/100), 1000
		}
		run, search := nonceRun{batch: batch}, table.newSearch(batch, protocol.LatestRules)
		for trader := range traderCount {
			for _, nonce := range []uint64{0, 4 * batch, 4*batch + 1, 4*batch + 4, 4*batch + 9, 4*batch + 10, 1 << 62, math.MaxUint64} {
				if random.IntN(3) == 0 {
					continue
				}
				key := [2]uint64{uint64(trader), nonce}
				_, isUsed := search.findVerdict(trader, nonce, &protocol.Hash{})
				require.Equal(t, expiryBatches[key] >= batch, isUsed, "batch %d, trader %d, nonce %d", batch, trader, nonce)
				if lifetime := random.Uint64N(maxLifetime); !isUsed {
					expiryBatches[key] = batch + lifetime
					run.entries = append(run.entries, nonceEntry{trader: trader, lifetime: uint16(lifetime), nonce: nonce})
				}
			}
		}
		table.addRun(run)
	}
}

func TestNewNonceBelowAHighOneSearchesNoRun(t *testing.T) {
	const lifetime, traderCount = 100, 50
	var table nonceTable
	searchedCount := 0
	for batch := uint64(1); batch <= 5*lifetime; batch++ {
		run := nonceRun{batch: batch}
		for trader := range protocol.TraderID(traderCount) {
			searchedCount += len(table.index.appendBatches(nil, trader, batch))
			run.entries = append(run.entries, nonceEntry{trader: trader, lifetime: lifetime, nonce: batch}, nonceEntry{trader: trader, lifetime: lifetime, nonce: 1<<62 + batch})
		}
		table.addRun(run)
	}
	require.Less(t, searchedCount, 10, "about one in a million lookups finds an equal tag")
	require.LessOrEqual(t, len(table.index.generations), 4)
}

func TestExpiredClientRecordsAreDeleted(t *testing.T) {
	const lifetime = 10
	var order clientOrder
	for batch := uint64(1); batch <= 10*lifetime; batch++ {
		order.addRecord(clientRecord{clientKey{1, uint32(batch)}, batch, batch + lifetime}, batch)
		order.removeExpired(batch, lifetime)
		require.Len(t, sortUnexpiredRecords(order.copyUnexpiredRecords(batch), batch), int(min(batch, lifetime)))
		require.Less(t, len(order.others), 2*lifetime)
	}
}
