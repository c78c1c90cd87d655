package limits

import (
	"context"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// maxQueuedRequests bounds one peer's waiting requests of a kind, and maxRequestAge their wait.
	// The oldest is dropped, because its sender has repeated it or has asked another node.
	maxQueuedRequests = 128
	maxRequestAge     = 2 * time.Second
	// maxServiceDelay bounds how long a debt can stop a queue, because only new chunks repay a large one quickly.
	maxServiceDelay = 10 * time.Second
	// snapshotServingTime is the time in which one source alone supplies a snapshot.
	snapshotServingTime = 40 * time.Second
)

// requestQueue holds one peer's requests of one kind, so that they delay neither its other messages
// nor, beyond one handler, the current batch.
type requestQueue struct {
	service *Service
	// responseBytes is charged with what the peer is sent. Its expectations expire by snapshots, not by time.
	responseBytes allowance
	waiting       []queuedRequest
	// isServed is set while a goroutine runs serveRequests.
	isServed bool
	// servedAt is when the last request was taken.
	servedAt time.Duration
}

type queuedRequest struct {
	message  node.Message
	queuedAt time.Duration
}

func (l *Limiter) queueRequest(ctx context.Context, p *peer, queue *requestQueue, request node.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue.waiting = append(queue.waiting, queuedRequest{request, l.getTime()})
	l.dropOldRequests(queue)
	if !queue.isServed {
		queue.isServed = true
		go l.serveRequests(ctx, p, queue)
	}
}

// dropOldRequests requires the mutex of the queue's peer.
func (l *Limiter) dropOldRequests(queue *requestQueue) {
	for len(queue.waiting) > maxQueuedRequests || len(queue.waiting) > 0 && l.getTime()-queue.waiting[0].queuedAt > maxRequestAge {
		queue.waiting = queue.waiting[1:]
		l.config.Metrics.AddCounter("dropped_peer_requests", 1)
	}
}

// serveRequests hands the event loop one request at a time, each once the earlier responses are
// paid for. It drops the queue when ctx, that of a connection, ends.
func (l *Limiter) serveRequests(ctx context.Context, p *peer, queue *requestQueue) {
	handled := make(chan struct{}, 1)
	for {
		_ = waitUntil(ctx, func() bool { return l.mayServe(p, queue) }) // takeRequest sees the end of ctx.
		request, exists := p.takeRequest(ctx, queue, l.getTime())
		if !exists {
			return
		}
		l.loop.DeliverMessage(p.id, request, func() { handled <- struct{}{} })
		select {
		case <-handled:
		case <-ctx.Done():
		}
	}
}

func (l *Limiter) mayServe(p *peer, queue *requestQueue) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l.dropOldRequests(queue)
	now := l.getTime()
	return len(queue.waiting) == 0 || queue.responseBytes.getDebt(now) == 0 || now-queue.servedAt >= maxServiceDelay
}

// takeRequest returns the oldest request. If there is none, the calling goroutine must exit.
func (p *peer) takeRequest(ctx context.Context, queue *requestQueue, now time.Duration) (request node.Message, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(queue.waiting) == 0 || ctx.Err() != nil {
		queue.waiting, queue.isServed = nil, false
		return node.Message{}, false
	}
	request, queue.waiting, queue.servedAt = queue.waiting[0].message, queue.waiting[1:], now
	return request, true
}

func (p *peer) chargeResponse(message node.Message, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range p.requests {
		if slices.Contains(queue.service.Responses, message.Kind) {
			queue.responseBytes.charge(now, len(message.Payload))
		}
	}
}

// visitMatcherQueues calls visit with the mutex of the queue's peer.
func (l *Limiter) visitMatcherQueues(visit func(queue *requestQueue)) {
	for index := range l.config.MatcherCount {
		p := l.getPeer(node.Matcher(index))
		p.mutex.Lock()
		for _, queue := range p.requests {
			visit(queue)
		}
		p.mutex.Unlock()
	}
}

// RecordChunks implements node.PeerLimits.
func (l *Limiter) RecordChunks(byteCount int) {
	now := l.getTime()
	l.visitMatcherQueues(func(queue *requestQueue) {
		queue.responseBytes.addExpected(now, int(queue.service.ChunkShare*float64(byteCount)))
	})
}

// RecordSnapshot implements node.PeerLimits. A peer needs no chunk from before the previous snapshot.
func (l *Limiter) RecordSnapshot(byteCount int) {
	now, interval := l.getTime(), l.getInterval()
	l.visitMatcherQueues(func(queue *requestQueue) {
		perInterval := queue.service.Bytes
		if queue.service.IsSnapshot {
			perInterval += byteCount / int(snapshotServingTime/interval)
		}
		queue.responseBytes.setRate(now, perInterval, interval)
		queue.responseBytes.rotate(now)
	})
}
