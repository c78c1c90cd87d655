package recover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

func TestUnconfirmedLogDoesNotRuleOutALaterBatch(t *testing.T) {
	request := newRequest()
	genesisNetwork := request.Network.Clone()
	addLedgerSource(t, request, 0, 3)
	root := addLedgerSource(t, request, 1, 3).Root()
	require.NoError(t, witnessfile.RecordUnconfirmed(root))
	require.ErrorContains(t, tryBuildPlan(t, request), "batch 4 may have settled")

	addLedgerSource(t, request, 2, 3)
	plan := buildSignedPlan(t, *request)
	installation := Installation{Genesis: request.Genesis, Network: genesisNetwork, Plan: plan.Plan, Files: plan.files, Target: Source{node.Ledger(1), root}}
	installation.OnBatch = func(uint64) {}
	require.NoError(t, installation.Install(t.Context()))
	require.False(t, witnessfile.IsUnconfirmed(root))
}

func TestDigestOfAnUnreadableRecordComesFromAnotherSource(t *testing.T) {
	request := newRequest()
	batch := inputarchive.FindSegment(request.Network, 1).LastBatch
	disk := addLedgerSource(t, request, 0, batch)
	reader := &resultReader{network: request.Network}
	require.NoError(t, reader.addLogs(request.Sources[0], request.Loss))
	disk.UnreadablePrefix = "000000000001.log"
	for _, expected := range []protocol.Hash{{1}, {}} {
		digest, err := reader.searchDigest(batch, func(uint64) (protocol.Hash, error) { return expected, nil })
		require.Equal(t, expected, digest)
		require.Equal(t, expected == protocol.Hash{}, err != nil, "error: %v", err)
	}
}

func TestPartialInstallationOnAnEmptyNodeIsUnconfirmed(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(75)
	sources := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role != node.RoleMatcher && id != node.Ledger(0) })
	request := c.newRequest(LostLedger, sources...)
	for _, id := range sources {
		c.StopNode(id)
	}
	installation := c.newInstallation(buildSignedPlan(t, request), node.Ledger(1), memoryfs.New().Root())
	for range 2 {
		require.NoError(t, installation.Install(t.Context()))
		require.Greater(t, installation.MissingBatch, uint64(1))
		require.True(t, witnessfile.IsUnconfirmed(installation.Target.FS))
	}
}

// Without stores, the two empty nodes get their batches from the survivor, which is no majority.
func TestNetworkResumesFromOneSurvivingReplica(t *testing.T) {
	t.Parallel()
	for _, loss := range []Loss{LostLedger, LostEverything} {
		t.Run(string(loss), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.runUntilBatch(15)
			ids := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role == node.RoleGateway })
			var sources []node.ID
			for _, id := range ids {
				c.StopNode(id)
				if id == node.Ledger(0) || id.Role == node.RoleMatcher && loss == LostLedger {
					sources = append(sources, id)
				} else {
					c.Directories[id] = memoryfs.New().Root()
				}
			}
			c.removeObjects(func(string) bool { return true })
			plan := buildSignedPlan(t, c.newRequest(loss, sources...))
			for _, id := range ids {
				require.NoError(t, c.installPlan(plan, id, c.Directories[id]))
			}
			require.True(t, witnessfile.IsUnconfirmed(c.Directories[node.Ledger(1)]))
			require.NoError(t, governance.AdoptStored(c.Network, c.Directories[ids[0]]))
			for _, id := range ids {
				c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
			}
			c.runUntilSettled(plan.Plan.GetResumeBatch() + 5)
		})
	}
}
