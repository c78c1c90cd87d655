package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// settleUntilTransition settles batches until one names the next voters.
func (h *harness) settleUntilTransition() {
	h.t.Helper()
	for count := 0; h.schedule.Next == h.schedule.Current; count++ {
		require.Less(h.t, count, maxPromotionBatches, "no transition has started")
		h.settleBatches(1, recoveryTimeout)
	}
}

// settleUntilLastBatchOfVoters settles batches until the next one has other voters.
func (h *harness) settleUntilLastBatchOfVoters() {
	h.t.Helper()
	h.settleUntilTransition()
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches)-1, recoveryTimeout)
	require.Less(h.t, h.schedule.Current, h.schedule.Next)
}

// requireHiddenBatchIsAwaited starts a gateway and a restored matcher. Both must wait until startHolder has started a replica with the last batch.
func (h *harness) requireHiddenBatchIsAwaited(startHolder func()) {
	h.t.Helper()
	h.launchReader()
	survey := h.startSurvey()
	require.False(h.t, h.RunUntil(recoveryTimeout, survey.IsComplete), "the survey ended at batch %d of %d", survey.CertifiedBatch(), len(h.Entries))
	require.False(h.t, h.client.Replicas.IsProvenCurrent(), "the gateway is at batch %d of %d", h.client.Feed.TakenBatch(), len(h.Entries))
	startHolder()
	require.True(h.t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(h.t, len(h.Entries), survey.CertifiedBatch())
}

func TestNewHostsAloneDoNotHideWhatTheOldOnesSettled(t *testing.T) {
	t.Parallel()
	for _, hasTransition := range []bool{false, true} {
		t.Run(fmt.Sprint("transition=", hasTransition), func(t *testing.T) {
			t.Parallel()
			h := newMovingHarness(t, 3, 4, 5)
			h.settleBatches(5, recoveryTimeout)
			if hasTransition {
				h.settleUntilTransition()
			}
			h.stopLedgers(3, 4, 5)
			h.settleBatches(1, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(0, 1, 2)
			h.RunFor(batchInterval)
			h.restartLedgers(3, 4, 5)
			h.requireHiddenBatchIsAwaited(func() { h.restartLedgers(0, 1) })
		})
	}
}

func TestOldHostsAloneDoNotHideWhatTheNewOnesSettled(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	h.settleUntilLastBatchOfVoters()
	h.stopLedgers(0, 1, 2)
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(3, 4, 5)
	h.RunFor(batchInterval)
	h.restartLedgers(0, 1, 2)
	h.requireHiddenBatchIsAwaited(func() { h.restartLedgers(3, 4) })
}

// The previous process and one sibling stop before the first batch that the successor settles.
func TestPreviousProcessThatMissedItsReplacementIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, isSiblingWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", isSiblingWiped), func(t *testing.T) {
			t.Parallel()
			h := newThreeNodeHarness(t, 3)
			id := h.startSuccessor(0, 2)
			h.settleUntilLastBatchOfVoters()
			h.stopLedgers(0, 1)
			h.settleBatches(3, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(2)
			h.StopNode(id)
			h.RunFor(batchInterval)
			h.restartLedgers(0, 1)
			if isSiblingWiped {
				h.startLedger(2, memoryfs.New())
			}
			h.requireHiddenBatchIsAwaited(func() { h.startReplica(id, h.replicaDisks[id]) })
		})
	}
}

func TestSurveyAwaitsSuccessorsThatAreAMajority(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.settleBatches(1, recoveryTimeout)
	first, second := h.replaceLedgerKey(0, 6), h.replaceLedgerKey(1, 7)
	h.settleBatches(5, recoveryTimeout)
	h.startReplica(first, memoryfs.New())
	h.startReplica(second, memoryfs.New())
	h.settleUntilLastBatchOfVoters()
	require.EqualValues(t, 2, h.schedule.Next)
	h.stopLedgers(0, 1, 2)
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(first)
	h.StopNode(second)
	h.RunFor(batchInterval)
	h.restartLedgers(0, 1, 2)
	h.requireHiddenBatchIsAwaited(func() { h.startReplica(first, h.replicaDisks[first]) })
}

func TestLateNewHostsBecomeWitnessesWithOneDeadOldHost(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	h.stopLedgers(0, 3, 4, 5)
	h.settleBatches(15, recoveryTimeout)
	h.stopMatchers()
	h.RunFor(batchInterval)
	h.startLedger(3, memoryfs.New())
	h.startLedger(4, memoryfs.New())
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
	h.settlePastAnnouncementBound()
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[3].witness.isDurable && h.nodes[4].witness.isDurable }))
}

func TestOldHostsSettleWhileTheMatchersCannotReachTheNewOnes(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	h.Intercept = func(packet *nodetest.Packet) bool {
		hasMatcher := packet.From.Role == node.RoleMatcher || packet.To.Role == node.RoleMatcher
		return !hasMatcher || !isAddedHost(packet.From) && !isAddedHost(packet.To)
	}
	h.settleBatches(30, recoveryTimeout)
	h.RunFor(5 * batchInterval)
	require.EqualValues(t, len(h.Entries), h.feeds[0].Watermark())
	require.Zero(t, h.schedule.Next)
}

// A transition cannot be cancelled, so the new hosts become the voters while they are cut off.
func TestPartitionDuringATransitionOnlyDelaysSettlement(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	h.moveEveryShard()
	h.settleUntilTransition()
	h.Intercept = func(packet *nodetest.Packet) bool { return isNewHost(packet.To) == isNewHost(packet.From) }
	h.settleUntilLastBatchOfVoters()
	settledBatch := uint64(len(h.Entries))
	h.publishBatches(3)
	h.RunFor(recoveryTimeout)
	require.Equal(t, settledBatch, h.client.Reader.Watermark())
	require.Equal(t, settledBatch, h.feeds[0].Watermark())
	require.Equal(t, 12, h.countOldReplicas())
	for _, ledger := range h.nodes[oldHostCount:] {
		require.False(t, ledger.Status().Ready)
	}

	h.Intercept = nil
	require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
	h.settleUntilMoved(3)
}
