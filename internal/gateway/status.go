package gateway

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxRecentBatches bounds NetworkStatus.batches.
const maxRecentBatches = 32

// recentBatches describes the latest cuts, by increasing batch.
type recentBatches []recentBatch

type recentBatch struct {
	header           protocol.CutHeader
	cutSigners       []uint32
	cutAt, settledAt time.Duration
	// resultSigners and summary are nil until the batch has settled.
	resultSigners []uint32
	summary       *ledgerrpc.Summary
}

func (r *recentBatches) recordCut(certificate *protocol.CutCertificate, now time.Duration) {
	if len(*r) == maxRecentBatches {
		*r = slices.Delete(*r, 0, 1)
	}
	*r = append(*r, recentBatch{header: certificate.Header, cutSigners: listSigners(certificate.Signatures), cutAt: now})
}

// findBatch returns the entry of batch, or nil if the gateway did not see its cut.
func (r *recentBatches) findBatch(batch uint64) *recentBatch {
	if index := slices.IndexFunc(*r, func(recent recentBatch) bool { return recent.header.Batch == batch }); index >= 0 {
		return &(*r)[index]
	}
	return nil
}

func listSigners(signatures protocol.Signatures) []uint32 {
	signers := make([]uint32, len(signatures))
	for i := range signatures {
		signers[i] = uint32(signatures[i].Signer)
	}
	return signers
}

// getNetworkStatus returns a message that shares no mutable memory with g.
func (g *Gateway) getNetworkStatus() *kiwarav1.NetworkStatus {
	status := &kiwarav1.NetworkStatus{
		Progress: g.getProgress(), ShardBatches: g.ledger.ShardBatches(), MatchersConnected: slices.Clone(g.matchersConnected),
		PendingEnvelopes: uint32(g.limiter.pendingEnvelopes), ConnectionCount: uint32(len(g.sessions)),
	}
	for _, recent := range g.recent {
		batch := &kiwarav1.BatchStatus{Batch: recent.header.Batch, TimeMs: recent.header.TimeMS, CutSigners: recent.cutSigners}
		if recent.summary != nil {
			batch.ResultSigners, batch.SettleMs = recent.resultSigners, uint32(max(0, recent.settledAt-recent.cutAt).Milliseconds())
			batch.OperationCount, batch.FillCount = &recent.summary.OperationCount, &recent.summary.FillCount
		}
		status.Batches = append(status.Batches, batch)
	}
	return status
}
