package archive

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newUnreadableHarness archives two segments. Reads of the first store's objects whose names end with suffix then fail.
func newUnreadableHarness(t *testing.T, suffix string) *harness {
	h := newHarness(t, 0)
	h.settleBatches(20)
	h.stores[0].OnRead = func(name string) error {
		if strings.HasSuffix(name, suffix) {
			return storage.ErrUnavailable
		}
		return nil
	}
	return h
}

func newSecondChainHarness(t *testing.T) *harness {
	h, genesis := newHarness(t, 0), protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = testSegmentBatches / 2
	h.Generator = ledgertest.NewGenerator(t, genesis, 2)
	h.settleBatches(36)
	return h
}

func (h *harness) checkChain() error {
	return CheckChain(h.Network, &objectstore.Group{Stores: h.policy.Stores, IsSequential: true}, 16)
}

func TestUploadPassesAnUnreadableSegment(t *testing.T) {
	h := newUnreadableHarness(t, "0000/000000000009.segment")
	h.settleBatches(16)
	require.EqualValues(t, 32, h.archiver.Status().ArchivedBatch)
}

func TestChainCheckPassesAnUnreadableSegment(t *testing.T) {
	require.NoError(t, newUnreadableHarness(t, "0000/000000000009.segment").checkChain())
}

func TestUnreadableSegmentHidesNoSecondChain(t *testing.T) {
	first, second := newUnreadableHarness(t, "0000/000000000009.segment"), newSecondChainHarness(t)
	config := Config{Network: second.Network, History: second.history}
	require.ErrorIs(t, config.checkPredecessor(first.stores[0], findSegment(second.Network, 0, 17)), objectstore.ErrConflict)
	readers := []*Reader{newStoreReader(first.Network, first.stores[0]), newStoreReader(first.Network, second.stores[0])}
	require.ErrorContains(t, checkBoundary(readers, 16, 16), "but the archive also has")
}

func TestUploadPassesUnreadableSegmentsOfEveryShard(t *testing.T) {
	h := newUnreadableHarness(t, "000000000009.segment")
	h.settleBatches(16)
	require.EqualValues(t, 32, h.archiver.Status().ArchivedBatch)
}

func TestChainCheckPassesUnreadableSegmentsOfEveryShard(t *testing.T) {
	h := newUnreadableHarness(t, "000000000009.segment")
	require.NoError(t, h.checkChain())
	h.stores[1].OnRead = h.stores[0].OnRead
	require.ErrorIs(t, h.checkChain(), storage.ErrUnavailable, "no store has supplied the segment")
}

func TestAnotherStoreShowsASecondChainBehindUnreadableSegments(t *testing.T) {
	first, second := newUnreadableHarness(t, "000000000009.segment"), newSecondChainHarness(t)
	config := Config{Policy: first.policy, Network: second.Network, History: second.history}
	require.ErrorIs(t, config.checkPredecessor(first.stores[0], findSegment(second.Network, 0, 17)), objectstore.ErrConflict)
}

func TestUploadPassesASegmentThatIsUnreadableInEveryStore(t *testing.T) {
	h := newUnreadableHarness(t, "000000000009.segment")
	h.stores[1].OnRead = h.stores[0].OnRead
	h.settleBatches(16)
	require.EqualValues(t, 32, h.archiver.Status().ArchivedBatch)
}

func TestChainCheckFindsASecondChainAfterALostSegment(t *testing.T) {
	first, second := newHarness(t, 0), newSecondChainHarness(t)
	first.settleBatches(20)
	store := first.stores[0]
	for _, shard := range testShards {
		store.Remove(findSegment(first.Network, shard, 9).formatName())
		name := findSegment(first.Network, shard, 17).formatName()
		content, err := second.stores[0].Get(name)
		require.NoError(t, err)
		require.NoError(t, store.Put(name, content))
	}
	err := CheckChain(first.Network, &objectstore.Group{Stores: []objectstore.Store{store}, IsSequential: true}, 24)
	knownissue.ExpectFailure(t, 971, func(t testing.TB) { require.Error(t, err) })
}
