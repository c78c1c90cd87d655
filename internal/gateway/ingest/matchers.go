package ingest

import (
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// matcherLinks sends chunks to the connected matchers.
type matcherLinks struct {
	environment node.Environment
	// connected points to an immutable slice that is indexed by matcher.
	connected atomic.Pointer[[]bool]
}

func newMatcherLinks(environment node.Environment, matcherCount int) *matcherLinks {
	links := &matcherLinks{environment: environment}
	links.connected.Store(new(make([]bool, matcherCount)))
	return links
}

func (l *matcherLinks) setConnected(matcher int, isConnected bool) {
	connected := slices.Clone(*l.connected.Load())
	connected[matcher] = isConnected
	l.connected.Store(&connected)
}

func (l *matcherLinks) sendChunk(matcher int, encoded []byte) {
	l.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindChunk, Payload: encoded})
}

// broadcastChunk includes a suspended matcher. That would otherwise fetch every chunk from its peers, and delay them.
func (l *matcherLinks) broadcastChunk(encoded []byte) {
	for matcher, isConnected := range *l.connected.Load() {
		if isConnected || l.environment.PeerLimits().IsPeerSuspended(node.Matcher(matcher)) {
			l.sendChunk(matcher, encoded)
		}
	}
}

// expectVerdicts raises each matcher's limit by what envelopeCount envelopes add to its cut notices.
func (l *matcherLinks) expectVerdicts(envelopeCount int) {
	for matcher := range *l.connected.Load() {
		l.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), node.KindCutNotice, 0, protocol.MaxVerdictBytes*envelopeCount)
	}
}
