package reveal

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// GraceWindows is the length, in reveal windows, of a window after a start or an
	// outage. It lets gateways and traders reconnect and reveal their backlog.
	GraceWindows = 6
	// graceBatches is the number of batches that can hold the start of that backlog.
	// The first cut after an outage may consist of reports from before it.
	graceBatches = 2
	// outageIntervals is the number of batch intervals by which a gap between cuts must
	// exceed the grace to count as an outage, so that the grace cannot cause one.
	outageIntervals = 4
)

// revealWindows computes when this matcher's reveal windows end.
type revealWindows struct {
	network   *protocol.Network
	startedAt time.Duration
	// lastOpenedAt and lastCutMS are the local and the batch time of the last window.
	lastOpenedAt time.Duration
	lastCutMS    int64
	// lastGraceBatch is the last batch with a longer window. If only this matcher was
	// away, the others have closed it already.
	lastGraceBatch uint64
}

// openWindow returns the end of the window of cut, whose notices are sent now.
// finalizedTimeMS is the time of the newest finalized cut.
func (w *revealWindows) openWindow(cut *protocol.CutHeader, finalizedTimeMS int64, now time.Duration) time.Duration {
	parameters := w.network.ParametersAt(cut.Batch)
	grace := GraceWindows * parameters.RevealWindow()
	// After a restart, only the batch times show the outage.
	batchGap := time.Duration(finalizedTimeMS-cmp.Or(w.lastCutMS, cut.TimeMS)) * time.Millisecond
	if max(batchGap, now-cmp.Or(w.lastOpenedAt, now)) > grace+outageIntervals*parameters.BatchInterval() {
		w.lastGraceBatch = cut.Batch + graceBatches - 1
	}
	w.lastOpenedAt, w.lastCutMS = now, max(w.lastCutMS, cut.TimeMS)
	if cut.Batch <= w.lastGraceBatch {
		return now + grace
	}
	return max(now+parameters.RevealWindow(), w.startedAt+grace)
}
