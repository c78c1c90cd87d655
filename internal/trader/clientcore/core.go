// Package clientcore is the trader's side of the protocol as a state machine without I/O. Package
// clientconn runs it on WebSockets, and the simulator on a simulated network.
//
// An operation passes through these components:
//
//	queue     holds it in an unsealed envelope until a flush finds credit, quota, a recent cut and subkeys
//	sealer    assigns the nonce and the expiry, commits to the body, and encrypts it for escrow
//	signer    signs in nonce order
//	outbox    sends, reveals after a verified admission, and follows the envelope to a final status
//
// The status becomes final at the first of these events:
//
//   - the settlement stream delivers the envelope's outcome;
//   - a certified verdict rejects it for good;
//   - no copy has left the process, or it needs a reveal and every copy has been refused, or rejected and overtaken;
//   - the settlement stream passes its expiry batch without an outcome and, if the envelope needs no
//     reveal, the expiryChecker has asked a second gateway, if there is one.
//
// The failover component keeps a primary link and a standby. When the primary changes, the Core
// repeats everything that is pending: the same envelopes (signed for the new gateway), reveals,
// queries, and each stream from its last batch.
//
// A Core is single-threaded. Callbacks run inside its methods and must not call it.
package clientcore

import (
	"errors"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Core is one client. It connects the components and dispatches the gateways' messages.
type Core struct {
	config Config
	// err is the reason why the Core stopped.
	err          error
	hasConnected bool
	// isBacklogged is the argument of SetBacklogged.
	isBacklogged bool
	// newFileWitnesses has the gateways whose Hello has failed with errNeedsNewFile since the last accepted one.
	newFileWitnesses []int
	// undecodableWitnesses has the gateways whose settled batch has failed to decode since the last one that did not.
	undecodableWitnesses []int

	clock    clock
	view     chainView
	roster   roster
	failover failover
	overdue  overdueMonitor
	lag      lagMonitor
	requests requestTable
	expiries expiryChecker
	// settlements is the stream of the traders' own records.
	settlements *stream

	queue    queue
	subkeys  subkeyFetcher
	sealer   sealer
	signer   signer
	outbox   outbox
	finisher finisher
}

// New returns a Core that is idle until Start. Cores may share proofs.
func New(environment Environment, config Config, proofs *ProofCache) (*Core, error) {
	if config.Network == nil {
		return nil, errors.New("Config.Network is nil")
	}
	c := &Core{clock: clock{Environment: environment}, view: chainView{network: config.Network, proofs: proofs, fileKeyBatch: config.Network.GetLastKeyReplacementBatch()}}
	usesAllGateways := len(config.Gateways) == 0
	config.applyDefaults(&c.clock)
	if err := errors.Join(config.validate(), c.roster.addTraders(config.Traders)); err != nil {
		return nil, err
	}
	c.config = config
	getSite := func(gateway int) string {
		return c.view.network.GetSiteAt(internode.Gateway(gateway), c.view.certifiedBatch)
	}
	c.failover = failover{
		clock: &c.clock, handler: c, gateways: gatewayOrder{configured: slices.Clone(config.Gateways), getSite: getSite, isDefault: usesAllGateways},
		stallTimeout: config.StallTimeout, allowsStandby: !config.DisableStandby, hasTraders: len(config.Traders) > 0,
	}
	c.failover.gateways.listServing = c.ListServingGateways
	c.overdue = overdueMonitor{clock: &c.clock, view: &c.view, failover: &c.failover, outbox: &c.outbox, requests: &c.requests}
	c.requests = newRequestTable(&c.clock, &c.view, &c.failover)
	c.expiries = expiryChecker{clock: &c.clock, failover: &c.failover, requests: &c.requests, verifiesSettlements: config.VerifySettlements}
	subscription := &kiwarav1.Subscribe{AfterBatch: config.AfterBatch, Canonical: true, LastRecordKind: uint32(protocol.GetLastRecordKind())}
	subscription.Proofs = config.VerifySettlements
	c.view.extraIdleBatches = config.countExtraIdleBatches()
	if c.view.extraIdleBatches > 0 {
		subscription.MaxIdleMs = uint32((idleStreamBatches + c.view.extraIdleBatches) * uint64(config.Network.ParametersAt(math.MaxUint64).BatchInterval().Milliseconds()))
	}
	c.settlements = c.requests.addStream(subscription, c.handleSettlement, c.Stop)
	c.settlements.onOpen = c.markReady
	c.lag = lagMonitor{view: &c.view, failover: &c.failover, stream: c.settlements}
	c.view.settledBatch, c.view.seenCut = c.settlements.request.GetAfterBatch(), config.SeenCut
	c.wireOrderPath()
	return c, nil
}

func (c *Core) wireOrderPath() {
	config, random := &c.config, c.clock.drawUint16()
	c.finisher = finisher{clock: &c.clock, onEnvelope: config.OnEnvelope, onAcknowledged: config.OnAcknowledged, unacknowledged: map[protocol.Hash]*Envelope{}}
	c.queue = queue{
		clock: &c.clock, view: &c.view, failover: &c.failover, subkeys: &c.subkeys, finisher: &c.finisher,
		credit: creditLimiter{view: &c.view, sender: &c.failover, announced: defaultCredit}, quotas: quotaLimiter{view: &c.view, roster: &c.roster, requests: &c.requests, onRead: c.queue.retryFlush},
		schedule:      flushSchedule{clock: &c.clock, minInterval: config.BundleInterval},
		maxOperations: config.MaxOperationsPerEnvelope, holdsDuringOverload: config.HoldsDuringOverload,
		seal: c.sealer.sealEnvelope, emit: c.signer.signEnvelopes,
	}
	c.subkeys = subkeyFetcher{clock: &c.clock, view: &c.view, roster: &c.roster, sender: &c.failover}
	c.view.expiryBatches = config.ExpiryBatches
	c.sealer = sealer{clock: &c.clock, view: &c.view, quotas: &c.queue.quotas, nonceSuffix: uint64(random) % (1 << nonceSuffixBits)}
	c.signer = signer{view: &c.view, getGateway: c.failover.getPrimaryGateway, offload: config.Offload, emit: c.sendSigned}
	c.outbox = outbox{
		clock: &c.clock, view: &c.view, sender: &c.failover, signer: &c.signer, finisher: &c.finisher, quotas: &c.queue.quotas,
	}
}

// Start connects to the first gateway.
func (c *Core) Start() {
	c.failover.start()
	c.scheduleHeartbeat()
}

// Stop closes the connections, gives every pending envelope a final status, and ends the queries and
// streams with err. Later calls have no effect.
func (c *Core) Stop(err error) {
	if c.err != nil {
		return
	}
	c.err, c.clock.isStopped = err, true
	c.failover.closeLinks()
	c.abandonEnvelopes(err, func(*Envelope) bool { return true })
	c.finisher.expireAcknowledgments(0)
	c.requests.abortAll(err)
	c.expiries.abortChecks(err)
}

// Err returns the reason why c stopped, or nil. A Core stops itself if its credentials are rejected, a batch that it has seen is lost,
// it cannot decode its records, or its network file cannot verify the gateways' amendments.
func (c *Core) Err() error { return c.err }

// Network returns Config.Network with the amendments that c has verified since.
func (c *Core) Network() *protocol.Network { return c.view.network }

// HasConnected reports whether a connection has ever been ready, which Submit requires.
func (c *Core) HasConnected() bool { return c.hasConnected }

// IsSetupComplete reports whether c has its standby connection and every trader's current subkeys.
func (c *Core) IsSetupComplete() bool { return !c.failover.lacksStandby() && c.subkeys.isComplete() }

// ExpiryBatches returns Config.ExpiryBatches or its default.
func (c *Core) ExpiryBatches() uint64 { return c.config.ExpiryBatches }

// SettledBatch returns the highest settled batch that c has seen.
func (c *Core) SettledBatch() uint64 { return c.view.settledBatch }

// GetCertifiedCut returns the latest cut header that c has verified.
func (c *Core) GetCertifiedCut() protocol.CutHeader { return c.view.header }

// CountPendingOperations returns the number of submitted operations without a final status.
func (c *Core) CountPendingOperations() int { return c.finisher.pendingOperationCount }

// Submit appends operations, each tagged with tag, to one envelope of traderID. It returns that
// envelope and the index of operations[0] in it, for Envelope.LocateOperations. It calls no callback.
func (c *Core) Submit(traderID protocol.TraderID, tag int64, operations ...protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	trader := c.roster.findTrader(traderID)
	if trader == nil {
		return nil, 0, newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "this client is not configured to submit for trader %d", traderID)
	}
	if err := c.checkSubmission(trader, operations); err != nil {
		return nil, 0, err
	}
	operations = emulateCallOrders(operations, c.view.network.ParametersAt(c.view.cutBatch+1))
	envelope, firstIndex, err = c.queue.addOperations(trader, tag, operations)
	if err == nil {
		c.finisher.pendingOperationCount += len(operations)
		c.updateStreamPause()
	}
	return envelope, firstIndex, err
}

func (c *Core) checkSubmission(trader *traderState, operations []protocol.Operation) error {
	switch {
	case c.err != nil:
		return c.err
	case trader.err != nil:
		return trader.err
	case !c.hasConnected:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the client has not connected yet")
	case c.CountPendingOperations()+len(operations) > c.config.MaxPendingOperations:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "%d operations are pending, and MaxPendingOperations is %d",
			c.CountPendingOperations(), c.config.MaxPendingOperations)
	}
	if err := validateOperations(operations, c.config.MaxOperationsPerEnvelope, c.view.network.RulesAt(c.view.cutBatch+1)); err != nil {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return nil
}

// ExportHandle returns the handle of an envelope for a caller that stops waiting because of cause.
// A later seal omits the caller's operations, so the handle stays complete. If the envelope cannot
// be sealed now, the caller's operations are refused with cause. The result is then empty, as it is if the status is final.
func (c *Core) ExportHandle(envelope *Envelope, operations OperationRange, cause error) string {
	if !envelope.isFinal() && !envelope.isSealed() {
		c.queue.flush()
	}
	if !envelope.isFinal() && !envelope.isSealed() {
		c.queue.withdrawOperations(envelope, operations, cause)
	}
	_, refusal := envelope.LocateOperations(operations)
	isExported := envelope.submissions.isExported(operations)
	// An earlier version can take effect until another is acknowledged.
	if envelope.isFinal() || refusal != nil && (!isExported || envelope.isAcknowledged()) {
		return ""
	}
	envelope.submissions.recordExport(operations)
	return envelope.FormatHandle(c.view.network, operations)
}

// ConfirmExpiry searches two gateways, or the only one, for the outcome of handle, whose expiry batch has settled. It calls done once.
func (c *Core) ConfirmExpiry(handle *Handle, done func(ExpiryResult)) {
	c.expiries.addCheck(handle, noGateway, done)
	if c.err != nil {
		c.expiries.abortChecks(c.err)
		return
	}
	c.expiries.advanceChecks()
}

// Query takes ownership of request, sends it, and repeats it after a failover. It calls done once,
// with the reply or an error, unless cancel is called first.
func (c *Core) Query(request *kiwarav1.ClientMessage, done func(*kiwarav1.ServerMessage, error)) (cancel func(), err error) {
	if c.err != nil {
		return nil, c.err
	}
	started, err := c.requests.startQuery(request, done)
	if err != nil {
		return nil, err
	}
	c.overdue.monitorQuery(started)
	return func() { c.requests.removeQuery(started) }, nil
}

// Subscribe takes ownership of request and opens a stream that survives failovers. It calls deliver
// in strictly increasing batch order, until it calls end or cancel is called. deliver may call cancel.
func (c *Core) Subscribe(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch), end func(error)) (cancel func(), err error) {
	if c.err != nil {
		return nil, c.err
	}
	return c.requests.openStream(request, deliver, end)
}

func (c *Core) sendSigned(envelopes []*Envelope) {
	c.outbox.addEnvelopes(envelopes)
	c.overdue.startMonitoring()
}

// releaseEnvelopes sends what waited for an epoch, subkeys or a recent cut, oldest first.
func (c *Core) releaseEnvelopes() {
	now := c.clock.Now()
	c.outbox.resealEnvelopes(func(envelope *Envelope) bool {
		return c.subkeys.checkTrader(envelope.sender, now) == nil && c.sealer.resealEnvelope(envelope)
	})
	c.queue.retryFlush()
	c.subkeys.sendRequests(now)
}

func (c *Core) scheduleHeartbeat() {
	interval := min(heartbeatBatches*c.view.getBatchInterval(), maxHeartbeatInterval, c.config.StallTimeout/2)
	c.clock.schedule(interval, func() {
		c.scheduleHeartbeat()
		c.closeUnusableLinks() // Another connection can amend a shared network.
		c.failover.checkLinks(interval)
		c.lag.checkProgress(interval)
		c.refreshView(c.clock.Now())
		c.releaseEnvelopes()
		c.outbox.retryEnvelopes()
		c.requests.expireHedges(c.config.StallTimeout)
		c.expiries.advanceChecks()
		c.finisher.expireAcknowledgments(lateAcknowledgmentTimeout)
	})
}

// refreshView notes that the process is running, and asks for what an idle client needs to seal at once.
// During a stall the cut becomes stale, so that new envelopes wait and can be refused.
func (c *Core) refreshView(now time.Time) {
	primary := c.failover.primary
	if !primary.canSend() || primary.isStalled || c.settlements.isPaused {
		return
	}
	if !c.view.isCutStale(now) {
		c.view.markCurrent(now)
	}
	// A queued envelope may await the subkeys of an epoch that has ended.
	if c.queue.hasObstacle && !c.subkeys.isComplete() || c.view.needsHeader(now) {
		primary.sendProbe()
	}
	if primary.roundTrip.isTooSlow() && now.Sub(c.view.progressAt) >= c.failover.getExtension(now)-maxHeartbeatInterval {
		primary.sendProbe()
		c.failover.probeStandby()
	}
}

// abandonEnvelopes stops following the envelopes that isSelected accepts, sealed or not.
func (c *Core) abandonEnvelopes(err error, isSelected func(*Envelope) bool) {
	envelopes := slices.Concat(c.finisher.refused, c.outbox.selectPending(isSelected), c.signer.listEnvelopes(), c.queue.listEnvelopes())
	for _, envelope := range envelopes {
		if !envelope.isFinal() && isSelected(envelope) {
			c.finisher.abandonEnvelope(envelope, err)
		}
	}
}
