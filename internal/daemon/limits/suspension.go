package limits

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// suspendedReadInterval separates the frames that are read from a suspended peer.
	suspendedReadInterval = time.Second
	// A suspension lasts twice as long as the previous one, unless that ended maxSuspension ago.
	minSuspension = 4 * time.Second
	maxSuspension = 32 * time.Second
)

type suspension struct {
	endsAt, duration, nextReadAt time.Duration
	cause                        error
}

func (s *suspension) isActive(now time.Duration) bool { return now < s.endsAt }

func (s *suspension) mayRead(now time.Duration) bool { return !s.isActive(now) || now >= s.nextReadAt }

func (s *suspension) recordRead(now time.Duration) { s.nextReadAt = now + suspendedReadInterval }

func (s *suspension) start(now time.Duration, cause error) {
	if now-s.endsAt >= maxSuspension {
		s.duration = 0
	}
	s.duration = min(max(2*s.duration, minSuspension), maxSuspension)
	s.endsAt, s.cause = now+s.duration, cause
}

// SuspendPeer implements node.PeerLimits. It suspends at most f matchers at once, so even wrong
// suspensions leave a quorum.
func (l *Limiter) SuspendPeer(id node.ID, cause error) {
	l.suspensionMutex.Lock()
	defer l.suspensionMutex.Unlock()
	suspended, matcherCount := l.ListSuspended(), 0
	for other := range suspended {
		if other.Role == node.RoleMatcher {
			matcherCount++
		}
	}
	if suspended[id] != nil || id.Role == node.RoleMatcher && matcherCount >= l.config.MaxFaulty {
		return
	}
	p := l.getPeer(id)
	p.mutex.Lock()
	p.suspension.start(l.getTime(), cause)
	duration := p.suspension.duration
	l.reportConnection(p)
	p.mutex.Unlock()
	l.reportConnectionAfter(p, duration)
	l.config.Metrics.AddCounter("peer_suspensions", 1)
	l.config.Logger.Warn("suspended a peer after an invalid message", "peer", id.String(), "duration", duration.String(), "error", cause)
}

// IsPeerSuspended implements node.PeerLimits. It includes a bypassed matcher.
func (l *Limiter) IsPeerSuspended(id node.ID) bool {
	p := l.getPeer(id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isConnected && !p.isReportedConnected
}

// ListSuspended returns the suspended peers, each with the error in its invalid message.
func (l *Limiter) ListSuspended() map[node.ID]error {
	causes := map[node.ID]error{}
	for _, p := range l.listPeers() {
		p.mutex.Lock()
		if p.suspension.isActive(l.getTime()) {
			causes[p.id] = p.suspension.cause
		}
		p.mutex.Unlock()
	}
	return causes
}
