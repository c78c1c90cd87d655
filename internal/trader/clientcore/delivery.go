package clientcore

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// messagePayloadBytes is the size at which a Submit or a Reveal ends. One more reveal still fits a frame.
	messagePayloadBytes = kiwarav1.MaxClientFrameBytes / 4
	// deliveryTimeout bounds the wait for a gateway that forwards an envelope, so that an order is
	// not placed long after an outage began.
	deliveryTimeout = 5 * time.Second
)

// payloadBuffers hold a message's payload until it is copied into a frame.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Forward submits a copy of an envelope that another client of its trader sealed. It is not retried.
func (c *Core) Forward(envelope *protocol.Envelope) { c.sendSubmit(envelope.Append(nil)) }

func (c *Core) sendSubmit(encoded []byte) {
	c.sendMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{Envelopes: encoded}}})
}

func (c *Core) sendEnvelopes(envelopes []*Envelope) {
	if !c.canSend() {
		return
	}
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	for part := range slices.Chunk(envelopes, messagePayloadBytes/protocol.EnvelopeBytes) {
		*buffer = (*buffer)[:0]
		for _, envelope := range part {
			envelope.copyCount, envelope.retryAt = envelope.copyCount+1, time.Time{}
			*buffer = envelope.Append(*buffer)
		}
		c.sendSubmit(*buffer)
	}
}

// sendReveals is the only function that lets a salt or a body leave the process.
func (c *Core) sendReveals(envelopes []*Envelope) {
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	encoded := (*buffer)[:0]
	now := c.environment.Now()
	for i, envelope := range envelopes {
		if !envelope.isAcknowledged() {
			panic(fmt.Sprintf("reveal of envelope %s precedes its acknowledgment", envelope.ID))
		}
		if envelope.RevealedAt.IsZero() {
			envelope.RevealedAt = now
		}
		reveal, batch := envelope.buildReveal(), envelope.Verdict.Batch
		encoded = reveal.Append(encoded)
		if i+1 == len(envelopes) || envelopes[i+1].Verdict.Batch != batch || len(encoded) >= messagePayloadBytes {
			c.sendMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Reveal{Reveal: &kiwarav1.Reveal{Batch: batch, Reveals: encoded}}})
			encoded, *buffer = encoded[:0], encoded
		}
	}
}

// resendEnvelopes repeats on a new connection what the previous one may have lost.
func (c *Core) resendEnvelopes() {
	c.sendReveals(c.selectPending(func(envelope *Envelope) bool { return !envelope.RevealedAt.IsZero() }))
	c.sendEnvelopes(c.selectPending(c.needsVerdict))
}

func (c *Core) needsVerdict(envelope *Envelope) bool {
	return !envelope.isAcknowledged() && envelope.ExpiryBatch > c.cutBatch
}

// retryEnvelopes sends the copies that are due, and refuses the envelopes that no gateway took in time.
func (c *Core) retryEnvelopes() {
	now := c.environment.Now()
	c.pending.visitEnvelopes(func(envelope *Envelope) {
		if envelope.copyCount == 0 && now.Sub(envelope.SealedAt) >= deliveryTimeout {
			c.refuseUndelivered(envelope)
		}
	})
	c.sendEnvelopes(c.selectPending(func(envelope *Envelope) bool {
		return !envelope.retryAt.IsZero() && !now.Before(envelope.retryAt) && c.needsVerdict(envelope)
	}))
}

func (c *Core) refuseUndelivered(envelope *Envelope) {
	envelope.Err = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no gateway was available for %s", deliveryTimeout)
	c.finishEnvelope(envelope, StatusRefused, 0)
}

// handleRefusal makes a refusal final only if no other copy can still be admitted.
func (c *Core) handleRefusal(refusal *kiwarav1.Refusal) error {
	ids, err := splitHashes("envelope_ids", refusal.EnvelopeIds)
	if err != nil {
		return err
	}
	now, code := c.environment.Now(), refusal.Error.GetCode()
	if code == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
		c.bundler.overloadedAt = now
	}
	// An envelope is refused as unauthenticated if it followed a credential that could not be checked.
	needsFailover := code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE || code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	finder := pendingFinder{list: c.pending}
	for i := range ids {
		envelope := finder.findByID(&ids[i])
		if envelope == nil || envelope.isAcknowledged() || envelope.copyCount == 0 {
			continue
		}
		envelope.copyCount--
		envelope.retryAt = now.Add(time.Duration(refusal.Error.GetRetryAfterMs()) * time.Millisecond)
		if code == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
			c.startBackoff(envelope, refusal.Error, now)
		}
		if envelope.copyCount == 0 && !needsFailover {
			envelope.Err = refusal.Error
			c.finishEnvelope(envelope, StatusRefused, 0)
		}
	}
	if needsFailover {
		return refusal.Error
	}
	return nil
}

// abandonEnvelopes stops following the envelopes that isSelected accepts, sealed or not.
func (c *Core) abandonEnvelopes(err error, isSelected func(*Envelope) bool) {
	for _, envelope := range slices.Concat(c.shedder.envelopes, c.selectPending(isSelected), c.listUnsigned(), c.bundler.unsealedCancels, c.bundler.unsealed) {
		if envelope.isFinal() || !isSelected(envelope) {
			continue
		}
		status := StatusUnknown
		if envelope.copyCount == 0 {
			status = StatusRefused
		}
		envelope.Err = err
		c.finishEnvelope(envelope, status, 0)
	}
}

func (c *Core) finishEnvelope(envelope *Envelope, status Status, batch uint64) {
	envelope.Status, envelope.Batch, envelope.DoneAt = status, batch, c.environment.Now()
	c.pendingOperationCount -= len(envelope.Tags)
	if c.config.OnEnvelope != nil {
		c.config.OnEnvelope(envelope)
	}
}

// selectPending returns the sealed envelopes without a final status that isSelected accepts, in nonce order.
func (c *Core) selectPending(isSelected func(*Envelope) bool) (selected []*Envelope) {
	c.pending.visitEnvelopes(func(envelope *Envelope) {
		if isSelected(envelope) {
			selected = append(selected, envelope)
		}
	})
	return selected
}
