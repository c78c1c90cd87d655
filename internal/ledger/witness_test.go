package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestNodeThatWasRebuiltFromALaggingSiblingIsNoWitness(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	h.StopNode(node.Ledger(2))
	h.startLedger(1, memoryfs.New())
	h.startLedger(0, h.disks[0])
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3, h.getAppliedBatch(1))

	survey := h.startSurvey()
	h.RunFor(recoveryTimeout)
	require.False(t, survey.IsComplete())
	h.startLedger(2, h.disks[2])
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, 6, survey.CertifiedBatch())
}

func TestNodesOfARunningNetworkAreWitnessesAfterAnOutage(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.StopNode(node.Ledger(2))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.RunFor(recoveryTimeout)
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

// Node 1 helps to settle batches that node 0 and some matchers miss, and then loses its disk on their side of a partition.
func TestLaggingMatchersDoNotConfirmARebuiltNode(t *testing.T) {
	for name, test := range map[string]struct{ matcherCount, missedBatchCount int }{
		"two liars and a matcher that is cut off": {3, 30},
		"a quorum without the last certificate":   {5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newThreeNodeHarness(t, 3)
			h.StopNode(node.Ledger(0))
			h.Intercept = func(packet *nodetest.Packet) bool {
				return packet.To.Role != node.RoleMatcher || packet.To.Index >= test.matcherCount
			}
			for range test.missedBatchCount {
				entry := h.GenerateBatch()
				for matcher := test.matcherCount; matcher < len(h.feeds); matcher++ {
					h.addResult(matcher, entry)
					h.feeds[matcher].AddCertificate(entry.Certificate)
				}
				require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
			}
			for matcher := test.matcherCount; matcher < len(h.feeds); matcher++ {
				h.StopNode(node.Matcher(matcher))
			}
			h.stopLedgers(1, 2)
			h.RunFor(batchInterval)
			h.Intercept = nil
			h.startLedger(1, memoryfs.New())
			h.startLedger(0, h.disks[0])
			h.RunFor(recoveryTimeout)
			require.EqualValues(t, 3, h.getAppliedBatch(1))
			require.False(t, h.nodes[1].witness.isWitness)
		})
	}
}

func TestRebuiltNodeWithADeadSiblingIsAWitnessAfterMaxUnsettledBatches(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.StopNode(node.Ledger(2))
	h.startLedger(1, memoryfs.New())
	h.RunFor(recoveryTimeout)
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches)-1, promptTimeout)
	require.False(t, h.nodes[1].witness.isWitness)
	h.settleBatches(1, promptTimeout)
	require.True(t, h.nodes[1].witness.isWitness)
}

// A restored matcher replays certificates that are older than the one that its survey has found.
func TestRestoredMatchersDoNotConfirmARebuiltNode(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	unsettledCount := int(h.Network.Parameters.MaxUnsettledBatches)
	h.settleBatches(unsettledCount, promptTimeout)
	h.StopNode(node.Ledger(0))
	h.settleBatches(2*unsettledCount, recoveryTimeout)
	for index := range h.feeds {
		h.startFeed(index)
	}
	h.RunFor(recoveryTimeout)
	require.True(t, h.feeds[0].Survey().IsComplete())
	h.stopLedgers(1, 2)
	h.publishBatch(h.Entries[0])
	h.startLedger(1, memoryfs.New())
	h.RunFor(recoveryTimeout)
	h.startLedger(0, h.disks[0])
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3+unsettledCount, h.getAppliedBatch(1))
	require.False(t, h.nodes[1].witness.isWitness)
}

func TestSurveyingMatchersDoNotConfirmARebuiltNode(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	h.StopNode(node.Ledger(2))
	h.RunFor(batchInterval)
	// The sibling's slices are lost at first, so the rebuilt node fetches them from the matchers.
	fetchEnd := h.Now() + recoveryTimeout/2
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind != ledgerrpc.KindEntry || packet.To != node.Ledger(1) || packet.From.Role != node.RoleLedger {
			return true
		}
		entry, _ := ledgerrpc.DecodeEntry(packet.Payload)
		return len(entry.Slices) == 0 || h.Now() > fetchEnd
	}
	h.startLedger(1, memoryfs.New())
	h.startLedger(0, h.disks[0])
	// The restored matchers certify the results of the lagging node again.
	for index := range h.feeds {
		h.startFeed(index)
	}
	h.RunFor(promptTimeout)
	for _, entry := range h.Entries[:3] {
		h.publishBatch(entry)
	}
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3, h.getAppliedBatch(1))
	require.False(t, h.nodes[1].witness.isWitness)
	require.False(t, h.feeds[0].Survey().IsComplete())
}

func TestRebuiltOldHostDoesNotHideWhatAnUnfinishedMoveSettled(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked=", isRevoked), func(t *testing.T) {
			h := newMovingHarness(t, 2, 3, 4)
			h.stopLedgers(3, 4)
			if isRevoked {
				protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0}))
			}
			h.settleBatches(25, recoveryTimeout)
			h.stopLedgers(2)
			h.settleBatches(3, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(0, 1)
			h.RunFor(batchInterval)
			h.startLedger(1, memoryfs.New())
			h.restartLedgers(2, 3, 4)
			survey := h.startSurvey()
			h.RunFor(recoveryTimeout)
			require.False(t, survey.IsComplete(), "the survey ended at batch %d of %d", survey.CertifiedBatch(), len(h.Entries))
			h.restartLedgers(0)
			require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
			require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
		})
	}
}

// settlePastAnnouncementBound lets each node learn its peers.Set.FindAnnouncementBound, starts the stopped matchers, and settles the batches through that bound.
func (h *harness) settlePastAnnouncementBound() {
	h.t.Helper()
	h.RunFor(recoveryTimeout)
	for index := range h.feeds {
		if h.GetEnvironment(node.Matcher(index)) == nil {
			h.startFeed(index)
		}
	}
	h.RunFor(recoveryTimeout)
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches), recoveryTimeout)
}

// The gateway's link to the previous process may still be open, so it can count that announcement once a sibling stores the batch.
func TestRebuiltNodeIsNoWitnessWhileItMayLackABatchThatItAnnounced(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.stopMatchers()
	h.startLedger(1, memoryfs.New())
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3, h.getAppliedBatch(1))
	require.False(t, h.nodes[1].witness.isWitness)
	h.settlePastAnnouncementBound()
	require.True(t, h.nodes[1].witness.isWitness)
}

func TestRestartDoesNotMakeARebuiltNodeAWitness(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.stopLedgers(0)
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(2)
	h.RunFor(batchInterval)
	h.startLedger(1, memoryfs.New())
	h.restartLedgers(0)
	h.RunFor(recoveryTimeout)
	h.restartLedgers(1)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
	require.True(t, witnessfile.IsUnconfirmed(h.disks[1].Root()))

	h.restartLedgers(2)
	h.settlePastAnnouncementBound()
	require.False(t, witnessfile.IsUnconfirmed(h.disks[1].Root()))
	h.stopMatchers()
	h.stopLedgers(2)
	h.restartLedgers(1)
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestPendingKeyNeitherAnswersForItsNodeNorConfirmsARebuiltOne(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	id := h.replaceLedgerKey(0, 5)
	h.stopLedgers(2)
	h.settleBatches(5, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1)
	h.RunFor(batchInterval)
	h.startReplica(id, newInitializedDisk(t, id))
	h.startLedger(1, memoryfs.New())
	h.restartLedgers(2)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
	require.False(t, h.nodes[1].witness.isWitness)
}

// A sibling stops after stoppedAfter batches, and the previous process at the promotion. The successor has then settled later batches.
func TestPreviousProcessIsNoWitnessOfItsSuccessorsBatches(t *testing.T) {
	t.Parallel()
	for _, isSiblingWiped := range []bool{false, true} {
		for _, stoppedAfter := range []int{3, 8, 11, 12, 14} {
			h := newThreeNodeHarness(t, 3)
			id := h.startSuccessor(0, 2)
			h.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != ledgerrpc.KindInventory }
			h.settleBatches(stoppedAfter, recoveryTimeout)
			h.stopLedgers(1)
			h.settleUntilPromoted()
			h.stopLedgers(0)
			h.settleBatches(3, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(2)
			h.StopNode(id)
			h.RunFor(batchInterval)
			h.Intercept = nil
			h.restartLedgers(0, 1)
			if isSiblingWiped {
				h.startLedger(2, memoryfs.New())
			}
			survey := h.startSurvey()
			require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "stopped after %d batches", stoppedAfter)
			h.startReplica(id, h.replicaDisks[id])
			require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
			require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
		}
	}
}

func TestTwoEmptyReplicasDoNotConfirmEachOtherUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	for _, hasSource := range []bool{false, true} {
		h := newThreeNodeHarness(t, 3)
		h.stopMatchers()
		h.stopLedgers(0)
		h.RunFor(batchInterval)
		h.startLedger(1, memoryfs.New())
		h.startLedger(2, memoryfs.New())
		if hasSource {
			h.restartLedgers(0)
			survey := h.startSurvey()
			require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
			require.Contains(t, survey.DescribeWait(), "kiwara accept-loss")
		}
		h.stopLedgers(1)
		require.NoError(t, AcceptLoss(h.disks[1].Root(), ledgerrpc.ListAssignments(h.Network, 1), deriveReplicaKey(node.Ledger(1)).PublicKey()))
		h.restartLedgers(0, 1)
		require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
		h.settlePastAnnouncementBound()
		require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[2].witness.isDurable }))
	}
}

func TestRebuiltNodeNeedsOnlyTheOtherVoters(t *testing.T) {
	t.Parallel()
	for _, rebuiltHost := range []int{2, 3} {
		h := newMovingHarness(t, 2, 3, 4)
		h.settleUntilPromoted()
		h.stopMatchers()
		h.stopLedgers(0, 1)
		h.RunFor(recoveryTimeout)
		h.startLedger(rebuiltHost, memoryfs.New())
		rebuilt := h.nodes[rebuiltHost]
		require.True(t, h.RunUntil(recoveryTimeout, func() bool { return rebuilt.witness.requiredBatch != 0 && rebuilt.Status().Ready }))
		h.settlePastAnnouncementBound()
		require.True(t, rebuilt.witness.isWitness)
	}
}

func TestHostsThatHaveReleasedTheirShardsAreNoFirstStart(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	h.settleUntilPromoted()
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return IsHandedOver(h.disks[0].Root()) && IsHandedOver(h.disks[1].Root()) }))
	h.stopMatchers()
	h.stopLedgers(0, 1, 2, 3, 4, 5)
	h.RunFor(batchInterval)
	h.restartLedgers(0, 1)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

// The first log of node 0 has announced later batches than its second one has, for the same shards.
func TestHostIsNoWitnessOfEarlierVotersWhileItCopiesShardsThatReturn(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.stopLedgers(1)
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches), recoveryTimeout)
	h.moveShards(3, 4, 5)
	h.settleUntilPromoted()
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return IsHandedOver(h.disks[0].Root()) }))
	h.stopMatchers()
	h.stopLedgers(0, 2, 3, 4, 5)
	h.RunFor(batchInterval)
	h.moveShards(0, 4, 5)
	h.restartLedgers(0, 1)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))

	h.restartLedgers(3, 4, 5)
	h.startMatchers()
	h.settleUntilPromoted()
}

// The previous key and the lagging node are a majority of the earlier voters, but the previous key has seen the later ones.
func TestRetiredKeyDoesNotConfirmARebuiltNode(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.stopLedgers(2)
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches), recoveryTimeout)
	id := h.startSuccessor(1, 2)
	h.settleUntilPromoted()
	h.stopLedgers(1)
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0)
	h.RunFor(batchInterval)
	h.restartLedgers(1)
	rebuilt := h.startReplica(id, memoryfs.New())
	h.RunFor(recoveryTimeout)
	h.restartLedgers(2)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
	require.False(t, rebuilt.witness.isWitness)
}

func TestStatusIsConfirmedOnlyBeyondTheBoundOfAQuorumOfMatchers(t *testing.T) {
	t.Parallel()
	for _, matcherCount := range []int{3, 5} {
		h := newThreeNodeHarness(t, 3)
		for matcher := matcherCount; matcher < len(h.feeds); matcher++ {
			h.StopNode(node.Matcher(matcher))
		}
		h.stopLedgers(0)
		h.restartLedgers(0)
		h.RunFor(recoveryTimeout)
		isConfirmed := func() bool { return h.nodes[0].Status().Details.(Details).IsConfirmedByMatchers }
		h.publishBatches(int(h.Network.Parameters.MaxUnsettledBatches) - 1)
		require.False(t, isConfirmed())
		h.publishBatches(1)
		require.Equal(t, matcherCount >= h.Network.Quorum(), h.RunUntil(recoveryTimeout, isConfirmed))
	}
}

func TestStatusOfANewNetworkIsConfirmedWithoutAnIdleInterval(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.publishBatches(int(2*boundPollInterval/batchInterval) + int(h.Network.Parameters.MaxUnsettledBatches) + 2)
	require.True(t, h.nodes[0].Status().Details.(Details).IsConfirmedByMatchers)
}
