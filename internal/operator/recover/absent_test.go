package recover

import (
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
