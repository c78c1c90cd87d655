package history

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

func addRecord(block *openBlock, section protocol.Section, record *protocol.Record, offset int) {
	input := NewIndexInput(0)
	section.Encoded = record.Append(nil)
	input.AddRecord(&section, record)
	block.addTraders(input, offset)
}

func newExampleBlock() *openBlock {
	block := newOpenBlock()
	for offset := range blockBatches {
		block.positions[offset] = storage.Position{Segment: uint64(1 + offset/100), Offset: int64(32 + 500*(offset%100))}
		fill := protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: uint64(1000 + offset)}}
		section := protocol.Section{Kind: protocol.SectionTrader, ID: uint32(offset % 3 * 7)}
		if section.ID == 14 {
			section.Kind = protocol.SectionTraderPart
		}
		addRecord(block, section, &fill, offset)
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

func readOldBlock(t *testing.T, version int) storedBlock {
	text, err := os.ReadFile(fmt.Sprintf("testdata/index_block_version_%d.hex", version))
	require.NoError(t, err)
	content, err := hex.DecodeString(strings.ReplaceAll(string(text), "\n", ""))
	require.NoError(t, err)
	directory := memoryfs.New().Root()
	require.NoError(t, storage.WriteFile(directory, "block", content))
	stored, err := readStoredBlock(directory, "block")
	require.NoError(t, err)
	return stored
}

func TestBlocksOfOlderVersionsHaveOneRange(t *testing.T) {
	all := newExampleBlock().getRow(7).all
	require.Equal(t, traderRow{all: orderRange{batches: all.batches, maxID: math.MaxUint64}}, readOldBlock(t, 1).getRow(7))
	require.Equal(t, traderRow{all: all}, readOldBlock(t, 2).getRow(7))
}

func TestRangesFindEveryOrderAndExcludeTheIDsBetweenClients(t *testing.T) {
	for _, clientCount := range []int{1, 2, 100, 10 * maxOrderRanges} {
		random, block, offsets := rand.New(rand.NewPCG(1, 2)), newOpenBlock(), map[uint64]int{}
		nextIDs := make([]uint64, clientCount)
		for event := range 100 * blockBatches {
			id := &nextIDs[random.IntN(clientCount)]
			*id = cmp.Or(*id, random.Uint64()/2) + 1
			record := protocol.Record{Kind: protocol.RecordOrderOpened, Order: protocol.Order{ClientOrderID: *id}}
			addRecord(block, protocol.Section{Kind: protocol.SectionTrader}, &record, event/100)
			offsets[*id] = event / 100
		}
		row := block.encode().getRow(0)
		require.LessOrEqual(t, len(row.ranges), maxOrderRanges)
		for id, offset := range offsets {
			require.True(t, new(row.findOrderBatches(id)).contains(offset))
			if clientCount < maxOrderRanges {
				require.Zero(t, row.findOrderBatches(id+1<<32))
			}
		}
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
				block.getRow(protocol.TraderID(trader))
			})
		}
	})
}
