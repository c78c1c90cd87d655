package loadgen

import (
	"math"
	"sync"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

// coldStart is the state of a connection that is dialed when the first operation of its traders is due.
type coldStart struct {
	mutex sync.Mutex
	// isStarted is set by the first operation, and isFinished once the dial has ended and queue has been sent.
	isStarted, isFinished bool
	queue                 []workload.Arrival
	// dialErr refuses every operation.
	dialErr error
}

func (g *Generator) addColdConnection(ids []protocol.TraderID) {
	added := g.newConnection(int(g.indexes.firstCold)+int(ids[0]), ids...)
	added.cold = &coldStart{}
	added.seenBatch.Store(math.MaxUint64)
	g.coldConnections = append(g.coldConnections, added)
}

// deferArrival queues arrival and returns true, unless the dial has ended. The first call starts the dial.
func (c *connection) deferArrival(arrival workload.Arrival) bool {
	c.cold.mutex.Lock()
	defer c.cold.mutex.Unlock()
	if c.cold.isFinished {
		return false
	}
	c.cold.queue = append(c.cold.queue, arrival)
	if !c.cold.isStarted {
		c.cold.isStarted = true
		c.generator.pendingCount.Add(1)
		c.generator.goroutines.Go(c.dialCold)
	}
	return true
}

func (c *connection) dialCold() {
	g := c.generator
	defer g.pendingCount.Add(-1)
	// The trader has no record up to the batch through which the history is complete, but its gateway may still send such a batch.
	g.mutex.Lock()
	c.skippedThrough = g.seenBatch
	c.seenBatch.Store(g.seenBatch)
	g.mutex.Unlock()
	err := c.dial(g.lifetime)
	if err != nil {
		c.seenBatch.Store(math.MaxUint64)
	}

	c.cold.mutex.Lock()
	defer c.cold.mutex.Unlock()
	c.cold.dialErr = err
	refusals := g.newRefusalBuffer()
	for _, arrival := range c.cold.queue {
		c.sendOperation(arrival, refusals)
	}
	refusals.recordRefusals()
	c.cold.isFinished, c.cold.queue = true, nil
}

// allowReads adds a cold connection to those that send reads. It must have seen a batch above
// skippedThrough, so that no answer names a batch that is already checked.
func (c *connection) allowReads() {
	c.cold.mutex.Lock()
	isDialed := c.cold.isFinished
	c.cold.mutex.Unlock()
	if isDialed && !c.isReading {
		c.isReading = true
		g := c.generator
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.readers = append(g.readers, c)
	}
}
