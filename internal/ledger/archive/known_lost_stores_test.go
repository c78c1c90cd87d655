package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

// Uploads and pruning continue after the pruned segments that were lost with every store.
func TestReplacementsOfEveryStoreGetTheLaterSegments(t *testing.T) {
	const lossBatch = 5 * testSegmentBatches
	h := newHarness(t, 1)
	h.settleBatches(lossBatch)
	require.Greater(t, h.history.FirstBatch(), uint64(1))

	h.stores = [2]*memorystore.Store{{}, {}}
	h.policy.Stores = []objectstore.Store{h.stores[0], h.stores[1]}
	h.restart()
	h.settleBatches(5 * testSegmentBatches)
	knownissue.ExpectFailure(t, 3541, func(t testing.TB) {
		for _, store := range h.stores {
			require.Contains(t, store.ListAll(), findSegment(h.Network, 0, lossBatch+1).formatName(), "%+v", h.archiver.Status())
		}
	})
	knownissue.ExpectFailure(t, 3541, func(t testing.TB) {
		require.Greater(t, h.history.FirstBatch(), uint64(lossBatch+1), "the first batch that is not pruned")
	})
}
