package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// staleGateway makes gateway 0 appear to stay at progress.
type staleGateway struct {
	progress *kiwarav1.Progress
	// replyCount is the number of further progress queries that get progress, before the gateway catches up.
	replyCount atomic.Int64
}

// startStaleGateway returns once the network is 30 batches ahead of the result.
func (c *testCluster) startStaleGateway(t *testing.T, replyCount int64) *staleGateway {
	progress, err := c.dialTraders(t).GetProgress(c.ctx)
	require.NoError(t, err)
	require.NoError(t, c.WaitForBatch(c.ctx, progress.CutBatch+30))
	stale := &staleGateway{progress: progress}
	stale.replyCount.Store(replyCount)
	return stale
}

func (s *staleGateway) editMessage(message *kiwarav1.ServerMessage) {
	const minProbeID = 1 << 63
	if s.replyCount.Load() <= 0 {
		return
	}
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Hello:
		body.Hello.Progress = s.progress
	case *kiwarav1.ServerMessage_Progress:
		body.Progress = s.progress
		if message.RequestId != 0 && message.RequestId < minProbeID {
			s.replyCount.Add(-1)
		}
	case *kiwarav1.ServerMessage_Subscribed:
		body.Subscribed.AfterBatch = s.progress.SettledBatch
	case *kiwarav1.ServerMessage_History:
		body.History = &kiwarav1.History{Batch: s.progress.SettledBatch}
	case *kiwarav1.ServerMessage_SettledBatch:
		message.Body = nil
	}
}

func testWaitThroughStaleGateway(t *testing.T, c *testCluster) {
	const expiryBatches = 10
	sdk := c.withEditedGateway(c.startStaleGateway(t, 1).editMessage).dialConfig(t, client.Config{Gateways: []int{0}, ExpiryBatches: expiryBatches})
	current, err := c.dialTraders(t).GetProgress(c.ctx)
	require.NoError(t, err)
	require.NoError(t, sdk.WaitForEarlierEnvelopes(c.ctx))
	require.GreaterOrEqual(t, sdk.SettledBatch(), current.CutBatch+expiryBatches)
}

func testHistoryThroughStaleGateway(t *testing.T, c *testCluster) {
	stale, current := c.startStaleGateway(t, 1<<30), c.dialTraders(t, 1)
	transferBatch := c.mustExecute(t, current, 1, client.NewTransfer(2, 3, 0, 1)).Batch
	sdk := c.withEditedGateway(stale.editMessage).dialConfig(t, client.Config{Traders: deriveTraders(1), Gateways: []int{0}})
	_, err := sdk.GetHistory(c.ctx, client.HistoryQuery{Trader: 1, LastBatch: transferBatch})
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, err)

	page, err := current.GetHistory(c.ctx, client.HistoryQuery{Trader: 1, FirstBatch: transferBatch, LastBatch: transferBatch + 1_000_000})
	require.NoError(t, err, "a current gateway ends the range at its last batch")
	require.Len(t, page.Settlements, 1)
}

func testHistoryOfAnotherTrader(t *testing.T, c *testCluster) {
	batch := c.mustExecute(t, c.dialTraders(t, 1), 1, client.NewTransfer(2, 3, 0, 1)).Batch
	replaceTrader := func(message *kiwarav1.ServerMessage) {
		for _, settled := range message.GetHistory().GetBatches() {
			settled.Traders[0].Trader = 2
		}
	}
	sdk := c.withEditedGateway(replaceTrader).dialConfig(t, client.Config{Traders: deriveTraders(1, 2), Gateways: []int{0}})
	_, err := sdk.GetHistory(c.ctx, client.HistoryQuery{Trader: 1, FirstBatch: batch, LastBatch: batch})
	require.ErrorContains(t, err, "records of trader 2")
}
