package archive

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/storage"
)

// An index file has fixed-width, big-endian rows, so it is searched without decoding:
//
//	version u8
//	256 x (segment u64, offset u64)
//	(trader u32, batchSet) in increasing trader order
const (
	blockVersion     = 1
	blockBatches     = 256
	positionBytes    = 16
	traderRowsOffset = 1 + blockBatches*positionBytes
	traderRowBytes   = 4 + len(batchSet{})
)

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
	getBatches(trader protocol.TraderID) batchSet
}

// openBlock is an indexBlock that is not yet in a file.
type openBlock struct {
	positions [blockBatches]storage.Position
	traders   map[protocol.TraderID]batchSet
}

func (b *openBlock) getPosition(offset int) storage.Position { return b.positions[offset] }

func (b *openBlock) getBatches(trader protocol.TraderID) batchSet { return b.traders[trader] }

func (b *openBlock) addTraders(bundle *wire.Bundle, offset int) {
	for _, slice := range bundle.Slices {
		for sections := protocol.NewSliceReader(slice.Data); sections.Next(); {
			if sections.Kind == protocol.SectionTrader {
				b.addSection(protocol.TraderID(sections.ID), offset)
			}
		}
	}
}

func (b *openBlock) addSection(trader protocol.TraderID, offset int) {
	batches := b.traders[trader]
	batches.add(offset)
	b.traders[trader] = batches
}

func (b *openBlock) encode() storedBlock {
	buffer := append(make([]byte, 0, traderRowsOffset+len(b.traders)*traderRowBytes), blockVersion)
	for _, position := range b.positions {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, position.Segment), uint64(position.Offset))
	}
	for _, trader := range slices.Sorted(maps.Keys(b.traders)) {
		batches := b.traders[trader]
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(trader)), batches[:]...)
	}
	return buffer
}

// storedBlock is the content of an index file.
type storedBlock []byte

func readStoredBlock(directory storage.FS, name string) (storedBlock, error) {
	content, err := storage.ReadFile(directory, name)
	if err == nil && (len(content) < traderRowsOffset || content[0] != blockVersion) {
		err = fmt.Errorf("%s is not an index block of version %d", name, blockVersion)
	}
	return content, err
}

func (b storedBlock) getPosition(offset int) storage.Position {
	row := b[1+offset*positionBytes:]
	return storage.Position{Segment: binary.BigEndian.Uint64(row), Offset: int64(binary.BigEndian.Uint64(row[8:]))}
}

func (b storedBlock) getBatches(trader protocol.TraderID) batchSet {
	rows := b[traderRowsOffset:]
	row, found := sort.Find(len(rows)/traderRowBytes, func(row int) int {
		return int(trader) - int(binary.BigEndian.Uint32(rows[row*traderRowBytes:]))
	})
	if !found {
		return batchSet{}
	}
	return batchSet(rows[row*traderRowBytes+4:])
}
