package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/cluster"
	"kiwara.example/kiwara/internal/cluster/clustertest"
)

func TestClusterSettlesBatches(t *testing.T) {
	started := clustertest.Start(t, cluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, started.WaitForBatch(ctx, 5))
}
