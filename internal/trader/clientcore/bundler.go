package clientcore

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A nonce is a strictly increasing Unix time in microseconds, followed by nonceSuffixBits that each
// client draws at random. It needs no stored state, and two processes of one trader rarely collide.
const nonceSuffixBits = 10

// cancelSeparationPeriod is how long cancels get their own envelopes after an overloaded refusal.
const cancelSeparationPeriod = 2 * time.Second

// For congestionPeriod after a late reveal, a client sends at most congestedFlushesPerBatch messages
// per batch interval. That relieves a gateway at the limit of its packet rate, which refusals do not.
const (
	congestionPeriod         = 5 * time.Second
	congestedFlushesPerBatch = 3
)

// maxUnsealedEnvelopes is the count at which a message's cost is negligible beside its signatures.
const maxUnsealedEnvelopes = 64

type traderState struct {
	Trader
	// err is set once a gateway has rejected the trader's key.
	err error
	// open accepts further operations until the next flush. So does openCancels, for cancels only.
	open, openCancels *Envelope
	// openOrderIDs lists the orders that the trader's unsealed operations outside openCancels name.
	// It is maintained only while cancels are separated.
	openOrderIDs []uint64
	backoff      backoff
}

type bundlerState struct {
	// unsealedCancels is sealed before unsealed.
	unsealed, unsealedCancels []*Envelope
	isFlushScheduled          bool
	flushCount                uint64
	cutPhase                  cutPhase
	flushedAt, overloadedAt   time.Time
	lateRevealAt              time.Time
	// separatesCancels changes only while no envelope is open.
	separatesCancels bool

	lastNonceUS, nonceSuffix uint64
}

// Submit appends operations, each tagged with tag, to one envelope of traderID. It returns that
// envelope and the index of operations[0] in it. It calls no callback but Hooks.Intercept.
func (c *Core) Submit(traderID protocol.TraderID, tag int64, operations ...protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	trader := c.findTrader(traderID)
	if trader == nil || c.config.Hooks.ForwardOnly {
		return nil, 0, newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "this client is not configured to submit for trader %d", traderID)
	}
	if err := c.checkSubmission(trader, operations); err != nil {
		return nil, 0, err
	}
	envelope = c.selectEnvelope(trader, operations)
	firstIndex = len(envelope.Tags)
	for i := range operations {
		envelope.Body, envelope.Tags = operations[i].Append(envelope.Body), append(envelope.Tags, tag)
		envelope.CancelOnly = envelope.CancelOnly && operations[i].Kind.IsCancel()
	}
	c.pendingOperationCount += len(operations)
	c.scheduleFlush()
	return envelope, firstIndex, nil
}

func (c *Core) checkSubmission(trader *traderState, operations []protocol.Operation) error {
	switch {
	case c.err != nil:
		return c.err
	case trader.err != nil:
		return trader.err
	case !c.connection.hasConnected:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the client has not connected yet")
	case c.pendingOperationCount+len(operations) > c.config.MaxPendingOperations:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "%d operations are pending, and MaxPendingOperations is %d",
			c.pendingOperationCount, c.config.MaxPendingOperations)
	}
	if err := validateOperations(operations, c.config.MaxOperationsPerEnvelope); err != nil {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return nil
}

// selectEnvelope returns an open envelope of trader with room for operations. An overloaded gateway
// refuses cancel-only envelopes last, so under overload a cancel overtakes the unsealed operations
// that do not name its order.
func (c *Core) selectEnvelope(trader *traderState, operations []protocol.Operation) *Envelope {
	bundler := &c.bundler
	open, unsealed := &trader.open, &bundler.unsealed
	if bundler.separatesCancels {
		isOrdered := func(operation protocol.Operation) bool {
			return operation.Kind != protocol.OperationCancelOrder || slices.Contains(trader.openOrderIDs, operation.TargetOrderID)
		}
		if slices.ContainsFunc(operations, isOrdered) {
			for i := range operations {
				trader.openOrderIDs = append(trader.openOrderIDs, operations[i].Order.ClientOrderID, operations[i].TargetOrderID)
			}
		} else {
			open, unsealed = &trader.openCancels, &bundler.unsealedCancels
		}
	}
	if *open == nil || len((*open).Tags)+len(operations) > c.config.MaxOperationsPerEnvelope {
		*open = newEnvelope(trader)
		*unsealed = append(*unsealed, *open)
	}
	return *open
}

// newEnvelope makes one allocation that also holds the body and the tag of a typical single order.
func newEnvelope(trader *traderState) *Envelope {
	storage := new(struct {
		envelope Envelope
		body     [40]byte
		tags     [1]int64
	})
	envelope := &storage.envelope
	envelope.Trader, envelope.sender, envelope.CancelOnly = trader.ID, trader, true
	envelope.Body, envelope.Tags = protocol.AppendBody(storage.body[:0]), storage.tags[:0]
	return envelope
}

// scheduleFlush waits for BundleInterval since the last flush, or for a random part of the slack
// before the next cut, which spreads the clients' messages over the batch.
func (c *Core) scheduleFlush() {
	bundler := &c.bundler
	if len(bundler.unsealed) >= maxUnsealedEnvelopes {
		c.flushEnvelopes()
		return
	}
	if bundler.isFlushScheduled {
		return
	}
	now := c.environment.Now()
	interval := c.getBundleInterval(now)
	delay := min(interval-now.Sub(bundler.flushedAt), interval)
	if slack := bundler.cutPhase.computeSlack(now); slack > 0 && c.config.BundleInterval > 0 {
		delay = max(delay, c.drawHoldTime(slack))
	}
	if delay <= 0 {
		c.flushEnvelopes()
		return
	}
	bundler.isFlushScheduled = true
	flushCount := bundler.flushCount
	c.scheduleCall(delay, func() {
		if bundler.flushCount == flushCount {
			c.flushEnvelopes()
		}
	})
}

func (c *Core) getBundleInterval(now time.Time) time.Duration {
	if c.config.BundleInterval > 0 && now.Sub(c.bundler.lateRevealAt) < congestionPeriod {
		return max(c.config.BundleInterval, c.config.Network.Parameters.BatchInterval()/congestedFlushesPerBatch)
	}
	return c.config.BundleInterval
}

// drawHoldTime returns a random part of slack. A late flush saves messages and signatures, and concentrates
// verification before the cut. A client that does not bundle saves no signatures, so it spreads its flushes more.
func (c *Core) drawHoldTime(slack time.Duration) time.Duration {
	shortest, span := slack/2, slack/2
	if c.config.MaxOperationsPerEnvelope == 1 {
		shortest, span = slack/6, slack*2/3
	}
	return shortest + span*time.Duration(drawUint16(c.environment))>>16
}

// flushEnvelopes seals and sends every open envelope, as soon as a recent cut is known.
func (c *Core) flushEnvelopes() {
	if now := c.environment.Now(); !c.holdIfCutIsStale(now) {
		c.sendOpenEnvelopes(now)
	}
}

func (c *Core) sendOpenEnvelopes(now time.Time) {
	c.signAndSend(c.shedEnvelopes(c.sealOpenEnvelopes(now), now))
}

func (c *Core) sealOpenEnvelopes(now time.Time) []*Envelope {
	bundler := &c.bundler
	sealed := slices.Concat(bundler.unsealedCancels, bundler.unsealed)
	bundler.unsealedCancels = slices.Delete(bundler.unsealedCancels, 0, len(bundler.unsealedCancels))
	bundler.unsealed = slices.Delete(bundler.unsealed, 0, len(bundler.unsealed))
	for _, envelope := range sealed {
		memory.PrefetchValue(envelope)
		trader := envelope.sender
		memory.PrefetchValue(trader.Key)
		trader.open, trader.openCancels, trader.openOrderIDs = nil, nil, trader.openOrderIDs[:0]
	}
	sealed = slices.DeleteFunc(sealed, (*Envelope).isFinal)
	for _, envelope := range sealed {
		c.sealEnvelope(envelope, now)
	}
	bundler.isFlushScheduled, bundler.flushedAt, bundler.flushCount = false, now, bundler.flushCount+1
	bundler.separatesCancels = now.Sub(bundler.overloadedAt) < cancelSeparationPeriod
	return sealed
}

func (c *Core) sealEnvelope(envelope *Envelope, now time.Time) {
	c.bundler.lastNonceUS = max(c.bundler.lastNonceUS+1, uint64(max(now.UnixMicro(), 0)))
	envelope.Nonce = c.bundler.lastNonceUS<<nonceSuffixBits | c.bundler.nonceSuffix
	envelope.ExpiryBatch = c.cutBatch + c.config.ExpiryBatches
	envelope.SizeClass = protocol.SizeClassFor(len(envelope.Tags))
	c.environment.FillRandom(envelope.salt[:])
	reveal := envelope.buildReveal()
	envelope.Commitment = reveal.Commitment(c.config.Network)
	envelope.Key, envelope.SealedAt = envelope.sender.Key.PublicKey(), now
	envelope.ID = envelope.Envelope.ID(c.config.Network)
}

func (e *Envelope) buildReveal() protocol.Reveal {
	return protocol.Reveal{Trader: e.Trader, Nonce: e.Nonce, Salt: e.salt, Body: e.Body}
}
