package ingest

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// acknowledgmentsField is the field number of ServerMessage.acknowledgments.
	acknowledgmentsField = 5
	// minDeferredPerSecond acknowledgments take 2% of a core to write. Fewer are not worth a delay.
	minDeferredPerSecond = 1280
	// The write is a small part of the cost of more than maxDeferredEnvelopes.
	maxDeferredEnvelopes = 64
)

// newDeferral lets the acknowledgments of cut share a write with their outcomes, if those follow within a batch interval.
// No trader has to act on the admission of an escrowed envelope. It returns nil if all are to be sent at once.
func (i *Ingest) newDeferral(cut *acknowledgedCut, gatewayProof []byte) *session.Deferral {
	header := &cut.notice.Certificate.Header
	hasFewSessions := time.Duration(len(cut.sessions))*time.Second < minDeferredPerSecond*i.getParameters().BatchInterval()
	if header.Epoch == 0 || hasFewSessions || header.Batch <= i.publishedBatch || i.GetGrant().IsLimited {
		return nil
	}
	return &session.Deferral{
		BodyField: acknowledgmentsField, SharedFields: session.EncodeMessage(&kiwarav1.Acknowledgments{GatewayProof: gatewayProof}),
		EncodeCurrentFields: func() []byte {
			return session.EncodeMessage(&kiwarav1.Acknowledgments{Credit: DescribeGrant(i.GetGrant()), NextCut: i.DescribeNextCut(i.loop.Now())})
		},
	}
}

// scheduleDeferralEnd follows the last DeferMessage of cut, whose notice arrived at receivedAt. deferral may be nil.
func (i *Ingest) scheduleDeferralEnd(cut *acknowledgedCut, deferral *session.Deferral, receivedAt time.Duration) {
	if deferral == nil {
		return
	}
	sessions := cut.sessions
	i.loop.After(receivedAt+i.getParameters().BatchInterval()-i.loop.Now(), func() {
		i.loop.Run(func() {
			for _, leaves := range sessions {
				leaves.session.SendDeferred(deferral)
			}
		}, nil)
	})
}

// encodeLeaves returns the fields of message that a session.Deferral does not supply.
func encodeLeaves(message *kiwarav1.Acknowledgments) []byte {
	return session.EncodeMessage(&kiwarav1.Acknowledgments{
		LeafIndexes: message.LeafIndexes, EnvelopeIds: message.EnvelopeIds, Verdicts: message.Verdicts, VerdictBatches: message.VerdictBatches, Proof: message.Proof,
	})
}

// canDefer is false for any other verdict than an admission by this cut, to which the client must react.
func (l *sessionLeaves) canDefer() bool {
	return l.admittedCount == len(l.indexes) && len(l.indexes) <= maxDeferredEnvelopes && !l.session.NeedsImmediateAcknowledgments()
}
