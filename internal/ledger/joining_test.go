package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func isAddedHost(id node.ID) bool { return id.Role == node.RoleLedger && id.Index > 2 }

// isEntryAbove reports whether packet gives an added host a batch above lastBatch.
func isEntryAbove(packet *nodetest.Packet, lastBatch uint64) bool {
	if packet.Kind != ledgerrpc.KindEntry || !isAddedHost(packet.To) {
		return false
	}
	entry, _ := ledgerrpc.DecodeEntry(packet.Payload)
	return entry.Batch() > lastBatch
}

// stopDuringAMoveOfRelease050 leaves disks on which the old hosts, of which one is revoked, have settled batch 12 after the effective batch 5.
// The new hosts end at batch 8. So do the first laggingCount matchers, which keep running.
func stopDuringAMoveOfRelease050(t *testing.T, laggingCount int) *harness {
	h := newThreeNodeHarness(t, 3)
	h.schedule.isUnstated = true
	h.StopNode(node.Gateway(0))
	h.Intercept = func(packet *nodetest.Packet) bool {
		return !isEntryAbove(packet, 8) && packet.Kind != ledgerrpc.KindInventory
	}
	h.moveShards(3, 4, 5)
	protocoltest.Amend(h.Network, 7, h.Network.NewPlacementChange(nil, nil, []int{0}))
	h.publishBatches(5)
	isDelivered := h.Intercept
	h.Intercept = func(packet *nodetest.Packet) bool {
		return isDelivered(packet) && (packet.To.Role != node.RoleMatcher || packet.To.Index >= laggingCount)
	}
	for range 4 {
		entry := h.GenerateBatch()
		for matcher := laggingCount; matcher < len(h.feeds); matcher++ {
			h.addResult(matcher, entry)
		}
		for _, matcherFeed := range h.feeds[laggingCount:] {
			matcherFeed.AddCertificate(entry.Certificate)
		}
		h.RunFor(batchInterval)
	}
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return min(h.getAppliedBatch(1), h.getAppliedBatch(2)) == 12 }))
	for matcher := laggingCount; matcher < len(h.feeds); matcher++ {
		h.StopNode(node.Matcher(matcher))
	}
	h.stopLedgers(0, 1, 2, 3, 4, 5)
	h.RunFor(batchInterval)
	// Release 0.5.0 took the matchers' certificates for a confirmation.
	for _, disk := range h.disks[3:] {
		require.NoError(t, witnessfile.RemoveFiles(disk.Root()))
	}
	h.Intercept, h.schedule.isUnstated = nil, false
	return h
}

func TestNewHostsOfAnUnfinishedMoveOfRelease050AwaitTheOldOnes(t *testing.T) {
	t.Parallel()
	h := stopDuringAMoveOfRelease050(t, 0)
	h.restartLedgers(3, 4, 5)
	h.launchReader()
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.False(t, h.client.Replicas.IsProvenCurrent())
	require.EqualValues(t, 8, h.getAppliedBatch(3))
	require.Contains(t, h.nodes[3].Status().Reason, "start a majority of the previous hosts")

	h.restartLedgers(0, 1)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, 12, survey.CertifiedBatch())
	h.startMatchers()
	h.RunFor(recoveryTimeout)
	h.settleUntilMoved(3)
	require.False(t, IsJoining(h.nodes[3].replicas.groups[0].directory))
}

// Host 2 stays, and its batch 8 implies the new hosts. Host 4 has yet to copy any batch.
func TestEmptyNewHostOfRelease050AndALaggingHostAreNoReadQuorum(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.schedule.isUnstated = true
	h.moveShards(2, 3, 4)
	h.stopLedgers(3, 4)
	h.publishBatches(5)
	h.stopLedgers(2)
	h.publishBatches(4)
	h.stopMatchers()
	h.stopLedgers(0, 1)
	h.RunFor(batchInterval)
	h.Intercept = func(packet *nodetest.Packet) bool { return !isEntryAbove(packet, 0) }
	h.restartLedgers(2)
	h.startLedger(4, newInitializedDisk(t, node.Ledger(4)))
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "the survey ended at batch %d", survey.CertifiedBatch())

	h.Intercept = nil
	h.restartLedgers(0, 1)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, 12, survey.CertifiedBatch())
}

func TestLaggingMatchersDoNotConfirmANewHostOfRelease050(t *testing.T) {
	t.Parallel()
	for _, laggingCount := range []int{3, 5} {
		h := stopDuringAMoveOfRelease050(t, laggingCount)
		h.restartLedgers(3, 4, 5)
		h.RunFor(recoveryTimeout)
		require.EqualValues(t, 8, h.getAppliedBatch(3))
		require.True(t, h.nodes[3].peers.IsConfirmedByMatchers())
		require.False(t, h.nodes[3].replicas.groups[0].canAnnounce())
		require.Contains(t, h.nodes[3].Status().Reason, "start a majority of the previous hosts")

		h.restartLedgers(0, 1)
		require.True(t, h.RunUntil(recoveryTimeout, h.nodes[3].replicas.groups[0].canAnnounce))
		require.EqualValues(t, 12, h.nodes[3].getProgress().DurableBatch)
	}
}

func TestOldHostsOfRelease050KeepBatchesThatTheNewOnesLack(t *testing.T) {
	t.Parallel()
	h := stopDuringAMoveOfRelease050(t, 0)
	for _, index := range []int{3, 4, 5} {
		// Release 0.4.0 did not write the file.
		require.NoError(t, h.nodes[index].replicas.groups[0].directory.Remove(joiningName))
	}
	h.Intercept = func(packet *nodetest.Packet) bool { return !isEntryAbove(packet, 8) }
	h.restartLedgers(0, 1, 2, 3, 4, 5)
	h.RunFor(recoveryTimeout)
	require.Len(t, h.nodes[0].collectDetails().Shards, 4)
	h.Intercept = nil
	h.RunFor(recoveryTimeout)
	require.Empty(t, h.nodes[0].collectDetails().Shards)
}

func TestTransientReadErrorDoesNotMakeAHostJoinAgain(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	h.settleUntilPromoted()
	h.stopMatchers()
	h.stopLedgers(0, 1, 2, 3, 4, 5)
	h.disks[3].UnreadablePrefix = "placement-1/000000000001.log"
	h.restartLedgers(3)
	require.Zero(t, h.nodes[3].replicas.groups[0].history.LastBatch())
	require.False(t, IsJoining(h.nodes[3].replicas.groups[0].directory))
}
