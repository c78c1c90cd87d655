// Package stagemeter measures how long each stage of a node works on a batch.
package stagemeter

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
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

// Meter measures for how long each Stage of one event loop has work queued or running.
type Meter struct {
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

// New returns the Meter of the event loop of environment.
func New(environment node.Environment, network *protocol.Network) *Meter {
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

// FinishBatch returns the time since its last call, and for how much of that the busiest of a matcher's computing stages had work.
// It logs the slow stage if batch is late. That is "peers" if the node mostly waited.
func (m *Meter) FinishBatch(batch uint64) (computingTime, elapsed time.Duration) {
	var busyTimes [len(stageNames)]time.Duration
	for stage := range Stage(len(stageNames)) {
		busyTimes[stage] = m.computeBusyTime(stage) - m.stages[stage].finishedBusyTime
		m.stages[stage].finishedBusyTime += busyTimes[stage]
	}
	isFirst, busyTime, parameters := m.finishedAt == 0, slices.Max(busyTimes[:]), m.network.ParametersAt(batch)
	elapsed, m.finishedAt = max(m.environment.Now()-m.finishedAt, busyTime), m.environment.Now()
	isLate := busyTime >= parameters.BatchInterval() || elapsed >= parameters.BatchInterval()+flow.ComputeTargetDelay(parameters)
	if isLate && !isFirst && m.finishedAt >= m.nextLogAt {
		name := stageNames[slices.Index(busyTimes[:], busyTime)]
		if 2*busyTime < elapsed-parameters.BatchInterval() {
			name = "peers"
		}
		m.nextLogAt = m.finishedAt + lateLogInterval
		m.environment.Logger().Warn("late batch", "batch", batch, "slow_stage", name, "since_previous", elapsed, "busiest_stage_time", busyTime)
	}
	return max(busyTimes[StageVerify], busyTimes[StageOpen], busyTimes[StageClear]), elapsed
}
