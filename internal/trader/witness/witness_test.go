package witness_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/witness"
)

func startPool(t *testing.T, gatewayCount int) (*cluster.Cluster, *witness.Pool) {
	started := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), LedgerCount: 3, GatewayCount: gatewayCount})
	pool := witness.NewPool(t.Context(), started.Network())
	t.Cleanup(pool.Close)
	return started, pool
}

// queryClient returns the client that answered a query.
func queryClient(ctx context.Context, sdk *client.Client) (*client.Client, error) {
	_, err := sdk.GetProgress(ctx)
	return sdk, err
}

func TestOnlyGatewaySuffices(t *testing.T) {
	t.Parallel()
	_, pool := startPool(t, 1)
	answers, err := witness.ReadTwice(t.Context(), pool, queryClient)
	require.NoError(t, err)
	require.Len(t, answers, 1)
}

func TestAnyTwoOfThreeGatewaysSuffice(t *testing.T) {
	t.Parallel()
	started, pool := startPool(t, 3)
	for paused := range 3 {
		require.NoError(t, started.Pause(node.Gateway(paused)))
		answers, err := witness.ReadTwice(t.Context(), pool, queryClient)
		require.NoError(t, err)
		require.Len(t, answers, 2)
		require.NotSame(t, answers[0], answers[1])
		require.NoError(t, started.Resume(node.Gateway(paused)))
	}

	var readCount atomic.Int32
	_, err := witness.ReadTwice(t.Context(), pool, func(context.Context, *client.Client) (int, error) {
		if readCount.Add(1) > 1 {
			return 0, errors.New("injected failure")
		}
		return 0, nil
	})
	require.ErrorContains(t, err, "injected failure")
}

func TestAddedGatewayIsRequiredOnlyFromItsEffectiveBatch(t *testing.T) {
	t.Parallel()
	const dayBatches = 432_000
	added := protocol.Member{Name: "added", Key: protocoltest.DeriveKey("gateway", 9).PublicKey(), ClientAddress: clustertest.FindFreeAddress(t)}
	for marginBatches, isPending := range map[uint64]bool{dayBatches: true, 50: false} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion, genesis.Parameters.BatchIntervalMS = protocol.LatestRules, 100
		started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
		earlierPool := witness.NewPool(t.Context(), started.Network().Clone())
		t.Cleanup(earlierPool.Close)
		effectiveBatch, err := started.Amend(t.Context(), started.Network().ProposeMemberChange(node.Gateway(1), added), marginBatches)
		require.NoError(t, err)
		if !isPending {
			require.NoError(t, started.WaitForBatch(t.Context(), effectiveBatch, node.Gateway(0)))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = witness.ReadTwice(ctx, earlierPool, queryClient)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded, "the added gateway does not run")
			continue
		}
		state, err := started.Admin(node.Matcher(0)).GetGovernance(t.Context())
		require.NoError(t, err)
		amended := started.Network().Clone()
		require.NoError(t, amended.Adopt(&state.Amendments[0]))
		pool := witness.NewPool(t.Context(), amended)
		t.Cleanup(pool.Close)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		answers, err := witness.ReadTwice(ctx, pool, queryClient)
		cancel()
		require.NoError(t, err)
		require.Len(t, answers, 1)
	}
}
