package flow

import (
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	modelInterval = 200 * time.Millisecond
	modelStep     = 10 * time.Millisecond
	// modelLatency is the part of a settlement's delay that does not depend on the load.
	modelLatency    = 50 * time.Millisecond
	modelGrantDelay = 50 * time.Millisecond
	// maxModelHeldUnits may wait for credit outside an overload.
	maxModelHeldUnits = 1 << 17
	// maxModelSavedUnits is what a bucket holds beyond the share.
	maxModelSavedUnits = 32
	// maxModelOperations is the size of a full envelope.
	maxModelOperations = 128
)

// sender is one trader's client.
type sender struct {
	account     Account
	balance     float64
	refilledAt  time.Duration
	queuedCount int
	phase       int
}

// senderGroup is a set of traders that share an offered load at random.
type senderGroup struct {
	senders, active []*sender
	// requestOperations are submitted together. A load factor of 1 offers unitsPerMS, if each request is an envelope.
	requestOperations    int
	unitsPerMS, dueUnits float64
	// costFactor multiplies the time that the group's units take.
	costFactor float64
	// isRemote sends the load through another gateway, which limits nothing.
	isCancel, ignoresCredit, isRemote bool
	offeredCount, refusedCount        int
}

func newSenderGroup(traderCount, requestOperations int, unitsPerMS float64) *senderGroup {
	return &senderGroup{senders: make([]*sender, traderCount), requestOperations: requestOperations, unitsPerMS: unitsPerMS, costFactor: 1}
}

func (g *senderGroup) getAcceptedShare() float64 {
	return 1 - float64(g.refusedCount)/float64(g.offeredCount)
}

func (g *senderGroup) newEnvelope(operationCount int) *protocol.Envelope {
	return &protocol.Envelope{SizeClass: protocol.SizeClassFor(operationCount), CancelOnly: g.isCancel}
}

// model is a gateway in front of a pipeline that clears one batch at a time. Its senders use credit as the SDKs do.
type model struct {
	groups []*senderGroup
	// capacity is in units per millisecond. The matchers see meteredShare of its use: 0 for a link.
	capacity, meteredShare float64
	extraLatency           time.Duration
	// verifyShare is the part of an envelope's work that starts on its arrival, before the cut.
	verifyShare float64

	random      *rand.Rand
	controller  *Controller
	now, idleAt time.Duration
	// The next cut has cutUnits, of which localUnits came through this gateway, and takes cutTime.
	cutUnits, localUnits int
	cutTime              time.Duration
	// grants has the Grant of each step, since a client learns of one late.
	grants []*Grant
	usage  map[*Account]int
	// workTime is the sum of the work so far. reportedTime was done at the last cut.
	workTime, reportedTime time.Duration
	// settlementTimes has an entry for each batch after settledBatch.
	settlementTimes []time.Duration
	settledBatch    uint64
}

// result describes one call of run.
type result struct {
	utilization float64
	// maxDelay and lastDelay are those of a batch's oldest envelopes.
	maxDelay, lastDelay time.Duration
}

func newTestController() *Controller {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.TraderQuotaSlots, genesis.Parameters.RevealMode = 1<<20, protocol.RevealEscrow
	return NewController(protocoltest.NewNetwork(genesis), 1<<19)
}

func newModel(capacity float64, groups ...*senderGroup) *model {
	m := &model{groups: groups, capacity: capacity, meteredShare: 1, random: rand.New(rand.NewPCG(1, 2)), controller: newTestController(), usage: map[*Account]int{}}
	for _, group := range groups {
		for i := range group.senders {
			group.senders[i] = &sender{phase: i, refilledAt: -time.Hour}
		}
	}
	m.run(time.Second, 0)
	return m
}

// run offers loadFactor times the groups' load, and restarts their counts.
func (m *model) run(duration time.Duration, loadFactor float64) (measured result) {
	for _, group := range m.groups {
		group.offeredCount, group.refusedCount = 0, 0
	}
	for end := m.now + duration; m.now < end; {
		m.now += modelStep
		m.grants = append(m.grants, m.controller.GetGrant())
		for _, group := range m.groups {
			m.offerRequests(group, loadFactor)
			m.flushSenders(group)
		}
		m.controller.TryLimitBurst((m.now-1)%modelInterval, m.visitUsage)
		if m.now%modelInterval == 0 {
			measured.utilization += float64(m.cutTime) / float64(duration)
			measured.lastDelay = m.cutBatch() - m.now + modelInterval
			measured.maxDelay = max(measured.maxDelay, measured.lastDelay)
		}
		for len(m.settlementTimes) > 0 && m.settlementTimes[0] <= m.now {
			m.settledBatch, m.settlementTimes = m.settledBatch+1, m.settlementTimes[1:]
			m.controller.RecordSettlement(m.now, m.settledBatch)
		}
	}
	return measured
}

func (m *model) getClientGrant() *Grant {
	return m.grants[max(len(m.grants)-1-int(modelGrantDelay/modelStep), 0)]
}

// getBalance assumes that the few cancels stay within their debt.
func (m *model) getBalance(group *senderGroup, s *sender) float64 {
	rate := m.getClientGrant().Share
	s.balance, s.refilledAt = min(s.balance+rate*float64(m.now-s.refilledAt)/float64(modelInterval), rate+min(2*rate, maxModelSavedUnits)), m.now
	if group.ignoresCredit || group.isRemote || group.isCancel {
		return 1 << 30
	}
	return s.balance
}

func (m *model) offerRequests(group *senderGroup, loadFactor float64) {
	requestUnits := float64(group.newEnvelope(group.requestOperations).CreditUnits())
	for group.dueUnits += loadFactor * group.unitsPerMS * float64(modelStep.Milliseconds()); group.dueUnits > 0; group.dueUnits -= requestUnits {
		s := group.senders[m.random.IntN(len(group.senders))]
		balance := m.getBalance(group, s)
		group.offeredCount += group.requestOperations
		if m.getClientGrant().State != StateOverloaded {
			balance += maxModelHeldUnits
		}
		switch {
		case s.queuedCount == 0 && balance > 0:
			s.queuedCount, group.active = group.requestOperations, append(group.active, s)
		case balance > float64(protocol.EnvelopeCreditUnits+s.queuedCount):
			s.queuedCount += group.requestOperations
		default:
			group.refusedCount += group.requestOperations
		}
	}
}

func (m *model) flushSenders(group *senderGroup) {
	grant := m.getClientGrant()
	isBundling := grant.BundleBatches > 0 && group.requestOperations == 1 && !group.ignoresCredit
	if isBundling && m.now%modelInterval != 0 {
		return
	}
	group.active = slices.DeleteFunc(group.active, func(s *sender) bool {
		if isBundling && (s.phase+int(m.now/modelInterval))%grant.BundleBatches != 0 {
			return false
		}
		for m.getBalance(group, s) > 0 && s.queuedCount > 0 {
			m.sendEnvelope(group, s, min(s.queuedCount, maxModelOperations))
		}
		if excessCount := s.queuedCount - int(grant.Share); excessCount > 0 && grant.State == StateOverloaded {
			s.queuedCount, group.refusedCount = s.queuedCount-excessCount, group.refusedCount+excessCount
		}
		return s.queuedCount == 0
	})
}

func (m *model) sendEnvelope(group *senderGroup, s *sender, operationCount int) {
	envelope := group.newEnvelope(operationCount)
	units := envelope.CreditUnits()
	if s.queuedCount -= operationCount; !group.isRemote {
		if s.balance -= float64(units); !m.controller.TryCharge(m.now, &s.account, envelope) {
			group.refusedCount += operationCount
			return
		}
		m.usage[&s.account] += units
		m.localUnits += units
	}
	workTime := group.costFactor * float64(units) / m.capacity * float64(time.Millisecond)
	m.workTime += time.Duration(m.verifyShare * workTime)
	m.cutUnits, m.cutTime, m.idleAt = m.cutUnits+units, m.cutTime+time.Duration(workTime), max(m.idleAt, m.now)+time.Duration(m.verifyShare*workTime)
}

func (m *model) cutBatch() (settlesAt time.Duration) {
	doneTime := m.workTime - min(max(m.idleAt-m.now, 0), m.workTime-m.reportedTime)
	report := Report{float32(m.meteredShare * min(float64(doneTime-m.reportedTime)/float64(modelInterval), 1)), uint32(m.cutUnits)}
	for matcher := range protocoltest.MatcherCount {
		m.controller.RecordReport(m.now, node.Matcher(matcher), report.Encode())
	}
	clearingTime := time.Duration((1 - m.verifyShare) * float64(m.cutTime))
	m.idleAt, m.workTime, m.reportedTime = max(m.idleAt, m.now)+clearingTime, m.workTime+clearingTime, doneTime
	settlesAt = m.idleAt + modelLatency + m.extraLatency
	m.settlementTimes = append(m.settlementTimes, settlesAt)
	m.controller.ReleasePending(m.controller.CountPendingEnvelopes(), m.localUnits)
	header := &protocol.CutHeader{Batch: m.settledBatch + uint64(len(m.settlementTimes)), TimeMS: m.now.Milliseconds(), Epoch: 1}
	m.controller.RecordCut(m.now, Cut{Header: header, ClosedAt: m.now, Units: m.localUnits, Envelopes: m.visitUsage})
	m.cutUnits, m.localUnits, m.cutTime = 0, 0, 0
	clear(m.usage)
	return settlesAt
}

func (m *model) visitUsage(visit func(*Account, int)) {
	for account, units := range m.usage {
		visit(account, units)
	}
}
