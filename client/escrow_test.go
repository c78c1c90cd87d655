package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// TestEscrow uses the default batch interval and reveal window.
func TestEscrow(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	runInParallel(t, func(t *testing.T) *testCluster {
		return startCluster(t, executable, func(parameters *protocol.Parameters) {
			defaults := protocol.DefaultParameters()
			parameters.BatchIntervalMS, parameters.RevealWindowMS, parameters.RevealMode = defaults.BatchIntervalMS, defaults.RevealWindowMS, protocol.RevealEscrow
		})
	}, map[string]clusterTest{
		"a lying gateway causes no false status": testLyingGateway,
		"an idle stream has certificates":        testIdleStreamCertificates,
		"recovery":                               testRecovery,
		"a silent gateway costs no order":        func(t *testing.T, c *testCluster) { testGatewayFault(t, c, c.Pause) },
		"a killed gateway costs no order":        func(t *testing.T, c *testCluster) { testGatewayFault(t, c, c.Kill) },
	})
}

func testGatewayFault(t *testing.T, c *testCluster, injectFault func(node.ID) error) {
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(1), Gateways: []int{0, 1}, BundleInterval: -1})
	var submissions []*client.Submission
	submitOrder := func() *client.Submission {
		submission, err := sdk.Submit(1, client.NewPlaceOrder(newOrder(1, sdk.NewOrderID(), client.Buy, 1, 1)))
		require.NoError(t, err)
		submissions = append(submissions, submission)
		return submission
	}
	acknowledgment, err := submitOrder().WaitAcknowledged(c.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, acknowledgment.GatewayProof.Certificate.Header.Epoch)
	submitOrder()
	require.NoError(t, injectFault(node.Gateway(0)))
	submitOrder()
	for index, submission := range submissions {
		_, err := submission.WaitSettled(c.ctx)
		require.NoError(t, err, "order %d", index)
	}
	require.Len(t, c.getOpenOrderIDs(t, sdk, 1), len(submissions))
}

// testModeSwitches sends transfers throughout a switch to escrow, a new epoch and a switch back.
func testModeSwitches(t *testing.T, c *testCluster) {
	var envelopes []*client.Envelope
	var lastEpoch atomic.Uint32
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(1), OnEnvelope: func(envelope *client.Envelope) {
		envelopes = append(envelopes, envelope)
		lastEpoch.Store(envelope.Epoch)
	}})
	var sentCount int64
	for _, step := range []struct {
		change        protocol.Change
		expectedEpoch uint32
	}{
		{protocol.SetParameters("reveal_mode", "escrow"), 1},
		{protocol.Change{Kind: protocol.ChangeEscrowEpoch}, 2},
		{protocol.SetParameters("reveal_mode", "trader"), 0},
	} {
		_, err := c.Amend(c.ctx, step.change, 30)
		require.NoError(t, err)
		for ; lastEpoch.Load() != step.expectedEpoch; sentCount++ {
			require.NoError(t, c.ctx.Err())
			require.NoError(t, sdk.Enqueue(1, sentCount, client.NewTransfer(2, 3, 0, 1)))
			time.Sleep(10 * time.Millisecond)
		}
	}
	require.NoError(t, sdk.Drain(c.ctx))
	require.Equal(t, protocoltest.InitialBalance+sentCount, c.getBalance(t, sdk, 1, 3, 0))
	sdk.Close()
	var tags []int64
	for _, envelope := range envelopes {
		require.Equal(t, client.StatusApplied, envelope.Status, envelope.Err)
		tags = append(tags, envelope.Tags...)
	}
	require.True(t, slices.IsSorted(tags), "the transfers took effect in the order %v", tags)
}
