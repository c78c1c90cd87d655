package client

// WithdrawOrders refuses with cause the submissions of trader that have not left the process, have a tag up to lastTag,
// and hold more than cancels. The tag of Submit is 0. If their envelope is sealed already, all its operations are refused.
func (c *Client) WithdrawOrders(trader TraderID, lastTag int64, cause error) {
	c.connection.WithdrawOrders(trader, lastTag, cause)
}
