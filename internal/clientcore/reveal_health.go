package clientcore

import (
	"fmt"
	"time"
)

const (
	// maxLateRevealBatches is below the number of free withholding incidents by default.
	maxLateRevealBatches = 2
	// minRatedConnectionAge excludes the reveals that the previous connection made late, and bounds
	// the rate of failovers when every gateway is slow.
	minRatedConnectionAge = 5 * time.Second
)

// revealHealth detects a gateway that answers, but too slowly for the reveal window.
type revealHealth struct {
	connectedAt time.Time
	// lateBatchCount counts the batches in which a prompt reveal was late, since one was in time.
	lateBatchCount int
	ratedBatch     uint64
}

// observeOutcome takes an envelope whose outcome the settlement stream has delivered.
func (h *revealHealth) observeOutcome(envelope *Envelope) {
	switch {
	case envelope.Status != StatusUnrevealed:
		h.lateBatchCount, h.ratedBatch = 0, envelope.Batch
	case envelope.Fault == Fault{} && envelope.Batch > h.ratedBatch && envelope.SealedAt.Sub(h.connectedAt) >= minRatedConnectionAge:
		h.lateBatchCount, h.ratedBatch = h.lateBatchCount+1, envelope.Batch
	}
}

// checkRevealHealth returns an error if the client should try another gateway. It does not while
// the gateway reports an overload, which reconnecting would deepen.
func (c *Core) checkRevealHealth() error {
	count := c.connection.reveals.lateBatchCount
	if count >= maxLateRevealBatches && len(c.config.Gateways) > 1 && c.environment.Now().Sub(c.bundler.overloadedAt) >= minRatedConnectionAge {
		return fmt.Errorf("reveals through gateway %d were late in %d consecutive batches", c.getGateway(), count)
	}
	return nil
}
