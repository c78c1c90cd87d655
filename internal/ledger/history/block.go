package history

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// An index file has fixed-width, big-endian rows, so it is searched without decoding:
//
//	version u8
//	256 x (segment u64, offset u64)
//	(trader u32, batchSet, lowest order ID u64, highest order ID u64) in increasing trader order
//
// Version 1 lacks the order IDs.
const (
	blockVersion     = 2
	blockBatches     = 256
	positionBytes    = 16
	traderRowsOffset = 1 + blockBatches*positionBytes
	orderIDsOffset   = 4 + len(batchSet{})
)

// traderRowBytes is indexed by version.
var traderRowBytes = [...]int{1: orderIDsOffset, blockVersion: orderIDsOffset + 16}

// traderRow describes one trader's sections in a block. The zero value has none.
type traderRow struct {
	batches batchSet
	// These bound the client order IDs of the fills, closures and rejections.
	minOrderID, maxOrderID uint64
}

func (r *traderRow) addOrderEvent(clientOrderID uint64, _ *protocol.Record) {
	r.minOrderID, r.maxOrderID = min(r.minOrderID, clientOrderID), max(r.maxOrderID, clientOrderID)
}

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
}

// openBlock is an indexBlock that is not yet in a file.
type openBlock struct {
	positions [blockBatches]storage.Position
	traders   map[protocol.TraderID]traderRow
}

func (b *openBlock) getPosition(offset int) storage.Position { return b.positions[offset] }

func (b *openBlock) getRow(trader protocol.TraderID) traderRow { return b.traders[trader] }

func (b *openBlock) addTraders(entry *ledgerrpc.Entry, offset int) {
	for _, slice := range entry.Slices {
		for sections := protocol.NewSliceReader(slice.Data); sections.Next(); {
			if sections.Kind.IsTraderHistory() {
				b.addSection(protocol.TraderID(sections.ID), offset, sections.Records)
			}
		}
	}
}

func (b *openBlock) addSection(trader protocol.TraderID, offset int, records []byte) {
	row, found := b.traders[trader]
	if !found {
		row.minOrderID = math.MaxUint64
	}
	row.batches.add(offset)
	visitOrderEvents(records, row.addOrderEvent)
	b.traders[trader] = row
}

func (b *openBlock) encode() storedBlock {
	buffer := append(make([]byte, 0, traderRowsOffset+len(b.traders)*traderRowBytes[blockVersion]), blockVersion)
	for _, position := range b.positions {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, position.Segment), uint64(position.Offset))
	}
	for _, trader := range slices.Sorted(maps.Keys(b.traders)) {
		row := b.traders[trader]
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(trader)), row.batches[:]...)
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, row.minOrderID), row.maxOrderID)
	}
	return buffer
}

// storedBlock is the content of an index file.
type storedBlock []byte

func readStoredBlock(directory storage.FS, name string) (storedBlock, error) {
	content, err := storage.ReadFile(directory, name)
	if err == nil && (len(content) < traderRowsOffset || content[0] < 1 || content[0] > blockVersion) {
		err = fmt.Errorf("%s is not an index block of version 1 to %d", name, blockVersion)
	}
	return content, err
}

func (b storedBlock) getPosition(offset int) storage.Position {
	row := b[1+offset*positionBytes:]
	return storage.Position{Segment: binary.BigEndian.Uint64(row), Offset: int64(binary.BigEndian.Uint64(row[8:]))}
}

func (b storedBlock) getRow(trader protocol.TraderID) traderRow {
	rows, rowBytes := b[traderRowsOffset:], traderRowBytes[b[0]]
	index, found := sort.Find(len(rows)/rowBytes, func(index int) int {
		return int(trader) - int(binary.BigEndian.Uint32(rows[index*rowBytes:]))
	})
	if !found {
		return traderRow{}
	}
	encoded := rows[index*rowBytes:][:rowBytes]
	row := traderRow{batches: batchSet(encoded[4:]), maxOrderID: math.MaxUint64}
	if ids := encoded[orderIDsOffset:]; len(ids) > 0 {
		row.minOrderID, row.maxOrderID = binary.BigEndian.Uint64(ids), binary.BigEndian.Uint64(ids[8:])
	}
	return row
}
