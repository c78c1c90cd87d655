package server

import (
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/gateway/session"
)

// sourceOutputs counts the unread bytes of each source that has an anonymous connection. It is safe for concurrent use.
type sourceOutputs struct {
	mutex   sync.Mutex
	sources map[session.Source]*sourceOutput
	// sourceCount repeats len(sources).
	sourceCount atomic.Int64
}

type sourceOutput struct {
	source      session.Source
	unreadBytes atomic.Int64
	// connectionCount is guarded by sourceOutputs.mutex.
	connectionCount int
}

// addConnection returns the counter of source, which the caller must pass to removeConnection once.
func (s *sourceOutputs) addConnection(source session.Source) *sourceOutput {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources == nil {
		s.sources = map[session.Source]*sourceOutput{}
	}
	if s.sources[source] == nil {
		s.sources[source] = &sourceOutput{source: source}
		s.sourceCount.Add(1)
	}
	s.sources[source].connectionCount++
	return s.sources[source]
}

func (s *sourceOutputs) removeConnection(counter *sourceOutput) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counter.connectionCount--
	if counter.connectionCount == 0 {
		delete(s.sources, counter.source)
		s.sourceCount.Add(-1)
	}
}

// getSourceLimit returns what a source may have unread while all have totalBytes: as much as is left of limitBytes,
// and at least an equal part. So one of several sources takes at most half, and a light one never waits.
func (s *sourceOutputs) getSourceLimit(limitBytes, totalBytes int64) int64 {
	return max(limitBytes-totalBytes, limitBytes/max(s.sourceCount.Load(), 1))
}
