package flow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
)

const (
	modelStep         = 5 * time.Millisecond
	modelGatewayCount = 4
	modelCeilingUnits = 1 << 19
	// modelEnvelopeWork is the work of an envelope apart from its slots, which protocol.EnvelopeCreditUnits understates.
	modelEnvelopeWork = 6
	// modelLatency is the part of a settlement's delay that does not depend on the load.
	modelLatency = 30 * time.Millisecond
	// modelExpiry is the time for which an envelope can wait in a gateway.
	modelExpiry = 5 * time.Second
)

// model has real Controllers between clients that follow the SDKs' rules and an exchange that does one job at a time.
type model struct {
	t          testing.TB
	random     *rand.Rand
	parameters protocol.Parameters
	groups     []*senderGroup
	gateways   []*Controller[*modelEnvelope]
	// capacity is in units per second. verifyShare of an envelope's work precedes its cut.
	capacity, verifyShare float64
	// unreportedShare of the work and of its queue is at a stage that sends no Load.
	unreportedShare float64
	// ledgerCapacity, unless it is 0, is that of the ledger's state, which applies each batch after its settlement.
	ledgerCapacity float64
	// extraLatency is added to each settlement, and slowLeaderLatency to two of every seven.
	extraLatency, slowLeaderLatency time.Duration

	now, nextCutAt         time.Duration
	cutBatch, settledBatch uint64
	uncut                  []*modelEnvelope
	jobs                   []modelJob
	cleared                []modelBatch
	settledAt              time.Duration
	measured               result

	// unapplied holds the settled batches that the ledger has not applied. It applied the last one at appliedAt.
	unapplied    []modelBatch
	appliedAt    time.Duration
	ledgerFilter WorkFilter

	estimator *Estimator
	// jobCounts and busyTimes are indexed by modelJob.stage. busyTimes restarts at clearedAt.
	jobCounts [modelStageCount]int
	busyTimes [modelStageCount]time.Duration
	clearedAt time.Duration
}

// modelStage is one of the computing stages that a matcher meters.
type modelStage int

const (
	modelStageVerify modelStage = iota
	modelStageOpen
	modelStageClear
	modelStageCount
)

type modelJob struct {
	stage modelStage
	work  float64
	done  func()
}

type modelBatch struct {
	envelopes []*modelEnvelope
	settlesAt time.Duration
}

// modelLedgerWindow is assembly.WindowBatches.
const modelLedgerWindow = 24

var modelReplicas = []internode.ID{internode.Ledger(0), internode.Ledger(1), internode.Ledger(2)}

// result describes one call of run.
type result struct {
	utilization, operationRate float64
	// maxDelay is from forwarding to settlement, and maxGap between two settlements.
	maxDelay, maxGap time.Duration
	// maxApplyDelay is from a settlement until the ledger has applied its batch, and so can answer reads.
	maxApplyDelay time.Duration
	// expiredCount counts the envelopes that have expired in a queue.
	expiredCount int
}

func (r result) String() string {
	return fmt.Sprintf("%.0f/s, utilization %.2f, delay %s, gap %s", r.operationRate, r.utilization, r.maxDelay, r.maxGap)
}

func newModel(t testing.TB, seed uint64, preset protocol.Preset, capacity float64, groups ...*senderGroup) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 2)), groups: groups, estimator: NewEstimator(0), verifyShare: 0.4}
	m.setCapacity(capacity)
	var err error
	m.parameters, err = preset.BuildParameters()
	require.NoError(t, err)
	m.parameters.RevealMode, m.parameters.TraderQuotaSlots = protocol.RevealEscrow, 1<<24
	for range modelGatewayCount {
		m.gateways = append(m.gateways, NewController[*modelEnvelope](0, &m.parameters, modelCeilingUnits))
	}
	senderCount := 0
	for _, group := range groups {
		for range group.traderCount {
			gateway := m.gateways[senderCount%modelGatewayCount]
			group.senders = append(group.senders, &sender{group: group, gateway: gateway, grant: gateway.GetGrant(), refilledAt: -time.Hour})
			senderCount++
		}
	}
	m.run(time.Second, 0)
	return m
}

// setCapacity also sets the capacity that the matchers assume, which is one to two times the true one.
func (m *model) setCapacity(capacity float64) {
	m.capacity = capacity
	m.estimator.assumedCapacity = NewEstimator([]float64{1.5, 1, 2}[*modelSeed%3] * capacity / cpuCapacity).assumedCapacity
}

// run offers loadFactor times the groups' load, and restarts their statistics.
func (m *model) run(duration time.Duration, loadFactor float64) result {
	m.measured = result{}
	for _, group := range m.groups {
		group.statistics = statistics{since: m.now}
	}
	for end := m.now + duration; m.now < end; {
		m.now += modelStep
		for _, group := range m.groups {
			m.offerRequests(group, loadFactor)
			group.active = slices.DeleteFunc(group.active, m.flushSender)
		}
		for _, gateway := range m.gateways {
			gateway.ForwardQueued(m.now, m.forwardEnvelope)
			if gateway.UpdateGrant(m.now) {
				gateway.DropQueued(m.tryExpire)
			}
		}
		m.runExchange()
	}
	m.measured.utilization /= duration.Seconds()
	m.measured.operationRate /= duration.Seconds()
	return m.measured
}

func (m *model) submitEnvelope(submitted *modelEnvelope) {
	s := submitted.sender
	if !s.gateway.TryCharge(m.now, &s.account, &submitted.header) {
		m.refuseEnvelope(submitted)
		return
	}
	charge := NewCharge(&s.account, &submitted.header)
	if s.gateway.TryForward(m.now, charge) {
		m.forwardEnvelope(submitted)
	} else if s.gateway.Enqueue(charge, submitted) {
		m.updateSenderGrant(s)
	}
}

func (m *model) tryExpire(queued *modelEnvelope) bool {
	if m.now-queued.sealedAt < modelExpiry {
		return false
	}
	m.measured.expiredCount++
	m.refuseEnvelope(queued)
	return true
}

func (m *model) refuseEnvelope(refused *modelEnvelope) {
	m.acknowledgeEnvelope(refused)
	refused.sender.group.recordFailure(refused.sender, refused.orderCount, refused.cancelCount)
}

// forwardEnvelope checks that a trader's envelopes keep their order, and that the window was not full.
func (m *model) forwardEnvelope(forwarded *modelEnvelope) {
	s, w := forwarded.sender, &forwarded.sender.gateway.window
	if forwarded.sequence <= s.forwardedSequence || float64(w.unsettledUnits-forwarded.header.CreditUnits()) >= w.rate*w.getDuration().Seconds() {
		m.t.Fatalf("envelope %d follows %d, with %d unsettled units at a rate of %.0f", forwarded.sequence, s.forwardedSequence, w.unsettledUnits, w.rate)
	}
	s.forwardedSequence, forwarded.forwardedAt = forwarded.sequence, m.now
	m.uncut = append(m.uncut, forwarded)
	m.addJob(modelJob{modelStageVerify, m.verifyShare * forwarded.getWork(), nil})
}

func (m *model) addJob(job modelJob) {
	m.jobs = append(m.jobs, job)
	m.jobCounts[job.stage]++
}

func (m *model) addBusyTime(duration time.Duration) {
	for stage, count := range m.jobCounts {
		if count > 0 {
			m.busyTimes[stage] += duration
		}
	}
}

func (m *model) runExchange() {
	if m.now >= m.nextCutAt && m.cutBatch < m.settledBatch+m.parameters.MaxUnsettledBatches && m.capacity > 0 {
		m.cutBatch++
		batch, envelopes := m.cutBatch, m.uncut
		m.uncut, m.nextCutAt = nil, m.now+m.parameters.BatchInterval()
		m.estimator.RecordCut(m.now, batch)
		m.addJob(modelJob{modelStageOpen, 0, func() { m.announceCut(batch, envelopes) }})
	}
	if m.capacity == 0 {
		m.addBusyTime(modelStep)
	}
	for budget := m.capacity * modelStep.Seconds(); len(m.jobs) > 0 && budget > 0; {
		job := &m.jobs[0]
		work := min(job.work, budget)
		budget -= work
		job.work -= work
		m.measured.utilization += work / m.capacity
		m.addBusyTime(time.Duration(work / m.capacity * float64(time.Second)))
		if job.work == 0 {
			m.jobCounts[job.stage]--
			done := job.done
			m.jobs = m.jobs[1:]
			if done != nil {
				done()
			}
		}
	}
	for len(m.cleared) > 0 && m.cleared[0].settlesAt <= m.now && len(m.unapplied) < modelLedgerWindow {
		m.settleBatch(m.cleared[0].envelopes)
		if m.ledgerCapacity > 0 {
			m.unapplied = append(m.unapplied, modelBatch{m.cleared[0].envelopes, m.now})
		}
		m.cleared = m.cleared[1:]
	}
	m.applyBatches()
}

func (m *model) applyBatches() {
	for len(m.unapplied) > 0 {
		first, work := m.unapplied[0], Work{Batch: m.settledBatch + 1 - uint64(len(m.unapplied))}
		for _, applied := range first.envelopes {
			work.BusyTime += time.Duration(applied.getWork() / m.ledgerCapacity * float64(time.Second))
		}
		appliedAt := max(m.appliedAt, first.settlesAt) + work.BusyTime
		if appliedAt > m.now {
			return
		}
		work.Elapsed, work.Delay = appliedAt-m.appliedAt, appliedAt-first.settlesAt
		m.unapplied, m.appliedAt = m.unapplied[1:], appliedAt
		m.measured.maxApplyDelay = max(m.measured.maxApplyDelay, work.Delay)
		if report, isDue := m.ledgerFilter.SelectReport(work); isDue {
			for _, replica := range modelReplicas {
				m.estimator.RecordLedgerWork(replica, report)
			}
		}
	}
}

func (m *model) announceCut(batch uint64, envelopes []*modelEnvelope) {
	cuts, work := map[*Controller[*modelEnvelope]]Cut{}, 0.0
	for _, included := range envelopes {
		cut, isFound := cuts[included.sender.gateway]
		if !isFound {
			cut.FirstSentAt = included.forwardedAt
		}
		cuts[included.sender.gateway] = Cut{batch, cut.EnvelopeCount + 1, cut.Units + included.header.CreditUnits(), cut.FirstSentAt}
		work += (1 - m.verifyShare) * included.getWork()
		m.acknowledgeEnvelope(included)
	}
	var units []int
	for _, gateway := range m.gateways {
		cut := cuts[gateway]
		units = append(units, cut.Units)
		cut.Batch = batch
		gateway.RecordCut(m.now, cut, &m.parameters)
	}
	m.estimator.RecordUnits(batch, units)
	latency := modelLatency + m.extraLatency
	if batch%7 < 2 {
		latency += m.slowLeaderLatency
	}
	m.addJob(modelJob{modelStageClear, work * (0.9 + 0.2*m.random.Float64()), func() {
		m.sendLoads(batch)
		m.cleared = append(m.cleared, modelBatch{envelopes, m.now + latency})
	}})
}

// sendLoads adds two matchers that lie, in either direction.
func (m *model) sendLoads(batch uint64) {
	computeReported := func(duration time.Duration) time.Duration {
		return time.Duration((1 - m.unreportedShare) * float64(duration))
	}
	work := Work{Batch: batch, BusyTime: computeReported(slices.Max(m.busyTimes[:])), Elapsed: m.now - m.clearedAt}
	for index, load := range m.estimator.FinishBatch(m.now, work, [][]internode.ID{modelReplicas}) {
		load.WorkDelay = computeReported(load.WorkDelay)
		lie := []Load{{WorkDelay: time.Hour}, {Rate: 1e9}}[batch%2]
		m.gateways[index].RecordLoads([]Load{lie, lie, load, load, load, load, load}, 2)
	}
	m.clearedAt = m.now
	clear(m.busyTimes[:])
}

func (m *model) settleBatch(envelopes []*modelEnvelope) {
	m.settledBatch++
	m.measured.maxGap, m.settledAt = max(m.measured.maxGap, m.now-m.settledAt), m.now
	for _, gateway := range m.gateways {
		gateway.RecordSettlement(m.now, m.settledBatch)
	}
	for _, settled := range envelopes {
		m.measured.operationRate += float64(settled.orderCount + settled.cancelCount)
		m.measured.maxDelay = max(m.measured.maxDelay, m.now-settled.forwardedAt)
		settled.sender.group.recordSettlement(m.now, settled)
	}
}

func (m *model) getFailedCancelShare() float64 {
	cancelCount, failedCount := 0, 0
	for _, group := range m.groups {
		cancelCount += group.cancelCount
		failedCount += group.failedCancelCount
	}
	return float64(failedCount) / float64(max(cancelCount, 1))
}
