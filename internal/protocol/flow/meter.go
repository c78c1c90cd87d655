package flow

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Stage is a part of a node's work on a batch.
type Stage uint8

// The stages. A matcher has the first four, a ledger node the next two, and a gateway the last.
const (
	StageVerify Stage = iota
	StageStore
	StageOpen
	StageClear
	StageCommit
	StageApply
	StageAcknowledge
)

var stageNames = [...]string{"verify", "store", "open", "clear", "commit", "apply", "acknowledge"}

// lateLogInterval is the least time between two log lines about late batches.
const lateLogInterval = 10 * time.Second

// overdueCutIntervals after a cut, the next one is overdue.
const overdueCutIntervals = 2

// Meter measures for how long each Stage of one event loop has work queued or running.
type Meter struct {
	environment node.Environment
	network     *protocol.Network
	stages      [len(stageNames)]stageClock
	// reported ends at the last report, and finished at the last finished batch.
	reported, finished checkpoint
	nextLogAt          time.Duration
	// uncutUnits have arrived since the cut of cutBatch, at cutAt. No arrival rate is sent before nextArrivalReportAt.
	cutBatch                   uint64
	uncutUnits                 int
	cutAt, nextArrivalReportAt time.Duration
}

type stageClock struct {
	workCount           int
	busySince, busyTime time.Duration
}

type checkpoint struct {
	takenAt   time.Duration
	busyTimes [len(stageNames)]time.Duration
}

// NewMeter returns the Meter of the event loop of environment.
func NewMeter(environment node.Environment, network *protocol.Network) *Meter {
	return &Meter{environment: environment, network: network}
}

// WrapEnvironment returns an environment whose work counts as stage until its done callback. Work without one is ignored.
func (m *Meter) WrapEnvironment(stage Stage) node.Environment {
	return meteredEnvironment{m.environment, meteredQueue{m.environment, m, stage}}
}

// WrapQueue is WrapEnvironment for a queue that also runs other work.
func (m *Meter) WrapQueue(stage Stage, queue node.Queue) node.Queue {
	return meteredQueue{queue, m, stage}
}

type meteredEnvironment struct {
	node.Environment
	pool meteredQueue
}

func (e meteredEnvironment) Run(work, done func()) { e.pool.Run(work, done) }

func (e meteredEnvironment) NewQueue() node.Queue {
	return meteredQueue{e.Environment.NewQueue(), e.pool.meter, e.pool.stage}
}

type meteredQueue struct {
	queue node.Queue
	meter *Meter
	stage Stage
}

func (q meteredQueue) Run(work, done func()) {
	if done == nil {
		q.queue.Run(work, nil)
		return
	}
	clock := &q.meter.stages[q.stage]
	if clock.workCount == 0 {
		clock.busySince = q.meter.environment.Now()
	}
	clock.workCount++
	q.queue.Run(work, func() {
		if clock.workCount == 1 {
			clock.busyTime = q.meter.computeBusyTime(q.stage)
		}
		clock.workCount--
		done()
	})
}

// computeBusyTime weights a sync by its length: a log that always has a short one running is not saturated.
func (m *Meter) computeBusyTime(stage Stage) time.Duration {
	clock := &m.stages[stage]
	if clock.workCount == 0 {
		return clock.busyTime
	}
	period := m.environment.Now() - clock.busySince
	if interval := m.network.Parameters.BatchInterval(); stage == StageStore && period < interval {
		period = time.Duration(float64(period) * float64(period) / float64(interval))
	}
	return clock.busyTime + period
}

// advanceCheckpoint moves previous to the present, and returns the busiest stage in between.
func (m *Meter) advanceCheckpoint(previous *checkpoint) (busiest Stage, busyTime, elapsed time.Duration) {
	for stage := range Stage(len(stageNames)) {
		total := m.computeBusyTime(stage)
		if added := total - previous.busyTimes[stage]; added > busyTime {
			busiest, busyTime = stage, added
		}
		previous.busyTimes[stage] = total
	}
	elapsed = m.environment.Now() - previous.takenAt
	previous.takenAt += elapsed
	return busiest, busyTime, max(elapsed, busyTime, 1)
}

// MeasureUtilization returns the busy share of the busiest stage since its last call.
func (m *Meter) MeasureUtilization() float64 {
	_, busyTime, elapsed := m.advanceCheckpoint(&m.reported)
	return float64(busyTime) / float64(elapsed)
}

// SendReport sends every gateway a Report after batch, at most twice per batch interval. Gateways of earlier rules cannot read one.
func (m *Meter) SendReport(batch uint64, cutUnits int) {
	parameters := m.network.ParametersAt(batch)
	m.cutBatch, m.uncutUnits, m.cutAt = batch, 0, m.environment.Now()
	m.nextArrivalReportAt = m.cutAt + overdueCutIntervals*parameters.BatchInterval()
	if parameters.RulesVersion < protocol.Rules3 || m.environment.Now()-m.reported.takenAt < parameters.BatchInterval()/2 {
		return
	}
	m.sendToGateways(Report{float32(m.MeasureUtilization()), uint32(cutUnits)}.Encode())
}

// RecordArrival takes the units of a chunk. While a cut is overdue, it sends their rate once per batch interval:
// nothing else tells a gateway that a surge through another one delays the cut.
func (m *Meter) RecordArrival(units int) {
	m.uncutUnits += units
	now := m.environment.Now()
	if m.cutBatch == 0 || now < m.nextArrivalReportAt {
		return
	}
	parameters := m.network.ParametersAt(m.cutBatch)
	rate := float64(m.uncutUnits) * float64(parameters.BatchInterval()) / float64(now-m.cutAt)
	if parameters.RulesVersion >= protocol.Rules3 && rate > float64(minBudgetUnits*m.network.GatewayCountAt(m.cutBatch)) {
		m.nextArrivalReportAt = now + parameters.BatchInterval()
		m.sendToGateways(encodeArrivalRate(uint32(rate)))
	}
}

func (m *Meter) sendToGateways(payload []byte) {
	for gateway := range m.network.GatewayCountAt(m.cutBatch) {
		m.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindCapacity, Payload: payload})
	}
}

// FinishBatch logs the slow stage if batch follows the previous one late. That is "peers" if the node mostly waited.
func (m *Meter) FinishBatch(batch uint64) {
	isFirst := m.finished.takenAt == 0
	busiest, busyTime, elapsed := m.advanceCheckpoint(&m.finished)
	parameters, name := m.network.ParametersAt(batch), stageNames[busiest]
	if isFirst || m.finished.takenAt < m.nextLogAt || busyTime < parameters.BatchInterval() && elapsed < parameters.BatchInterval()+computeTargetDelay(parameters) {
		return
	}
	if 2*busyTime < elapsed-parameters.BatchInterval() {
		name = "peers"
	}
	m.nextLogAt = m.finished.takenAt + lateLogInterval
	m.environment.Logger().Warn("late batch", "batch", batch, "slow_stage", name, "since_previous", elapsed, "busiest_stage_time", busyTime)
}
