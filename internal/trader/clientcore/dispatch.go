package clientcore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// handleMessage returns an error if source must be abandoned. A standby that was the primary still
// delivers the answers to the envelopes that it carried.
func (c *Core) handleMessage(source *link, message *kiwarav1.ServerMessage) error {
	if err := c.dispatchMessage(source, message); err != nil {
		if contradiction, isContradiction := errors.AsType[contradictionError](err); isContradiction {
			c.Stop(contradiction.failure)
			return c.err
		}
		// An amendment that this release cannot apply may change what a valid message is.
		if unsupported := c.view.network.CheckSupported(math.MaxUint64); unsupported != nil {
			return fmt.Errorf("%w; this client is too old: %w", err, unsupported)
		}
		return err
	}
	c.deliverBatches()
	return nil
}

// deliverBatches asks the primary for a certificate if a received batch lacks one.
func (c *Core) deliverBatches() {
	primary := c.failover.primary
	if !primary.canSend() {
		return
	}
	switch isWaiting, err := c.requests.deliverBatches(); {
	case err != nil:
		primary.HandleDisconnect(err)
	case isWaiting:
		primary.needsCertificate = true
		primary.sendProbe()
	}
}

func (c *Core) dispatchMessage(source *link, message *kiwarav1.ServerMessage) error {
	if !source.canSend() && message.GetHello() == nil && message.GetError() == nil {
		return fmt.Errorf("the first message is %T, expected a hello", message.Body)
	}
	if isProbeID(message.RequestId) && source.canSend() {
		return c.handleProbeReply(source, message)
	}
	if message.RequestId != 0 {
		if err := c.expiries.handleReply(source, message); err != nil {
			return err
		}
		return c.requests.handleMessage(source, message)
	}
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Hello:
		return c.handleHello(source, body.Hello)
	case *kiwarav1.ServerMessage_Authenticated:
		c.observeReadOnlyTraders(source, body.Authenticated.ReadOnlyTraders)
		c.observeQuotas(source, body.Authenticated.Quotas)
		return c.handleCredentialFailures(source, body.Authenticated.Failures)
	case *kiwarav1.ServerMessage_Acknowledgments:
		return c.handleAcknowledgments(source, body.Acknowledgments)
	case *kiwarav1.ServerMessage_Refusal:
		c.observeCredit(source, body.Refusal.Credit)
		return c.handleRefusal(source, body.Refusal)
	case *kiwarav1.ServerMessage_RevealRetry:
		c.outbox.retryReveals(source, body.RevealRetry.GetBatch())
	case *kiwarav1.ServerMessage_SubkeyResponses:
		return c.handleSubkeyResponses(body.SubkeyResponses)
	case *kiwarav1.ServerMessage_LiveAmendments:
		err := c.adoptLiveAmendments(body.LiveAmendments.GetAmendments(), nil, body.LiveAmendments.GetHistoryConfirmations()...)
		c.closeUnusableLinks()
		return err
	case *kiwarav1.ServerMessage_Progress:
		return c.view.observeProgress(body.Progress, source == c.failover.primary, false, c.clock.Now())
	case *kiwarav1.ServerMessage_Error:
		return c.view.classifyFailure(source, body.Error)
	}
	return nil
}

func (c *Core) adoptLiveAmendments(amendments [][]byte, cutCertificate []byte, historyConfirmations ...[]byte) error {
	err := c.view.adoptLiveAmendments(amendments, cutCertificate, historyConfirmations...)
	if errors.Is(err, errLostGateway) {
		c.Stop(err)
	}
	c.failover.gateways.extendTo(c.view.network.CountGateways())
	return err
}

// stopIfFileIsOutdated takes the error of a Hello's amendments. Retired keys can sign those, so one of several gateways cannot stop the client.
func (c *Core) stopIfFileIsOutdated(gateway int, err error) {
	if !errors.Is(err, errNeedsNewFile) {
		return
	}
	if !slices.Contains(c.newFileWitnesses, gateway) {
		c.newFileWitnesses = append(c.newFileWitnesses, gateway)
	}
	if c.failover.primary == nil && (len(c.newFileWitnesses) > 1 || !c.expiries.hasSecondWitness()) {
		c.Stop(err)
	}
}

func (c *Core) handleHello(source *link, hello *kiwarav1.Hello) error {
	if id := c.view.network.ID; !bytes.Equal(hello.NetworkId, id[:]) {
		return fmt.Errorf("gateway serves network %x, expected %s", hello.NetworkId, id)
	}
	if source.canSend() || len(hello.Challenge) != len(protocol.Challenge{}) {
		return fmt.Errorf("hello is repeated or its challenge has %d bytes, expected 32", len(hello.Challenge))
	}
	if err := c.view.adoptAmendments(hello.Amendments); err != nil {
		return err
	}
	if err := c.adoptLiveAmendments(hello.LiveAmendments, hello.Progress.GetCutCertificate(), hello.HistoryConfirmations...); err != nil {
		c.stopIfFileIsOutdated(source.gateway, err)
		return err
	}
	c.newFileWitnesses = nil
	c.closeUnusableLinks()
	if err := c.view.network.CheckNotLost(c.view.settledBatch); err != nil {
		c.Stop(newError(kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, "%v", err))
		return c.err
	}
	if len(hello.Progress.GetCutCertificate()) == 0 {
		return errors.New("hello has no cut_certificate, expected a gateway of release 0.3.0 or later")
	}
	isPrimary := c.failover.primary == nil
	if err := c.view.observeProgress(hello.Progress, isPrimary, isPrimary, c.clock.Now()); err != nil {
		return err
	}
	if err := c.checkGateway(source.gateway); err != nil {
		return err
	}
	c.view.markProbed(source.openedAt)
	// A stream that starts in the future would skip the outcomes of new envelopes.
	if afterBatch := c.settlements.request.GetAfterBatch(); afterBatch > c.view.cutBatch {
		return fmt.Errorf("Config.AfterBatch is %d, but the gateway's last cut is %d", afterBatch, c.view.cutBatch)
	}
	c.failover.assignRole(source)
	c.observeCredit(source, hello.Progress.GetCredit())
	source.phase, source.cutBatch = phaseAuthenticating, hello.Progress.GetCutBatch()
	source.sendFirstProbe(c.view.seenCut)
	c.roster.authenticate(source, &c.view, protocol.Challenge(hello.Challenge), c.config.ImmediateAcknowledgments)
	if isPrimary {
		c.resumeOnPrimary()
	}
	c.expiries.advanceChecks()
	return nil
}

// resumeOnPrimary repeats what the previous primary may have lost.
func (c *Core) resumeOnPrimary() {
	c.view.resetCut(c.failover.primary.cutBatch)
	c.settlements.request.Traders = c.roster.listAcceptedIDs()
	c.outbox.resendEnvelopes(c.failover.primary.gateway)
	c.requests.resendAll()
	c.subkeys.expireRequests()
	c.releaseEnvelopes()
}

func (c *Core) handleDemotion(demoted *link) { c.requests.withdrawFrom(demoted) }

func (c *Core) reportConnection(gateway int, err error) {
	if c.config.OnConnection != nil {
		c.config.OnConnection(gateway, err)
	}
}

func (c *Core) markReady() {
	if primary := c.failover.primary; primary.canSend() {
		primary.phase, c.hasConnected = phaseReady, true
		c.failover.scheduleStandby()
		c.reportConnection(primary.gateway, nil)
	}
}

func (c *Core) handleProbeReply(source *link, reply *kiwarav1.ServerMessage) error {
	now, progress, wasSuspected := c.clock.Now(), reply.GetProgress(), source.isSuspected
	sentAt := source.observeProbeReply(reply.RequestId, now)
	if err := c.view.observeProgress(progress, source == c.failover.primary, source.needsCertificate, now); err != nil {
		return err
	}
	source.needsCertificate = false
	if source == c.failover.primary {
		if err := c.requests.checkUncertified(sentAt); err != nil {
			return err
		}
	}
	if progress == nil {
		// A saturated gateway's standby stays, unless the client needs one that can replace its primary.
		if primary := c.failover.primary; reply.GetError() != nil && source == c.failover.standby && primary != nil && primary.isStalled {
			return reply.GetError()
		}
		return nil
	}
	c.view.markProbed(sentAt)
	c.observeCredit(source, progress.Credit)
	source.cutBatch, source.settledBatch = progress.CutBatch, progress.SettledBatch
	if source.roundTrip.addSample(now.Sub(sentAt), c.view.getRevealWindow()); source.roundTrip.needsSample() {
		source.sendProbe()
	}
	if source == c.failover.standby && source.canSend() {
		source.phase = phaseReady
	}
	c.overdue.observeProbeReply(source, wasSuspected, now)
	c.releaseEnvelopes()
	return nil
}

// handleCredentialFailures stops c if a key is rejected on the first connection or no trader is left. Otherwise it drops the
// rejected traders. The others keep the connection: the gateway has accepted their envelopes, and would attest missing reveals.
func (c *Core) handleCredentialFailures(source *link, failures []*kiwarav1.CredentialFailure) (linkErr error) {
	for _, failure := range failures {
		err := fmt.Errorf("authenticate trader %d: %w", failure.Trader, failure.Error)
		trader := c.roster.findTrader(protocol.TraderID(failure.Trader))
		if trader == nil || failure.Error.IsTransient() || source != c.failover.primary {
			linkErr = err
			continue
		}
		trader.err, source.hasRejectedKey = err, true
		c.abandonEnvelopes(err, func(envelope *Envelope) bool { return envelope.Trader == trader.ID })
		if !c.hasConnected || len(c.roster.listAcceptedIDs()) == 0 {
			c.Stop(err)
			return err
		}
	}
	if linkErr == nil && len(failures) > 0 {
		c.settlements.request.Traders = c.roster.listAcceptedIDs()
		c.requests.replaceSubscription(c.settlements)
	}
	return linkErr
}

// handleRefusal keeps source if it only refuses the envelopes that followed a rejected credential.
func (c *Core) handleRefusal(source *link, refusal *kiwarav1.Refusal) error {
	err := c.outbox.applyRefusal(refusal)
	if source.hasRejectedKey && refusal.Error.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED && errors.Is(err, refusal.Error) {
		return nil
	}
	return err
}

func (c *Core) handleAcknowledgments(source *link, message *kiwarav1.Acknowledgments) error {
	now := c.clock.Now()
	proof, err := c.view.verifyAcknowledgments(message, now)
	if err != nil {
		return fmt.Errorf("verify acknowledgments: %w", err)
	}
	c.outbox.sendReveals(source, c.outbox.applyVerdicts(proof))
	if source == c.failover.primary {
		c.queue.schedule.cuts.observeAnnouncement(message.NextCut, now, source.roundTrip.shortest)
	}
	c.observeCredit(source, message.Credit)
	c.releaseEnvelopes()
	return nil
}

func (c *Core) observeCredit(source *link, credit *kiwarav1.Credit) {
	source.isLimited = credit.GetLimited()
	if source == c.failover.primary {
		c.queue.credit.setCredit(credit, c.clock.Now())
	}
}

func (c *Core) observeQuotas(source *link, quotas []*kiwarav1.TraderQuota) {
	for _, quota := range quotas {
		if trader := c.roster.findTrader(protocol.TraderID(quota.Trader)); trader != nil && source == c.failover.primary {
			c.queue.quotas.applyAnnouncement(&trader.quota, int(quota.QuotaSlots))
		}
	}
}

func (c *Core) observeReadOnlyTraders(source *link, ids []uint32) {
	if len(ids) > 0 && source.readOnlyTraders == nil {
		source.readOnlyTraders = map[*traderState]bool{}
	}
	for _, id := range ids {
		if trader := c.roster.findTrader(protocol.TraderID(id)); trader != nil {
			source.readOnlyTraders[trader] = true
		}
	}
}

func (c *Core) handleSubkeyResponses(message *kiwarav1.SubkeyResponses) error {
	hasNewSubkeys, err := c.subkeys.addResponses(message.Responses)
	if hasNewSubkeys {
		c.releaseEnvelopes()
	}
	return err
}

// handleSettlement does not deliver an empty batch that may hide an outcome, so that the next gateway repeats it.
func (c *Core) handleSettlement(message *kiwarav1.SettledBatch) (isDelivered bool, err error) {
	// The roster includes the traders that a failed credential has just removed from the subscription.
	if err := CheckTraders(message, func(id protocol.TraderID) bool { return c.roster.findTrader(id) != nil }); err != nil {
		return false, err
	}
	primary := c.failover.primary
	settlement, err := c.outbox.applySettlement(message)
	if err != nil {
		c.stopIfUndecodable(primary.gateway, err)
		return false, err
	}
	c.undecodableWitnesses = nil
	c.view.streamedAt = c.clock.Now()
	if err := c.outbox.expireEnvelopes(message.Batch, c.settlements.request.GetAfterBatch(), c.startExpiryCheck); err != nil {
		return false, err
	}
	c.expiries.advanceChecks()
	if len(message.Traders) == 0 && c.outbox.mayLackOutcome(message.Batch) {
		return false, nil
	}
	if len(message.Traders) > 0 {
		primary.hasDeliveredRecords = true
	}
	if c.config.OnSettlement != nil {
		c.config.OnSettlement(settlement)
	}
	if reveals := &c.outbox.reveals; reveals.lateBatchCount > 0 && reveals.ratedBatch == message.Batch {
		// The stream records this batch first.
		c.clock.schedule(0, c.overdue.checkReveals)
	}
	return true, nil
}

// stopIfUndecodable takes the error of a batch's records, which every correct gateway would repeat. One of several gateways cannot stop the client.
func (c *Core) stopIfUndecodable(gateway int, err error) {
	if !slices.Contains(c.undecodableWitnesses, gateway) {
		c.undecodableWitnesses = append(c.undecodableWitnesses, gateway)
	}
	if len(c.undecodableWitnesses) > 1 || !c.expiries.hasSecondWitness() {
		c.Stop(fmt.Errorf("%w; this client may be too old for the network", err))
	}
}

// startExpiryCheck takes an envelope whose expiry the settlement stream has passed without an outcome.
func (c *Core) startExpiryCheck(envelope *Envelope) {
	primary, firstWitness := c.failover.primary, noGateway
	if c.settlements.openedBatch < envelope.outcome.firstBatch {
		firstWitness = primary.gateway
	}
	c.expiries.addCheck(envelope.buildHandle(OperationRange{}), firstWitness, func(result ExpiryResult) {
		switch {
		case envelope.isFinal():
		case result.Err != nil:
			c.finisher.finishEnvelope(envelope, StatusUnknown, 0, errors.Join(result.Err, envelope.Err))
		case result.Outcome == nil:
			c.finisher.finishEnvelope(envelope, StatusExpired, envelope.ExpiryBatch, envelope.Err)
		default:
			if err := c.outbox.handleOmission(envelope, result.Batch, c.settlements.request.GetAfterBatch()); err != nil {
				primary.HandleDisconnect(err)
			}
		}
	})
}

// isBusy excludes the envelopes that only wait for their expiry, since their gateway owes no answer.
func (c *Core) isBusy() bool {
	return len(c.requests.queries) > 0 || c.queue.hasObstacle || slices.ContainsFunc(c.outbox.pending, func(entry pendingEntry) bool {
		return entry.envelope.awaitsVerdict() || entry.envelope.isAcknowledged() && !entry.envelope.isFinal()
	})
}
