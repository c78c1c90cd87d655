// Package peers defines the messages between matchers and sends them.
package peers

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

// Group is one matcher's view of its links to the others.
type Group struct {
	environment node.Environment
	index       int
	// isConnected and availabilities are indexed by matcher.
	isConnected    []bool
	availabilities []availability
	finalizedCut   uint64
	viewTimeout    time.Duration
}

// NewGroup returns the Group of the matcher at index, with every peer disconnected.
func NewGroup(environment node.Environment, index, matcherCount int) *Group {
	return &Group{environment: environment, index: index, isConnected: make([]bool, matcherCount), availabilities: make([]availability, matcherCount)}
}

// Index returns this matcher's index.
func (g *Group) Index() int { return g.index }

// Send sends a message to one matcher.
func (g *Group) Send(matcher int, kind node.Kind, payload []byte) {
	g.environment.Send(node.Matcher(matcher), node.Message{Kind: kind, Payload: payload})
}

// Broadcast sends a message to every other matcher.
func (g *Group) Broadcast(kind node.Kind, payload []byte) {
	for matcher := range g.isConnected {
		if matcher != g.index {
			g.Send(matcher, kind, payload)
		}
	}
}

// SetConnected records the state of the link to matcher.
func (g *Group) SetConnected(matcher int, isConnected bool) { g.isConnected[matcher] = isConnected }

// IsConnected reports whether the link to matcher is up. It is false for this matcher.
func (g *Group) IsConnected(matcher int) bool { return g.isConnected[matcher] }

// CountConnected returns the number of reachable matchers, this one included.
func (g *Group) CountConnected() int {
	count := 1
	for _, isConnected := range g.isConnected {
		if isConnected {
			count++
		}
	}
	return count
}
