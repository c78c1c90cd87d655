package wire

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// SectionIndex locates the sections of one certified slice.
type SectionIndex struct {
	slice []byte
	// keys is increasing. Section i is slice[offsets[i]:offsets[i+1]].
	keys    []uint64
	offsets []int
}

func getSectionKey[ID ~uint32](kind protocol.SectionKind, id ID) uint64 {
	return uint64(kind)<<32 | uint64(id)
}

// NewSectionIndex indexes slice, which a ledger node has checked, and retains it.
func NewSectionIndex(slice []byte) *SectionIndex {
	offset := len(protocol.AppendSliceHeader(nil))
	index := &SectionIndex{slice: slice, offsets: []int{offset}}
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		offset += len(sections.Encoded)
		index.keys = append(index.keys, getSectionKey(sections.Kind, sections.ID))
		index.offsets = append(index.offsets, offset)
	}
	return index
}

// SelectSections returns a new slice with the sections of query.Instruments and
// query.Traders, or nil if there is no such section.
func (s *SectionIndex) SelectSections(query *Query) []byte {
	var selected []byte
	for _, instrument := range query.Instruments {
		selected = s.appendSection(selected, getSectionKey(protocol.SectionInstrument, instrument))
	}
	for _, trader := range query.Traders {
		selected = s.appendSection(selected, getSectionKey(protocol.SectionTrader, trader))
	}
	return selected
}

func (s *SectionIndex) appendSection(selected []byte, key uint64) []byte {
	i, found := slices.BinarySearch(s.keys, key)
	if !found {
		return selected
	}
	if selected == nil {
		selected = protocol.AppendSliceHeader(nil)
	}
	return append(selected, s.slice[s.offsets[i]:s.offsets[i+1]]...)
}
