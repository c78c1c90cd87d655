package modelexchange

import (
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// WithdrawOrders refuses whole envelopes, as client.Client does with sealed ones. Those from the current failover are unsent.
func (c *Client) WithdrawOrders(trader client.TraderID, lastTag int64, _ error) {
	c.exchange.update(func() {
		if c.isConnected() {
			return
		}
		c.inFlight = slices.DeleteFunc(c.inFlight, func(unsent *envelope) bool {
			if unsent.Trader != trader || !unsent.isOffline || !unsent.hasOrderUpTo(lastTag) {
				return false
			}
			unsent.refusalTime, unsent.isShared = time.Now(), false
			return true
		})
		c.advanceStream()
	})
}

func (e *envelope) hasOrderUpTo(lastTag int64) bool {
	operations, _ := protocol.DecodeBody(nil, e.Body) // submitOperations has checked it.
	for index, operation := range operations {
		if !operation.Kind.IsCancel() && e.Tags[index] <= lastTag {
			return true
		}
	}
	return false
}

// SuspendConnection starts a failover that lasts for duration.
func (c *Client) SuspendConnection(duration time.Duration) {
	c.exchange.update(func() { c.reconnectTime = time.Now().Add(duration) })
}
