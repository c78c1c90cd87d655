package gateway

import "time"

const drainPollInterval = 10 * time.Millisecond

// Drain prepares g for shutdown, so that no trader has to fail over within a reveal window. It
// calls done one reveal window after the last accepted envelope was cut, which never happens if the
// matchers have stalled. New envelopes are ignored: clients resend them when the connection closes.
func (g *Gateway) Drain(done func()) {
	g.isDraining = true
	if g.limiter.pendingEnvelopes > 0 {
		g.environment.After(drainPollInterval, func() { g.Drain(done) })
		return
	}
	g.environment.After(g.network.Parameters.RevealWindow(), done)
}
