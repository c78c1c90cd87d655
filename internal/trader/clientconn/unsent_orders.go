package clientconn

import "kiwara.example/kiwara/internal/protocol"

// WithdrawOrders is clientcore.Core.WithdrawOrders.
func (c *Client) WithdrawOrders(trader protocol.TraderID, lastTag int64, cause error) {
	c.runLocked(func() { c.core.WithdrawOrders(trader, lastTag, cause) })
}
