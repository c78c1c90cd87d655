package clientcore

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxGapBatches is the part of expiryMarginBatches that a pause or a disconnection may use up.
	maxGapBatches    = 5
	heartbeatBatches = 2
)

// cutMonitor tracks whether Core.cutBatch is recent enough to base an expiry on. It is not after a
// pause of the process or a disconnection. A received frame proves nothing then, since it may have
// waited in a buffer, so operations stay unsealed until a gateway answers a new GetProgress.
type cutMonitor struct {
	// currentAt is the last time at which the client was following the network.
	currentAt time.Time
	// heldSince is when the unsealed operations began to wait, and zero if none does.
	heldSince    time.Time
	isRefreshing bool
}

func (c *Core) isCutStale(now time.Time) bool {
	// Round strips the monotonic reading, which does not count a suspension of the machine.
	return now.Round(0).Sub(c.cutMonitor.currentAt) > maxGapBatches*c.config.Network.Parameters.BatchInterval()
}

func (c *Core) scheduleHeartbeat() {
	c.scheduleCall(heartbeatBatches*c.config.Network.Parameters.BatchInterval(), func() {
		c.scheduleHeartbeat()
		now := c.environment.Now()
		if !c.cutMonitor.heldSince.IsZero() {
			c.refreshCut(now)
			c.refuseOverdueOperations(now)
		} else if c.canSend() && !c.isCutStale(now) {
			c.cutMonitor.currentAt = now
		}
	})
}

// holdIfCutIsStale reports whether the unsealed operations must wait for refreshCut.
func (c *Core) holdIfCutIsStale(now time.Time) bool {
	monitor := &c.cutMonitor
	if monitor.heldSince.IsZero() && c.isCutStale(now) {
		monitor.heldSince = now
		c.refreshCut(now)
	}
	return !monitor.heldSince.IsZero()
}

// refreshCut queries the last cut and then sends the held operations. The heartbeat retries a failure.
func (c *Core) refreshCut(requestedAt time.Time) {
	monitor := &c.cutMonitor
	if monitor.isRefreshing {
		return
	}
	_, err := c.Query(newProgressRequest(), func(reply *kiwarav1.ServerMessage, err error) {
		if monitor.isRefreshing = false; err != nil {
			return
		}
		now := c.environment.Now()
		c.cutBatch = max(c.cutBatch, reply.GetProgress().GetCutBatch())
		c.refuseOverdueOperations(now)
		monitor.currentAt, monitor.heldSince = requestedAt, time.Time{}
		c.sendOpenEnvelopes(now)
	})
	monitor.isRefreshing = err == nil
}

// refuseOverdueOperations refuses the held operations once the first has waited for deliveryTimeout.
func (c *Core) refuseOverdueOperations(now time.Time) {
	monitor := &c.cutMonitor
	if monitor.heldSince.IsZero() || now.Sub(monitor.heldSince) < deliveryTimeout {
		return
	}
	monitor.heldSince = time.Time{}
	for _, envelope := range c.sealOpenEnvelopes(now) {
		c.refuseUndelivered(envelope)
	}
}

func newProgressRequest() *kiwarav1.ClientMessage {
	return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{}}}
}
