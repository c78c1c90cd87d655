package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"kiwara.example/kiwara/internal/platform/idtable"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// An index file has fixed-width, big-endian rows, so it is searched without decoding:
//
//	version u8
//	256 x (segment u64, offset u64)
//	(trader u32, batchSet, lowest order ID u64, highest order ID u64) in trader order
//
// A trader's first row is traderRow.all. An empty range follows if it has parts, and then its
// ranges if it has several. Version 2 has one row per trader, whose IDs omit the openings.
// Version 1 lacks the order IDs.
const (
	blockVersion     = 3
	blockBatches     = 256
	positionBytes    = 16
	traderRowsOffset = 1 + blockBatches*positionBytes
	orderIDsOffset   = 4 + len(batchSet{})
)

// traderRowBytes is indexed by version.
var traderRowBytes = [...]int{1: orderIDsOffset, 2: orderIDsOffset + 16, blockVersion: orderIDsOffset + 16}

// batchSet is a bitmap of offsets in one block.
type batchSet [(blockBatches + 7) / 8]byte

func (s *batchSet) add(offset int) { s[offset/8] |= 1 << (offset % 8) }

func (s *batchSet) contains(offset int) bool { return s[offset/8]&(1<<(offset%8)) != 0 }

func (s *batchSet) addAll(other batchSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

// indexBlock indexes blockBatches consecutive batches.
type indexBlock interface {
	getPosition(offset int) storage.Position
	getRow(trader protocol.TraderID) traderRow
	indexesOpenings() bool
}

// openBlock is an indexBlock that is not yet in a file.
type openBlock struct {
	positions   [blockBatches]storage.Position
	traders     idtable.Table[protocol.TraderID, rowBuilder]
	traderCount int
}

func newOpenBlock() *openBlock { return &openBlock{} }

func (b *openBlock) getPosition(offset int) storage.Position { return b.positions[offset] }

func (b *openBlock) indexesOpenings() bool { return true }

func (b *openBlock) getRow(trader protocol.TraderID) (row traderRow) {
	if builder := b.traders.Get(trader); builder != nil {
		row = builder.traderRow
	}
	if len(row.ranges) == 1 {
		row.ranges = nil
	}
	return row
}

// addTraders takes a group of sections through each step together, so that their cache misses overlap.
func (b *openBlock) addTraders(input *IndexInput, offset int) {
	const groupLength = 32
	defer input.release()
	var rows [groupLength]*rowBuilder
	for start := 0; start < len(input.sections); start += groupLength {
		group := input.sections[start:min(start+groupLength, len(input.sections))]
		for i := range group {
			rows[i] = b.getRowBuilder(group[i].trader)
			memory.PrefetchValue(rows[i])
		}
		for _, row := range rows[:len(group)] {
			if row.lastIndex < len(row.ranges) {
				memory.PrefetchValue(&row.ranges[row.lastIndex])
			}
		}
		for i, row := range rows[:len(group)] {
			row.all.batches.add(offset)
			row.hasParts = row.hasParts || group[i].isPart
			for _, clientOrderID := range input.getOrderIDs(start + i) {
				row.addOrderEvent(clientOrderID, offset)
			}
		}
	}
}

func (b *openBlock) getRowBuilder(trader protocol.TraderID) *rowBuilder {
	row := b.traders.Get(trader)
	if row == nil {
		row = &rowBuilder{traderRow: traderRow{all: emptyOrderRange}, rangeBits: minOrderRangeBits}
		b.traders.Set(trader, row)
		b.traderCount++
	}
	return row
}

func (r *orderRange) appendRow(buffer []byte, trader protocol.TraderID) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(trader)), r.batches[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, r.minID), r.maxID)
}

func (b *openBlock) encode() storedBlock {
	buffer := append(make([]byte, 0, traderRowsOffset+b.traderCount*traderRowBytes[blockVersion]), blockVersion)
	for _, position := range b.positions {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, position.Segment), uint64(position.Offset))
	}
	for trader := range b.traders.All() {
		row := b.getRow(trader)
		if buffer = row.all.appendRow(buffer, trader); row.hasParts {
			buffer = emptyOrderRange.appendRow(buffer, trader)
		}
		for i := range row.ranges {
			buffer = row.ranges[i].appendRow(buffer, trader)
		}
	}
	return buffer
}

// storedBlock is the content of an index file.
type storedBlock []byte

func readStoredBlock(directory storage.FS, name string) (storedBlock, error) {
	content, err := storage.ReadFile(directory, name)
	if err == nil {
		if _, err = DecodeIndex(content); err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}
	return content, err
}

func (b storedBlock) getPosition(offset int) storage.Position {
	row := b[1+offset*positionBytes:]
	return storage.Position{Segment: binary.BigEndian.Uint64(row), Offset: int64(binary.BigEndian.Uint64(row[8:]))}
}

func (b storedBlock) indexesOpenings() bool { return b[0] == blockVersion }

func (b storedBlock) getRow(trader protocol.TraderID) (row traderRow) {
	rows, rowBytes := b[traderRowsOffset:], traderRowBytes[b[0]]
	getTrader := func(index int) protocol.TraderID {
		return protocol.TraderID(binary.BigEndian.Uint32(rows[index*rowBytes:]))
	}
	first := sort.Search(len(rows)/rowBytes, func(index int) bool { return getTrader(index) >= trader })
	for index := first; index < len(rows)/rowBytes && getTrader(index) == trader; index++ {
		switch decoded := decodeOrderRange(rows[index*rowBytes:][:rowBytes]); {
		case index == first:
			row.all = decoded
		case decoded == emptyOrderRange:
			row.hasParts = true
		default:
			row.ranges = append(row.ranges, decoded)
		}
	}
	return row
}

func decodeOrderRange(row []byte) orderRange {
	decoded := orderRange{batches: batchSet(row[4:]), maxID: math.MaxUint64}
	if ids := row[orderIDsOffset:]; len(ids) > 0 {
		decoded.minID, decoded.maxID = binary.BigEndian.Uint64(ids), binary.BigEndian.Uint64(ids[8:])
	}
	return decoded
}
