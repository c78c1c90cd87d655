package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const oldHostCount = 4

func isNewHost(id node.ID) bool { return id.Role == node.RoleLedger && id.Index >= oldHostCount }

func (h *harness) moveEveryShard() {
	h.changePlacement(3, slices.Repeat([][]int{{4, 5, 6}}, 4)...)
}

func (h *harness) countOldReplicas() (count int) {
	for _, ledger := range h.nodes[:oldHostCount] {
		count += len(ledger.collectDetails().Shards)
	}
	return count
}

func TestOldHostsKeepShardsUntilEveryNewOneHasVerifiedTheirBatches(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, _ := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.From != node.Ledger(6) || packet.Kind != ledgerrpc.KindFetch || fetch.Batch != 10
	}
	h.moveEveryShard()
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.Equal(t, 12, h.countOldReplicas())

	// After a restart, a stored record counts only once it has been read back.
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != ledgerrpc.KindInventory }
	h.RunFor(recoveryTimeout)
	h.waitUntilCurrent(6)
	h.restartLedgers(6)
	h.Intercept = nil
	h.RunFor(maxBackgroundDelay / 2)
	require.Equal(t, 12, h.countOldReplicas())
	h.RunFor(recoveryTimeout)
	require.Zero(t, h.countOldReplicas())
	h.settleUntilMoved(3)
}

// The old hosts may have settled batches that such a voter has lost, or that other voters have settled.
func TestOldHostsKeepShardsWhileAVoterIsNoWitnessOfTheLatestVoters(t *testing.T) {
	isNoInventory := func(packet *nodetest.Packet) bool {
		return packet.Kind != ledgerrpc.KindInventory || isNewHost(packet.To)
	}
	for name, weakenVoters := range map[string]func(*harness){
		"two voters are wiped": func(h *harness) {
			h.stopMatchers()
			h.startLedger(5, memoryfs.New())
			h.startLedger(6, memoryfs.New())
			h.RunFor(promptTimeout)
			h.Intercept = nil
		},
		"a voter has missed the next promotion": func(h *harness) {
			h.RunFor(promptTimeout)
			lastBatch := uint64(len(h.Entries))
			isNoLaterEntry := func(packet *nodetest.Packet) bool {
				return packet.To != node.Ledger(6) || !isEntryAbove(packet, lastBatch)
			}
			h.Intercept = func(packet *nodetest.Packet) bool { return isNoInventory(packet) && isNoLaterEntry(packet) }
			h.changePlacement(0, slices.Repeat([][]int{{6, 5, 4}}, 4)...)
			h.settleUntilPromoted()
			h.Intercept = isNoLaterEntry
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t)
			h.settleBatches(10, promptTimeout)
			h.Intercept = isNoInventory
			h.moveEveryShard()
			h.settleUntilPromoted()
			h.settleBatches(3, promptTimeout)
			weakenVoters(h)
			h.RunFor(recoveryTimeout)
			require.Equal(t, 12, h.countOldReplicas())
		})
	}
}

func TestPendingRevocationDoesNotPostponeARelease(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	h.moveEveryShard()
	protocoltest.Amend(h.Network, 1_000_000, h.Network.NewPlacementChange(nil, nil, []int{0}))
	h.settleUntilMoved(3)
	require.Zero(t, h.countOldReplicas())
}

func TestShardsAreReleasedAlthoughTheNewHostsAreAlwaysBehind(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if isNewHost(packet.To) != isNewHost(packet.From) {
			packet.Delay = batchInterval * 5 / 4
		}
		return true
	}
	h.moveEveryShard()
	for range 30 {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(batchInterval)
	}
	require.Zero(t, h.countOldReplicas())
	require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
}

func TestStaleNewHostsDoNotConfirmEachOther(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	h.moveEveryShard()
	h.settleBatches(1, batchInterval)
	h.RunFor(recoveryTimeout)
	require.True(t, h.nodes[4].Status().Ready)

	h.Intercept = func(packet *nodetest.Packet) bool { return isNewHost(packet.To) == isNewHost(packet.From) }
	h.settleBatches(40, batchInterval)
	for _, isRestarted := range []bool{false, true} {
		for index := oldHostCount; index < len(h.nodes) && isRestarted; index++ {
			h.startLedger(index, h.disks[index])
		}
		h.RunFor(recoveryTimeout)
		for _, ledger := range h.nodes[oldHostCount:] {
			require.False(t, ledger.Status().Ready)
			require.NotZero(t, ledger.collectDetails().MissingCount)
		}
	}
}

// newHandedOverHarness returns a harness in which node 0 has handed shard 0 over to node 4 after batchCount batches.
func newHandedOverHarness(t *testing.T, batchCount int) *harness {
	h := newHarness(t)
	h.settleBatches(batchCount, promptTimeout)
	h.changePlacement(1, []int{4, 1, 2}, []int{1, 2, 3}, []int{2, 3, 0}, []int{3, 0, 1})
	h.settleUntilMoved(3)
	return h
}

func TestNodeWithoutSnapshotsDoesNotHostAHandedOverShardAgain(t *testing.T) {
	h := newHandedOverHarness(t, recovery.StartReplayBatches+10)
	h.StopNode(node.Ledger(4))
	removeSnapshots(t, h.disks[0])
	h.startLedger(0, h.disks[0])
	require.Equal(t, []int{2, 3}, h.nodes[0].collectDetails().Shards)
	h.waitUntilCurrent(0)
}

func TestHistoryOfAHandedOverShardIsAnErrorOrComplete(t *testing.T) {
	h := newHandedOverHarness(t, 10)
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, Instruments: []protocol.InstrumentID{0}, FirstBatch: 1, Batch: uint64(len(h.Entries))}
	reply, err := h.nodes[0].replicas.groups[0].history.ScanHistory(&query)
	require.Error(t, err)
	require.Equal(t, ledgerrpc.StatusUnavailable, reply.Status)

	var served *ledgerrpc.Entry
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Ledger(0) && packet.Kind == ledgerrpc.KindEntry {
			served, _ = ledgerrpc.DecodeEntry(packet.Payload)
		}
		return true
	}
	h.SendMessage(node.Ledger(4), node.Ledger(0), ledgerrpc.Fetch{Batch: 5, Shards: []int{0}}.Message())
	h.RunFor(promptTimeout)
	require.Equal(t, h.Entries[4].SelectShards([]int{0}), served, "a sibling can still fetch the stored slices")
}

// Release 0.4.0 could store the slices of a handed-over shard again, after records without them.
func TestShardWithAHoleInItsHistoryIsDropped(t *testing.T) {
	h := newHandedOverHarness(t, 10)
	h.StopNode(node.Ledger(0))
	h.StopNode(node.Ledger(4))
	h.settleBatches(10, promptTimeout)
	store, err := history.Open(h.disks[0].Root(), history.Options{FillRandom: h.GetEnvironment(node.Ledger(1)).FillRandom})
	require.NoError(t, err)
	for _, entry := range h.Entries[store.LastBatch():] {
		store.Append(entry.SelectShards([]int{0, 2, 3}))
	}
	require.NoError(t, store.Sync())
	removeSnapshots(t, h.disks[0])
	h.writeSnapshot(h.disks[0], []int{0, 2, 3})
	h.startLedger(0, h.disks[0])
	require.Equal(t, []int{0, 2, 3}, h.nodes[0].collectDetails().Shards)
	h.RunFor(recoveryTimeout)
	require.Equal(t, []int{2, 3}, h.nodes[0].collectDetails().Shards)
	h.waitUntilCurrent(0)
}

// writeSnapshot stores the state of shards after the last batch.
func (h *harness) writeSnapshot(disk *memoryfs.Disk, shards []int) {
	latest := state.New(state.Config{Genesis: h.Genesis, Shards: shards})
	for _, entry := range h.Entries {
		require.NoError(h.t, latest.Apply(entry))
	}
	require.NoError(h.t, snapshot.Files{Directory: disk.Root(), Network: h.Network}.Write(latest.TakeSnapshot(nil)))
}
