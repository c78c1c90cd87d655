package feed

import (
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// noticeRetryIntervals is the number of batch intervals between a matcher's takeover notices to one ledger node.
// A node of release 0.4.0 never fences, and answers each as a request for its certificate.
const noticeRetryIntervals = 5

// sendTakeoverNotices tells each old host that has not fenced a placement which this matcher no longer counts.
// That host may be cut off from its successors, and would otherwise settle batches for a gateway that is too.
func (f *Feed) sendTakeoverNotices() {
	if !f.watermark.HasTakeover() {
		return
	}
	now, retryDelay := f.environment.Now(), noticeRetryIntervals*f.network.ParametersAt(f.certifiedBatch).BatchInterval()
	for ledger := range f.progress {
		if now < f.nextNoticeTimes[ledger] {
			continue
		}
		if notice := f.watermark.BuildTakeoverNotice(ledger); notice != nil {
			f.nextNoticeTimes[ledger] = now + retryDelay
			f.environment.Send(node.Ledger(ledger), ledgerrpc.Fetch{Notice: notice}.Message())
		}
	}
}
