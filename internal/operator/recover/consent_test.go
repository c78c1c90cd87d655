package recover

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

func TestPlanSkipsOnlyTheRecordsThatTheRequestNames(t *testing.T) {
	t.Parallel()
	request := startClusterWithLostRecords(t, protocol.LatestRules).newRequest(LostEverything)
	for _, accepted := range [][]string{nil, {"51-99"}, {"1-1000"}} {
		request.AcceptedLostRecords = accepted
		require.ErrorContains(t, tryBuildPlan(t, &request), "pass --accept-lost-records 51-100")
	}
	request.AcceptedLostRecords = []string{"51-100", "1-10"}
	require.ErrorContains(t, tryBuildPlan(t, &request), `--accept-lost-records has "1-10"`)
	request.AcceptedLostRecords = []string{"51-100"}
	require.NoError(t, tryBuildPlan(t, &request))
}

func TestPlanRefusesAForgottenArchive(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(70)
	for _, id := range listMatchers(0, 3) {
		c.StopNode(id)
	}
	request := c.newRequest(LostLedger, listMatchers(0, 3)...)
	request.Stores = nil
	require.ErrorContains(t, tryBuildPlan(t, &request), "no source has the records of batches 1-")

	c.StopNode(node.Ledger(0))
	request = c.newRequest(LostEverything, node.Matcher(0), node.Ledger(0))
	request.Stores = nil
	require.ErrorContains(t, tryBuildPlan(t, &request), "matcher:0 has used an archive")
	request.IsArchiveLost = true
	require.NoError(t, tryBuildPlan(t, &request))
}

func TestPlanJoinsNoSecondChainAfterLostBatches(t *testing.T) {
	t.Parallel()
	first, second := startCluster(t), startCluster(t)
	second.StopNode(node.Gateway(1))
	first.runUntilBatch(110)
	second.runUntilBatch(155)
	isFirstSegment := func(name string) bool { return strings.HasSuffix(name, "/000000000001.segment") }
	isLaterSegment := func(name string) bool {
		return strings.HasPrefix(name, "results/") && !isFirstSegment(name) && !strings.HasSuffix(name, "/000000000041.segment")
	}
	for name, test := range map[string]struct {
		isFromFirst, isFromSecond func(name string) bool
		expected                  string
	}{
		"a later snapshot": {
			func(name string) bool { return isFirstSegment(name) || name == "snapshots/000000000040" },
			func(name string) bool { return name == "snapshots/000000000080" },
			"no source has the records of batches 41-80",
		},
		"a lost segment": {
			isFirstSegment,
			func(name string) bool { return isLaterSegment(name) || name == "snapshots/000000000120" },
			"no source has the records of batches 41-80",
		},
		"a recomputed segment": {
			func(name string) bool { return isFirstSegment(name) || !strings.HasPrefix(name, "results/") },
			func(name string) bool { return isLaterSegment(name) || name == "snapshots/000000000120" },
			"batch 81 follows header",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{Cluster: second.Cluster, t: t, stores: []*memorystore.Store{{}}}
			c.copyObjects(first, test.isFromFirst)
			c.copyObjects(second, test.isFromSecond)
			require.ErrorContains(t, tryBuildPlan(t, new(c.newRequest(LostEverything))), test.expected)
		})
	}
}

// Every disk is lost again before a matcher has uploaded the snapshot of the first recovery.
func TestPlanOmitsNoEarlierRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(45)
	first := buildSignedPlan(t, c.newRequest(LostEverything))
	require.NoError(t, c.installPlan(first, node.Matcher(0), memoryfs.New().Root()))

	request := c.newRequest(LostEverything)
	request.StoppedAt = request.StoppedAt.Add(time.Minute)
	require.ErrorContains(t, tryBuildPlan(t, &request), "pass --abandoned-plan "+formatPlanMarker(c.Network, first.Plan.GetRecovery()))
	require.NoError(t, request.Network.Adopt(first.Plan.GetRecovery()))
	second := buildSignedPlan(t, request)
	require.Len(t, second.Plan.Amendments, 2)
	require.Greater(t, second.Plan.GetResumeBatch(), first.Plan.GetResumeBatch())
}
