package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// lateAcknowledgmentTimeout bounds the wait for the acknowledgment of an envelope that has been applied.
const lateAcknowledgmentTimeout = 5 * time.Second

// finisher gives envelopes their final status, and counts the operations without one.
type finisher struct {
	clock                      *clock
	onEnvelope, onAcknowledged func(*Envelope)
	pendingOperationCount      int
	// refused awaits its final status, which must not be reported from within Submit.
	refused []*Envelope
	// unacknowledged holds the applied envelopes that await their acknowledgments, by ID. With escrow,
	// settlement does not wait for an acknowledgment, and can overtake it.
	unacknowledged map[protocol.Hash]*Envelope
}

func (f *finisher) finishEnvelope(envelope *Envelope, status Status, batch uint64, cause error) {
	envelope.Status, envelope.Batch, envelope.Err, envelope.DoneAt = status, batch, cause, f.clock.Now()
	operationCount := len(envelope.Tags)
	if len(envelope.submissions.exportedRanges) > 0 {
		largest := envelope.getLargestVersion()
		operationCount = len(largest.tags)
		if status == StatusUnknown || status == StatusExpired { // No outcome has selected a version, so the status covers all.
			envelope.selectVersion(protocol.EnvelopeIDPrefix(largest.id[:]))
		}
	}
	f.pendingOperationCount -= operationCount
	envelope.releaseQuota()
	envelope.sender.order.observeFinalStatus(envelope)
	if f.onEnvelope != nil {
		f.onEnvelope(envelope)
	}
	switch {
	case envelope.isAcknowledged():
	case status == StatusApplied:
		f.unacknowledged[envelope.ID] = envelope
	default:
		f.setAcknowledgment(envelope, admission{})
	}
}

// setAcknowledgment is called once for each envelope. admitted is zero if the envelope gets no acknowledgment.
func (f *finisher) setAcknowledgment(envelope *Envelope, admitted admission) {
	delete(f.unacknowledged, envelope.ID)
	envelope.admission = admitted
	if f.onAcknowledged != nil {
		f.onAcknowledged(envelope)
	}
}

// expireAcknowledgments stops waiting for the acknowledgments of the envelopes that were applied at least timeout ago.
func (f *finisher) expireAcknowledgments(timeout time.Duration) {
	for _, envelope := range f.unacknowledged {
		if f.clock.Now().Sub(envelope.DoneAt) >= timeout {
			f.setAcknowledgment(envelope, admission{})
		}
	}
}

// abandonEnvelope ends an envelope without an outcome. It is refused only if no copy can take effect.
func (f *finisher) abandonEnvelope(envelope *Envelope, cause error) {
	status := StatusUnknown
	if !envelope.mayTakeEffect() {
		status = StatusRefused
	}
	f.finishEnvelope(envelope, status, 0, cause)
}

// refuseLater refuses an unsent envelope from a timer.
func (f *finisher) refuseLater(envelope *Envelope, cause error) {
	envelope.Err = cause
	if f.refused = append(f.refused, envelope); len(f.refused) == 1 {
		f.clock.schedule(0, f.finishRefused)
	}
}

func (f *finisher) finishRefused() {
	for _, envelope := range f.refused {
		if !envelope.isFinal() {
			f.abandonEnvelope(envelope, envelope.Err)
		}
	}
	f.refused = nil
}
