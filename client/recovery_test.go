package client_test

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// testRecovery sends transfers of distinct powers of two across each fault, so that the final
// balance shows exactly which took effect, and that none did twice.
func testRecovery(t *testing.T, c *testCluster) {
	var streamed []*client.Settlement
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(1), Gateways: []int{0, 1}, OnSettlement: func(settlement *client.Settlement) {
		if len(settlement.Traders) > 0 {
			streamed = append(streamed, settlement)
		}
	}})
	var submissions []*client.Submission
	submitTransfer := func() *client.Submission {
		submission, err := sdk.Submit(1, client.NewTransfer(2, 3, 0, 1<<len(submissions)))
		require.NoError(t, err)
		submissions = append(submissions, submission)
		return submission
	}

	for _, killed := range [][]node.ID{c.NodeIDs(node.RoleGateway)[:1], c.NodeIDs()} {
		_, err := submitTransfer().WaitSettled(c.ctx)
		require.NoError(t, err)
		_, err = submitTransfer().WaitAcknowledged(c.ctx)
		require.NoError(t, err)
		submitTransfer()
		for _, id := range killed {
			require.NoError(t, c.Kill(id))
		}
		sentDuringOutage := submitTransfer()
		for _, id := range killed {
			require.NoError(t, c.Restart(id))
		}
		require.NoError(t, c.WaitUntilReady(c.ctx))
		_, _ = sentDuringOutage.WaitSettled(c.ctx) // Checked with the others below.
	}
	_, err := submitTransfer().WaitSettled(c.ctx)
	require.NoError(t, err)

	expectedBalance := int64(protocoltest.InitialBalance)
	for i, submission := range submissions {
		if _, err := submission.WaitSettled(c.ctx); err == nil {
			expectedBalance += 1 << i
		} else {
			require.NotEqual(t, client.StatusUnknown, requireErrorType[*client.EnvelopeError](t, err).Status, err)
		}
	}
	require.Equal(t, expectedBalance, c.getBalance(t, sdk, 1, 3, 0))
	var stored []*client.Settlement
	for settlement, err := range sdk.ReadHistory(c.ctx, client.HistoryQuery{Trader: 1}) {
		require.NoError(t, err)
		stored = append(stored, settlement)
	}
	sdk.Close()
	require.Equal(t, stored, streamed, "the stream has no gap or duplicate, and the restart lost no settled batch")
}

// testBodySecrecy searches every node's disk and log for two bodies.
func testBodySecrecy(t *testing.T, c *testCluster) {
	bodies := map[client.TraderID][]byte{}
	config := client.Config{Traders: deriveTraders(1, 2), OnEnvelope: func(envelope *client.Envelope) { bodies[envelope.Trader] = envelope.Body }}
	sdk := c.dialWithFaults(t, config, map[client.TraderID]traderfault.Fault{1: {Behavior: history.BehaviorWithheld}})
	_, err := sdk.PlaceOrder(c.ctx, 2, newOrder(2, 0, client.Buy, 1, 1))
	require.NoError(t, err)
	_, err = sdk.PlaceOrder(c.ctx, 1, newOrder(1, 0, client.Buy, 1, 1))
	require.Equal(t, client.StatusUnrevealed, requireErrorType[*client.EnvelopeError](t, err).Status)
	sdk.Close()
	require.Len(t, bodies, 2)
	for _, id := range c.NodeIDs() {
		require.NoError(t, c.Kill(id))
	}

	files, matchingPaths := os.DirFS(c.Directory()), map[client.TraderID][]string{}
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		for trader, body := range bodies {
			if bytes.Contains(content, body) {
				matchingPaths[trader] = append(matchingPaths[trader], path)
			}
		}
		return err
	}))
	require.Empty(t, matchingPaths[1], "the withheld body")
	require.NotEmpty(t, matchingPaths[2], "the revealed body")
}
