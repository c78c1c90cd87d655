package simulation

import (
	"io"
	"time"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/node"
)

// link is a reliable, ordered connection between a client and a gateway. It
// implements gateway.Connection.
type link struct {
	client  *client
	gateway *machine
	// process is nil if the gateway was down when the client connected.
	process *process
	session *gateway.Session
	// toGatewayAt and toClientAt are the arrival times of the latest frames.
	toGatewayAt, toClientAt time.Duration
	// broken loses every frame, and neither end is told.
	broken bool
}

func (l *link) postToGateway(action func()) {
	s := l.client.simulation
	if l.process != nil && !l.broken {
		l.toGatewayAt = max(l.toGatewayAt, s.now+s.drawDelay())
		l.process.post(l.toGatewayAt-s.now, action)
	}
}

func (l *link) postToClient(action func()) {
	s := l.client.simulation
	l.toClientAt = max(l.toClientAt, s.now+l.gateway.sendDelay+s.drawDelay())
	s.schedule(l.toClientAt-s.now, func() {
		if l.client.link == l && !l.broken {
			action()
		}
	})
}

func (l *link) Send(frame []byte) {
	l.client.simulation.addToTrace(frame)
	l.postToClient(func() { l.client.core.HandleFrame(frame) })
}

func (l *link) QueuedBytes() int { return 0 }

func (l *link) Close() { l.postToClient(func() { l.client.core.HandleDisconnect(io.EOF) }) }

// The following methods implement clientcore.Environment.

func (c *client) Connect(index int) {
	target := c.simulation.getMachine(node.Gateway(index))
	l := &link{client: c, gateway: target, process: target.process}
	if c.link = l; l.process == nil {
		l.Close()
	}
	l.postToGateway(func() { l.session = l.process.core.(*gateway.Gateway).OpenSession(l) })
}

func (c *client) Send(frame []byte) {
	s, l := c.simulation, c.link
	s.addToTrace(frame)
	c.checkSealing(frame)
	l.postToGateway(func() { l.session.HandleFrame(gateway.DecodeFrame(s.network, frame), nil) })
}

func (c *client) Disconnect() {
	if l := c.link; l != nil {
		c.link = nil
		l.postToGateway(func() { l.session.Close() })
	}
}

func (c *client) Now() time.Time { return startTime.Add(c.simulation.now) }

func (c *client) After(delay time.Duration, callback func()) { c.simulation.schedule(delay, callback) }

func (c *client) FillRandom(buffer []byte) { c.simulation.FillRandom(buffer) }
