package nodetest

import (
	"log/slog"
	"time"

	"kiwara.example/kiwara/internal/node"
)

// Environment is the node.Environment of one start of one node. It is also its
// own node.Metrics, and its own node.Queue, since all work takes equally long.
type Environment struct {
	node.NoPeerLimits
	// Counters holds the sums of the node's AddCounter calls.
	Counters map[string]uint64
	// ExpectedBytes holds the sums of its ExpectMessages calls.
	ExpectedBytes map[node.Kind]int
	// OnFail receives the error of Fail. By default it fails the test.
	OnFail func(error)

	cluster *Cluster
	id      node.ID
	core    node.Core
}

func (e *Environment) isRunning() bool { return e.cluster.nodes[e.id] == e }

// Now implements node.Environment.
func (e *Environment) Now() time.Duration { return e.cluster.now }

// WallClock implements node.Environment.
func (e *Environment) WallClock() time.Time {
	return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).Add(e.cluster.now)
}

// Send implements node.Environment.
func (e *Environment) Send(to node.ID, message node.Message) {
	if e.isRunning() {
		e.cluster.SendMessage(e.id, to, message)
	}
}

// After implements node.Environment.
func (e *Environment) After(delay time.Duration, callback func()) (cancel func()) {
	return e.cluster.scheduleEvent(delay, func() {
		if e.isRunning() {
			callback()
		}
	})
}

// Run implements node.Environment and node.Queue.
func (e *Environment) Run(work, done func()) {
	e.After(WorkDuration, work)
	if done != nil {
		e.After(WorkDuration, done)
	}
}

// NewQueue implements node.Environment.
func (e *Environment) NewQueue() node.Queue { return e }

// FillRandom implements node.Environment.
func (e *Environment) FillRandom(buffer []byte) { _, _ = e.cluster.random.Read(buffer) }

// Fail implements node.Environment.
func (e *Environment) Fail(err error) {
	e.cluster.StopNode(e.id)
	e.OnFail(err)
}

// Logger implements node.Environment.
func (e *Environment) Logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(e.cluster.t.Output(), nil)).With("node", e.id, "virtual_time", e.cluster.now)
}

// Metrics implements node.Environment.
func (e *Environment) Metrics() node.Metrics { return e }

// AddCounter implements node.Metrics.
func (e *Environment) AddCounter(name string, delta uint64) { e.Counters[name] += delta }

// ObserveStage implements node.Metrics.
func (e *Environment) ObserveStage(string, time.Duration) {}

// SetGauge implements node.Metrics.
func (e *Environment) SetGauge(string, float64) {}

// PeerLimits implements node.Environment.
func (e *Environment) PeerLimits() node.PeerLimits { return e }

// IsPeerSuspended implements node.PeerLimits. A suspension never ends.
func (e *Environment) IsPeerSuspended(peer node.ID) bool {
	return e.Counters["suspended "+peer.String()] > 0
}

// SuspendPeer implements node.PeerLimits. It only counts the calls for each peer.
func (e *Environment) SuspendPeer(peer node.ID, _ error) { e.Counters["suspended "+peer.String()]++ }

// ExpectMessages implements node.PeerLimits. It only sums byteCount for each kind.
func (e *Environment) ExpectMessages(_ node.ID, kind node.Kind, _, byteCount int) {
	e.ExpectedBytes[kind] += byteCount
}

// RecordChunks implements node.PeerLimits. It only sums byteCount.
func (e *Environment) RecordChunks(byteCount int) {
	e.Counters["recorded_chunk_bytes"] += uint64(byteCount)
}
