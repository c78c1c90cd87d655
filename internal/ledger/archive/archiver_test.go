package archive

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const testSegmentBatches = 8

var testShards = []int{0, 1}

// harness is a history with its Archiver, in virtual time.
type harness struct {
	node.Core
	*ledgertest.Generator
	t           *testing.T
	cluster     *nodetest.Cluster
	environment *nodetest.Environment
	stores      [2]*memorystore.Store
	policy      Policy
	disk        *memoryfs.Disk
	history     *history.Store
	archiver    *Archiver
}

func newHarness(t *testing.T, retainedBatches uint64) *harness {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = testSegmentBatches / 2
	h := &harness{Generator: ledgertest.NewGenerator(t, genesis, 1), t: t, cluster: nodetest.NewCluster(t), stores: [2]*memorystore.Store{{}, {}}, disk: memoryfs.New()}
	h.policy = Policy{Stores: []objectstore.Store{h.stores[0], h.stores[1]}, RetainedBatches: retainedBatches, LogSegmentBytes: 8 << 10, IsSequential: true}
	h.restart()
	return h
}

func (*harness) Start() {}

func (h *harness) restart() {
	h.cluster.StartNode(node.Ledger(0), func(environment *nodetest.Environment) node.Core {
		reader := NewReader(h.Network, h.policy.NewStoreGroup(environment))
		opened, err := history.Open(h.disk.Root(), history.Options{FillRandom: environment.FillRandom, Archive: reader, SegmentBytes: h.policy.LogSegmentBytes})
		require.NoError(h.t, err)
		h.environment, h.history, h.archiver = environment, opened, New(Config{
			Policy: h.policy, Environment: environment, Network: h.Network, Key: protocoltest.DeriveKey("ledger", 0), History: opened, FileQueue: environment,
		})
		return h
	})
}

func appendEntry(t *testing.T, store *history.Store, entry *ledgerrpc.Entry) {
	entry = entry.SelectShards(testShards)
	store.Append(entry)
	require.NoError(t, store.Sync())
	store.IndexEntry(history.CollectIndexInput(entry))
	require.NoError(t, store.WriteIndexes())
}

func (h *harness) settleBatches(count int) {
	for range count {
		entry := h.GenerateBatch()
		appendEntry(h.t, h.history, entry)
		h.archiver.Advance(Progress{Shards: testShards, SettledBatch: entry.Batch(), SnapshotBatch: entry.Batch()})
		h.cluster.RunFor(200 * time.Millisecond)
	}
}

func (h *harness) requireEveryBatch() {
	for _, expected := range h.Entries[:h.history.LastBatch()] {
		actual, err := h.history.ReadShards(expected.Batch(), testShards)
		require.NoError(h.t, err)
		require.Equal(h.t, expected.SelectShards(testShards), actual)
	}
}

func TestDiskLevelsOffAtTheRetention(t *testing.T) {
	h := newHarness(t, 40)
	h.settleBatches(100)
	initialBytes := h.disk.UsedBytes()
	for range 6 {
		h.settleBatches(100)
		require.Less(t, h.disk.UsedBytes(), 2*initialBytes)
		require.InDelta(t, 40+testSegmentBatches/2, h.history.LastBatch()+1-h.history.FirstBatch(), testSegmentBatches/2)
		h.restart()
	}
	h.requireEveryBatch()
	_, err := history.Open(h.disk.Root(), history.Options{})
	require.ErrorContains(t, err, "archive.stores must name")
}

func TestPruningIsOptInAndKeepsWhatARestartReplays(t *testing.T) {
	h := newHarness(t, 0)
	h.settleBatches(52)
	require.EqualValues(t, 48, h.archiver.Status().ArchivedBatch)
	require.EqualValues(t, 1, h.history.FirstBatch())
	h.policy.RetainedBatches = 1
	h.restart()
	for range 3 {
		h.archiver.Advance(Progress{Shards: testShards, SettledBatch: 50, SnapshotBatch: 20})
		h.cluster.RunFor(time.Second)
	}
	require.EqualValues(t, 17, h.history.FirstBatch())
}

func TestFaultyStoreDelaysOnlyPruning(t *testing.T) {
	for fault := memorystore.NoFault + 1; fault < memorystore.FaultCount; fault++ {
		h := newHarness(t, 1)
		h.stores[0].SetFault(fault)
		h.settleBatches(30)
		require.EqualValues(t, 1, h.history.FirstBatch(), "fault %d", fault)
		require.NotEmpty(t, h.archiver.Status().Error)
		archivedBatch, _ := readProgress(h.stores[1], 1)
		require.EqualValues(t, 24, archivedBatch)

		h.stores[0].SetFault(memorystore.NoFault)
		h.settleBatches(8)
		require.EqualValues(t, 33, h.history.FirstBatch())
		require.Empty(t, h.archiver.Status().Error)
		h.stores[1].SetFault(memorystore.Unreachable)
		h.requireEveryBatch()
	}
}

func TestOneStoreUnderTwoNamesPreventsPruning(t *testing.T) {
	h := newHarness(t, 1)
	h.policy.Stores[1] = h.stores[0]
	h.restart()
	h.settleBatches(30)
	require.EqualValues(t, 1, h.history.FirstBatch())
	require.Contains(t, h.archiver.Status().Error, "not an independent store")
}

func TestObjectsDamagedAfterTheirUploadAreReplacedBeforePruning(t *testing.T) {
	h := newHarness(t, 40)
	h.settleBatches(40)
	// The checksums and certificates of this segment are valid, but its slices are another shard's.
	forged, err := buildSegment(findSegment(h.Network, 0, 17), func(batch uint64) (*ledgerrpc.Entry, error) {
		entry := h.Entries[batch-1].SelectShards([]int{1})
		entry.Slices[0].Shard = 0
		return entry, nil
	})
	require.NoError(t, err)
	misplaced, _ := h.stores[0].Get(findSegment(h.Network, 0, 1).formatName())
	for _, store := range h.stores {
		store.Corrupt(findSegment(h.Network, 1, 1).formatName(), 500)
		store.Remove(findSegment(h.Network, 0, 9).formatName())
		require.NoError(t, store.Put(findSegment(h.Network, 0, 17).formatName(), forged))
		require.NoError(t, store.Put(findSegment(h.Network, 0, 25).formatName(), misplaced))
		store.SetFault(memorystore.Full)
	}
	h.settleBatches(40)
	require.EqualValues(t, 1, h.history.FirstBatch())
	require.Positive(t, h.environment.Counters["archive_unusable_copies"])
	h.stores[0].SetFault(memorystore.NoFault)
	h.stores[1].SetFault(memorystore.NoFault)
	h.settleBatches(5)
	require.EqualValues(t, 41, h.history.FirstBatch())
	for _, store := range h.stores {
		h.policy.Stores = []objectstore.Store{store}
		h.restart()
		h.requireEveryBatch()
	}
}

// These are the procedures of docs/archive.md, "Repairing or replacing a store".
func TestStoreIsRefilledFromTheOtherAfterPruning(t *testing.T) {
	h := newHarness(t, 1)
	h.settleBatches(40)
	h.stores[0].Corrupt(findSegment(h.Network, 0, 9).formatName(), 500)
	h.requireEveryBatch()
	require.EqualValues(t, 1, h.environment.Counters["archive_unusable_copies"])
	h.stores[0].Remove(formatProgressName(0))
	h.settleBatches(10)

	h.policy.Stores[1] = &memorystore.Store{}
	h.restart()
	h.settleBatches(10)
	h.stores[0].SetFault(memorystore.Unreachable)
	h.requireEveryBatch()
}

func TestWipedNodeDoesNotBackfillWhatIsPrunable(t *testing.T) {
	h := newHarness(t, 20)
	h.settleBatches(100)
	h.disk = memoryfs.New()
	h.restart()
	require.NoError(t, h.history.StartVolume(101))
	require.NoError(t, h.history.Backfill(h.Entries[:3]))
	h.settleBatches(3)
	require.Equal(t, []history.Gap{{FirstBatch: 81, Count: 20}}, h.history.ListGaps())
	require.NoError(t, h.history.Backfill(h.Entries[3:10]), "a fetch that began before the pruning")
	require.NoError(t, h.history.Backfill(h.Entries[80:100]))
	h.restart()
	require.Empty(t, h.history.ListGaps())
	h.requireEveryBatch()
}

func TestPowerLossDuringPruningLosesNoBatch(t *testing.T) {
	h, random := newHarness(t, 3), rand.New(rand.NewPCG(1, 1))
	h.settleBatches(258)
	var crashedDisks []*memoryfs.Disk
	h.disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation != memoryfs.Write && h.archiver.pruner.isDeleting {
			crashedDisks = append(crashedDisks, h.disk.Clone().Crash(random))
		}
		return nil
	})
	h.settleBatches(10)
	require.NotEmpty(t, crashedDisks)
	for _, h.disk = range crashedDisks {
		h.restart()
		require.Greater(t, h.history.LastBatch(), uint64(258))
		h.requireEveryBatch()
	}
}

func scanAllPages(t *testing.T, store *history.Store, query ledgerrpc.Query) (entries []ledgerrpc.Entry) {
	for query.BatchCount() > 0 {
		reply, err := store.ScanHistory(&query)
		require.NoError(t, err)
		require.Positive(t, reply.ScannedCount)
		if entries = append(entries, reply.Entries...); query.NewestFirst {
			query.Batch -= reply.ScannedCount
		} else {
			query.FirstBatch += reply.ScannedCount
		}
	}
	return entries
}

func TestPruningChangesNoQueryResult(t *testing.T) {
	t.Parallel()
	const batchCount = summarySegmentCount*testSegmentBatches + 60
	h, random := newHarness(t, 30), rand.New(rand.NewPCG(3, 3))
	h.settleBatches(batchCount)
	summary, err := readSummary(h.Network, h.stores[0], findSegment(h.Network, 0, 1))
	require.NoError(t, err)
	require.NotNil(t, summary)
	unpruned, err := history.Open(memoryfs.New().Root(), history.Options{FillRandom: h.environment.FillRandom})
	require.NoError(t, err)
	for _, entry := range h.Entries {
		appendEntry(t, unpruned, entry)
	}
	kinds := []ledgerrpc.QueryKind{ledgerrpc.QueryHistory, ledgerrpc.QueryOrderEnd, ledgerrpc.QueryOrderEvents}
	for trial := range 30 {
		query := ledgerrpc.Query{
			Kind: kinds[trial%3], ExtraShards: []int{1}[:random.IntN(2)], Traders: []protocol.TraderID{protocol.TraderID(random.IntN(protocoltest.TraderCount + 1))},
			FirstOrderID: random.Uint64N(9), FirstBatch: 1 + random.Uint64N(400), Batch: batchCount - random.Uint64N(50), NewestFirst: trial%2 == 0, AllInstruments: trial%9 == 0,
		}
		require.Equal(t, scanAllPages(t, unpruned, query), scanAllPages(t, h.history, query), "%+v", query)
	}

	h.restart()
	requestCount := 0
	h.stores[0].OnRead = func(string) error {
		requestCount++
		return nil
	}
	scanAllPages(t, h.history, ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, Traders: []protocol.TraderID{9999}, FirstBatch: 1, Batch: batchCount - 60})
	require.Equal(t, 1, requestCount, "the summary rules out every segment")
}

func TestPageVerifiesEachCertificateOnceForAllShards(t *testing.T) {
	h := newHarness(t, 30)
	h.settleBatches(8 * testSegmentBatches)
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, ExtraShards: []int{1}, AllTraders: true, AllInstruments: true, FirstBatch: 1, Batch: testSegmentBatches}
	require.True(t, h.history.IsPruned(query.Batch))
	scanAllPages(t, h.history, query) // This fills the caches, so that verification remains as the cost.
	reply, err := h.history.ScanHistory(&query)
	require.NoError(t, err)
	require.EqualValues(t, testSegmentBatches, reply.ScannedCount)
	require.InEpsilon(t, testSegmentBatches*verificationCost, reply.Cost, 0.25)
}

// alterHeader rewrites the header of a segment, and keeps its checksum valid.
func (h *harness) alterHeader(store *memorystore.Store, id segmentID, alter func(content []byte, header *segmentHeader) []byte) {
	stored, err := store.Get(id.formatName())
	require.NoError(h.t, err)
	header, err := decodeHeader(h.Network, id, stored)
	require.NoError(h.t, err)
	rest := stored[sealBytes:]
	content, _ := objectstore.ReadFrame(&rest, nil)
	require.NoError(h.t, store.Put(id.formatName(), append(objectstore.AppendFrame(slices.Clone(stored[:sealBytes]), alter(content, header)), rest...)))
}

func TestAlteredStoreHidesNoRow(t *testing.T) {
	const batchCount = summarySegmentCount*testSegmentBatches + 20
	h, emptyIndex := newHarness(t, 1), history.NewIndexBuilder().Build()
	h.settleBatches(batchCount)
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, Traders: []protocol.TraderID{4}, FirstBatch: 1, Batch: batchCount}
	expected := scanAllPages(t, h.history, query)
	require.Less(t, expected[10].Batch(), uint64(8*testSegmentBatches))
	alterStore := func(store *memorystore.Store) {
		for offset := range 4 {
			id := findSegment(h.Network, 0, 1).getSummarySegment(2 * offset)
			h.alterHeader(store, id, func(content []byte, header *segmentHeader) []byte {
				return append(content[:len(content)-len(header.index)], emptyIndex...)
			})
			h.alterHeader(store, id.getSummarySegment(2*offset+1), func(content []byte, header *segmentHeader) []byte {
				keys := header.blocks[0].partitions[0].keyRange
				return bytes.Replace(content, binary.AppendUvarint(nil, keys.lastKey), binary.AppendUvarint(nil, keys.firstKey), 1)
			})
		}
		name := findSegment(h.Network, 0, 1).formatSummaryName()
		summary, _ := store.Get(name)
		require.NoError(t, store.Put(name, append(objectstore.AppendFrame(nil, emptyIndex), summary[len(summary)-sealBytes:]...)))
	}
	for _, store := range h.stores {
		alterStore(store)
		h.restart()
		require.Equal(t, expected, scanAllPages(t, h.history, query))
		require.Equal(t, store == h.stores[0], h.environment.Counters["archive_unusable_copies"] > 0, "a copy that another store replaces is reported")
	}
}

// This is the procedure of docs/archive.md after a ledger node's key was replaced.
func TestRepairSealsPrunedSegmentsAgain(t *testing.T) {
	h, id := newHarness(t, 1), segmentID{0, 1, testSegmentBatches}
	h.settleBatches(30)
	for _, store := range h.stores {
		store.Corrupt(id.formatName(), sealBytes-1)
		store.Remove(formatProgressName(0))
	}
	lastBatch, err := findArchivedBatch(h.Network, h.stores[0], 0)
	require.NoError(t, err)
	require.EqualValues(t, 24, lastBatch, "a missing progress object hides no segment")
	h.settleBatches(10)
	for _, store := range h.stores {
		content, _ := store.Get(id.formatName())
		require.True(t, hasValidSeal(h.Network, id, content))
	}
	require.Zero(t, h.environment.Counters["archive_unusable_copies"])
	h.requireEveryBatch()
}

func TestQueriesPassAStoreThatHangs(t *testing.T) {
	h := newHarness(t, 1)
	h.settleBatches(100)
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, ExtraShards: []int{1}, Traders: []protocol.TraderID{4}, FirstBatch: 1, Batch: 100}
	expected := scanAllPages(t, h.history, query)
	h.policy.IsSequential = false
	h.restart()
	h.stores[0].OnRead = func(string) error {
		<-t.Context().Done()
		return syscall.ETIMEDOUT
	}
	require.Equal(t, expected, scanAllPages(t, h.history, query))
}

// A node prunes its histories concurrently. With a shared probe, one's writes can make a store pass the other's check as two.
func TestEachHistoryOfANodeHasItsOwnProbe(t *testing.T) {
	h := newHarness(t, 100)
	h.settleBatches(20)
	for _, shard := range testShards {
		require.NoError(t, h.archiver.pruner.readBack([]int{shard}, 1))
	}
	probes, err := h.stores[0].List("probes")
	require.NoError(t, err)
	require.Len(t, probes, len(testShards))
}

func TestReplacedStoreGetsTheAmendmentsWithoutARestart(t *testing.T) {
	h := newHarness(t, 0)
	protocoltest.Amend(h.Network, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	name := formatAmendmentName(h.Network, &h.Network.LiveAmendments()[0])
	h.settleBatches(20)
	require.Contains(t, h.stores[0].ListAll(), name)
	for _, stored := range h.stores[0].ListAll() {
		h.stores[0].Remove(stored)
	}
	h.settleBatches(20)
	require.Contains(t, h.stores[0].ListAll(), name)
}
