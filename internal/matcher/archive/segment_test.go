package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestSegmentsRestartAfterEachSnapshot(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 23
	network := protocoltest.NewNetwork(genesis)
	for _, expected := range []Range{{1, 10}, {11, 20}, {21, 23}, {24, 33}, {44, 46}} {
		require.Equal(t, expected, FindSegment(network, expected.FirstBatch))
		require.Equal(t, expected, FindSegment(network, expected.LastBatch))
	}
}

func TestStoredSegmentStaysReadable(t *testing.T) {
	block := consensus.Block{BlockID: consensus.BlockID{View: 9, Height: 7, Digest: [32]byte{3}}, Payload: []byte("payload")}
	chunk, keys := []byte("chunk"), &store.BatchKeys{Batch: 4, Cut: protocol.Hash{2}, Keys: []byte("keys")}
	source := segmentSource{[]*ordering.Block{{Position: ordering.Position{BlockID: block.BlockID}, Payload: block.Payload}}, []batchSource{{}, {
		digests:    []protocol.Hash{{1}},
		readChunks: []func() ([]byte, error){func() ([]byte, error) { return chunk, nil }},
		readKeys:   func() (*store.BatchKeys, error) { return keys, nil },
	}}}
	content := fixture.ReadBytes(t, "inputs", func() []byte {
		content, err := source.buildSegment()
		require.NoError(t, err)
		return content
	})
	inputs, err := decodeInputs(Range{3, 4}, content)
	require.NoError(t, err)
	require.Equal(t, &Inputs{Range{3, 4}, []consensus.Block{block}, map[protocol.Hash][]byte{{1}: chunk}, map[uint64]*store.BatchKeys{4: keys}}, inputs)
	require.NoError(t, source.verifySegment(content))
	chunk[0]++
	require.ErrorContains(t, source.verifySegment(content), "frame 2 differs")
}
