package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// recordSummary has the kinds and the accounts of the records of settlements.
type recordSummary struct {
	mutex    sync.Mutex
	kinds    map[client.RecordKind]bool
	accounts map[client.AccountID]bool
}

func newRecordSummary() *recordSummary {
	return &recordSummary{kinds: map[client.RecordKind]bool{}, accounts: map[client.AccountID]bool{}}
}

func (s *recordSummary) addSettlement(settlement *client.Settlement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, records := range settlement.Traders {
		for record := range records.All() {
			s.kinds[record.Kind] = true
			if account, hasAccount := map[client.RecordKind]client.AccountID{
				client.RecordOrderOpened: record.Order.Account, client.RecordFill: record.Fill.Account, client.RecordPosting: record.Posting.Account,
			}[record.Kind]; hasAccount {
				s.accounts[account] = true
			}
		}
	}
}

func testScopedKeys(t *testing.T, c *testCluster) {
	const broker, counterparty, hidden, visible = 1, 2, 2, 3
	const denied = kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	owner, scope := c.dialTraders(t, broker, counterparty), client.KeyScope{FirstAccount: visible, LastAccount: visible}
	tradingKey, readingKey, expiringKey := protocoltest.DeriveKey("scoped", 0), protocoltest.DeriveKey("scoped", 1), protocoltest.DeriveKey("scoped", 2)
	c.mustExecute(t, owner, broker, client.NewPlaceOrder(newOrder(broker, 1, client.Buy, 5, 100)),
		client.NewAddKey(tradingKey.PublicKey(), true).WithScope(scope), client.NewAddReadOnlyKey(readingKey.PublicKey()).WithScope(scope))
	streamed := []*recordSummary{newRecordSummary(), newRecordSummary()}
	trading := c.dialConfig(t, client.Config{Traders: []client.Trader{{ID: broker, Key: tradingKey}}, OnSettlement: streamed[0].addSettlement})
	reading := c.dialConfig(t, client.Config{Traders: []client.Trader{{ID: broker, Key: readingKey}}, AfterBatch: new(uint64), OnSettlement: streamed[1].addSettlement})

	order := newOrder(broker, 2, client.Buy, 5, 100)
	_, err := trading.PlaceOrder(c.ctx, broker, order)
	require.ErrorContains(t, err, "not_authorized")
	require.ErrorContains(t, trading.CancelOrder(c.ctx, broker, 1), "not_authorized")
	order.Account = visible
	c.mustExecute(t, trading, broker, client.NewPlaceOrder(order))
	require.NotEmpty(t, c.mustExecute(t, owner, counterparty, client.NewPlaceOrder(newOrder(counterparty, 1, client.Sell, 4, 100))).Fills)
	c.mustExecute(t, owner, counterparty, client.NewPlaceOrder(newOrder(counterparty, 2, client.Sell, 3, 100)))

	cancelled, cancel := context.WithCancel(c.ctx)
	cancel()
	var unknown *client.EnvelopeError
	for unknown == nil || unknown.Handle == "" { // The submission can also be refused unsent, or have settled.
		submission, err := trading.Submit(broker, client.NewCancelOrder(3))
		require.NoError(t, err)
		_, err = submission.WaitSettled(cancelled)
		unknown, _ = errors.AsType[*client.EnvelopeError](err)
	}
	_, err = trading.Resolve(c.ctx, unknown.Handle)
	require.NoError(t, err)
	_, err = reading.Resolve(c.ctx, unknown.Handle)
	requireErrorCode(t, denied, err)

	for index, sdk := range []*client.Client{trading, reading} {
		require.NoError(t, sdk.WaitForEarlierBatches(c.ctx))
		trader, err := sdk.GetTrader(c.ctx, broker)
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 1, visible, 1}, []uint64{uint64(len(trader.Keys)), uint64(len(trader.Accounts)), trader.Accounts[0].First, trader.Accounts[0].Count})
		require.Equal(t, []uint64{2}, c.getOpenOrderIDs(t, sdk, broker))
		require.Positive(t, c.getBalance(t, sdk, broker, visible, 0))
		_, err = sdk.GetBalances(c.ctx, broker, visible, hidden)
		requireErrorCode(t, denied, err)
		_, err = sdk.ProveBalances(c.ctx, broker, visible, 0)
		requireErrorCode(t, denied, err)
		_, err = sdk.ProveRecords(c.ctx, broker, owner.SettledBatch(), func(*client.Record) bool { return true })
		requireErrorCode(t, denied, err)

		stored := newRecordSummary()
		for settlement, err := range sdk.ReadHistory(c.ctx, client.HistoryQuery{Trader: broker}) {
			require.NoError(t, err)
			stored.addSettlement(settlement)
		}
		sdk.Close()
		for _, summary := range []*recordSummary{stored, streamed[index]} {
			require.Equal(t, map[client.AccountID]bool{visible: true}, summary.accounts)
			require.Equal(t, []bool{true, sdk == trading, false}, []bool{summary.kinds[client.RecordFill], summary.kinds[client.RecordOutcome], summary.kinds[client.RecordKeyAdded]})
		}
	}

	scope.ExpiryMS = time.Now().Add(5 * time.Second).UnixMilli()
	c.mustExecute(t, owner, broker, client.NewAddReadOnlyKey(expiringKey.PublicKey()).WithScope(scope))
	expiring := c.dialConfig(t, client.Config{Traders: []client.Trader{{ID: broker, Key: expiringKey}}})
	require.Eventually(t, func() bool {
		_, err := expiring.GetBalances(c.ctx, broker, visible)
		return err != nil
	}, 30*time.Second, 100*time.Millisecond)
	require.Greater(t, time.Now().UnixMilli(), scope.ExpiryMS)
}
