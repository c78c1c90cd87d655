// Package sessiontest lets a gateway's components be tested without a gateway.
package sessiontest

import (
	"testing"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// Connection is a session.Connection that records its frames.
type Connection struct {
	// Frame is the concatenation of the frames sent.
	Frame               []byte
	IsBlocked, IsClosed bool
}

// Send implements session.Connection.
func (c *Connection) Send(frame []byte) { c.Frame = append(c.Frame, frame...) }

// IsWritable implements session.Connection.
func (c *Connection) IsWritable() bool { return !c.IsBlocked }

// Flush implements session.Connection.
func (*Connection) Flush(done func()) { done() }

// PollInput implements session.Connection.
func (*Connection) PollInput(done func()) { done() }

// Close implements session.Connection.
func (c *Connection) Close() { c.IsClosed = true }

// Harness is one event loop in virtual time, with a session.Registry.
type Harness struct {
	*nodetest.Cluster
	Environment *nodetest.Environment
	Registry    *session.Registry
}

type idleCore struct{ node.Core }

func (idleCore) Start() {}

// NewHarness returns a Harness for up to maxSessions sessions.
func NewHarness(t testing.TB, maxSessions int) *Harness {
	cluster := nodetest.NewCluster(t)
	cluster.StartNode(node.Gateway(0), func(*nodetest.Environment) node.Core { return idleCore{} })
	environment := cluster.GetEnvironment(node.Gateway(0))
	return &Harness{cluster, environment, session.NewRegistry(environment, maxSessions)}
}

// OpenSession returns a session in use, on which traders have authenticated.
func (h *Harness) OpenSession(traders ...*session.Trader) (*session.Session, *Connection) {
	connection := &Connection{}
	opened := h.Registry.OpenSession(connection, protocol.Challenge{})
	for _, trader := range traders {
		_ = opened.AddTrader(trader) // No test has that many traders.
	}
	opened.SetStandby(false)
	return opened, connection
}
