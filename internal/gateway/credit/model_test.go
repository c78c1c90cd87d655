package credit

import (
	"math/rand/v2"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	modelInterval = 200 * time.Millisecond
	// modelLatency is the part of a settlement's delay that does not depend on the load.
	modelLatency = 50 * time.Millisecond
)

// senderGroup is a set of traders that share an offered load at random.
type senderGroup struct {
	accounts []*Account
	envelope protocol.Envelope
	// unitsPerMS is offered at a load factor of 1.
	unitsPerMS, dueUnits        float64
	offeredCount, acceptedCount int
}

func newSenderGroup(traderCount int, sizeClass uint8, unitsPerMS float64) *senderGroup {
	group := &senderGroup{envelope: protocol.Envelope{SizeClass: sizeClass}, unitsPerMS: unitsPerMS}
	for range traderCount {
		group.accounts = append(group.accounts, NewAccount())
	}
	return group
}

func (g *senderGroup) getAcceptedShare() float64 {
	return float64(g.acceptedCount) / float64(g.offeredCount)
}

// model is a gateway in front of a pipeline that clears one batch at a time. Its senders ignore their credit.
type model struct {
	groups []*senderGroup
	// capacity is in units per millisecond. The matcher advertises advertisedShare of it, or nothing.
	capacity, advertisedShare float64
	extraLatency              time.Duration
	// verifyShare is the part of an envelope's work that starts on its arrival, before the cut.
	verifyShare float64

	random    *rand.Rand
	allocator *Allocator
	estimator *Estimator
	now       time.Duration
	idleAt    time.Duration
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

func newModel(capacity float64, groups ...*senderGroup) *model {
	m := &model{groups: groups, capacity: capacity, random: rand.New(rand.NewPCG(1, 2)), allocator: NewAllocator(1<<18, modelInterval), estimator: NewEstimator(1, 1)}
	m.run(time.Second, 0)
	return m
}

// run offers loadFactor times the groups' load, and restarts their counts.
func (m *model) run(duration time.Duration, loadFactor float64) (measured result) {
	for _, group := range m.groups {
		group.offeredCount, group.acceptedCount = 0, 0
	}
	for end := m.now + duration; m.now < end; {
		m.now += time.Millisecond
		for _, group := range m.groups {
			m.offerEnvelopes(group, loadFactor)
		}
		if m.now%modelInterval == 0 {
			measured.utilization += float64(m.cutBatch()) / float64(duration)
			measured.lastDelay = m.settlementTimes[len(m.settlementTimes)-1] - m.now + modelInterval
			measured.maxDelay = max(measured.maxDelay, measured.lastDelay)
		}
		m.updateCredit()
	}
	return measured
}

func (m *model) offerEnvelopes(group *senderGroup, loadFactor float64) {
	for group.dueUnits += loadFactor * group.unitsPerMS; group.dueUnits > 0; group.dueUnits -= float64(group.envelope.CreditUnits()) {
		if group.offeredCount++; m.allocator.TryCharge(m.now, group.accounts[m.random.IntN(len(group.accounts))], &group.envelope) {
			group.acceptedCount++
			m.addWork(m.verifyShare * m.getWorkTime(group.envelope.CreditUnits()))
		}
	}
}

func (m *model) getWorkTime(units int) (nanoseconds float64) {
	return float64(units) / m.capacity * float64(time.Millisecond)
}

func (m *model) addWork(nanoseconds float64) {
	m.idleAt = max(m.idleAt, m.now) + time.Duration(nanoseconds)
}

func (m *model) cutBatch() (workTime time.Duration) {
	envelopeCount, units := m.allocator.GetPending()
	m.allocator.ReleasePending(envelopeCount, units)
	m.addWork((1 - m.verifyShare) * m.getWorkTime(units))
	m.settlementTimes = append(m.settlementTimes, m.idleAt+modelLatency+m.extraLatency)
	m.estimator.RecordCut(m.settledBatch+uint64(len(m.settlementTimes)), units, m.now)
	return time.Duration(m.getWorkTime(units))
}

func (m *model) updateCredit() {
	pipeline := Pipeline{BatchInterval: modelInterval, PendingAge: m.now % modelInterval, IsLimiting: m.allocator.GetGrant().IsLimiting}
	for _, pipeline.PendingUnits = m.allocator.GetPending(); len(m.settlementTimes) > 0 && m.settlementTimes[0] <= m.now; {
		m.settledBatch, m.settlementTimes = m.settledBatch+1, m.settlementTimes[1:]
		m.estimator.RecordSettlement(m.now, m.settledBatch, pipeline)
	}
	if m.now%(modelInterval/periodsPerInterval) == 30*time.Millisecond {
		m.estimator.RecordCapacity(m.now, 0, uint64(m.advertisedShare*m.capacity*float64(modelInterval.Milliseconds())))
		budgetUnits := m.estimator.UpdateBudget(m.now, pipeline)
		m.allocator.DivideBudget(m.now, modelInterval, budgetUnits, m.estimator.IsOverloaded(m.now))
	}
}
