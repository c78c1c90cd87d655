package ingest

import (
	"sync"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
)

type sessionSet map[*session.Session]bool

// sessionBarrier collects the sessions whose sockets have finished an operation.
type sessionBarrier struct {
	loop          node.Loop
	expectedCount int

	// mutex guards the remaining fields.
	mutex  sync.Mutex
	passed []*session.Session
	// done is nil before waitForSessions and after its own call.
	done func(sessionSet)
}

func newSessionBarrier(loop node.Loop, expectedCount int) *sessionBarrier {
	return &sessionBarrier{loop: loop, expectedCount: expectedCount}
}

// addSession is safe for concurrent use.
func (b *sessionBarrier) addSession(passed *session.Session) {
	b.mutex.Lock()
	b.passed = append(b.passed, passed)
	isComplete := len(b.passed) == b.expectedCount
	b.mutex.Unlock()
	if isComplete {
		b.loop.Post(b.finishWait)
	}
}

// waitForSessions calls done once on the loop, when every session has been added or timeout has passed.
func (b *sessionBarrier) waitForSessions(timeout time.Duration, done func(sessionSet)) {
	b.mutex.Lock()
	b.done = done
	isComplete := len(b.passed) == b.expectedCount
	b.mutex.Unlock()
	if isComplete {
		b.finishWait()
	} else {
		b.loop.After(timeout, b.finishWait)
	}
}

func (b *sessionBarrier) finishWait() {
	b.mutex.Lock()
	done, passed := b.done, b.passed
	b.done = nil
	b.mutex.Unlock()
	if done == nil {
		return
	}
	sessions := make(sessionSet, len(passed))
	for _, current := range passed {
		sessions[current] = true
	}
	done(sessions)
}
