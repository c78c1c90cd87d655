package simulation

import (
	"io"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// link is a reliable, ordered connection between a client and a gateway. It
// implements session.Connection.
type link struct {
	client   *client
	receiver clientcore.Receiver
	gateway  *machine
	// process is nil if the gateway was down when the client connected.
	process *process
	session *gateway.Session
	// toGatewayAt and toClientAt are the arrival times of the latest frames.
	toGatewayAt, toClientAt time.Duration
	// writtenAt is when the gateway writes the latest frame.
	writtenAt time.Duration
	// broken loses every frame, and neither end is told.
	broken bool
}

func (l *link) postToGateway(action func()) {
	s := l.client.simulation
	if l.process != nil && !l.broken {
		l.toGatewayAt = max(l.toGatewayAt, s.now+s.drawDelay())
		l.process.post(l.toGatewayAt-s.now, action)
	}
	if l.broken || s.conditions.extraJitter > 0 {
		l.recordFault(l.toGatewayAt)
	}
}

func (l *link) recordFault(arrivesAt time.Duration) {
	now := l.client.simulation.now
	l.client.linkFaults = append(l.client.linkFaults, [2]time.Duration{now, max(now, arrivesAt)})
}

func (l *link) postToClient(action func()) {
	s := l.client.simulation
	l.writtenAt = max(l.writtenAt, s.now+l.gateway.sendDelay)
	l.toClientAt = max(l.toClientAt, l.writtenAt+s.drawDelay())
	if s.conditions.extraJitter > 0 {
		l.recordFault(l.toClientAt)
	}
	s.schedule(l.toClientAt-s.now, func() {
		if l.broken {
			l.recordFault(s.now)
		} else if slices.Contains(l.client.links, l) {
			action()
		}
	})
}

func (l *link) Send(frame []byte) {
	s, decoded := l.client.simulation, &kiwarav1.ServerFrame{}
	s.requireNoError(decoded.UnmarshalVT(frame))
	// HPKE takes its ephemeral key from the operating system.
	if !slices.ContainsFunc(decoded.Messages, func(message *kiwarav1.ServerMessage) bool { return message.GetSubkeyResponses() != nil }) {
		s.addToTrace(frame)
	}
	l.postToClient(func() {
		l.client.observeVerdicts(decoded)
		l.receiver.HandleFrame(frame)
	})
}

func (l *link) IsWritable() bool { return true }

// Flush implements session.Connection. The gateway's sendDelay precedes its writes, so the gateway can know it.
func (l *link) Flush(done func()) { l.process.post(max(l.writtenAt-l.client.simulation.now, 0), done) }

// PollInput implements session.Connection.
func (l *link) PollInput(done func()) { l.process.post(0, done) }

func (l *link) Close() { l.postToClient(func() { l.receiver.HandleDisconnect(io.EOF) }) }

// clientEnd is the client's side of a link. It implements clientcore.Connection.
type clientEnd struct{ *link }

func (e clientEnd) Send(frame []byte) {
	var decoded kiwarav1.ClientFrame
	e.client.simulation.requireNoError(decoded.UnmarshalVT(frame))
	for _, message := range decoded.Messages {
		if e.client.lastMessage = message; message.GetSubscribe() != nil {
			e.client.link = e.link
		}
		e.client.checkSealing(message)
	}
	e.client.injector.SendFrame(frame, e.sendToGateway)
}

func (e clientEnd) Close() {
	c := e.client
	if c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == e.link }); c.link == e.link {
		c.link = nil
	}
	e.postToGateway(func() { e.session.Close() })
}

func (l *link) sendToGateway(frame []byte) {
	s := l.client.simulation
	s.addToTrace(frame)
	l.postToGateway(func() { l.session.HandleFrame(gateway.DecodeFrame(s.network, frame), nil) })
}

// The following methods implement clientcore.Environment.

func (c *client) Connect(index int, receiver clientcore.Receiver) clientcore.Connection {
	target := c.simulation.getMachine(node.Gateway(index))
	l := &link{client: c, receiver: receiver, gateway: target, process: target.process}
	if c.links = append(c.links, l); l.process == nil {
		l.Close()
	}
	l.postToGateway(func() { l.session = l.process.core.(*gateway.Gateway).OpenSession(l) })
	return clientEnd{l}
}

func (c *client) Now() time.Time { return startTime.Add(c.simulation.now) }

func (c *client) After(delay time.Duration, callback func()) { c.simulation.schedule(delay, callback) }

func (c *client) FillRandom(buffer []byte) { c.simulation.FillRandom(buffer) }
