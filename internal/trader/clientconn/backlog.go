package clientconn

import (
	"fmt"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxQueuedCallbacks is the backlog of callbacks above which the client pauses its settlement stream.
	maxQueuedCallbacks = 1 << 14
	// maxBacklogForSubmissions bounds the backlog of a client whose pending operations keep that stream open.
	maxBacklogForSubmissions = 1 << 20
)

// limitBacklog needs c.mutex.
func (c *Client) limitBacklog() {
	if !c.isBacklogged && c.callbacks.getLength() > maxQueuedCallbacks {
		c.isBacklogged = true
		go c.resumeAfterBacklog()
	}
	c.core.SetBacklogged(c.isBacklogged)
}

func (c *Client) resumeAfterBacklog() {
	c.callbacks.waitForLength(maxQueuedCallbacks / 2)
	c.runLocked(func() {
		c.isBacklogged = false
		c.limitBacklog()
	})
}

// checkBacklog needs c.mutex, and returns an error if no operation may be submitted.
func (c *Client) checkBacklog() error {
	if !c.isBacklogged {
		return nil
	}
	if length := c.callbacks.getLength(); length > maxBacklogForSubmissions {
		message := fmt.Sprintf("%d callbacks are queued, expected at most %d; submit again once they have run", length, maxBacklogForSubmissions)
		return &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, Message: message}
	}
	return nil
}
