package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// abandonOperation submits operation, stops waiting for it, and returns the handle of the error.
func abandonOperation(t *testing.T, sdk *client.Client, trader client.TraderID, operation client.Operation) client.Handle {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	submission, err := sdk.Submit(trader, operation)
	require.NoError(t, err)
	_, err = submission.WaitSettled(ctx)
	failure := requireErrorType[*client.EnvelopeError](t, err)
	if failure.Status == client.StatusRefused && errors.Is(err, context.DeadlineExceeded) {
		// The wait ended before the envelope was sealed. The caller's balance check shows that it had no effect.
		return abandonOperation(t, sdk, trader, operation)
	}
	require.Equal(t, client.StatusUnknown, failure.Status, err)
	require.ErrorContains(t, err, string(failure.Handle))
	return failure.Handle
}

func testResolution(t *testing.T, c *testCluster) {
	config := client.Config{Traders: deriveTraders(1, 2)}
	sender := c.dialWithFaults(t, config, map[client.TraderID]traderfault.Fault{2: {Behavior: history.BehaviorWithheld}})
	dropping, _ := c.dialHoldingEnvelopes(t, client.Config{Traders: deriveTraders(1)})
	ledgers := c.NodeIDs(node.RoleLedger)[:2]
	for _, id := range ledgers {
		require.NoError(t, c.Pause(id))
	}
	expected := map[client.Handle]client.Resolution{
		abandonOperation(t, sender, 1, client.NewTransfer(2, 3, 0, 1)): {
			State: client.ResolvedApplied, Status: client.StatusApplied, Codes: []client.ResultCode{client.ResultOK},
		},
		abandonOperation(t, sender, 1, client.NewCancelOrder(1)): {
			State: client.ResolvedRejected, Status: client.StatusApplied, Codes: []client.ResultCode{client.ResultUnknownOrder},
		},
		abandonOperation(t, sender, 2, client.NewTransfer(4, 3, 0, 2)):   {State: client.ResolvedRejected, Status: client.StatusUnrevealed},
		abandonOperation(t, dropping, 1, client.NewTransfer(2, 3, 0, 4)): {State: client.ResolvedExpired, Status: client.StatusExpired},
	}
	for _, id := range ledgers {
		require.NoError(t, c.Resume(id))
	}
	resolver := c.dialConfig(t, config)
	for handle, expectedResolution := range expected {
		resolution, err := resolver.Resolve(c.ctx, handle)
		require.NoError(t, err)
		require.NotZero(t, resolution.Batch)
		resolution.Batch = 0
		require.Equal(t, expectedResolution, *resolution)
	}
	require.EqualValues(t, protocoltest.InitialBalance+1, c.getBalance(t, resolver, 1, 3, 0))
}
