package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// heldOverheadBytes is about the memory of a heldOpening without its body.
const heldOverheadBytes = 256

// admissionsLookup learns from the matchers which traders one batch has admitted through other gateways. It starts
// with the first reveal for which this gateway has no commitment.
type admissionsLookup struct {
	isNeeded bool
	// replies is nil before the request, and holds the digest of each matcher's reply.
	replies map[int]protocol.Hash
	// allowances is nil until f + 1 replies agree, and holds the bytes that each trader may still reveal.
	allowances map[protocol.TraderID]int
	// forwarded holds the commitments of the forwarded reveals, so that a repeated one takes nothing from allowances.
	forwarded map[protocol.Hash]bool
	// retrySessions have had an opening evicted, and are sent a RevealRetry once allowances is set. hasRetry is its index.
	retrySessions []*session.Session
	hasRetry      map[*session.Session]bool
	// pruneLength is the length of retrySessions at which its closed sessions are removed.
	pruneLength int
}

// addRetrySession keeps retrySessions within twice the peak number of its open sessions.
func (l *admissionsLookup) addRetrySession(client *session.Session) {
	if l.hasRetry[client] {
		return
	}
	if len(l.retrySessions) >= l.pruneLength {
		l.retrySessions = slices.DeleteFunc(l.retrySessions, (*session.Session).IsClosed)
		l.pruneLength, l.hasRetry = 2*len(l.retrySessions), map[*session.Session]bool{}
		for _, open := range l.retrySessions {
			l.hasRetry[open] = true
		}
	}
	l.hasRetry[client], l.retrySessions = true, append(l.retrySessions, client)
}

// tryTake charges candidate to its trader's allowance, unless it is a copy or does not fit.
func (l *admissionsLookup) tryTake(candidate *Opening) bool {
	trader, size := candidate.reveal.Trader, protocol.RevealOverheadBytes+len(candidate.reveal.Body)
	if l.forwarded[candidate.commitment] || l.allowances[trader] < size {
		return false
	}
	l.allowances[trader] -= size
	l.forwarded[candidate.commitment] = true
	return true
}

// setAllowances divides capacity between the traders of entries, and limits the largest first.
func (l *admissionsLookup) setAllowances(entries []protocol.Admission, capacity int) {
	l.allowances, l.forwarded = make(map[protocol.TraderID]int, len(entries)), map[protocol.Hash]bool{}
	for _, entry := range entries {
		l.allowances[entry.Trader] += int(entry.RevealBytes)
	}
	share := computeFairShare(slices.Collect(maps.Values(l.allowances)), capacity)
	for trader, byteCount := range l.allowances {
		l.allowances[trader] = min(byteCount, share)
	}
}

// computeFairShare returns the highest limit on each of demands that keeps their sum within capacity. It sorts demands.
func computeFairShare(demands []int, capacity int) int {
	slices.Sort(demands)
	for index, demand := range demands {
		if share := capacity / (len(demands) - index); demand > share {
			return share
		}
		capacity -= demand
	}
	return math.MaxInt
}

// heldOpening waits for the admissionsLookup of its batch.
type heldOpening struct {
	Opening
	session *session.Session
	batch   uint64
}

func (h *heldOpening) countBytes() int { return heldOverheadBytes + len(h.reveal.Body) }

// heldOpenings is in the order of arrival.
type heldOpenings struct {
	openings  []heldOpening
	byteCount int
}

// addOpening returns the openings that it evicts to stay within capacity: the latest ones of the traders that hold the most.
// It spares the newest of all, so that openings which arrived earlier cannot evict one that only awaits the matchers' replies.
func (h *heldOpenings) addOpening(added heldOpening, capacity int) (evicted []heldOpening) {
	// An eviction frees 1/evictedDivisor of capacity, which amortizes its cost, less the newest 1/sparedDivisor.
	const evictedDivisor, sparedDivisor = 4, 8
	added.reveal.Body = bytes.Clone(added.reveal.Body)
	h.openings = append(h.openings, added)
	h.byteCount += added.countBytes()
	if h.byteCount <= capacity {
		return nil
	}
	traderBytes := map[protocol.TraderID]int{}
	for index := range h.openings {
		traderBytes[h.openings[index].reveal.Trader] += h.openings[index].countBytes()
	}
	share := computeFairShare(slices.Collect(maps.Values(traderBytes)), capacity-capacity/evictedDivisor)
	clear(traderBytes)
	remainingBytes := h.byteCount
	return h.takeOpenings(func(held *heldOpening) bool {
		isSpared := remainingBytes <= capacity/sparedDivisor
		remainingBytes -= held.countBytes()
		traderBytes[held.reveal.Trader] += held.countBytes()
		return !isSpared && traderBytes[held.reveal.Trader] > share
	})
}

func (h *heldOpenings) takeOpenings(isSelected func(*heldOpening) bool) (taken []heldOpening) {
	var kept []heldOpening
	for index := range h.openings {
		if held := &h.openings[index]; isSelected(held) {
			taken = append(taken, *held)
			h.byteCount -= held.countBytes()
		} else {
			kept = append(kept, *held)
		}
	}
	h.openings = kept
	return taken
}

// holdOpening keeps a reveal without a commitment until the matchers say whether its trader was admitted.
func (p *revealPacker) holdOpening(reveals *batchReveals, client *session.Session, unmatched Opening) {
	evicted := p.held.addOpening(heldOpening{unmatched, client, reveals.batch}, p.config.Network.Parameters.GatewayRevealBytes)
	for index := range evicted {
		p.getReveals(evicted[index].batch).admissions.addRetrySession(evicted[index].session)
	}
	p.dropHeld(evicted)
	reveals.admissions.isNeeded = true
	p.requestAdmissions(reveals)
}

func (p *revealPacker) dropHeld(dropped []heldOpening) {
	for index := range dropped {
		p.dropOpenings(dropped[index].session, []Opening{dropped[index].Opening})
	}
}

// requestAdmissions asks every matcher once, if the lookup is needed and the batch is cut.
func (p *revealPacker) requestAdmissions(reveals *batchReveals) {
	lookup := &reveals.admissions
	if !lookup.isNeeded || reveals.batch > p.cutBatch || lookup.replies != nil {
		return
	}
	lookup.replies = map[int]protocol.Hash{}
	for matcher := range p.config.Network.Matchers {
		p.sendAdmissionsRequest(matcher, reveals.batch)
	}
}

func (p *revealPacker) sendAdmissionsRequest(matcher int, batch uint64) {
	p.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindAdmissionsRequest, Payload: binary.BigEndian.AppendUint64(nil, batch)})
}

func (p *revealPacker) handleAdmissions(matcher int, payload []byte) {
	reveals := p.batches[codec.NewDecoder(payload).Uint64()]
	if reveals == nil || !reveals.admissions.addReply(matcher, payload, p.config.Network.MaxFaulty()+1) {
		return
	}
	admissions, err := protocol.DecodeAdmissions(payload)
	if err != nil {
		node.RejectMessage(p.environment, node.Matcher(matcher), err)
		return
	}
	// A process without commitments in the batch may have replaced the one that carried this gateway's envelopes.
	entries := slices.DeleteFunc(admissions.Entries, func(entry protocol.Admission) bool {
		return int(entry.Gateway) == p.config.Index && len(reveals.commitments) > 0
	})
	reveals.admissions.setAllowances(entries, getFailoverRevealBytes(&p.config.Network.Parameters)+reveals.spareBytes)
	for _, held := range p.held.takeOpenings(func(held *heldOpening) bool { return held.batch == reveals.batch }) {
		if reveals.decideOpening(&held.Opening) == openingAccepted {
			p.appendReveal(reveals, held.reveal)
		} else {
			p.dropOpenings(held.session, []Opening{held.Opening})
		}
	}
	p.flushReveals(reveals)
	p.requestRetries(reveals)
}

// requestRetries asks for the evicted openings again. They are not held this time, so nothing can evict them.
func (p *revealPacker) requestRetries(reveals *batchReveals) {
	lookup := &reveals.admissions
	for _, client := range lookup.retrySessions {
		client.SendMessage(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_RevealRetry{RevealRetry: &kiwarav1.RevealRetry{Batch: reveals.batch}}})
	}
	lookup.retrySessions, lookup.hasRetry, lookup.pruneLength = nil, nil, 0
}

func (l *admissionsLookup) isAwaiting(matcher int) bool {
	_, hasReplied := l.replies[matcher]
	return l.replies != nil && l.allowances == nil && !hasReplied
}

// addReply reports whether payload is the first that quorum matchers have sent.
func (l *admissionsLookup) addReply(matcher int, payload []byte, quorum int) bool {
	if !l.isAwaiting(matcher) {
		return false
	}
	l.replies[matcher] = sha256.Sum256(payload)
	equalCount := 0
	for _, digest := range l.replies {
		if digest == l.replies[matcher] {
			equalCount++
		}
	}
	return equalCount >= quorum
}
