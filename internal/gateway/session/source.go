package session

import (
	"maps"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

// sourceIdleTime is the time without a charge after which a source takes no part of the share.
const sourceIdleTime = time.Second

// Source identifies the clients that a gateway does not know yet.
type Source = handshake.Source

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
