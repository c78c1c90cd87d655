package disruptive

import (
	"context"
	"io"
	"time"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The limits of docs/api.md, and the sizes of the floods.
const (
	maxTraderConnections     = 256
	maxConnectionStreams     = 64
	maxConnectionQueries     = 64
	maxHistoryQueries        = 8
	anonymousConnectionCount = 64
	streamFloodOrderCount    = 50_000
	// streamFloodDialTimeout bounds the wait for connections that the gateway may never accept.
	streamFloodDialTimeout = 2 * time.Second
)

func (c *Client) floodQueries(ctx context.Context) {
	firstAccount, accountCount := c.Population.AccountRange(c.Trader)
	accounts := make([]client.AccountID, accountCount)
	for i := range accounts {
		accounts[i] = firstAccount + client.AccountID(i)
	}
	countReply := func(_ any, err error) error {
		if err == nil {
			c.replyCount.Add(1)
		}
		return err
	}
	const stateQueryCount = (maxConnectionQueries - maxHistoryQueries) / 2
	c.repeatConcurrently(ctx, stateQueryCount, func() error { return countReply(c.SDK.GetBalances(ctx, c.Trader, accounts...)) })
	c.repeatConcurrently(ctx, stateQueryCount, func() error { return countReply(c.SDK.GetOpenOrders(ctx, c.Trader)) })
	c.repeatConcurrently(ctx, maxHistoryQueries, func() error { return countReply(c.SDK.GetHistory(ctx, client.HistoryQuery{Trader: c.Trader})) })
}

func (c *Client) floodStreams(ctx context.Context) {
	streams := make([]*kiwarav1.Subscribe, maxConnectionStreams)
	for i := range streams {
		streams[i] = &kiwarav1.Subscribe{Traders: []uint32{uint32(c.Trader)}}
	}
	// SDK is one of the trader's connections.
	c.repeatConcurrently(ctx, maxTraderConnections-1, func() error {
		return c.runSocket(ctx, func(s *socket) error {
			err := s.authenticate(ctx, c)
			if err == nil {
				err = s.subscribe(ctx, streams...)
			}
			// Without reading, only a write shows that the gateway has closed the connection.
			for ; err == nil; time.Sleep(time.Second) {
				err = s.sendMessages(ctx, &kiwarav1.ClientMessage{RequestId: maxConnectionStreams + 1, Body: &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{}}})
			}
			return err
		})
	})
	dialing, cancel := context.WithTimeout(ctx, streamFloodDialTimeout)
	defer cancel()
	waitUntil(dialing, func() bool { return c.dialCount.Load() >= maxTraderConnections-1 })
	c.sendOperations(ctx, streamFloodOrderCount, streamFloodOrderCount, c.buildUnfundedOrder)
}

func (c *Client) floodMarketData(ctx context.Context) {
	instruments := make([]uint32, c.Workload.Instruments)
	for i := range instruments {
		instruments[i] = uint32(i)
	}
	live := &kiwarav1.Subscribe{Instruments: instruments, Tickers: true}
	replay := &kiwarav1.Subscribe{Instruments: instruments, AfterBatch: new(uint64)}
	c.repeatConcurrently(ctx, anonymousConnectionCount, func() error {
		return c.runSocket(ctx, func(s *socket) error {
			if err := s.subscribe(ctx, live, replay); err != nil {
				return err
			}
			for {
				_, frame, err := s.Reader(ctx)
				if err != nil {
					return err
				}
				if _, err := io.Copy(io.Discard, frame); err != nil {
					return err
				}
				c.replyCount.Add(1)
			}
		})
	})
}
