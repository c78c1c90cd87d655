package limits

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// maxAwaitedDelay is the longest wait of a frame that does not make its sender bypassed.
	maxAwaitedDelay = 50 * time.Millisecond
	// bypassDuration is extended once half of it has passed, if a frame still waits.
	bypassDuration = 4 * time.Second
)

// bypassPeer tells the core that a matcher is disconnected, because its checks, shares or slices
// wait behind the frame of kind. Its messages are still read at the full rate. A quorum stays connected.
func (l *Limiter) bypassPeer(p *peer, kind node.Kind) {
	// A gateway waits for no single matcher, and would stop sending it chunks.
	if p.id.Role != node.RoleMatcher || l.config.Role == node.RoleGateway {
		return
	}
	l.suspensionMutex.Lock()
	defer l.suspensionMutex.Unlock()
	if l.countUnusableMatchers(p) >= l.config.MaxFaulty {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := l.getTime()
	if p.bypassedUntil-now > bypassDuration/2 {
		return
	}
	if p.isReportedConnected {
		l.config.Metrics.AddCounter("peer_bypasses", 1)
		l.config.Logger.Warn("bypassed a matcher that exceeds its limit", "peer", p.id.String(), "kind", kind)
	}
	p.bypassedUntil = now + bypassDuration
	l.reportConnection(p)
	l.reportConnectionAfter(p, bypassDuration)
}

// countUnusableMatchers counts the other matchers than excluded that the core takes for disconnected.
func (l *Limiter) countUnusableMatchers(excluded *peer) int {
	unusableCount := l.config.MatcherCount - 1
	if l.config.Role == node.RoleMatcher {
		unusableCount-- // This node.
	}
	for _, p := range l.listPeers() {
		p.mutex.Lock()
		if p != excluded && p.id.Role == node.RoleMatcher && p.isReportedConnected {
			unusableCount--
		}
		p.mutex.Unlock()
	}
	return unusableCount
}
