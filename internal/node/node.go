// Package node defines the boundary between a role's protocol logic (a Core)
// and everything that performs I/O or reads time (an Environment).
//
// A Core is single-threaded: the Environment calls its methods, its timer
// callbacks and its completion callbacks one at a time, on the "event loop".
// Given the same calls in the same order, a Core makes the same calls to its
// Environment, which lets the simulator reproduce a run from a seed.
package node

import (
	"errors"
	"log/slog"
	"time"
)

// ErrRetired is wrapped by the error with which a process ends as planned after the replacement of its key.
// Its exit status is 0, so that no supervisor restarts it.
var ErrRetired = errors.New("this process is retired")

// Core is the protocol logic of one node.
type Core interface {
	// Start is called once, before every other method. It may read the disk.
	Start()
	// HandleMessage delivers a message from an authenticated, possibly faulty
	// peer. The core may retain message.Payload and must not modify it.
	HandleMessage(from ID, message Message)
	// HandleConnection reports that the link to peer came up or went down.
	// Every peer starts disconnected. A silent partition may report nothing.
	HandleConnection(peer ID, connected bool)
	// Status describes the node to operators.
	Status() Status
}

// Status is a point-in-time description of a node.
type Status struct {
	// Ready is false while the node recovers, catches up or refuses work.
	Ready bool `json:"ready"`
	// Reason says why Ready is false.
	Reason string `json:"reason,omitempty"`
	// Batch is the highest batch that the node has cleared, stored or published.
	Batch uint64 `json:"batch"`
	// Details is role-specific, JSON-encodable and shares no memory with the core.
	Details any `json:"details,omitempty"`
}

// Environment is a Core's only access to the network, clocks and threads.
// Only Logger, Metrics and PeerLimits may be used off the event loop.
type Environment interface {
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// WallClock returns this machine's clock, which may be skewed or jump.
	WallClock() time.Time
	// Send queues message for another node and never blocks. The message may be
	// lost, duplicated or reordered. Its payload must not be modified afterwards.
	Send(to ID, message Message)
	// After calls callback on the event loop after delay. Once cancel has been
	// called, callback is not called.
	After(delay time.Duration, callback func()) (cancel func())
	// Run calls work off the event loop, concurrently with other work, and then
	// done (if not nil) on the event loop. work must not wait for other work.
	Run(work, done func())
	// NewQueue returns a serial executor.
	NewQueue() Queue
	// FillRandom fills buffer with random bytes.
	FillRandom(buffer []byte)
	// Fail stops the node with an unrecoverable error, or with one that wraps ErrRetired.
	Fail(err error)
	Logger() *slog.Logger
	Metrics() Metrics
	PeerLimits() PeerLimits
}

// Queue runs work off the event loop, one item at a time. Both the work and
// the done callbacks run in submission order. The caller bounds its length.
type Queue interface {
	Run(work, done func())
}

// Metrics records measurements under snake_case names from a fixed set.
// It is safe for concurrent use.
type Metrics interface {
	ObserveStage(stage string, duration time.Duration)
	AddCounter(name string, delta uint64)
	SetGauge(name string, value float64)
}
