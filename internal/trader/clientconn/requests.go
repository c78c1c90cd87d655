package clientconn

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const querySlotCount = kiwarav1.MaxConnectionQueries - clientcore.MaxInternalQueries

// RunQuery sends request and returns the part of the reply that getBody selects.
func RunQuery[Reply any](ctx context.Context, c *Client, request *kiwarav1.ClientMessage, getBody func(*kiwarav1.ServerMessage) *Reply) (*Reply, error) {
	reply, err := c.sendQuery(ctx, request)
	if err != nil {
		return nil, err
	}
	if body := getBody(reply); body != nil {
		return body, nil
	}
	return nil, fmt.Errorf("gateway answered %T with %T", request.Body, reply.Body)
}

func (c *Client) sendQuery(ctx context.Context, request *kiwarav1.ClientMessage) (*kiwarav1.ServerMessage, error) {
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
	return reply, nil
}

// PageLimit is the number of entries that a paged query asks for.
const PageLimit = 10_000

// maxReadAttempts bounds how often a paged read starts, if its batch is no longer kept.
const maxReadAttempts = 3

// Pager describes a query whose pages all reflect one batch.
type Pager[Reply any] struct {
	// BuildRequest returns the request for the page after previous, which is nil at first.
	BuildRequest func(previous *Reply, batch *uint64) *kiwarav1.ClientMessage
	GetPage      func(*kiwarav1.ServerMessage) *Reply
	// AppendPage adds page to whole, and returns its batch and whether a page follows.
	AppendPage func(whole, page *Reply) (batch uint64, hasMore bool)
}

// ReadAll returns the concatenation of all pages.
func (p Pager[Reply]) ReadAll(ctx context.Context, c *Client) (*Reply, error) {
	var previous *Reply
	var batch *uint64
	for whole, attemptCount := new(Reply), 1; ; {
		page, err := RunQuery(ctx, c, p.BuildRequest(previous, batch), p.GetPage)
		if refusal, _ := errors.AsType[*kiwarav1.Error](err); refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE && previous != nil && attemptCount < maxReadAttempts {
			whole, previous, batch, attemptCount = new(Reply), nil, nil, attemptCount+1
			continue
		}
		if err != nil {
			return nil, err
		}
		pageBatch, hasMore := p.AppendPage(whole, page)
		if !hasMore {
			return whole, nil
		}
		previous, batch = page, &pageBatch
	}
}

// GetBalances returns the non-zero balances of accounts at one settled batch.
func (c *Client) GetBalances(ctx context.Context, trader protocol.TraderID, accounts ...protocol.AccountID) (*kiwarav1.Balances, error) {
	accountIDs := make([]uint64, len(accounts))
	for i, account := range accounts {
		accountIDs[i] = uint64(account)
	}
	slices.Sort(accountIDs)
	accountIDs = slices.Compact(accountIDs)
	var endIndex int // The latest request has the accounts before it.
	return Pager[kiwarav1.Balances]{
		BuildRequest: func(previous *kiwarav1.Balances, batch *uint64) *kiwarav1.ClientMessage {
			firstIndex, _ := slices.BinarySearch(accountIDs, previous.GetNext().GetAccount())
			endIndex = min(firstIndex+kiwarav1.MaxBalanceAccounts, len(accountIDs))
			request := &kiwarav1.GetBalances{Trader: uint32(trader), Accounts: accountIDs[firstIndex:endIndex], Limit: PageLimit, First: previous.GetNext(), Batch: batch}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetBalances{GetBalances: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetBalances,
		AppendPage: func(whole, page *kiwarav1.Balances) (uint64, bool) {
			whole.Batch, whole.Balances = page.Batch, append(whole.Balances, page.Balances...)
			if page.Next == nil && endIndex < len(accountIDs) {
				page.Next = &kiwarav1.BalanceKey{Account: accountIDs[endIndex]}
			}
			return page.Batch, page.Next != nil
		},
	}.ReadAll(ctx, c)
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
