package eventloop

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// peerBudgetBytes bounds one peer's unhandled messages. A larger message takes the whole budget.
	peerBudgetBytes = 16 << 20
	// Every event waits for the unhandled messages of each flooding matcher, so it may have few.
	maxUnhandledMessages        = 256
	maxUnhandledMatcherMessages = 4

	// A matcher may use 1/timeShareDivisor of the event loop's time, and save up to burstTime.
	timeShareDivisor = 10
	burstTime        = 100 * time.Millisecond
	// maxChargedTime bounds one charge, which may include a pause of this process,
	// and the debt beyond burstTime.
	maxChargedTime = 20 * time.Millisecond
	// chargedBytesPerNanosecond prices the bytes from and to a matcher, which also
	// limits small requests for large responses.
	chargedBytesPerNanosecond = 1
)

// peerBudget bounds what one peer's messages cost this node. Only matchers may be
// Byzantine, so only their time is limited.
type peerBudget struct {
	isMatcher      bool
	unhandledBytes *semaphore.Weighted
	timeShare      tokenbucket.Bucket
}

func newPeerBudget(peer node.ID) *peerBudget {
	return &peerBudget{
		isMatcher: peer.Role == node.RoleMatcher, unhandledBytes: semaphore.NewWeighted(peerBudgetBytes),
		timeShare: tokenbucket.NewTimeShare(1.0/timeShareDivisor, burstTime, maxChargedTime),
	}
}

func (l *Loop) getPeerBudget(peer node.ID) *peerBudget {
	budget, found := l.peerBudgets.Load(peer)
	if !found {
		budget, _ = l.peerBudgets.LoadOrStore(peer, newPeerBudget(peer))
	}
	return budget.(*peerBudget)
}

func (b *peerBudget) getCostBytes(message node.Message) int64 {
	minCostBytes := peerBudgetBytes / maxUnhandledMessages
	if b.isMatcher {
		minCostBytes = peerBudgetBytes / maxUnhandledMatcherMessages
	}
	return int64(min(max(len(message.Payload), minCostBytes), peerBudgetBytes))
}

// chargeMessage accounts for a message from or to the peer, and for the time spent on it.
func (b *peerBudget) chargeMessage(now time.Duration, message node.Message, handlerTime time.Duration) {
	if !b.isMatcher {
		return
	}
	charge := min(handlerTime+time.Duration(len(message.Payload)/chargedBytesPerNanosecond), maxChargedTime)
	b.timeShare.Charge(now, int(charge))
}

// DeliverMessage dispatches a call of HandleMessage. It blocks while from has exhausted its budget.
func (l *Loop) DeliverMessage(ctx context.Context, from node.ID, message node.Message) error {
	budget := l.getPeerBudget(from)
	if delay := budget.timeShare.GetDelay(l.Now()); delay > 0 {
		l.config.Metrics.ObserveStage("peer_throttle", delay)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	costBytes := budget.getCostBytes(message)
	if err := budget.unhandledBytes.Acquire(ctx, costBytes); err != nil {
		return err
	}
	l.Dispatch(func() {
		startTime := l.Now()
		l.core.HandleMessage(from, message)
		endTime := l.Now()
		budget.chargeMessage(endTime, message, endTime-startTime)
		budget.unhandledBytes.Release(costBytes)
	})
	return nil
}
