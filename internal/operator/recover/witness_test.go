package recover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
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
