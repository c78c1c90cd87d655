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
	first, second := newUnreadableHarness(t, "0000/000000000009.segment"), newHarness(t, 0)
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = testSegmentBatches / 2
	second.Generator = ledgertest.NewGenerator(t, genesis, 2)
	second.settleBatches(20)
	config := Config{Network: second.Network, History: second.history}
	require.ErrorIs(t, config.checkPredecessor(first.stores[0], findSegment(second.Network, 0, 17)), objectstore.ErrConflict)
	readers := []*Reader{newStoreReader(first.Network, first.stores[0]), newStoreReader(first.Network, second.stores[0])}
	require.ErrorContains(t, checkBoundary(readers, 16, 16), "but the archive also has")
}

func TestUploadPassesUnreadableSegmentsOfEveryShard(t *testing.T) {
	h := newUnreadableHarness(t, "000000000009.segment")
	h.settleBatches(16)
	knownissue.ExpectFailure(t, 986, func(t testing.TB) { require.EqualValues(t, 32, h.archiver.Status().ArchivedBatch) })
}

func TestChainCheckPassesUnreadableSegmentsOfEveryShard(t *testing.T) {
	h := newUnreadableHarness(t, "000000000009.segment")
	knownissue.ExpectFailure(t, 987, func(t testing.TB) { require.NoError(t, h.checkChain()) })
}
