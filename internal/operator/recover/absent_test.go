package recover

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestLedgerNodeThatMissedTheRecoveryDiscardsVoidResults(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(75)
	c.removeObjects(func(name string) bool { return name == "inputs/000000000041" })
	plan, absentDirectory := buildSignedPlan(t, c.newRequest(LostEverything)), c.Directories[id]
	require.EqualValues(t, 40, plan.Plan.LastBatch, "the node's snapshot of batch 60 is void too")
	c.restartFromPlan(plan)
	c.StopNode(id)
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 25)

	var failure error
	var absent *ledger.Node
	network := protocoltest.NewNetwork(c.Genesis)
	startAbsentNode := func() {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core {
			failure, environment.OnFail = nil, func(err error) { failure = err }
			absent = ledger.New(environment, ledger.Config{Genesis: c.Genesis, Network: network, Index: id.Index, FS: absentDirectory})
			return absent
		})
	}
	startAbsentNode()
	// A peer sends the amendments before any other message.
	require.NoError(t, governance.AdoptStored(network, c.Directories[id]))
	require.True(t, c.RunUntil(time.Minute, func() bool {
		require.False(t, absent.Status().Ready)
		return failure != nil
	}))
	require.ErrorContains(t, failure, "a restart discards them")

	c.StopNode(id)
	startAbsentNode()
	require.True(t, c.RunUntil(time.Minute, func() bool {
		details := absent.Status().Details.(ledger.Details)
		return details.MissingCount == 0 && details.VerifiedBatch >= plan.Plan.GetResumeBatch()
	}))
	require.NoError(t, failure)
	for entry, err := range history.ScanEntries(absentDirectory) {
		require.NoError(t, err)
		require.NoError(t, entry.Certificate.Verify(network))
	}
}

func TestLedgerNodeThatHasLostAnAbandonedPlansAmendmentDiscardsItsPlaceholders(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		c, id := startCluster(t), node.Ledger(0)
		c.runUntilBatch(25)
		abandoned, directory := buildSignedPlan(t, c.newRequest(LostEverything)), memoryfs.New().Root()
		require.NoError(t, c.installPlan(abandoned, id, directory))
		require.NoError(t, governance.WriteStored(directory, nil))
		c.runUntilBatch(35)
		lastBatch := uint64(40)
		if isReplaced {
			replacement := buildSignedPlan(t, c.newRequest(LostEverything))
			require.Greater(t, replacement.Plan.LastBatch, abandoned.Plan.LastBatch)
			c.restartFromPlan(replacement)
			lastBatch = replacement.Plan.GetResumeBatch() + 5
		}
		c.StopNode(id)
		c.Directories[id] = directory
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
		require.EqualValues(t, abandoned.Plan.LastBatch, c.Ledgers[0].Status().Batch)
		require.True(t, c.RunUntil(time.Minute, func() bool {
			details := c.Ledgers[0].Status().Details.(ledger.Details)
			return details.MissingCount == 0 && c.Ledgers[0].Status().Batch >= lastBatch
		}))
		for entry, err := range history.ScanEntries(directory) {
			require.NoError(t, err)
			require.NoError(t, entry.Certificate.Verify(c.Network))
		}
	}
}

// Release 0.4.0 lets a node store later results after the placeholders of a replaced plan.
func TestLedgerNodeThatRanPastAReplacedPlanAndLostItsAmendmentsMustBeEmptied(t *testing.T) {
	t.Parallel()
	c, id, directory := startCluster(t), node.Ledger(0), memoryfs.New().Root()
	c.runUntilBatch(25)
	abandoned := buildSignedPlan(t, c.newRequest(LostEverything))
	require.NoError(t, c.installPlan(abandoned, id, directory))
	c.runUntilBatch(35)
	replacement := buildSignedPlan(t, c.newRequest(LostEverything))
	c.restartFromPlan(replacement)
	lastBatch := max(abandoned.Plan.GetResumeBatch(), replacement.Plan.GetResumeBatch()) + 2
	c.runUntilSettled(lastBatch)
	c.StopNode(id)
	logs, err := openLogs(c.Network, Source{id, directory}, nil)
	require.NoError(t, err)
	for entry, err := range history.ScanEntries(c.Directories[id]) {
		if require.NoError(t, err); entry.Batch() >= abandoned.Plan.GetResumeBatch() {
			logs[0].Append(entry)
		}
	}
	require.NoError(t, errors.Join(logs[0].Sync(), closeLogs(logs)))

	var failure error
	network := protocoltest.NewNetwork(c.Genesis)
	startNode := func() {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core {
			failure, environment.OnFail = nil, func(err error) { failure = err }
			return ledger.New(environment, ledger.Config{Genesis: c.Genesis, Network: network, Index: id.Index, FS: directory})
		})
	}
	startNode()
	require.NoError(t, governance.AdoptStored(network, c.Directories[id]))
	require.True(t, c.RunUntil(5*time.Second, func() bool { return failure != nil }))
	c.StopNode(id)
	startNode()
	require.ErrorContains(t, failure, "batch 30 is a placeholder")
}
