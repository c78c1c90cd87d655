package session

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// ipv6SourceBits is the prefix that one subscriber gets.
	ipv6SourceBits = 64
	// sourceIdleTime is the time without a charge after which a source takes no part of the share.
	sourceIdleTime = time.Second
)

// Source is the unit between which a gateway divides the work for clients that it does not know
// yet: an IPv4 address or an IPv6 /64.
type Source netip.Addr

// ParseSource returns the source of a remote HOST:PORT, or the zero Source if that is not an IP address.
func ParseSource(address string) Source {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	if host.Is6() {
		host = netip.PrefixFrom(host, ipv6SourceBits).Masked().Addr()
	}
	return Source(host)
}

// anonymousInput divides one Owner's input time equally between the active sources. It is safe for concurrent use.
type anonymousInput struct {
	mutex    sync.Mutex
	sources  map[Source]*sourceInput
	prunedAt time.Duration
}

type sourceInput struct {
	time      tokenbucket.Bucket
	chargedAt time.Duration
}

func (a *anonymousInput) chargeSource(source Source, now, cost time.Duration) (delay time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now-a.prunedAt >= sourceIdleTime {
		a.prunedAt = now
		maps.DeleteFunc(a.sources, func(_ Source, input *sourceInput) bool {
			return now-input.chargedAt >= sourceIdleTime && input.time.GetDelay(now) <= 0
		})
	}
	if a.sources[source] == nil {
		a.sources[source] = &sourceInput{time: newInputTime()}
	}
	input := a.sources[source]
	input.chargedAt = now
	input.time.Charge(now, int(cost)*len(a.sources))
	return input.time.GetDelay(now)
}

// ChargeInput charges cost to the owner of s or, while s is anonymous, to its source. It returns the
// time until that is within its share again, which is not positive if it is now.
func (s *Session) ChargeInput(now, cost time.Duration) (delay time.Duration) {
	if s.IsAnonymous() {
		return s.registry.anonymousInput.chargeSource(s.Source, now, cost)
	}
	bucket := s.GetOwner().inputTime
	bucket.Charge(now, int(cost))
	return bucket.GetDelay(now)
}

// IsAnonymous reports whether no trader has authenticated on s.
func (s *Session) IsAnonymous() bool { return s.GetOwner() == s.registry.anonymousOwner }
