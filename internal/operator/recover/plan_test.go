package recover

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newInstallation has a signed plan that restores a recomputed batch 1.
func newInstallation(t *testing.T, target node.ID) *Installation {
	genesis, network, files := protocoltest.NewGenesis(), protocoltest.NewFixtureNetwork(), memoryfs.New().Root()
	builder := planBuilder{
		Request: Request{Network: network.Clone(), StoppedAt: time.UnixMilli(9000)}, Report: Report{Plan: &Plan{Version: planVersion, NetworkID: network.ID, LastBatch: 1}},
		output: files, rebuilder: exchange.NewRebuilder(exchange.New(genesis, network, 1)),
	}
	result, err := exchange.New(genesis, network, 2).ApplyBatch(&protocol.BatchInput{Batch: 1, TimeMS: 1000})
	require.NoError(t, err)
	require.NoError(t, builder.addResult(ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree)))
	require.NoError(t, builder.planRestart())
	builder.Plan.Amendments = builder.Network.LiveAmendments()
	for signer := range network.Quorum() {
		require.NoError(t, builder.Plan.Sign(network, protocoltest.DeriveKey("matcher", signer)))
	}
	return &Installation{Genesis: genesis, Network: network, Plan: builder.Plan, Files: files, Target: Source{target, memoryfs.New().Root()}, OnBatch: func(uint64) {}}
}

func TestPlanFixture(t *testing.T) {
	installation := newInstallation(t, node.Matcher(0))
	encoded, err := json.Marshal(installation.Plan)
	require.NoError(t, err)
	fixture.CheckText(t, "plan.json", string(encoded)+"\n")
	require.NoError(t, installation.Install(t.Context()))
	require.ErrorContains(t, installation.Install(t.Context()), "has a vote log")
}

func TestInstallRefusesAnAlteredPlan(t *testing.T) {
	flipLastBit := func(name string) func(*Installation) {
		return func(i *Installation) {
			content, err := storage.ReadFile(i.Files, name)
			require.NoError(t, err)
			content[len(content)-1] ^= 1
			require.NoError(t, storage.WriteFile(i.Files, name, content))
		}
	}
	for expected, test := range map[string]struct {
		target node.ID
		alter  func(*Installation)
	}{
		"does not match its certificate": {node.Matcher(0), flipLastBit(snapshotName)},
		"000000000001.result":            {node.Ledger(1), flipLastBit(formatResultName(1))},
		"the result of batch 1":          {node.Ledger(0), func(i *Installation) { i.Plan.Results[0].Header.TimeMS++ }},
		"the snapshot":                   {node.Gateway(0), func(i *Installation) { i.Plan.Snapshot.Signatures = i.Plan.Snapshot.Signatures[1:] }},
		"is not a recovery":              {node.Ledger(0), func(i *Installation) { i.Plan.Amendments = nil }},
		"last_batch 2":                   {node.Ledger(0), func(i *Installation) { i.Plan.LastBatch++ }},
		"network_id":                     {node.Ledger(0), func(i *Installation) { i.Plan.NetworkID[0]++ }},
		"an amendment that the plan lacks": {node.Gateway(0), func(i *Installation) {
			other := i.Network.Clone()
			protocoltest.Amend(other, 90, protocol.SetParameters("batch_interval_ms", "100"))
			require.NoError(t, governance.WriteStored(i.Target.FS, other.LiveAmendments()))
		}},
	} {
		installation := newInstallation(t, test.target)
		test.alter(installation)
		require.ErrorContains(t, installation.Install(t.Context()), expected)
	}
}

func TestInstallNamesABatchThatOnlyOtherLedgerNodesHave(t *testing.T) {
	complete, incomplete := newInstallation(t, node.Ledger(0)), newInstallation(t, node.Ledger(0))
	incomplete.Plan.Results = nil
	for expected, installation := range []*Installation{complete, incomplete} {
		require.NoError(t, installation.Install(t.Context()))
		require.EqualValues(t, expected, installation.MissingBatch)
	}
}
