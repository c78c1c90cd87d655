package recover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestInstallationDoesNotGrowWithTheSkippedBatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(25)
	// The plans are built before either changes a ledger node's directory.
	var plans []signedPlan
	for _, outage := range []time.Duration{time.Minute, 20 * time.Minute} {
		request := c.newRequest(LostMatchers, node.Ledger(0), node.Ledger(1), node.Ledger(2))
		request.StoppedAt = request.StoppedAt.Add(outage)
		plans = append(plans, buildSignedPlan(t, request))
	}
	measureBytes := func(index int) (byteCount int64) {
		directory := c.Directories[node.Ledger(index)]
		require.NoError(t, c.installPlan(plans[index], node.Ledger(index), directory))
		names, err := directory.List()
		require.NoError(t, err)
		for _, name := range names {
			file, err := directory.Open(name)
			require.NoError(t, err)
			size, err := file.Size()
			require.NoError(t, err)
			byteCount += size
		}
		return byteCount
	}
	shortBytes, longBytes := measureBytes(0), measureBytes(1)
	knownissue.ExpectFailure(t, 132, func(t testing.TB) { require.Less(t, longBytes, 2*shortBytes) })
}

// The plan and the key are restored from copies that precede the first installation.
func TestInstallWithoutAnArchiveOrAReceiptRefusesAPlanThatTheNetworkHasRunPast(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(25)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	c.restartFromPlan(plan)
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 5)
	installation := c.newInstallation(plan, node.Matcher(0), memoryfs.New().Root())
	installation.Stores, installation.ReceiptDirectories = nil, nil
	err := installation.Install(t.Context())
	knownissue.ExpectFailure(t, 114, func(t testing.TB) { require.Error(t, err) })
}
