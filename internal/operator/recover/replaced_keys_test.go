package recover

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// planAfterKeyReplacements replaces the keys of matchers 4 to 6 from firstBatch on, and signs the plan with all the latest keys.
func planAfterKeyReplacements(t *testing.T, request Request, known []protocol.LiveAmendment, firstBatch uint64) signedPlan {
	network := request.Network
	for index := range known {
		require.NoError(t, network.AdoptFinalized(&known[index]))
	}
	var keys []*signature.PrivateKey
	for index, member := range network.Matchers {
		if keys = append(keys, protocoltest.DeriveKey("matcher", index)); index >= 4 {
			keys[index] = protocoltest.DeriveKey("replacement", index)
			member.Key, member.Address = keys[index].PublicKey(), fmt.Sprint("127.0.0.1:", index)
			protocoltest.Amend(network, firstBatch+uint64(index)*20, network.ProposeMemberChange(node.Matcher(index), member))
		}
	}
	files := memoryfs.New().Root()
	report, err := BuildPlan(t.Context(), request, files)
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, report.Plan.Sign(network, key))
	}
	return signedPlan{report, files}
}

func TestLostSegmentNeedsNoReplacedKey(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(120)
	c.removeObjects(func(name string) bool {
		isSigned := strings.HasSuffix(name, "/000000000001.segment") || strings.HasSuffix(name, ".certificate")
		return isSigned || strings.HasPrefix(name, "inputs/") && name >= "inputs/000000000041"
	})
	plan := planAfterKeyReplacements(t, c.newRequest(LostEverything), nil, 100)
	require.Zero(t, plan.Plan.CountMissingSignatures(c.Network))
	require.Contains(t, plan.Plan.DescribeReplacedKeys(c.Network)[0], "batch 1 has 4 of 5 signatures, for which matchers [4 5 6]")
	installLedger := func() error {
		installation := c.newInstallation(plan, node.Ledger(0), memoryfs.New().Root())
		installation.IsPruning = true
		require.NoError(t, installation.Install(t.Context()))
		archive, _, err := openResultArchive(c.Network, c.listStores())
		require.NoError(t, err)
		_, err = archive.ReadBatch(1)
		return err
	}
	require.Error(t, installLedger(), "a result without a quorum is stored nowhere")

	require.NoError(t, plan.Plan.Sign(c.Network, protocoltest.DeriveKey("matcher", 4)))
	require.Empty(t, plan.Plan.DescribeReplacedKeys(c.Network))
	require.NoError(t, installLedger())
}

func TestRecentResultNeedsNoReplacedKey(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(18)
	plan := planAfterKeyReplacements(t, c.newRequest(LostEverything), nil, 100)
	require.Len(t, plan.Plan.Results, 10)
	require.Empty(t, plan.Plan.DescribeReplacedKeys(c.Network))
	require.Zero(t, plan.Plan.CountMissingSignatures(c.Network))
	require.NoError(t, c.installPlan(plan, node.Ledger(0), memoryfs.New().Root()))
}

func TestLostSegmentIsRestoredWithItsOriginalSignatures(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.runUntilBatch(110)
	for name, isLost := range map[string]func(name string) bool{
		"from another shard": func(name string) bool {
			return name == "results/0001/000000000001.segment" || strings.HasSuffix(name, ".certificate")
		},
		"from the inputs": func(name string) bool { return strings.HasSuffix(name, "/000000000001.segment") },
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{Cluster: source.Cluster, t: t, stores: []*memorystore.Store{{}, {}}}
			c.copyObjects(source, func(name string) bool { return !isLost(name) })
			plan := planAfterKeyReplacements(t, c.newRequest(LostEverything), nil, 100)
			require.Zero(t, plan.Plan.LastOptionalBatch)
			plan.Plan.Results = plan.Plan.Results[:40]
			for _, certificate := range plan.Plan.Results {
				require.NoError(t, certificate.Verify(c.Network))
			}
		})
	}
}

func TestArchivedRecoveryNeedsNoReplacedKey(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	first := buildSignedPlan(t, c.newRequest(LostEverything))
	c.restartFromPlan(first)
	c.runUntilBatch(first.Plan.GetResumeBatch() + 15)
	c.removeObjects(func(name string) bool { return strings.HasPrefix(name, "inputs/") })
	unsigned := *first.Plan.GetRecovery()
	unsigned.Signatures, unsigned.Confirmations = nil, nil
	c.stores[0].Corrupt("amendments/"+unsigned.Digest(c.Network).String(), 100)
	second := planAfterKeyReplacements(t, c.newRequest(LostEverything), []protocol.LiveAmendment{unsigned}, first.Plan.GetResumeBatch())
	require.Empty(t, second.Plan.DescribeReplacedKeys(c.Network))
	require.NoError(t, c.installPlan(second, node.Gateway(0), memoryfs.New().Root()))
}

func TestLedgerNodeThatDoesNotPruneStartsAfterALostSegment(t *testing.T) {
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(110)
	c.removeObjects(func(name string) bool {
		return name == "results/0001/000000000001.segment" || name == "inputs/000000000001"
	})
	plan := buildSignedPlan(t, c.newRequest(LostEverything), "1-40")
	require.EqualValues(t, 1, plan.MissingBatch)
	c.restartFromPlan(plan)
	c.runUntilSettled(plan.Plan.GetResumeBatch() + 5)
	require.NotZero(t, c.Ledgers[0].Status().Details.(ledger.Details).MissingCount)
	installation := c.newInstallation(plan, id, c.Directories[id])
	c.StopNode(id)
	require.NoError(t, installation.Install(t.Context()), "an installation may be repeated")
}

func TestInstallationOmitsOnlyTheLostSegment(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(170)
	c.removeObjects(func(name string) bool {
		return name == "results/0001/000000000001.segment" || name == "inputs/000000000001"
	})
	installation := c.newInstallation(buildSignedPlan(t, c.newRequest(LostEverything), "1-40"), id, memoryfs.New().Root())
	for range 2 {
		require.NoError(t, installation.Install(t.Context()))
		logs, err := openLogs(installation.Network, installation.Target, nil)
		require.NoError(t, err)
		require.Equal(t, []history.Gap{{FirstBatch: 1, Count: resultarchive.CountSegmentBatches(c.Network)}}, logs[0].ListGaps())
		require.NoError(t, closeLogs(logs))
	}
}
