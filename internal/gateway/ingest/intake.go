package ingest

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/mailbox"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// revealIntakeInterval spaces the wake-ups of the loop for reveals.
	revealIntakeInterval = time.Millisecond
	drainPollInterval    = 10 * time.Millisecond
)

// Submission is one copy of an envelope.
type Submission struct {
	envelope protocol.Envelope
	id       protocol.Hash
	// session, account and acceptedAt are set on acceptance.
	session    *session.Session
	account    *flow.Account
	acceptedAt time.Duration
}

// Opening is a reveal with the commitment that it opens.
type Opening struct {
	reveal     protocol.Reveal
	commitment protocol.Hash
}

type sessionOpenings struct {
	session  *session.Session
	batch    uint64
	openings []Opening
}

// intake holds what the session loops have accepted until the next flush, so that
// they wake the ingest loop once per chunk and not once per frame.
type intake struct {
	isDraining  atomic.Bool
	submissions mailbox.Mailbox[[]Submission]
	openings    mailbox.Mailbox[sessionOpenings]
	resends     mailbox.Mailbox[resend]
	// waitingUnits has the credit units of submissions.
	waitingUnits atomic.Int64
	commitTimer  commitTimer
	flushedAt    time.Duration
	revealTimer  flushTimer
}

// addSubmissions reports whether the next flush must be scheduled, or brought forward.
func (i *intake) addSubmissions(accepted []Submission, units int) (needsSchedule bool) {
	isFirst := i.submissions.AddItem(accepted)
	waitingUnits := int(i.waitingUnits.Add(int64(units)))
	return isFirst || waitingUnits >= largeChunkUnits && waitingUnits-units < largeChunkUnits
}

// DecodeSubmissions decodes and hashes concatenated envelopes, which the result aliases.
func DecodeSubmissions(network *protocol.Network, envelopes []byte) ([]Submission, error) {
	const maxInitialCapacity = 8
	decoder, submissions := codec.NewDecoder(envelopes), make([]Submission, 0, min(len(envelopes)/protocol.EnvelopeBytes, maxInitialCapacity))
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		submissions = append(submissions, Submission{envelope: protocol.ReadEnvelope(decoder)})
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("envelopes has %d bytes: %w", len(envelopes), err)
	}
	for i := range submissions {
		submissions[i].id = submissions[i].envelope.ID(network)
	}
	return submissions, nil
}

// DecodeOpenings decodes and hashes concatenated reveals, which the result aliases.
func DecodeOpenings(network *protocol.Network, reveals []byte) ([]Opening, error) {
	var openings []Opening
	decoder := codec.NewDecoder(reveals)
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		reveal := protocol.ReadReveal(decoder)
		openings = append(openings, Opening{reveal: reveal, commitment: reveal.Commitment(network)})
	}
	return openings, decoder.Finish()
}

// SubmitEnvelopes accepts or refuses each of submissions, and retains the slice. previousGateway
// is that of the Submit. It is safe for concurrent use.
func (i *Ingest) SubmitEnvelopes(now time.Duration, client *session.Session, submissions []Submission, previousGateway *uint32) (refusedCount int) {
	if i.intake.isDraining.Load() {
		return len(submissions)
	}
	// The client will fail over, so it would get no acknowledgment, and its other traders' misses would be attested.
	if failure := client.CheckCredentials(); failure != nil && len(submissions) > 0 {
		var refusedIDs []byte
		for _, current := range submissions {
			refusedIDs = append(refusedIDs, current.id[:]...)
		}
		i.refuseEnvelopes(client, refusedIDs, failure)
		return len(submissions)
	}
	var unauthenticatedIDs, readOnlyIDs, overloadedIDs []byte
	accepted, units := submissions[:0], 0
	for _, current := range submissions {
		current.session, current.acceptedAt = client, now
		switch trader := client.FindTrader(current.envelope.Trader); {
		case trader == nil:
			unauthenticatedIDs = append(unauthenticatedIDs, current.id[:]...)
		case trader.IsReadOnly:
			readOnlyIDs = append(readOnlyIDs, current.id[:]...)
		case !i.tryCharge(now, trader, &current.envelope):
			overloadedIDs = append(overloadedIDs, current.id[:]...)
		default:
			current.account = &trader.Credit
			accepted, units = append(accepted, current), units+current.envelope.CreditUnits()
		}
	}
	if refusedCount = len(submissions) - len(accepted); refusedCount > 0 {
		// A few accepted envelopes must not keep a large frame in memory.
		accepted = slices.Clone(accepted)
	}
	if previousGateway != nil && len(accepted) > 0 {
		i.trackResend(client, *previousGateway, accepted)
	}
	if len(accepted) > 0 && i.intake.addSubmissions(accepted, units) {
		i.loop.Post(i.scheduleCommits)
	}
	if readOnlyIDs != nil {
		i.refuseEnvelopes(client, readOnlyIDs, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the trader has authenticated with a read-only key"))
	}
	if unauthenticatedIDs != nil {
		i.refuseEnvelopes(client, unauthenticatedIDs,
			session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the envelope's trader has not authenticated on this connection"))
	}
	if overloadedIDs != nil {
		i.refuseEnvelopes(client, overloadedIDs, i.describeOverload())
	}
	return refusedCount
}

func (i *Ingest) tryCharge(now time.Duration, trader *session.Trader, envelope *protocol.Envelope) bool {
	if trader.CountSlots(now, envelope.QuotaSlots()) {
		i.config.RefreshQuota(trader)
	}
	return i.control.TryCharge(now, &trader.Credit, envelope)
}

// RequireEscrow refuses the submissions that need a reveal if the next batch admits none, and returns the others.
// A client that does not know escrow would not understand their verdict. It is safe for concurrent use.
func (i *Ingest) RequireEscrow(client *session.Session, submissions []Submission) []Submission {
	if !i.isEscrowBatch(i.GetLatestCut().Batch + 1) {
		return submissions
	}
	var refusedIDs []byte
	submissions = slices.DeleteFunc(submissions, func(current Submission) bool {
		if !current.envelope.IsEscrowed() {
			refusedIDs = append(refusedIDs, current.id[:]...)
		}
		return !current.envelope.IsEscrowed()
	})
	if refusedIDs != nil {
		i.refuseEnvelopes(client, refusedIDs, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the network's reveal_mode is escrow, but the envelope is not escrowed; upgrade the client to release 0.3.0 or later"))
	}
	return submissions
}

// isEscrowBatch reports whether batch is known to admit only escrowed envelopes. It is safe for concurrent use.
func (i *Ingest) isEscrowBatch(batch uint64) bool {
	latest := i.GetLatestCut()
	return latest.Epoch != 0 && batch >= latest.Batch && i.config.Network.RevealModeAt(batch) == protocol.RevealEscrow
}

// trackResend ignores a gateway that this one does not know yet.
func (i *Ingest) trackResend(client *session.Session, gateway uint32, accepted []Submission) {
	tracked := resend{uint16(gateway), client, make([]protocol.Hash, len(accepted))}
	for index := range accepted {
		tracked.envelopeIDs[index] = accepted[index].id
	}
	if gateway < uint32(i.config.Network.CountGateways()) && i.intake.resends.AddItem(tracked) {
		i.loop.Post(func() { i.intake.resends.HandleItems(i.resends.addResend) })
	}
}

func (i *Ingest) refuseEnvelopes(client *session.Session, envelopeIDs []byte, failure *kiwarav1.Error) {
	i.loop.Metrics().AddCounter("refused_envelopes", uint64(len(envelopeIDs)/len(protocol.Hash{})))
	refusal := &kiwarav1.Refusal{EnvelopeIds: envelopeIDs, Error: failure, Credit: DescribeGrant(i.GetGrant())}
	client.SendMessage(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Refusal{Refusal: refusal}})
}

func (i *Ingest) scheduleCommits() {
	isLarge := i.intake.waitingUnits.Load() >= largeChunkUnits || i.control.HasQueue()
	i.intake.commitTimer.schedule(i.loop, isLarge, i.getEarliestFlush(), i.flushCommits)
}

func (i *Ingest) flushCommits() {
	i.intake.waitingUnits.Store(0)
	i.forwardSubmissions()
	i.chain.flushBuffer()
	now := i.loop.Now()
	i.intake.flushedAt = now
	i.intake.commitTimer.recordFlush(now, i.GetLatestCut().nextDeadline, i.getParameters().BatchInterval(), i.DescribeNextCut(now) != nil)
	if i.control.HasQueue() {
		i.scheduleCommits()
	}
}

func (i *Ingest) appendScreened(screened *Submission, isValid bool) {
	if !isValid {
		i.refuseForwarded(screened, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, "the signature of envelope %s is invalid", screened.id))
		return
	}
	i.chain.appendSubmission(screened)
	i.scheduleCommits()
}

func (i *Ingest) refuseForwarded(refused *Submission, failure *kiwarav1.Error) {
	i.control.RecordLoss(1, refused.envelope.CreditUnits())
	i.refuseEnvelopes(refused.session, refused.id[:], failure)
}

// abandonSubmissions closes the sessions of a chunk that cannot be acknowledged. Their
// clients resend the envelopes, and get the first verdicts if there were any.
func (i *Ingest) abandonSubmissions(chunk *pendingChunk) {
	i.loop.Metrics().AddCounter("abandoned_chunks", 1)
	i.control.RecordLoss(len(chunk.submissions), chunk.units)
	failure := session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "chunk %d cannot be acknowledged; reconnect and resend", chunk.sequence)
	for _, abandoned := range chunk.submissions {
		abandoned.session.Fail(failure)
	}
}

// CanReveal reports whether client may send each of openings.
func CanReveal(client *session.Session, openings ...Opening) bool {
	return !slices.ContainsFunc(openings, func(candidate Opening) bool {
		trader := client.FindTrader(candidate.reveal.Trader)
		return trader == nil || trader.IsReadOnly
	})
}

// SubmitReveals forwards openings, and retains the slice. It is safe for concurrent use.
func (i *Ingest) SubmitReveals(client *session.Session, batch uint64, openings []Opening) {
	receivedCount := len(openings)
	openings = slices.DeleteFunc(openings, func(candidate Opening) bool { return !CanReveal(client, candidate) })
	if len(openings) < receivedCount {
		i.loop.Metrics().AddCounter("dropped_reveals", uint64(receivedCount-len(openings)))
		cloneBodies(openings)
	}
	if len(openings) > 0 && i.intake.openings.AddItem(sessionOpenings{client, batch, openings}) {
		i.loop.Post(func() { i.intake.revealTimer.schedule(i.loop, i.takeReveals) })
	}
}

func (i *Ingest) takeReveals() time.Duration {
	i.intake.openings.HandleItems(i.reveals.forwardOpenings)
	return revealIntakeInterval
}

// Drain prepares for shutdown, so that no trader has to fail over within a reveal window. It calls
// done one reveal window after the last accepted envelope was cut, which never happens if the
// matchers have stalled. New envelopes are ignored: clients resend them when the connection closes.
func (i *Ingest) Drain(done func()) {
	i.intake.isDraining.Store(true)
	if i.CountPendingEnvelopes() > 0 {
		i.loop.After(drainPollInterval, func() { i.Drain(done) })
		return
	}
	i.loop.After(i.getParameters().RevealWindow(), done)
}

// IsDraining reports whether Drain has been called.
func (i *Ingest) IsDraining() bool { return i.intake.isDraining.Load() }
