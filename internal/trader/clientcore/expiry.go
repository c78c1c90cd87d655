package clientcore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	maxExpiryQueries = 7
	// MaxInternalQueries is the part of a connection's queries that confirms expiries and reads quotas.
	MaxInternalQueries = maxExpiryQueries + 1
	// ledgerWitnessDelay is the wait for a second gateway, after which the ledger nodes replace it. Gateways cache
	// outcomes, so they are the cheaper witness for the many expiries of an overload.
	ledgerWitnessDelay = 2 * time.Second
	// expiryConfirmationTimeout bounds the wait for a witness's next page. It outlasts a restart or a partition.
	expiryConfirmationTimeout = 5 * time.Minute
)

// expiryBackoff follows a query that has failed, as many do in the overload that made their envelopes expire.
var expiryBackoff = backoff.Policy{Initial: 200 * time.Millisecond, Max: 2 * time.Second}

// outcomeListBackoff rises further, because a gateway has little time for the lists of all its clients.
var outcomeListBackoff = backoff.Policy{Initial: expiryBackoff.Initial, Max: 30 * time.Second}

var errUnconfirmedExpiry = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no second gateway has confirmed that the envelope expired, or the only one has not answered")

var errHiddenOutcome = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the ledger nodes list an outcome with the envelope's nonce, and the only gateway does not return it")

// ExpiryResult is the answer of ConfirmExpiry. The zero value confirms the expiry.
type ExpiryResult struct {
	// Outcome is set if a gateway has one, in Batch.
	Outcome *protocol.Outcome
	Batch   uint64
	// Err is set if the envelope's status stays unknown.
	Err error
}

// expiryCheck is one envelope whose outcome is searched.
type expiryCheck struct {
	handle   *Handle
	deadline time.Time
	// firstWitness is the gateway that has denied an outcome, or noGateway.
	firstWitness int
	// The ledger nodes may be the second witness from ledgerWitnessAt, unless they have listed the nonce.
	ledgerWitnessAt time.Time
	isNonceListed   bool
	// done is nil once it has been called.
	done func(ExpiryResult)
	// query is nil unless one is outstanding. After failureCount have failed, the next starts at retryAt.
	query        *expiryQuery
	failureCount int
	retryAt      time.Time
}

// expiryQuery reads one trader's outcomes at one gateway.
type expiryQuery struct {
	id      uint64
	target  *link
	request *kiwarav1.GetHistory
	// checks is keyed by nonce.
	checks map[uint64][]*expiryCheck
}

// expiryChecker confirms that envelopes have expired. No certificate shows that an outcome is absent, and one
// gateway can forward an escrowed envelope and hide its outcome. So two gateways must deny it, or one and the ledger nodes, whose
// signed lists that gateway relays. A client's only gateway is trusted for this as for any read, unless the client verifies settlements.
// Only the denial of one of gatewayRoles.witnesses counts, so a client without any needs the ledger nodes.
type expiryChecker struct {
	clock    *clock
	failover *failover
	requests *requestTable
	// verifiesSettlements is Config.VerifySettlements.
	verifiesSettlements bool

	checks  []*expiryCheck
	queries []*expiryQuery
	// witnesses is gatewayRoles.witnesses as of the last updateWitnesses.
	witnesses []int
}

func (c *expiryChecker) hasSecondWitness() bool {
	return len(c.failover.gateways.deriveRoles().witnesses) > 1
}

// updateWitnesses discards the denials and ends the history queries of the gateways that are no witnesses.
// It must precede each use of c.witnesses or of a denial, because a revocation can be adopted at any time.
func (c *expiryChecker) updateWitnesses() {
	c.witnesses = c.failover.gateways.deriveRoles().witnesses
	for _, check := range c.checks {
		if !c.isWitness(check.firstWitness) {
			check.firstWitness = noGateway
		}
	}
	for _, query := range slices.Clone(c.queries) {
		if !query.request.SignedOutcomes && !c.isWitness(query.target.gateway) {
			c.endQuery(query)
		}
	}
}

func (c *expiryChecker) isWitness(gateway int) bool { return slices.Contains(c.witnesses, gateway) }

// needsOutcomeLists reports whether target can only relay the ledger's lists for check, because its own denial would add nothing.
func (c *expiryChecker) needsOutcomeLists(check *expiryCheck, target *link) bool {
	return check.firstWitness == target.gateway || !c.isWitness(target.gateway)
}

// addCheck calls done once, from advanceChecks, handleReply or abortChecks.
func (c *expiryChecker) addCheck(handle *Handle, firstWitness int, done func(ExpiryResult)) {
	now := c.clock.Now()
	check := &expiryCheck{handle: handle, deadline: now.Add(expiryConfirmationTimeout), firstWitness: firstWitness, ledgerWitnessAt: now, done: done}
	if c.hasSecondWitness() {
		check.ledgerWitnessAt = now.Add(ledgerWitnessDelay)
	}
	c.checks = append(c.checks, check)
}

// advanceChecks ends the checks that have timed out, and sends the queries that are due.
func (c *expiryChecker) advanceChecks() {
	if len(c.checks) == 0 {
		return
	}
	c.updateWitnesses()
	now := c.clock.Now()
	for _, query := range slices.Clone(c.queries) {
		// The first witness must not keep the client from a second gateway by withholding the ledger's lists.
		isSuperseded := query.request.SignedOutcomes && c.findLinkBeside(query.target.gateway) != nil
		if !query.target.canSend() || !query.hasOpenCheck() || isSuperseded {
			c.endQuery(query)
		} else if query.target == c.failover.standby && query.target.silence >= maxHeartbeatInterval {
			query.target.sendProbe() // A standby's own probe may be maxStandbyProbeInterval away.
		}
	}
	hasSecondWitness := len(c.witnesses) > 1
	for _, check := range c.checks {
		hasWitnessLeft := hasSecondWitness || len(c.witnesses) == 1 && check.firstWitness == noGateway
		switch {
		case !hasSecondWitness && !c.verifiesSettlements && check.firstWitness != noGateway:
			check.finish(ExpiryResult{})
		case !hasWitnessLeft && check.isNonceListed:
			check.finish(ExpiryResult{Err: errHiddenOutcome})
		case !now.Before(check.deadline):
			check.finish(ExpiryResult{Err: errUnconfirmedExpiry})
		}
	}
	c.checks = slices.DeleteFunc(c.checks, func(check *expiryCheck) bool { return check.done == nil })
	c.failover.requireSecondLink(len(c.checks) > 0 && hasSecondWitness)
	for index, check := range c.checks {
		if len(c.queries) == maxExpiryQueries {
			break
		}
		// One query at a time reads a trader's history, so that a busy trader's checks share their pages.
		isBeingRead := slices.ContainsFunc(c.queries, func(query *expiryQuery) bool { return query.request.Trader == uint32(check.handle.Trader) })
		if target := c.selectWitness(check, now); target != nil && !isBeingRead {
			c.startQuery(target, c.checks[index:], now)
		}
	}
}

// findLinkBeside returns a link to another witness that can send, or nil.
func (c *expiryChecker) findLinkBeside(gateway int) *link {
	for _, candidate := range []*link{c.failover.standby, c.failover.primary} {
		if candidate.canSend() && candidate.gateway != gateway && c.isWitness(candidate.gateway) {
			return candidate
		}
	}
	return nil
}

// selectWitness returns the link to ask, or nil if check is not due.
func (c *expiryChecker) selectWitness(check *expiryCheck, now time.Time) *link {
	if check.query != nil || now.Before(check.retryAt) {
		return nil
	}
	if witness := c.findLinkBeside(check.firstWitness); witness != nil {
		return witness
	}
	if c.failover.canSend() && !check.isNonceListed && !now.Before(check.ledgerWitnessAt) {
		return c.failover.primary
	}
	return nil
}

// startQuery covers candidates[0], and the later candidates of its trader that are due at target.
func (c *expiryChecker) startQuery(target *link, candidates []*expiryCheck, now time.Time) {
	first := candidates[0].handle
	request := &kiwarav1.GetHistory{
		Trader: uint32(first.Trader), FirstBatch: first.FirstBatch, LastBatch: first.ExpiryBatch, Canonical: true,
		Kinds: []kiwarav1.RecordKind{kiwarav1.RecordKind_RECORD_KIND_OUTCOME}, LastRecordKind: uint32(protocol.GetLastRecordKind()),
		SignedOutcomes: c.needsOutcomeLists(candidates[0], target),
	}
	query := &expiryQuery{id: c.requests.allocateID(), target: target, request: request, checks: map[uint64][]*expiryCheck{}}
	for _, check := range candidates {
		handle := check.handle
		isNear := handle.FirstBatch <= request.LastBatch && request.FirstBatch <= handle.ExpiryBatch
		isSameKind := request.SignedOutcomes == c.needsOutcomeLists(check, target)
		if check == candidates[0] || handle.Trader == first.Trader && isNear && isSameKind && c.selectWitness(check, now) == target {
			request.FirstBatch = min(request.FirstBatch, handle.FirstBatch)
			request.LastBatch = max(request.LastBatch, handle.ExpiryBatch)
			query.checks[handle.Nonce] = append(query.checks[handle.Nonce], check)
			check.query = query
		}
	}
	c.queries = append(c.queries, query)
	c.sendRequest(query)
}

func (c *expiryChecker) sendRequest(query *expiryQuery) {
	message := &kiwarav1.ClientMessage{RequestId: query.id, Body: &kiwarav1.ClientMessage_GetHistory{GetHistory: query.request}}
	if c.requests.view.network.FindRecovery(query.request.LastBatch) == nil {
		message.MinBatch = query.request.LastBatch
	}
	query.target.sendMessage(message)
}

// handleReply ignores a message that answers none of the checker's queries.
func (c *expiryChecker) handleReply(source *link, reply *kiwarav1.ServerMessage) error {
	isAnswered := func(query *expiryQuery) bool { return query.id == reply.RequestId && query.target == source }
	if slices.ContainsFunc(c.queries, isAnswered) {
		c.updateWitnesses()
	}
	index := slices.IndexFunc(c.queries, isAnswered)
	if index < 0 {
		return nil
	}
	query, page := c.queries[index], reply.GetHistory()
	for _, batch := range page.GetBatches() {
		if err := query.matchOutcomes(batch); err != nil {
			return err
		}
	}
	switch now := c.clock.Now(); {
	case query.request.SignedOutcomes:
		c.applyOutcomeLists(query, page.GetOutcomeLists())
	case page.GetBatch() < query.request.LastBatch: // The query failed, or the gateway is behind.
		c.endQuery(query)
		query.postponeChecks(c.clock)
	case page.NextBatch == 0:
		c.addDenials(query, query.request.LastBatch, now)
		c.endQuery(query)
	case page.NextBatch > query.request.FirstBatch && page.NextBatch <= query.request.LastBatch:
		c.addDenials(query, page.NextBatch-1, now)
		query.request.FirstBatch = page.NextBatch
		c.sendRequest(query)
	default:
		return fmt.Errorf("next_batch is %d, expected %d to %d", page.NextBatch, query.request.FirstBatch+1, query.request.LastBatch)
	}
	c.advanceChecks()
	return nil
}

func (q *expiryQuery) matchOutcomes(batch *kiwarav1.SettledBatch) error {
	_, err := DecodeSettlement(batch, func(records TraderRecords, record *protocol.Record) {
		if record.Kind != protocol.RecordOutcome || uint32(records.Trader) != q.request.Trader {
			return
		}
		for _, check := range q.checks[record.Outcome.Nonce] {
			if check.handle.MatchesOutcome(&record.Outcome) {
				outcome := record.Outcome
				outcome.Results, outcome.Creations = slices.Clone(outcome.Results), slices.Clone(outcome.Creations)
				check.finish(ExpiryResult{Outcome: &outcome, Batch: batch.Batch})
			}
		}
	})
	return err
}

// applyOutcomeLists treats invalid lists as a failed query, because the gateway may have got them from a node whose key has just been replaced.
func (c *expiryChecker) applyOutcomeLists(query *expiryQuery, lists [][]byte) {
	view, request := c.requests.view, query.request
	nonces, lastBatch, err := protocol.VerifyOutcomeLists(view.network, view.certifiedBatch, protocol.TraderID(request.Trader), max(request.FirstBatch, 1), lists)
	if err != nil {
		c.endQuery(query)
		query.postponeChecks(c.clock)
		return
	}
	for _, nonce := range nonces {
		for _, check := range query.checks[nonce] {
			check.isNonceListed = true
		}
	}
	for _, check := range c.checks {
		if check.query == query && !check.isNonceListed && check.handle.ExpiryBatch <= lastBatch {
			check.finish(ExpiryResult{})
		}
	}
	if lastBatch >= request.LastBatch {
		c.endQuery(query)
		return
	}
	request.FirstBatch = lastBatch + 1
	c.sendRequest(query)
}

// addDenials follows a page that ends at lastBatch. It also restarts the timeout of the checks that need the same gateway.
func (c *expiryChecker) addDenials(query *expiryQuery, lastBatch uint64, now time.Time) {
	if !c.isWitness(query.target.gateway) {
		panic(fmt.Sprintf("gateway %d has denied an outcome, but the witnesses are %v", query.target.gateway, c.witnesses))
	}
	for _, check := range c.checks {
		if check.firstWitness == query.target.gateway {
			continue
		}
		check.deadline = now.Add(expiryConfirmationTimeout)
		switch {
		case check.query != query || check.handle.ExpiryBatch > lastBatch:
		case check.firstWitness == noGateway:
			check.firstWitness = query.target.gateway
		default:
			check.finish(ExpiryResult{})
		}
	}
}

// postponeChecks follows the failure of q. Its checks get one time, so that they share the next query too.
func (q *expiryQuery) postponeChecks(clock *clock) {
	checks := slices.Concat(slices.Collect(maps.Values(q.checks))...)
	failureCount := slices.MaxFunc(checks, func(a, b *expiryCheck) int { return a.failureCount - b.failureCount }).failureCount
	retryAt, ledgerWitnessAt := clock.Now().Add(expiryBackoff.DrawDelay(failureCount, clock)), clock.Now().Add(outcomeListBackoff.DrawDelay(failureCount, clock))
	for _, check := range checks {
		check.failureCount = failureCount + 1
		if q.request.SignedOutcomes {
			check.ledgerWitnessAt = ledgerWitnessAt
		} else {
			check.retryAt = retryAt
		}
	}
}

func (q *expiryQuery) hasOpenCheck() bool {
	for _, checks := range q.checks {
		if slices.ContainsFunc(checks, func(check *expiryCheck) bool { return check.done != nil }) {
			return true
		}
	}
	return false
}

func (c *expiryChecker) endQuery(query *expiryQuery) {
	c.queries = slices.DeleteFunc(c.queries, func(other *expiryQuery) bool { return other == query })
	for _, checks := range query.checks {
		for _, check := range checks {
			check.query = nil
		}
	}
}

func (c *expiryChecker) abortChecks(err error) {
	for _, check := range c.checks {
		check.finish(ExpiryResult{Err: err})
	}
}

func (c *expiryCheck) finish(result ExpiryResult) {
	if done := c.done; done != nil {
		c.done = nil
		done(result)
	}
}
