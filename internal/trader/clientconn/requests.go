package clientconn

import (
	"context"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// RunQuery sends request and returns the part of the reply that getBody selects.
func RunQuery[Reply any](ctx context.Context, c *Client, request *kiwarav1.ClientMessage, getBody func(*kiwarav1.ServerMessage) *Reply) (*Reply, error) {
	select {
	case c.querySlots <- struct{}{}:
		defer func() { <-c.querySlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var reply *kiwarav1.ServerMessage
	done := make(chan error, 1)
	c.mutex.Lock()
	cancel, err := c.core.Query(request, func(message *kiwarav1.ServerMessage, err error) {
		reply = message
		done <- err
	})
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case err = <-done:
	case <-ctx.Done():
		c.runLocked(cancel)
		err = ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	if body := getBody(reply); body != nil {
		return body, nil
	}
	return nil, fmt.Errorf("gateway answered %T with %T", request.Body, reply.Body)
}

// GetBalances returns the non-zero balances of accounts at one settled batch.
func (c *Client) GetBalances(ctx context.Context, trader protocol.TraderID, accounts ...protocol.AccountID) (*kiwarav1.Balances, error) {
	request := &kiwarav1.GetBalances{Trader: uint32(trader)}
	for _, account := range accounts {
		request.Accounts = append(request.Accounts, uint64(account))
	}
	body := &kiwarav1.ClientMessage_GetBalances{GetBalances: request}
	return RunQuery(ctx, c, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetBalances)
}

// Subscribe opens a stream. deliver and end run under the client's lock, so they must not block or
// call c. The stream closes when deliver returns false or cancel is called.
func (c *Client) Subscribe(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch) bool, end func(error)) (cancel func(), err error) {
	var cancelLocked func()
	c.runLocked(func() {
		cancelLocked, err = c.core.Subscribe(request, func(batch *kiwarav1.SettledBatch) {
			if !deliver(batch) {
				cancelLocked()
			}
		}, end)
	})
	return func() { c.runLocked(cancelLocked) }, err
}
