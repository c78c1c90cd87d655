package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newMovingHarness returns a harness that moves every shard from the nodes 0, 1 and 2 to hosts at batch 5, and has settled batch 3.
func newMovingHarness(t *testing.T, hosts ...int) *harness {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.changePlacement(slices.Max(hosts)-2, slices.Repeat([][]int{hosts}, h.Network.Parameters.ShardCount)...)
	return h
}

func isAddedHost(id node.ID) bool { return id.Role == node.RoleLedger && id.Index > 2 }

// isEntryAbove reports whether packet gives an added host the slices of a batch above lastBatch.
func isEntryAbove(packet *nodetest.Packet, lastBatch uint64) bool {
	if packet.Kind != ledgerrpc.KindEntry || !isAddedHost(packet.To) {
		return false
	}
	entry, _ := ledgerrpc.DecodeEntry(packet.Payload)
	return entry.Batch() > lastBatch && len(entry.Slices) > 0
}

func (h *harness) restartLedgers(indexes ...int) {
	for _, index := range indexes {
		h.startLedger(index, h.disks[index])
	}
}

func (h *harness) stopLedgers(indexes ...int) {
	for _, index := range indexes {
		h.StopNode(node.Ledger(index))
	}
}

func (h *harness) publishBatches(count int) {
	for range count {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(batchInterval)
	}
}

func TestLaggingNewHostsDoNotStopSettlement(t *testing.T) {
	h := newMovingHarness(t, 2, 3, 4)
	h.stopLedgers(3, 4)
	h.settleBatches(20, recoveryTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool { return !isEntryAbove(packet, 8) }
	h.restartLedgers(3, 4)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.getAppliedBatch(3) == 8 && h.getAppliedBatch(4) == 8 }))
	h.settleBatches(10, batchInterval)

	h.Intercept = nil
	h.RunFor(recoveryTimeout)
	h.settleUntilMoved(3)
}

func TestNewHostsAloneDoNotHideWhatTheOldOnesSettled(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		t.Run(fmt.Sprint("fenced=", isFenced), func(t *testing.T) {
			h := newMovingHarness(t, 3, 4, 5)
			// The handover cannot end without node 5. The new hosts stop at batch 8, and the reader does not hear them.
			h.stopLedgers(5)
			h.Intercept = func(packet *nodetest.Packet) bool {
				isUnheard := isAddedHost(packet.From) && packet.To.Role == node.RoleGateway
				return !isUnheard && !isEntryAbove(packet, 8) && (isFenced || packet.Kind != ledgerrpc.KindHandover)
			}
			h.publishBatches(5)
			h.RunFor(5 * batchInterval)
			h.stopLedgers(3, 4)
			h.restartLedgers(0, 1, 2)
			h.publishBatches(4)
			h.RunFor(5 * batchInterval)
			settledBatch := h.reader.TakenBatch()

			h.stopLedgers(0, 1, 2)
			h.stopMatchers()
			h.RunFor(batchInterval) // The last announcements must not reach the restarted reader.
			h.Intercept = nil
			h.restartLedgers(3, 4, 5)
			h.launchReader()
			survey := h.startSurvey()
			h.RunFor(recoveryTimeout)
			if survey.IsComplete() {
				require.GreaterOrEqual(t, survey.CertifiedBatch(), settledBatch)
			}
			if h.reader.IsProvenCurrent() {
				require.GreaterOrEqual(t, h.reader.TakenBatch(), settledBatch)
			}
			require.Equal(t, isFenced, h.reader.IsProvenCurrent())
			require.Equal(t, isFenced, survey.IsComplete())
		})
	}
}

func TestRestartAfterATakeoverNeedsOnlyAMajorityOfTheNewHosts(t *testing.T) {
	for _, hosts := range [][]int{{1, 2, 3}, {2, 3, 4}, {3, 4, 5}} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			h := newMovingHarness(t, hosts...)
			h.stopLedgers(0)
			h.settleBatches(10, recoveryTimeout)
			for index := range hosts[0] {
				h.stopLedgers(index)
			}
			// A host that loses its disk takes over again without the removed hosts.
			h.startLedger(hosts[2], memoryfs.New())
			h.settleBatches(10, recoveryTimeout)

			h.stopMatchers()
			h.stopLedgers(hosts...)
			h.restartLedgers(hosts[0], hosts[2])
			require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
		})
	}
}

func TestRevocationOfDeadOldHostsCompletesATakeover(t *testing.T) {
	h := newMovingHarness(t, 2, 3, 4)
	h.settleBatches(1, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	h.stopLedgers(0, 1)
	protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0}))
	h.settleBatches(20, recoveryTimeout)
	h.stopMatchers()
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestSurveyAwaitsRevokedHostsThatStillSettle(t *testing.T) {
	for _, lateHosts := range [][]int{{3, 4}, {2, 4}} {
		t.Run(fmt.Sprint("late=", lateHosts), func(t *testing.T) {
			h := newMovingHarness(t, 2, 3, 4)
			h.stopLedgers(lateHosts...)
			protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0, 1}))
			h.settleBatches(25, recoveryTimeout)
			h.stopLedgers(slices.DeleteFunc([]int{2, 3}, func(host int) bool { return slices.Contains(lateHosts, host) })...)
			h.settleBatches(3, recoveryTimeout)
			settledBatch := h.reader.TakenBatch()

			h.stopMatchers()
			h.stopLedgers(0, 1)
			h.RunFor(batchInterval)
			h.restartLedgers(2, 3, 4)
			survey := h.startSurvey()
			h.RunFor(recoveryTimeout)
			require.False(t, survey.IsComplete())
			h.restartLedgers(0)
			require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
			require.Equal(t, settledBatch, survey.CertifiedBatch())
		})
	}
}
