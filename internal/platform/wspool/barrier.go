package wspool

import "slices"

// maxBarrierTurns ends the wait of a barrier, so that a peer cannot prolong it with a backlog of its own.
const maxBarrierTurns = 16

// barrier waits until a connection has nothing left that it can read or write.
type barrier struct {
	done func()
	// readsInput makes a turn read even if the poller has not reported input yet.
	readsInput bool
	// turnCount counts the turns that began after the barrier was added.
	turnCount int
}

// Flush writes the queued messages regardless of Config.WritesPerSecond. A worker calls done once the
// socket has taken or refused them, or the connection has ended. If it has already ended, Flush calls done.
func (c *Connection) Flush(done func()) { c.addBarrier(barrier{done: done}) }

// PollInput is Flush that also waits until the bytes that the socket has now are delivered, or the Receiver pauses.
func (c *Connection) PollInput(done func()) { c.addBarrier(barrier{done: done, readsInput: true}) }

func (c *Connection) addBarrier(added barrier) {
	c.mutex.Lock()
	isReleased := c.isReleased
	if !isReleased {
		c.addedBarriers = append(c.addedBarriers, added)
	}
	c.mutex.Unlock()
	if isReleased {
		added.done()
		return
	}
	c.postEvents(eventBarrier)
}

// takeBarriers precedes the reads and writes of a turn.
func (c *Connection) takeBarriers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, added := range c.addedBarriers {
		c.stream.isReadable = c.stream.isReadable || added.readsInput
	}
	c.barriers, c.addedBarriers = append(c.barriers, c.addedBarriers...), nil
}

// passBarriers follows the reads and writes of a turn.
func (c *Connection) passBarriers(isIdle bool) {
	for i := range c.barriers {
		c.barriers[i].turnCount++
	}
	c.barriers = slices.DeleteFunc(c.barriers, func(waiting barrier) bool {
		hasPassed := isIdle || waiting.turnCount == maxBarrierTurns
		if hasPassed {
			waiting.done()
		}
		return hasPassed
	})
}
