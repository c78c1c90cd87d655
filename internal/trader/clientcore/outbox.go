package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// messagePayloadBytes is the size at which a Submit or a Reveal ends. One more entry still fits a frame.
	messagePayloadBytes = kiwarav1.MaxClientFrameBytes / 4
	// deliveryTimeout bounds the wait for a gateway that forwards an envelope, so that an order is
	// not placed long after an outage began.
	deliveryTimeout = 5 * time.Second
	// DeliveryTimeout also bounds the queries that a caller makes for a submission.
	DeliveryTimeout = deliveryTimeout
	// maxOverloadedCopies bounds the copies of an escrowed envelope that is refused for lack of credit.
	// Retries until its expiry would use up the credit, and keep an overload going. A cancel's copies in a stall do not
	// count: they use no credit, and without another the order would trade from the stall's end until the cancel's expiry.
	maxOverloadedCopies = 2
)

// payloadBuffers hold a message's payload until it is copied into a frame.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// outbox sends signed envelopes and their reveals, and follows them to a final status.
type outbox struct {
	clock    *clock
	view     *chainView
	sender   sender
	signer   *signer
	finisher *finisher
	quotas   *quotaLimiter

	pending pendingList
	// gateway carries the envelopes. It is nil before the first connection.
	gateway *uint32
	reveals revealHealth
	// resealed maps the ID of each of Envelope.otherVersions to its pending envelope.
	resealed map[protocol.Hash]*Envelope
	// hasWrongEpoch is set while an envelope may need to be sealed again.
	hasWrongEpoch bool
}

func (o *outbox) addEnvelopes(envelopes []*Envelope) {
	for _, envelope := range envelopes {
		o.pending.addEnvelope(envelope)
	}
	o.sendEnvelopes(envelopes)
}

func (o *outbox) sendEnvelopes(envelopes []*Envelope) { o.sendCopies(envelopes, nil) }

func (o *outbox) sendCopies(envelopes []*Envelope, previousGateway *uint32) {
	if len(envelopes) == 0 || !o.sender.canSend() {
		return
	}
	envelopes = slices.DeleteFunc(envelopes, func(envelope *Envelope) bool { return !o.quotas.tryReserve(envelope) })
	o.signer.rebindEnvelopes(envelopes)
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	encoded, now := (*buffer)[:0], o.clock.Now()
	for i, envelope := range envelopes {
		envelope.delivery.recordCopy(now)
		encoded = envelope.Append(encoded)
		if i+1 == len(envelopes) || len(encoded) >= messagePayloadBytes {
			o.sender.sendMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{Envelopes: encoded, PreviousGateway: previousGateway}}})
			encoded, *buffer = encoded[:0], encoded
		}
	}
}

// sendReveals is the only function that lets a salt or a body leave the process unencrypted. It skips
// escrowed envelopes.
func (o *outbox) sendReveals(target sender, envelopes []*Envelope) {
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	encoded, now := (*buffer)[:0], o.clock.Now()
	for i, envelope := range envelopes {
		if !envelope.isAcknowledged() {
			panic(fmt.Sprintf("reveal of envelope %s precedes its acknowledgment", envelope.ID))
		}
		if !envelope.IsEscrowed() {
			envelope.recordReveal(now)
			reveal := envelope.buildReveal()
			encoded = reveal.Append(encoded)
		}
		batch := envelope.Verdict.Batch
		if len(encoded) > 0 && (i+1 == len(envelopes) || envelopes[i+1].Verdict.Batch != batch || len(encoded) >= messagePayloadBytes) {
			target.sendMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Reveal{Reveal: &kiwarav1.Reveal{Batch: batch, Reveals: encoded}}})
			encoded, *buffer = encoded[:0], encoded
		}
	}
}

// retryReveals answers a RevealRetry. It sends each reveal to a gateway once, so that a faulty one cannot multiply the client's output.
func (o *outbox) retryReveals(source *link, batch uint64) {
	envelopes := o.selectPending(func(envelope *Envelope) bool {
		return envelope.isAcknowledged() && envelope.Verdict.Batch == batch && envelope.delivery.claimRevealRetry(source.gateway)
	})
	o.sendReveals(source, envelopes)
}

// resendEnvelopes repeats on a new primary what the previous one may have lost.
func (o *outbox) resendEnvelopes(gateway int) {
	previousGateway := o.gateway
	o.gateway, o.reveals = new(uint32(gateway)), revealHealth{connectedAt: o.clock.Now()}
	o.sendReveals(o.sender, o.selectPending((*Envelope).isAcknowledged))
	o.sendCopies(o.keepOrder(o.selectPending(o.needsVerdict)), previousGateway)
}

func (o *outbox) needsVerdict(envelope *Envelope) bool { return envelope.needsVerdict(o.view.cutBatch) }

// retryEnvelopes sends the copies that are due, and refuses the envelopes that no gateway took in time.
func (o *outbox) retryEnvelopes() {
	now := o.clock.Now()
	due := o.selectPending(func(envelope *Envelope) bool {
		if !envelope.mayTakeEffect() && now.Sub(envelope.SealedAt) >= deliveryTimeout {
			o.finisher.abandonEnvelope(envelope, errNoGateway)
			return false
		}
		if envelope.isOvertaken() {
			o.endRetries(envelope)
		}
		return envelope.delivery.isRetryDue(now) && o.needsVerdict(envelope)
	})
	o.sendEnvelopes(o.keepOrder(due))
}

func hasUsedOverloadRetries(envelope *Envelope) bool {
	refusal, _ := errors.AsType[*kiwarav1.Error](envelope.Err)
	isOverloaded := refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED && envelope.Verdict == protocol.Verdict{}
	return isOverloaded && envelope.delivery.copyCount-envelope.delivery.stalledCopyCount >= maxOverloadedCopies
}

// resealEnvelopes passes reseal the envelopes of a mode or epoch that the matchers have rejected, and
// sends those for which it reports true. It includes the later envelopes of the same epoch without
// waiting for their verdicts, since new envelopes would otherwise overtake them.
func (o *outbox) resealEnvelopes(reseal func(*Envelope) bool) {
	if !o.hasWrongEpoch {
		return
	}
	o.hasWrongEpoch = false
	var resealed []*Envelope
	// rejectedNonces has the first rejected envelope of each epoch.
	rejectedNonces := map[uint32]uint64{}
	for _, entry := range slices.Backward(o.pending) {
		if envelope := entry.envelope; envelope.Verdict.Code == protocol.VerdictWrongEpoch && envelope.Epoch != o.view.header.Epoch {
			rejectedNonces[envelope.Epoch] = envelope.Nonce
		}
	}
	unansweredNonces := o.findUnansweredNonces(func(envelope *Envelope) bool { return rejectedNonces[envelope.Epoch] == 0 })
	for i, entry := range o.pending {
		envelope, id := entry.envelope, entry.envelope.ID
		rejectedNonce := rejectedNonces[envelope.Epoch]
		if rejectedNonce == 0 || envelope.Nonce < rejectedNonce || !envelope.canReseal() || !o.needsVerdict(envelope) {
			continue
		}
		if envelope.Nonce < unansweredNonces[envelope.sender] || !reseal(envelope) {
			o.hasWrongEpoch = true
			continue
		}
		if o.resealed == nil {
			o.resealed = map[protocol.Hash]*Envelope{}
		}
		envelope.Verdict, o.pending[i].idWord = protocol.Verdict{}, getIDWord(&envelope.ID)
		o.resealed[id], resealed = envelope, append(resealed, envelope)
	}
	o.sendEnvelopes(resealed)
}

// findLongestWait returns the envelope whose answer has been awaited longest, or nil, and the start
// of that wait: its last copy, or the end of its reveal window.
func (o *outbox) findLongestWait() (oldest *Envelope, since time.Time) {
	revealWindow := o.view.getRevealWindow()
	for _, entry := range o.pending {
		envelope, start := entry.envelope, entry.envelope.delivery.sentAt
		if envelope.isAcknowledged() {
			start = envelope.AcknowledgedAt.Add(revealWindow)
		}
		if !envelope.isFinal() && !start.IsZero() && (oldest == nil || start.Before(since)) {
			oldest, since = envelope, start
		}
		if envelope.awaitsVerdict() && envelope.delivery.copyCount == 1 {
			break // The others were sent later.
		}
	}
	return oldest, since
}

// selectPending returns the signed envelopes without a final status that isSelected accepts, in nonce order.
func (o *outbox) selectPending(isSelected func(*Envelope) bool) (selected []*Envelope) {
	o.pending.visitEnvelopes(func(envelope *Envelope) {
		if isSelected(envelope) {
			selected = append(selected, envelope)
		}
	})
	return selected
}
