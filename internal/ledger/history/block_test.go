package history

import (
	"encoding/hex"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

func newExampleBlock() *openBlock {
	block := &openBlock{traders: map[protocol.TraderID]traderRow{}}
	for offset := range blockBatches {
		block.positions[offset] = storage.Position{Segment: uint64(1 + offset/100), Offset: int64(32 + 500*(offset%100))}
		fill := protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: uint64(1000 + offset)}}
		block.addSection(protocol.TraderID(offset%3*7), offset, fill.Append(nil))
	}
	return block
}

func TestStoredBlockEqualsOpenBlock(t *testing.T) {
	block := newExampleBlock()
	stored := block.encode()
	fixture.CheckBytes(t, "index_block", stored)
	for i := range blockBatches {
		require.Equal(t, block.getPosition(i), stored.getPosition(i))
		require.Equal(t, block.getRow(protocol.TraderID(i)), stored.getRow(protocol.TraderID(i)))
	}
}

func TestBlockOfVersion1MayHoldAnyOrder(t *testing.T) {
	text, err := os.ReadFile("testdata/index_block_version_1.hex")
	require.NoError(t, err)
	content, err := hex.DecodeString(strings.ReplaceAll(string(text), "\n", ""))
	require.NoError(t, err)
	directory := memoryfs.New().Root()
	require.NoError(t, storage.WriteFile(directory, "block", content))
	stored, err := readStoredBlock(directory, "block")
	require.NoError(t, err)
	require.Equal(t, traderRow{batches: newExampleBlock().getRow(7).batches, maxOrderID: math.MaxUint64}, stored.getRow(7))
}

func FuzzReadStoredBlock(f *testing.F) {
	f.Add([]byte(newExampleBlock().encode()), uint32(7))
	f.Fuzz(func(t *testing.T, content []byte, trader uint32) {
		directory := memoryfs.New().Root()
		require.NoError(t, storage.WriteFile(directory, "block", content))
		if block, err := readStoredBlock(directory, "block"); err == nil {
			require.NotPanics(t, func() {
				block.getPosition(blockBatches - 1)
				block.getRow(protocol.TraderID(trader))
			})
		}
	})
}
