package flow

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Stage is a part of a node's work on a batch.
type Stage uint8

// The stages. A matcher has the first four, and a ledger node the others.
const (
	StageVerify Stage = iota
	StageStore
	StageOpen
	StageClear
	StageCommit
	StageApply
)

var stageNames = [...]string{"verify", "store", "open", "clear", "commit", "apply"}

// lateLogInterval is the least time between two log lines about late batches.
const lateLogInterval = 10 * time.Second

// Meter measures for how long each Stage of one event loop has work queued or running, to log the cause of a late batch.
type Meter struct {
	Debug       []time.Duration
	environment node.Environment
	network     *protocol.Network
	stages      [len(stageNames)]stageClock
	// finishedAt is the time of the last finished batch.
	finishedAt, nextLogAt time.Duration
}

type stageClock struct {
	workCount int
	// finishedBusyTime is the busyTime at Meter.finishedAt.
	busySince, busyTime, finishedBusyTime time.Duration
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

// computeBusyTime weights a sync by its length: a log that always has a short one running is not the slow stage.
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

// advanceCheckpoint returns the busiest stage since its last call.
func (m *Meter) advanceCheckpoint() (busiest Stage, busyTime, elapsed time.Duration) {
	for stage := range Stage(len(stageNames)) {
		clock, total := &m.stages[stage], m.computeBusyTime(stage)
		if total-clock.finishedBusyTime > busyTime {
			busiest, busyTime = stage, total-clock.finishedBusyTime
		}
		clock.finishedBusyTime = total
	}
	elapsed = m.environment.Now() - m.finishedAt
	m.finishedAt += elapsed
	return busiest, busyTime, max(elapsed, busyTime)
}

// FinishBatch logs the slow stage if batch follows the previous one late. That is "peers" if the node mostly waited.
func (m *Meter) FinishBatch(batch uint64) (workTime, elapsed time.Duration) {
	isFirst := m.finishedAt == 0
	var dbg []time.Duration
	for _, stage := range []Stage{StageVerify, StageOpen, StageClear} {
		workTime = max(workTime, m.computeBusyTime(stage)-m.stages[stage].finishedBusyTime)
		dbg = append(dbg, (m.computeBusyTime(stage) - m.stages[stage].finishedBusyTime).Round(time.Millisecond))
	}
	m.Debug = dbg
	busiest, busyTime, elapsed := m.advanceCheckpoint()
	parameters, name := m.network.ParametersAt(batch), stageNames[busiest]
	if isFirst || m.finishedAt < m.nextLogAt || busyTime < parameters.BatchInterval() && elapsed < parameters.BatchInterval()+ComputeTargetDelay(parameters) {
		return workTime, elapsed
	}
	if 2*busyTime < elapsed-parameters.BatchInterval() {
		name = "peers"
	}
	m.nextLogAt = m.finishedAt + lateLogInterval
	m.environment.Logger().Warn("late batch", "batch", batch, "slow_stage", name, "since_previous", elapsed, "busiest_stage_time", busyTime)
	return workTime, elapsed
}
