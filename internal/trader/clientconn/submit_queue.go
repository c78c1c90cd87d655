package clientconn

import (
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol"
)

// maxLockedSubmits bounds how long queued calls keep the client's lock from a received frame.
const maxLockedSubmits = 256

// submitRequest is a Submit call that has found the client's lock taken.
type submitRequest struct {
	trader     protocol.TraderID
	operations []protocol.Operation
	previous   *submitRequest

	// submission and err are set before done ends.
	submission Submission
	err        error
	done       sync.WaitGroup
}

// submitQueue lets one goroutine execute the waiting calls. A sync.Mutex with thousands of waiters passes from
// one to the next through the scheduler, which is slower than calls arrive (journal/sdk-queue.md).
type submitQueue struct{ last atomic.Pointer[submitRequest] }

// addRequest reports whether the queue was empty.
func (q *submitQueue) addRequest(request *submitRequest) (isFirst bool) {
	for {
		previous := q.last.Load()
		request.previous = previous
		if q.last.CompareAndSwap(previous, request) {
			return previous == nil
		}
	}
}

// takeRequests returns the oldest request first.
func (q *submitQueue) takeRequests() (requests []*submitRequest) {
	for request := q.last.Swap(nil); request != nil; request = request.previous {
		requests = append(requests, request)
	}
	slices.Reverse(requests)
	return requests
}

func (c *Client) submitQueued(trader protocol.TraderID, operations []protocol.Operation) (Submission, error) {
	request := &submitRequest{trader: trader, operations: slices.Clone(operations)}
	request.done.Add(1)
	if c.submits.addRequest(request) {
		go c.executeQueued()
	}
	request.done.Wait()
	return request.submission, request.err
}

func (c *Client) executeQueued() {
	// Requests accumulate until the lock is free.
	c.mutex.Lock()
	requests := c.submits.takeRequests()
	c.mutex.Unlock()
	for group := range slices.Chunk(requests, maxLockedSubmits) {
		c.mutex.Lock()
		for _, request := range group {
			request.submission, request.err = c.submitLocked(request.trader, request.operations)
		}
		c.mutex.Unlock()
		for _, request := range group {
			request.done.Done()
		}
	}
}
