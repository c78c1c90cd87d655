package gateway

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxRecentBatches bounds NetworkStatus.batches.
const maxRecentBatches = 32

// recentBatches describes the latest cuts, by increasing batch.
type recentBatches []recentBatch

type recentBatch struct {
	status *kiwarav1.BatchStatus
	cutAt  time.Duration
}

func (r *recentBatches) recordCut(certificate *protocol.CutCertificate, now time.Duration) {
	status := &kiwarav1.BatchStatus{Batch: certificate.Header.Batch, TimeMs: certificate.Header.TimeMS, CutSigners: listSigners(certificate.Signatures)}
	*r = append(slices.Delete(*r, 0, len(*r)/maxRecentBatches), recentBatch{status, now})
}

// findBatch returns the entry of batch, or nil if the gateway did not see its cut.
func (r *recentBatches) findBatch(batch uint64) *recentBatch {
	if index := slices.IndexFunc(*r, func(recent recentBatch) bool { return recent.status.Batch == batch }); index >= 0 {
		return &(*r)[index]
	}
	return nil
}

func (r *recentBatch) recordSettlement(batch *ledgerclient.Batch, now time.Duration) {
	r.status.ResultSigners, r.status.SettleMs = listSigners(batch.Certificate.Signatures), uint32((now - r.cutAt).Milliseconds())
	r.status.OperationCount, r.status.FillCount = new(batch.Summary.OperationCount), new(batch.Summary.FillCount)
}

func listSigners(signatures protocol.Signatures) []uint32 {
	signers := make([]uint32, len(signatures))
	for i := range signatures {
		signers[i] = uint32(signatures[i].Signer)
	}
	return signers
}
