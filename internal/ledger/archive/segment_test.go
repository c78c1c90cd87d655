package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newSealer(network *protocol.Network, index int) *Config {
	return &Config{Network: network, Index: index, Key: protocoltest.DeriveKey("ledger", index)}
}

func TestStoredSegmentStaysReadable(t *testing.T) {
	config, id := newSealer(protocoltest.NewFixtureNetwork(), 0), segmentID{firstBatch: 1, batchCount: 12}
	content := fixture.ReadBytes(t, "segment", func() []byte {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = protocol.Rules1
		generator := ledgertest.NewGenerator(t, genesis, 1)
		content, err := buildSegment(id, func(uint64) (*ledgerrpc.Entry, error) {
			entry := generator.GenerateBatch()
			return ledgertest.CertifyResult(config.Network, entry.Certificate.Header, ledgertest.ListSlices(entry)), nil
		})
		require.NoError(t, err)
		return config.writeSeal(id, content)
	})
	require.NoError(t, verifySegment(config.Network, id, content))
	require.True(t, hasValidSeal(config.Network, id, content))
	content[sealBytes-1] ^= 1
	require.NoError(t, verifySegment(config.Network, id, content), "the certificates suffice")
}

func TestCorruptSegmentNeverGivesAWrongEntry(t *testing.T) {
	h := newHarness(t, 0)
	h.settleBatches(10)
	id := findSegment(h.Network, 0, 1)
	content, err := h.stores[0].Get(id.formatName())
	require.NoError(t, err)
	for offset := 0; offset < len(content); offset += 1 + offset/500 {
		store := &memorystore.Store{}
		require.NoError(t, store.Put(id.formatName(), content))
		store.Corrupt(id.formatName(), offset)
		if entry, err := NewReader(h.Network, &objectstore.Group{Stores: []objectstore.Store{store}}).ReadEntry(5, []int{0}); err == nil {
			require.Equal(t, h.Entries[4].SelectShards([]int{0}), entry)
		}
		corrupt, _ := store.Get(id.formatName())
		require.Equal(t, offset < sealBytes, verifySegment(h.Network, id, corrupt) == nil, "offset %d", offset)
		require.Error(t, verifySegment(h.Network, id, content[:offset]))
	}
}

// Segments of 32 batches compress less than whole ones.
func TestPeakResultsTakeAtMost15BytesPerOperation(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("-short excludes the clearing of two million operations")
	}
	load, err := workload.Read("../../../workloads/peak.json")
	require.NoError(t, err)
	load.Phases = load.Phases[len(load.Phases)-1:]
	run, id := ledgertest.NewWorkloadRun(t, load), segmentID{firstBatch: 9, batchCount: 32}
	entries, operationCount, byteCount := map[uint64]*ledgerrpc.Entry{}, 0, 0
	for result := range run.ClearBatches() {
		if batch := result.Header.Batch; batch > id.getLastBatch() {
			break
		} else if batch >= id.firstBatch {
			entries[batch], operationCount = ledgertest.CertifyResult(run.Network, result.Header, result.Slices), operationCount+result.OperationCount
		}
	}
	for id.shard = range run.Network.Parameters.ShardCount {
		content, err := buildSegment(id, func(batch uint64) (*ledgerrpc.Entry, error) { return entries[batch], nil })
		require.NoError(t, err)
		require.NoError(t, verifySegment(run.Network, id, content))
		byteCount += len(content)
	}
	require.LessOrEqual(t, float64(byteCount)/float64(operationCount), 15.0)
}

func TestSealIsValidOnlyFromACurrentLedgerNode(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	id, addedIndex := findSegment(network, 0, 1), len(network.Ledgers)
	added := protocol.Member{Name: "new", Address: "127.0.0.1:1", Key: protocoltest.DeriveKey("ledger", addedIndex).PublicKey()}
	hosts := slices.Repeat([][]int{{1, 2, addedIndex}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, 90, network.NewPlacementChange(hosts, []protocol.Member{added}, nil))
	protocoltest.Amend(network, 95, network.NewPlacementChange(hosts, nil, []int{0}))
	for index, expected := range map[int]bool{0: false, 1: true, addedIndex: true, addedIndex + 1: false} {
		content := newSealer(network, index).writeSeal(id, objectstore.AppendFrame(make([]byte, sealBytes), []byte("header")))
		require.Equal(t, expected, hasValidSeal(network, id, content), "ledger:%d", index)
	}
}

// Results of 20,000 operations per batch give blocks of several partitions.
func TestPartialReadsEqualWholeOnesAndRequireASeal(t *testing.T) {
	t.Parallel()
	run := ledgertest.NewWorkloadRun(t, workload.New("partitions", workload.Phase{DurationSeconds: 5, Rate: 100_000}))
	id, entries := findSegment(run.Network, 1, 1), []*ledgerrpc.Entry(nil)
	for result := range run.ClearBatches() {
		entries = append(entries, ledgertest.CertifyResult(run.Network, result.Header, result.Slices).SelectShards([]int{id.shard}))
	}
	tradedCount, empty := len(entries), slices.Repeat([][]byte{protocol.AppendSliceHeader(nil)}, run.Network.Parameters.ShardCount)
	for len(entries) < int(id.batchCount) {
		entries = append(entries, ledgertest.CertifyResult(run.Network, protocol.ResultHeader{Batch: uint64(len(entries) + 1)}, empty))
	}
	store := &memorystore.Store{}
	uploadSegment := func(isSealed bool) {
		content, err := buildSegment(id, func(batch uint64) (*ledgerrpc.Entry, error) { return entries[batch-1], nil })
		if require.NoError(t, err); isSealed {
			newSealer(run.Network, 0).writeSeal(id, content)
		}
		require.NoError(t, store.Put(id.formatName(), content))
	}
	newReader := func() *Reader { return NewReader(run.Network, &objectstore.Group{Stores: []objectstore.Store{store}}) }
	readSections := func(reader *Reader, batch uint64, query ledgerrpc.Query) (*ledgerrpc.Entry, error) {
		query.Shard, query.FirstBatch, query.Batch = id.shard, batch, batch
		page, err := reader.ReadPage(&query, 1, id.batchCount)
		if len(page.Entries) == 0 {
			return entries[len(entries)-1], err
		}
		return page.Entries[0], err
	}
	queries := []ledgerrpc.Query{{Traders: []protocol.TraderID{1}}, {AllInstruments: true}, {AllInstruments: true, AllTraders: true}, {Instruments: []protocol.InstrumentID{0, 1}, Traders: []protocol.TraderID{33, 193}}}
	for trader := range protocol.TraderID(200) {
		queries = append(queries, ledgerrpc.Query{Traders: []protocol.TraderID{trader}})
	}
	for _, isSealed := range []bool{true, false} {
		uploadSegment(isSealed)
		reader, hasPartialRead := newReader(), false
		for _, expected := range entries[:tradedCount] {
			for _, query := range queries {
				actual, err := readSections(reader, expected.Batch(), query)
				require.NoError(t, err)
				expectedSections, _ := ledgerrpc.SelectSections(expected.Slices[0].Data, query.SelectsSection)
				actualSections, _ := ledgerrpc.SelectSections(actual.Slices[0].Data, query.SelectsSection)
				require.Equal(t, expectedSections, actualSections)
				hasPartialRead = hasPartialRead || actual.DataBytes() < expected.DataBytes()/2 && len(actualSections) > 1
			}
		}
		require.Equal(t, isSealed, hasPartialRead)
	}

	entries[4].Slices = entries[5].Slices
	uploadSegment(false)
	_, err := readSections(newReader(), 5, queries[0])
	require.ErrorContains(t, err, "slice of shard 1 in batch 5", "a store cannot forge a section")
	uploadSegment(true)
	_, err = newReader().ReadEntry(5, []int{id.shard})
	require.ErrorContains(t, err, "slice of shard 1 in batch 5", "an audit does not trust the seal")
}
