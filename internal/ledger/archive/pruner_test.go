package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// wipeDisk continues with a history that lacks every batch so far.
func (h *harness) wipeDisk(retainedBatches uint64) {
	h.disk, h.policy.RetainedBatches = memoryfs.New(), retainedBatches
	h.restart()
	require.NoError(h.t, h.history.StartVolume(uint64(len(h.Entries))+1))
}

// putSealedSegment stores a segment of the entries from read in every store, and returns it.
func (h *harness) putSealedSegment(id segmentID, read func(batch uint64) *ledgerrpc.Entry) []byte {
	content, err := buildSegment(id, func(batch uint64) (*ledgerrpc.Entry, error) { return read(batch), nil })
	require.NoError(h.t, err)
	signer := Config{Network: h.Network, Index: 2, Key: protocoltest.DeriveKey("ledger", 2)}
	signer.writeSeal(id, content)
	for _, store := range h.stores {
		require.NoError(h.t, store.Put(id.formatName(), content))
	}
	return content
}

// putOtherPlansPlaceholders stores what a node archives after it has installed a plan that the network has not.
func (h *harness) putOtherPlansPlaceholders(id segmentID) {
	h.putSealedSegment(id, func(batch uint64) *ledgerrpc.Entry {
		certificate, shardSlices, tree := protocol.Recovery{}.BuildPlaceholder(h.Network, batch)
		return &ledgerrpc.Entry{Certificate: certificate, Slices: ledgerrpc.NewEntry(certificate.Header, shardSlices, tree).Slices}
	})
}

func TestWipedNodeSkipsOnlyVerifiedSegments(t *testing.T) {
	for name, damage := range map[string]func(*harness, segmentID){
		"lost": func(h *harness, id segmentID) {
			h.stores[0].Remove(id.formatName())
			h.stores[1].Remove(id.formatName())
		},
		"not certified": (*harness).putOtherPlansPlaceholders,
	} {
		h := newHarness(t, 0)
		h.settleBatches(60)
		damage(h, findSegment(h.Network, 1, 17))
		h.wipeDisk(10)
		h.settleBatches(5)
		require.Equal(t, []history.Gap{{FirstBatch: 17, Count: 44}}, h.history.ListGaps(), name)
		require.Contains(t, h.archiver.Status().Error, "000000000017.segment")

		require.NoError(t, h.history.Backfill(h.Entries[16:24]))
		h.settleBatches(2)
		require.EqualValues(t, 57, h.history.FirstBatch(), "the backfilled copy repairs the stores")
		require.NoError(t, h.history.Backfill(h.Entries[56:60]))
		h.requireEveryBatch()
	}
}

func TestWipedNodeSkipsNothingWithOneStoreUnderTwoNames(t *testing.T) {
	h := newHarness(t, 0)
	h.policy.Stores[1] = h.stores[0]
	h.settleBatches(40)
	h.wipeDisk(1)
	h.settleBatches(5)
	require.EqualValues(t, 1, h.history.FirstBatch())
}

func TestSealedPlaceholdersOfAnotherPlanAreReplacedBeforePruning(t *testing.T) {
	h := newHarness(t, 30)
	h.settleBatches(30)
	h.putOtherPlansPlaceholders(findSegment(h.Network, 0, 9))
	h.settleBatches(30)
	require.EqualValues(t, 25, h.history.FirstBatch())
	h.requireEveryBatch()
}

func TestAnotherCertifiedResultInTheArchiveStopsPruningAndIsKept(t *testing.T) {
	h := newHarness(t, 30)
	h.settleBatches(30)
	id := findSegment(h.Network, 0, 9)
	forked := h.putSealedSegment(id, func(batch uint64) *ledgerrpc.Entry {
		header := h.Entries[batch-1].Certificate.Header
		header.TimeMS++
		return ledgertest.CertifyResult(h.Network, header, ledgertest.ListSlices(h.Entries[batch-1]))
	})
	h.settleBatches(30)
	require.EqualValues(t, 9, h.history.FirstBatch())
	require.Contains(t, h.archiver.Status().Error, "batch 9 has the certified headers")
	stored, _ := h.stores[0].Get(id.formatName())
	require.True(t, slices.Equal(forked, stored))
}
