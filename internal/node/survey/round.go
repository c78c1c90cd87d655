package survey

import (
	"encoding/binary"
	"time"

	"kiwara.example/kiwara/internal/node"
)

// round is one request to each of several peers.
type round struct {
	id            uint64
	awaited       map[node.ID]bool
	replies       map[node.ID]Reply
	cancelTimeout func()
	done          func(replies map[node.ID]Reply)
}

// startRound calls done once every peer has replied, or after timeout. It asks relay, if that is a peer, to relay.
func (c *Core) startRound(peers []node.ID, relay node.ID, timeout time.Duration, done func(replies map[node.ID]Reply)) {
	// A reply to an earlier process of this node must not match.
	var id [roundIDBytes]byte
	c.environment.FillRandom(id[:])
	r := &round{id: binary.BigEndian.Uint64(id[:]), awaited: map[node.ID]bool{}, replies: map[node.ID]Reply{}, done: done}
	c.rounds[r.id] = r
	r.cancelTimeout = c.environment.After(timeout, func() { c.endRound(r) })
	for _, peer := range peers {
		r.awaited[peer] = true
		c.environment.Send(peer, node.Message{Kind: node.KindStatusRequest, Payload: Request{r.id, peer == relay}.Encode()})
	}
	if len(peers) == 0 {
		c.endRound(r)
	}
}

func (c *Core) addReply(from node.ID, reply Reply) {
	r := c.rounds[reply.RoundID]
	if r == nil || !r.awaited[from] {
		return
	}
	delete(r.awaited, from)
	r.replies[from] = reply
	if len(r.awaited) == 0 {
		c.endRound(r)
	}
}

func (c *Core) endRound(r *round) {
	r.cancelTimeout()
	delete(c.rounds, r.id)
	r.done(r.replies)
}

// pacer runs one task at a time, and pauses after each, so that no caller can make a node exceed its peers' limits.
type pacer struct {
	environment       node.Environment
	run               func(done func())
	isBusy, isPending bool
}

// requestRun makes a run start now or later. Requests that wait together share one run.
func (p *pacer) requestRun() {
	p.isPending = true
	p.startIfPending()
}

func (p *pacer) startIfPending() {
	if p.isBusy || !p.isPending {
		return
	}
	p.isBusy, p.isPending = true, false
	p.run(func() {
		p.environment.After(pause, func() {
			p.isBusy = false
			p.startIfPending()
		})
	})
}
