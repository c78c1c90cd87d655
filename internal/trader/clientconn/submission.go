package clientconn

import (
	"context"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Signals are closed as an envelope progresses, in either order. Acknowledged is also closed if it gets no acknowledgment.
type Signals struct {
	Acknowledged, Done chan struct{}
	// Split is closed when some of the envelope's submissions are first refused before Done. See Client.FindRefusal.
	Split chan struct{}
	// nextSplit is Split until that is closed. Client.mutex guards it.
	nextSplit chan struct{}
	// Orders is set before Done is closed, if the envelope was applied.
	Orders      *SettledOrders
	closedCount int
	// firstWait is that of the first WaitDone.
	firstWait atomic.Pointer[sharedWait]
}

// sharedWait is a select that other callers with the same context follow.
type sharedWait struct {
	contextDone <-chan struct{}
	ended       chan struct{}
}

// WaitDone reports whether Done was closed before Split and the end of ctx. Only one of an envelope's callers selects on a
// context that they share, because each select takes the lock of the context's channel twice.
func (s *Signals) WaitDone(ctx context.Context) (isDone bool) {
	contextDone, first := ctx.Done(), s.firstWait.Load()
	if first != nil && first.contextDone == contextDone {
		<-first.ended
	} else if first == nil {
		own := &sharedWait{contextDone, make(chan struct{})}
		s.firstWait.CompareAndSwap(nil, own)
		defer close(own.ended)
	}
	select {
	case <-s.Done:
		return true
	default:
	}
	select {
	case <-s.Done:
		return true
	case <-s.Split:
		return false
	case <-contextDone:
		return false
	}
}

// Submission locates the operations of one Submit call.
type Submission struct {
	// Envelope may be read once Done is closed, and its acknowledgment once Acknowledged is.
	Envelope *clientcore.Envelope
	// FirstIndex locates the first operation, through LocateOperations, in Envelope, which other submissions may share.
	FirstIndex int
	*Signals
}

// Submit appends operations to one envelope of trader.
func (c *Client) Submit(trader protocol.TraderID, operations ...protocol.Operation) (Submission, error) {
	c.submitMutex.Lock()
	defer c.submitMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkBacklog(); err != nil {
		return Submission{}, err
	}
	envelope, firstIndex, err := c.core.Submit(trader, 0, operations...)
	if err != nil {
		return Submission{}, err
	}
	signals := c.signals[envelope]
	if signals == nil {
		signals = &Signals{Acknowledged: make(chan struct{}), Done: make(chan struct{}), Split: make(chan struct{})}
		signals.nextSplit, c.signals[envelope] = signals.Split, signals
	}
	return Submission{envelope, firstIndex, signals}, nil
}

// Enqueue is Submit without signals. Config.OnEnvelope reports the outcome, with tag.
func (c *Client) Enqueue(trader protocol.TraderID, tag int64, operations ...protocol.Operation) error {
	c.submitMutex.Lock()
	defer c.submitMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkBacklog(); err != nil {
		return err
	}
	_, _, err := c.core.Submit(trader, tag, operations...)
	return err
}

// ExportHandle is clientcore.Core.ExportHandle. refusal is set if operations were withdrawn from envelope.
// If both results are empty, envelope may be read.
func (c *Client) ExportHandle(envelope *clientcore.Envelope, operations clientcore.OperationRange, cause error) (handle string, refusal error) {
	c.runLocked(func() {
		if handle = c.core.ExportHandle(envelope, operations, cause); handle == "" {
			_, refusal = envelope.LocateOperations(operations)
		}
	})
	return handle, refusal
}

// FindRefusal returns the cause if operations were withdrawn from envelope, which need not be final.
// nextSplit is closed when further submissions of envelope are refused.
func (c *Client) FindRefusal(envelope *clientcore.Envelope, signals *Signals, operations clientcore.OperationRange) (nextSplit chan struct{}, refusal error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, refusal = envelope.LocateOperations(operations)
	return signals.nextSplit, refusal
}

// ConfirmExpiry is clientcore.Core.ConfirmExpiry. The error is that of ctx or of a client that has stopped.
func (c *Client) ConfirmExpiry(ctx context.Context, handle *clientcore.Handle) (clientcore.ExpiryResult, error) {
	done := make(chan clientcore.ExpiryResult, 1)
	c.runLocked(func() { c.core.ConfirmExpiry(handle, func(result clientcore.ExpiryResult) { done <- result }) })
	select {
	case result := <-done:
		return result, c.Err()
	case <-ctx.Done():
		return clientcore.ExpiryResult{}, ctx.Err()
	}
}

func (c *Client) signalAcknowledged(envelope *clientcore.Envelope) {
	if signals := c.signals[envelope]; signals != nil {
		c.closeSignal(envelope, signals, signals.Acknowledged)
	}
}

func (c *Client) signalDone(envelope *clientcore.Envelope) {
	if envelope.SplitFrom != nil {
		if signals := c.signals[envelope.SplitFrom]; signals != nil {
			close(signals.nextSplit)
			signals.nextSplit = make(chan struct{})
		}
		return
	}
	if envelope.Status == clientcore.StatusApplied {
		// The outcomes of one trader and batch are consecutive.
		if len(c.applied) > 0 && (c.applied[0].Batch != envelope.Batch || c.applied[0].Trader != envelope.Trader) {
			c.signalApplied()
		}
		c.applied = append(c.applied, envelope)
	} else if signals := c.signals[envelope]; signals != nil {
		c.closeSignal(envelope, signals, signals.Done)
	}
}

// signalApplied follows the last outcome of a trader in a batch, because indexOrders needs all of them.
func (c *Client) signalApplied() {
	var orders *SettledOrders
	for _, envelope := range c.applied {
		signals := c.signals[envelope]
		if signals == nil {
			continue
		}
		if orders == nil {
			orders = indexOrders(c.applied)
		}
		signals.Orders = orders
		c.closeSignal(envelope, signals, signals.Done)
	}
	clear(c.applied)
	c.applied = c.applied[:0]
}

func (c *Client) closeSignal(envelope *clientcore.Envelope, signals *Signals, signal chan struct{}) {
	close(signal)
	signals.closedCount++
	if signals.closedCount == 2 {
		delete(c.signals, envelope)
	}
}
