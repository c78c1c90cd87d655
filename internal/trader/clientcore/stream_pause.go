package clientcore

// SetBacklogged tells c whether its consumer has too many unprocessed callbacks. While it has, c closes the settlement
// stream, and later resumes it after its last batch. Replies still arrive, and the stream runs while an operation
// is pending, because the consumer may be waiting for either.
func (c *Core) SetBacklogged(isBacklogged bool) {
	c.isBacklogged = isBacklogged
	c.updateStreamPause()
}

func (c *Core) updateStreamPause() {
	stream, primary := c.settlements, c.failover.primary
	shouldPause := c.isBacklogged && c.CountPendingOperations() == 0
	if c.err != nil || shouldPause == stream.isPaused || primary == nil || primary.phase != phaseReady {
		return
	}
	if !shouldPause {
		c.requests.sendSubscribe(stream)
		return
	}
	// The new ID makes c ignore what the gateway has already sent.
	sendUnsubscribe(primary, stream.id)
	stream.id = c.requests.allocateID()
	stream.restart()
	stream.isPaused, stream.wasPaused = true, true
}
