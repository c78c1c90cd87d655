// Package limits bounds what each peer can make a node read, handle and send.
//
// One Table, by the roles of sender and receiver and by message kind, gives the largest payload and a
// rate of messages and bytes. A Limiter applies it to each frame's header, before the payload is
// allocated. A peer above its rate is not read until it is within it again, which delays no other peer.
// A matcher's votes and reports have a connection and a total of their own, so an excess of any other
// kind, which may be the receiver's wrong guess, does not delay them.
//
// Traffic that grows with the load is not covered by a rate, which would let a liar send the bytes
// of the largest batch to an idle network. The receiver expects it instead: a response after its
// request, and shares, checks and slices in proportion to the batches that it sees. A matcher that
// does not see them expects what more than f of its peers send.
//
// The limits are counts and bytes, because a share of wall time means nothing on a host without idle CPU.
package limits

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxInterval bounds the interval of the rates, because retries and offers follow timers of their own.
	maxInterval = 200 * time.Millisecond
	// The delay between the checks of a peer that is above its rate doubles from minPollDelay to maxPollDelay.
	minPollDelay = 10 * time.Millisecond
	maxPollDelay = 160 * time.Millisecond
)

// Loop is the event loop that handles the admitted messages.
type Loop interface {
	// DeliverMessage must not wait for other events. It calls onHandled after the handler.
	DeliverMessage(from node.ID, message node.Message, onHandled func())
	// DeliverConnection must not block.
	DeliverConnection(peer node.ID, connected bool)
}

// Config configures a Limiter.
type Config struct {
	// Role is that of the receiving node.
	Role                    node.Role
	Parameters              *protocol.Parameters
	MatcherCount, MaxFaulty int
	Logger                  *slog.Logger
	Metrics                 node.Metrics
	// Now returns the time since the node's start. It is nil except in virtual time.
	Now func() time.Duration
}

// Limiter is a transport.Receiver and the node.PeerLimits of one node. It is safe for concurrent use.
type Limiter struct {
	config   Config
	loop     Loop
	interval atomic.Int64
	// rows holds this node's part of the table. responses holds the same rows by their ResponseTo.
	rows, responses map[Route]*Row
	// pushes holds the rows that have a Push, and loadRows those with GrowsWithLoad.
	pushes, loadRows []*Row

	// peers points to an immutable map, which is replaced under peerMutex.
	peers           atomic.Pointer[map[node.ID]*peer]
	peerMutex       sync.Mutex
	suspensionMutex sync.Mutex
	// excessMutex keeps two readers from granting the same debt.
	excessMutex sync.Mutex
}

// New returns a Limiter at which every peer has its full burst.
func New(config Config) *Limiter {
	if config.Now == nil {
		startTime := time.Now()
		config.Now = func() time.Duration { return time.Since(startTime) }
	}
	l := &Limiter{config: config, rows: map[Route]*Row{}, responses: map[Route]*Row{}}
	l.peers.Store(&map[node.ID]*peer{})
	l.SetParameters(config.Parameters)
	for route, row := range NewTable(config.Parameters) {
		if route.To != config.Role {
			continue
		}
		l.rows[route] = &row
		if row.Push != nil {
			l.pushes = append(l.pushes, &row)
		}
		if row.GrowsWithLoad {
			l.loadRows = append(l.loadRows, &row)
		}
		if row.ResponseTo != 0 {
			l.responses[Route{route.From, route.To, row.ResponseTo}] = &row
		}
	}
	return l
}

// SetLoop must be called once, before the transport runs.
func (l *Limiter) SetLoop(loop Loop) { l.loop = loop }

// SetParameters follows an amendment of the batch interval.
func (l *Limiter) SetParameters(parameters *protocol.Parameters) {
	l.interval.Store(int64(ComputeInterval(parameters)))
}

// ComputeInterval returns the interval of every Rate.
func ComputeInterval(parameters *protocol.Parameters) time.Duration {
	return min(parameters.BatchInterval(), 2*parameters.ViewTimeout(), maxInterval)
}

func (l *Limiter) getInterval() time.Duration { return time.Duration(l.interval.Load()) }

func (l *Limiter) getTime() time.Duration { return l.config.Now() }

func (l *Limiter) getRoute(from node.ID, kind node.Kind) Route {
	return Route{from.Role, l.config.Role, kind}
}

func (l *Limiter) listPeers() map[node.ID]*peer { return *l.peers.Load() }

func (l *Limiter) getPeer(id node.ID) *peer {
	if p := l.listPeers()[id]; p != nil {
		return p
	}
	l.peerMutex.Lock()
	defer l.peerMutex.Unlock()
	peers := maps.Clone(l.listPeers())
	if peers[id] == nil {
		peers[id] = newPeer(id, l.rows, l.getTime(), l.getInterval())
		l.peers.Store(&peers)
	}
	return peers[id]
}

// AdmitConnection implements transport.Receiver.
func (l *Limiter) AdmitConnection(from node.ID) bool {
	return l.getPeer(from).admitConnection(l.getTime(), l.getInterval())
}

// AdmitFrame implements transport.Receiver.
func (l *Limiter) AdmitFrame(ctx context.Context, from node.ID, kind node.Kind, byteCount int) (shouldRead bool, err error) {
	p, row := l.getPeer(from), l.rows[l.getRoute(from, kind)]
	if row != nil && byteCount > row.MaxBytes {
		l.SuspendPeer(from, fmt.Errorf("a message of kind %d has %d bytes, expected at most %d", kind, byteCount, row.MaxBytes))
		row = nil
	}
	frame, startTime := admission{row: row, byteCount: byteCount, isHeartbeat: kind == 0 && byteCount == 0}, l.getTime()
	if !p.tryAdmit(&frame, startTime, l.getInterval()) {
		err = waitUntil(ctx, func() bool {
			delay := l.getTime() - startTime
			if delay >= minPollDelay && from.Role == node.RoleMatcher {
				l.expectCommonExcess()
			}
			if delay >= maxAwaitedDelay {
				l.bypassPeer(p, kind)
			}
			return p.tryAdmit(&frame, l.getTime(), l.getInterval())
		})
		l.config.Metrics.ObserveStage("peer_throttle", l.getTime()-startTime)
	}
	if err != nil {
		p.refundFrame(&frame, l.getTime())
		return false, err
	}
	if !frame.shouldRead && byteCount > 0 {
		l.config.Metrics.AddCounter("discarded_messages", 1)
	}
	return frame.shouldRead, nil
}

// DeliverMessage implements transport.Receiver. It blocks while from has too many unhandled messages.
func (l *Limiter) DeliverMessage(ctx context.Context, from node.ID, message node.Message) error {
	p := l.getPeer(from)
	if queue := p.requests[message.Kind]; queue != nil && (queue.service.IsRequest == nil || queue.service.IsRequest(message.Payload)) {
		l.queueRequest(ctx, p, queue, message)
		return nil
	}
	weight, startTime := p.getQueueWeight(message), l.getTime()
	if err := p.unhandled.Acquire(ctx, weight); err != nil {
		return err
	}
	l.loop.DeliverMessage(from, message, func() { p.unhandled.Release(weight) })
	if intervalCount := int((l.getTime() - startTime) / l.getInterval()); intervalCount >= burstIntervals {
		l.expectBacklog(from, intervalCount)
	}
	return nil
}

// expectBacklog grants from its rates for intervalCount intervals in which this node did not read.
func (l *Limiter) expectBacklog(from node.ID, intervalCount int) {
	for _, row := range l.rows {
		if row.From == from.Role {
			l.ExpectMessages(from, row.Kind, intervalCount*row.Rate.Count, intervalCount*row.Rate.Bytes)
		}
	}
}

// DeliverConnection implements transport.Receiver.
func (l *Limiter) DeliverConnection(id node.ID, connected bool) {
	p := l.getPeer(id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isConnected = connected
	l.reportConnection(p)
}

// reportConnectionAfter calls reportConnection after delay.
func (l *Limiter) reportConnectionAfter(p *peer, delay time.Duration) {
	time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		l.reportConnection(p)
	})
}

// reportConnection tells the core that a suspended or bypassed peer is disconnected, so that nothing waits for
// that peer until a timeout. It requires p.mutex.
func (l *Limiter) reportConnection(p *peer) {
	isUsable := p.isConnected && !p.suspension.isActive(l.getTime()) && l.getTime() >= p.bypassedUntil
	if isUsable != p.isReportedConnected {
		p.isReportedConnected = isUsable
		l.loop.DeliverConnection(p.id, isUsable)
	}
}

// RecordSent must be called before each message is sent. It charges a response to its Service, and
// expects the response to a request.
func (l *Limiter) RecordSent(to node.ID, message node.Message) {
	p, now, interval := l.getPeer(to), l.getTime(), l.getInterval()
	if response := l.responses[l.getRoute(to, message.Kind)]; response != nil && (response.IsAnswered == nil || response.IsAnswered(message.Payload)) {
		p.expectMessages(response, Rate{1, response.MaxBytes}, now, interval)
	}
	for _, row := range l.pushes {
		if row.From != to.Role {
			continue
		}
		if debtBytes := row.Push.Solicit(message); debtBytes > 0 {
			p.solicitPush(row, debtBytes, now, interval)
		}
	}
	p.chargeResponse(message, now)
}

// ExpectMessages implements node.PeerLimits.
func (l *Limiter) ExpectMessages(from node.ID, kind node.Kind, messageCount, byteCount int) {
	l.getPeer(from).expectMessages(l.rows[l.getRoute(from, kind)], Rate{messageCount, byteCount}, l.getTime(), l.getInterval())
}

// waitUntil polls condition until it holds or ctx ends.
func waitUntil(ctx context.Context, condition func() bool) error {
	for delay := minPollDelay; !condition(); delay = min(2*delay, maxPollDelay) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
	return nil
}
