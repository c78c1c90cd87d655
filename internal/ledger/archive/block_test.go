package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/storage"
	"kiwara.example/kiwara/internal/storage/memoryfs"
)

func newExampleBlock() *openBlock {
	block := &openBlock{traders: map[protocol.TraderID]batchSet{}}
	for offset := range blockBatches {
		block.positions[offset] = storage.Position{Segment: uint64(1 + offset/100), Offset: int64(32 + 500*(offset%100))}
		block.addSection(protocol.TraderID(offset%3*7), offset)
	}
	return block
}

func TestStoredBlockEqualsOpenBlock(t *testing.T) {
	block := newExampleBlock()
	stored := block.encode()
	fixture.CheckBytes(t, "index_block", stored)
	for i := range blockBatches {
		require.Equal(t, block.getPosition(i), stored.getPosition(i))
		require.Equal(t, block.getBatches(protocol.TraderID(i)), stored.getBatches(protocol.TraderID(i)))
	}
}

func FuzzReadStoredBlock(f *testing.F) {
	f.Add([]byte(newExampleBlock().encode()), uint32(7))
	f.Fuzz(func(t *testing.T, content []byte, trader uint32) {
		directory := memoryfs.New().Root()
		require.NoError(t, storage.WriteFile(directory, "block", content))
		if block, err := readStoredBlock(directory, "block"); err == nil {
			require.NotPanics(t, func() {
				block.getPosition(blockBatches - 1)
				block.getBatches(protocol.TraderID(trader))
			})
		}
	})
}
