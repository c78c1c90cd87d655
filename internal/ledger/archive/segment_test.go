package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestStoredSegmentStaysReadable(t *testing.T) {
	config, id := Config{Network: protocoltest.NewFixtureNetwork(), Key: protocoltest.DeriveKey("ledger", 0)}, segmentID{firstBatch: 1, batchCount: 12}
	content := fixture.ReadBytes(t, "segment", func() []byte {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = protocol.Rules1
		generator := ledgertest.NewGenerator(t, genesis, 1)
		content, err := buildSegment(id, func(uint64) (*ledgerrpc.Entry, error) {
			entry := generator.GenerateBatch()
			return ledgertest.CertifyResult(config.Network, entry.Certificate.Header, ledgertest.ListSlices(entry)), nil
		})
		require.NoError(t, err)
		return config.appendSeal(id, content)
	})
	require.NoError(t, verifySegment(config.Network, id, content))
	require.True(t, hasValidSeal(config.Network, id, content))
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
		if entry, err := NewReader(h.Network, []objectstore.Store{store}, nil).ReadEntry(5, []int{0}, &history.ReadCost{}); err == nil {
			require.Equal(t, h.Entries[4].SelectShards([]int{0}), entry)
		}
		corrupt, _ := store.Get(id.formatName())
		require.False(t, hasValidSeal(h.Network, id, corrupt))
		require.Error(t, verifySegment(h.Network, id, content[:min(offset, len(content)-sealBytes-1)]))
	}
}

// Segments of 32 batches compress less than whole ones.
func TestPeakResultsTakeAtMost15BytesPerOperation(t *testing.T) {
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
		byteCount += len(content) + sealBytes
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
		config := Config{Network: network, Index: index, Key: protocoltest.DeriveKey("ledger", index)}
		require.Equal(t, expected, hasValidSeal(network, id, config.appendSeal(id, []byte("content"))), "ledger:%d", index)
	}
}
