package ingest

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxPacingDelay bounds the time between two flushes while envelopes are queued.
	maxPacingDelay = 25 * time.Millisecond
	// limitValidity is the least time after which a client without credit asks for more.
	limitValidity = 200 * time.Millisecond
	openValidity  = time.Minute
	// maxBundleBatches is the most that a client of release 0.5.0 accepts.
	maxBundleBatches = 2
	// A Grant visits every queued trader. The next one waits for grantPauseFactor times as long as that took, up to
	// maxGrantPause, so that a long queue leaves the event loop time for the cuts that shorten it.
	grantPauseFactor, maxGrantPause = 3, time.Second
)

func newController(now time.Duration, parameters *protocol.Parameters) *flow.Controller[*Submission] {
	// Matchers hold two batches of a gateway's envelopes, each of which has at least one slot.
	ceilingUnits := min(getReservedRevealBytes(parameters)/protocol.MaxBodyBytesPerSlot, 2*parameters.GatewayBatchEnvelopes*(protocol.EnvelopeCreditUnits+1))
	return flow.NewController[*Submission](now, parameters, ceilingUnits)
}

// forwardSubmissions passes the accepted envelopes through the controller.
func (i *Ingest) forwardSubmissions() {
	now := i.loop.Now()
	i.intake.submissions.HandleItems(func(accepted []Submission) {
		for index := range accepted {
			current := &accepted[index]
			charge := flow.NewCharge(current.account, &current.envelope)
			if i.control.TryForward(now, charge) {
				i.forwardSubmission(current)
			} else if i.control.Enqueue(charge, detachSubmission(current)) {
				i.refuseEnvelopes(current.session, nil, i.describeOverload())
			}
		}
	})
	i.control.ForwardQueued(now, i.forwardSubmission)
	i.updateGrant()
}

// detachSubmission returns a copy that does not keep the client's frame in memory.
func detachSubmission(original *Submission) *Submission {
	detached := *original
	detached.envelope.Ciphertext, original.envelope.Ciphertext = bytes.Clone(original.envelope.Ciphertext), nil
	return &detached
}

func (i *Ingest) forwardSubmission(forwarded *Submission) {
	if !i.screening.isScreened(forwarded.envelope.Trader) {
		i.chain.appendSubmission(forwarded)
	} else if !i.screening.tryAdd(forwarded) {
		i.refuseForwarded(forwarded, i.describeOverload())
	}
}

// getEarliestFlush also waits, while envelopes are queued, until the rate allows a large chunk.
func (i *Ingest) getEarliestFlush() time.Duration {
	if !i.control.HasQueue() {
		return i.chain.getEarliestFlush()
	}
	delay := min(time.Duration(largeChunkUnits/i.control.GetRate()*float64(time.Second)), maxPacingDelay)
	return max(i.chain.getEarliestFlush(), i.intake.flushedAt+delay)
}

func (i *Ingest) updateGrant() {
	startedAt := i.loop.Now()
	if startedAt < i.nextGrantAt || !i.control.UpdateGrant(startedAt) {
		return
	}
	i.control.DropQueued(i.tryDropSubmission)
	finishedAt := i.loop.Now()
	i.nextGrantAt = finishedAt + min(grantPauseFactor*(finishedAt-startedAt), maxGrantPause)
	metrics := i.loop.Metrics()
	metrics.SetGauge("forwarding_rate_units", i.control.GetRate())
	metrics.SetGauge("credit_share_units", i.GetGrant().Share)
}

// tryDropSubmission refuses a queued envelope that has expired. The client of a closed session has resent its envelopes.
func (i *Ingest) tryDropSubmission(queued *Submission) bool {
	if queued.envelope.ExpiryBatch > i.GetLatestCut().Batch && !queued.session.IsClosed() {
		return false
	}
	i.refuseEnvelopes(queued.session, queued.id[:], i.describeOverload())
	return true
}

// recordCut takes the chunks that batch includes.
func (i *Ingest) recordCut(batch uint64, chunks []*pendingChunk) {
	cut := flow.Cut{Batch: batch}
	for _, chunk := range chunks {
		cut.EnvelopeCount += len(chunk.submissions)
		cut.Units += chunk.units
	}
	if len(chunks) > 0 {
		cut.FirstSentAt = chunks[0].sentAt
	}
	i.control.RecordCut(i.loop.Now(), cut, i.getParameters())
}

func (i *Ingest) handleLoad(matcher int, payload []byte) {
	load, err := flow.DecodeLoad(payload)
	if err != nil {
		node.RejectMessage(i.loop, node.Matcher(matcher), err)
		return
	}
	i.loads[matcher] = load
	i.control.RecordLoads(slices.Collect(maps.Values(i.loads)), i.config.Network.MaxFaulty())
}

func (i *Ingest) describeOverload() *kiwarav1.Error {
	grant := i.GetGrant()
	if grant.RefusesOrders {
		return session.NewOverloadedError(grant.Interval, "batches do not settle, and %d envelopes are pending", i.CountPendingEnvelopes())
	}
	return session.NewOverloadedError(grant.Interval, "the trader has used its credit, and %d envelopes are pending", i.CountPendingEnvelopes())
}

// DescribeGrant returns grant as a client message.
func DescribeGrant(grant *flow.Grant) *kiwarav1.Credit {
	stallValidityMS := uint32(max(grant.Interval, limitValidity).Milliseconds())
	switch {
	case grant.RefusesCancels:
		return &kiwarav1.Credit{ValidMs: stallValidityMS}
	case grant.RefusesOrders:
		return &kiwarav1.Credit{CancelUnits: protocol.DefaultCancelUnits, ValidMs: stallValidityMS}
	}
	validity := openValidity
	if grant.IsLimited {
		validity = grant.Window + grant.BundlePeriod + limitValidity
	}
	return &kiwarav1.Credit{
		UnitsPerSecond: roundUp(grant.Share), CancelUnits: protocol.DefaultCancelUnits, ValidMs: uint32(validity.Milliseconds()),
		BundleMs: uint32(grant.BundlePeriod.Milliseconds()), WindowMs: uint32(grant.Window.Milliseconds()), Limited: grant.IsLimited,
		OrderUnits: roundUp(grant.Share * grant.Interval.Seconds()), Overloaded: grant.IsOverloaded,
		BundleBatches: min(roundUp(float64(grant.BundlePeriod)/float64(grant.Interval)), maxBundleBatches),
	}
}

func roundUp(value float64) uint32 { return uint32(min(math.Ceil(value), math.MaxUint32)) }
