package limits

import (
	"context"
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// maxQueuedRequests bounds one peer's waiting requests. A dropped request is repeated like a lost one.
	maxQueuedRequests = 128
	// snapshotServingTime is the time in which one source alone supplies a snapshot.
	snapshotServingTime = 40 * time.Second
)

// requestQueue holds the requests of one peer, so that they delay neither its other messages
// nor, beyond one handler, the current batch.
type requestQueue struct {
	messages []node.Message
	// isServed is set while a goroutine runs serveRequests.
	isServed bool
}

func (l *Limiter) queueRequest(ctx context.Context, p *peer, request node.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests.messages) == maxQueuedRequests {
		l.config.Metrics.AddCounter("dropped_peer_requests", 1)
		return
	}
	p.requests.messages = append(p.requests.messages, request)
	if !p.requests.isServed {
		p.requests.isServed = true
		go l.serveRequests(ctx, p)
	}
}

// serveRequests hands the event loop one request at a time, each once the earlier responses are
// within servingRate. It drops the queue when ctx, that of a connection, ends.
func (l *Limiter) serveRequests(ctx context.Context, p *peer) {
	handled := make(chan struct{}, 1)
	for {
		_ = waitUntil(ctx, func() bool { return l.mayServe(p) }) // takeRequest sees the end of ctx.
		request, exists := p.takeRequest(ctx)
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

func (l *Limiter) mayServe(p *peer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.requests.messages) == 0 || p.serving.bytes.getDebt(l.getTime()) == 0
}

// takeRequest returns the oldest request. If there is none, the calling goroutine must exit.
func (p *peer) takeRequest(ctx context.Context) (request node.Message, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests.messages) == 0 || ctx.Err() != nil {
		p.requests = requestQueue{}
		return node.Message{}, false
	}
	request, p.requests.messages = p.requests.messages[0], p.requests.messages[1:]
	return request, true
}

// raiseServing lets every matcher be sent byteCount more bytes.
func (l *Limiter) raiseServing(byteCount int) {
	now := l.getTime()
	for _, p := range l.listPeers() {
		if p.id.Role == node.RoleMatcher {
			p.mutex.Lock()
			p.serving.advance(now, l.getInterval()).addExpected(now, Rate{Bytes: byteCount})
			p.mutex.Unlock()
		}
	}
}

// SetSnapshotBytes implements node.PeerLimits.
func (l *Limiter) SetSnapshotBytes(byteCount int) {
	now, interval := l.getTime(), l.getInterval()
	snapshotBytesPerInterval := byteCount / int(snapshotServingTime/interval)
	for _, p := range l.listPeers() {
		if p.id.Role == node.RoleMatcher {
			p.mutex.Lock()
			p.serving.bytes.setRate(now, servingRate.Bytes+snapshotBytesPerInterval, interval)
			p.mutex.Unlock()
		}
	}
}
