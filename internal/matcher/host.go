package matcher

import (
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// host is what the components of one Matcher share. It wraps the Environment so
// that afterEvent follows every callback, and no component has to announce
// that its state changed.
type host struct {
	node.Environment
	network *protocol.Network
	// index and key identify this matcher.
	index int
	key   *signature.PrivateKey
	// isConnected is indexed by matcher.
	isConnected []bool
	afterEvent  func()
	// hasDiverged is set when a quorum has contradicted this matcher, which then stops.
	hasDiverged bool
	guard       *rollbackGuard
}

func (h *host) wrapCallback(callback func()) func() {
	if callback == nil {
		return nil
	}
	return func() {
		callback()
		h.afterEvent()
	}
}

func (h *host) After(delay time.Duration, callback func()) (cancel func()) {
	return h.Environment.After(delay, h.wrapCallback(callback))
}

func (h *host) Run(work, done func()) { h.Environment.Run(work, h.wrapCallback(done)) }

func (h *host) NewQueue() node.Queue { return hostQueue{h, h.Environment.NewQueue()} }

type hostQueue struct {
	host  *host
	queue node.Queue
}

func (q hostQueue) Run(work, done func()) { q.queue.Run(work, q.host.wrapCallback(done)) }

func (h *host) sendToMatcher(matcher int, kind node.Kind, payload []byte) {
	h.Send(node.Matcher(matcher), node.Message{Kind: kind, Payload: payload})
}

// broadcast sends a message to every other matcher.
func (h *host) broadcast(kind node.Kind, payload []byte) {
	for matcher := range h.network.Matchers {
		if matcher != h.index {
			h.sendToMatcher(matcher, kind, payload)
		}
	}
}

// countConnected returns the number of reachable matchers, this one included.
func (h *host) countConnected() int {
	count := 1
	for _, isConnected := range h.isConnected {
		if isConnected {
			count++
		}
	}
	return count
}

// maySign reports whether this matcher's state is sound and current, and its key is registered as of batch.
func (h *host) maySign(batch uint64) bool {
	return !h.hasDiverged && h.guard.permitsSigning() && h.network.MatcherAt(h.index, batch).Key == h.key.PublicKey()
}

// rejectMessage records a message that no correct peer sends.
func (h *host) rejectMessage(from node.ID, err error) {
	h.Metrics().AddCounter("invalid_messages", 1)
	h.Logger().Debug("rejected a message", "from", from, "error", err)
}

// getRetryInterval returns the time after which a message is presumed lost.
func (h *host) getRetryInterval() time.Duration { return h.network.Parameters.ViewTimeout() }

// observeStage records the time since startedAt as the duration of stage.
func (h *host) observeStage(stage string, startedAt time.Duration) {
	h.Metrics().ObserveStage(stage, h.Now()-startedAt)
}

// runPeriodically calls callback after every interval.
func (h *host) runPeriodically(interval time.Duration, callback func()) {
	h.After(interval, func() {
		h.runPeriodically(interval, callback)
		callback()
	})
}

// deadlineTimer makes sure that an event occurs by the earliest scheduled deadline.
type deadlineTimer struct {
	deadline time.Duration
	// cancel is nil unless the timer is running.
	cancel func()
}

func (t *deadlineTimer) schedule(environment node.Environment, deadline time.Duration) {
	if t.cancel != nil {
		if t.deadline <= deadline {
			return
		}
		t.cancel()
	}
	t.deadline = deadline
	t.cancel = environment.After(max(0, deadline-environment.Now()), func() { t.cancel = nil })
}
