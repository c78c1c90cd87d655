package governance

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// A transport sends on a link before the sender's Relay has learned of that link, so a peer's other messages can precede its
// amendments. A peer without amendments sends none. But every peer answers an update that has amendments with one that has
// none, after the updates of its HandleConnection, and ignores an amendment of sequence 0. That makes a probe.
// A peer has sent all its recoveries before its answer.

const (
	probeInterval = time.Second
	// maxHeldBytes bounds the memory for one peer's held messages, each of which counts heldOverheadBytes more than its payload.
	maxHeldBytes      = node.MaxPayloadBytes
	heldOverheadBytes = 128
)

// Gate is a node.Core that holds each peer's messages until its Relay knows that peer's amendments. It has no
// timeout, and requires that a connection delivers updates in order.
type Gate struct {
	*Relay
	// links holds the connected peers.
	links map[node.ID]*gatedLink
}

type gatedLink struct {
	// isOpen is set once the peer has answered a probe and sent its recoveries.
	isOpen        bool
	heldMessages  []node.Message
	heldByteCount int
}

// NewGate wraps relay.
func NewGate(relay *Relay) *Gate { return &Gate{Relay: relay, links: map[node.ID]*gatedLink{}} }

// HandleConnection implements node.Core.
func (g *Gate) HandleConnection(id node.ID, connected bool) {
	delete(g.links, id)
	if connected {
		g.links[id] = &gatedLink{}
		g.sendProbe(id, g.links[id])
	}
	if g.updatePeer(id, connected); connected {
		// This answer precedes the core's messages, behind which the peer's rate limits could delay the one to its probe.
		g.sendUpdate(id, nil)
	}
	g.Core.HandleConnection(id, connected)
}

// sendProbe repeats itself, because a peer discards the messages of a node that it has suspended.
func (g *Gate) sendProbe(to node.ID, link *gatedLink) {
	if g.links[to] == link && !link.isOpen {
		g.sendUpdate(to, []protocol.LiveAmendment{{}})
		g.environment.After(probeInterval, func() { g.sendProbe(to, link) })
	}
}

// HandleMessage implements node.Core. The messages of a disconnected peer, and those beyond maxHeldBytes, count as lost.
func (g *Gate) HandleMessage(from node.ID, message node.Message) {
	switch link := g.links[from]; {
	case link == nil:
	case link.isOpen:
		g.Relay.HandleMessage(from, message)
	case message.Kind == node.KindAmendments:
		g.Relay.HandleMessage(from, message)
		if received, _, err := decodeMessage(message.Payload); err == nil && len(received.amendments) == 0 {
			heldMessages := link.heldMessages
			*link = gatedLink{isOpen: true}
			for _, held := range heldMessages {
				g.Relay.HandleMessage(from, held)
			}
		}
	case link.heldByteCount+len(message.Payload) <= maxHeldBytes:
		link.heldMessages = append(link.heldMessages, message)
		link.heldByteCount += len(message.Payload) + heldOverheadBytes
	}
}
