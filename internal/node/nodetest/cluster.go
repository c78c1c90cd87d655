// Package nodetest runs cores on one thread in virtual time, for scripted tests
// of a single role. Equal calls give equal runs.
package nodetest

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/node"
)

// The virtual time that a message and an item of work take.
const (
	MessageDelay = time.Millisecond
	WorkDuration = time.Millisecond
)

// Packet is a message in transit.
type Packet struct {
	From, To node.ID
	node.Message
	Delay time.Duration
}

// Cluster is a set of nodes with one clock. Running nodes are all connected.
type Cluster struct {
	// Intercept, if set, may change each packet, and drops it by returning false.
	Intercept func(*Packet) bool

	t      testing.TB
	now    time.Duration
	random *rand.ChaCha8
	// events is in order of time, then of scheduling.
	events []*event
	nodes  map[node.ID]*Environment
}

type event struct {
	at time.Duration
	// action is nil once the event is cancelled.
	action func()
}

// NewCluster returns a cluster without nodes.
func NewCluster(t testing.TB) *Cluster {
	return &Cluster{t: t, random: rand.NewChaCha8([32]byte{}), nodes: map[node.ID]*Environment{}}
}

// StartNode starts the core that newCore returns, in place of any running node id.
func (c *Cluster) StartNode(id node.ID, newCore func(*Environment) node.Core) {
	c.StopNode(id)
	environment := &Environment{Counters: map[string]uint64{}, ExpectedBytes: map[node.Kind]int{}, cluster: c, id: id}
	environment.OnFail = func(err error) { c.t.Fatalf("%s failed: %v", id, err) }
	c.nodes[id] = environment
	environment.core = newCore(environment)
	environment.core.Start()
	for _, peer := range c.listNodes() {
		if peer != environment && environment.isRunning() {
			peer.core.HandleConnection(id, true)
			environment.core.HandleConnection(peer.id, true)
		}
	}
}

// StopNode crashes a running node: its timers and its queued work never run.
func (c *Cluster) StopNode(id node.ID) {
	if c.nodes[id] != nil {
		delete(c.nodes, id)
		for _, peer := range c.listNodes() {
			peer.core.HandleConnection(id, false)
		}
	}
}

// GetEnvironment returns the environment of a running node, or nil.
func (c *Cluster) GetEnvironment(id node.ID) *Environment { return c.nodes[id] }

func (c *Cluster) listNodes() []*Environment {
	return slices.SortedFunc(maps.Values(c.nodes), func(a, b *Environment) int { return a.id.Compare(b.id) })
}

// Now returns the virtual time.
func (c *Cluster) Now() time.Duration { return c.now }

// RunFor advances the virtual time by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout has passed, and reports whether it holds.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for !condition() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := c.events[0]
		if c.now, c.events = next.at, c.events[1:]; next.action != nil {
			next.action()
		}
	}
	return true
}

func (c *Cluster) scheduleEvent(delay time.Duration, action func()) (cancel func()) {
	scheduled := &event{c.now + max(delay, 0), action}
	index := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > scheduled.at })
	c.events = slices.Insert(c.events, index, scheduled)
	return func() { scheduled.action = nil }
}

// SendMessage sends message as the node from, which need not be running.
func (c *Cluster) SendMessage(from, to node.ID, message node.Message) {
	packet := Packet{from, to, message, MessageDelay}
	if c.Intercept != nil && !c.Intercept(&packet) {
		return
	}
	c.scheduleEvent(packet.Delay, func() {
		if receiver := c.nodes[packet.To]; receiver != nil {
			receiver.core.HandleMessage(packet.From, packet.Message)
		}
	})
}
