package columns

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	marketSummaryFields = 3
	// maxLevelCount bounds a list that is read from a corrupt block.
	maxLevelCount = 1 << 10
)

// bookHistory is the previous protocol.MarketData of an instrument.
type bookHistory struct {
	price uint64
	// sides holds the bids and the asks, and spare a list to reuse.
	sides   [2][]level
	spare   []level
	storage [3][protocol.MaxDepthLevels]level
}

type level struct{ price, quantity uint64 }

// takeFields returns count fields from offset, which it advances. A decoder adds them.
func (m *model) takeFields(offset *int, count int) []uint64 {
	if *offset += count; m.isDecoding {
		m.fields = append(m.fields, make([]uint64, count)...)
	}
	return m.fields[*offset-count : *offset]
}

// takeLevels codes the length of a list, and returns each level's zigzag price step and quantity.
func (m *model) takeLevels(offset *int) []uint64 {
	count := &m.takeFields(offset, 1)[0]
	m.codeValue(columnLevelCount, count)
	return m.takeFields(offset, 2*int(min(*count, maxLevelCount)))
}

func (m *model) codeMarketData() {
	book, offset := m.books[m.sectionID], 0
	if book == nil {
		book = &bookHistory{}
		book.sides, book.spare = [2][]level{book.storage[0][:0], book.storage[1][:0]}, book.storage[2][:0]
		m.books[m.sectionID] = book
	}
	summary := m.takeFields(&offset, marketSummaryFields)
	m.codeDifference(columnMarketSummary, &summary[0], book.price)
	m.codeValue(columnMarketSummary, &summary[1])
	m.codeValue(columnMarketSummary, &summary[2])
	book.price = summary[0]
	for side, previous := range book.sides {
		book.sides[side], book.spare = m.codeDepth(m.takeLevels(&offset), book.price, previous, book.spare[:0]), previous
	}
	for range 2 {
		var quantity uint64
		for point := range slices.Chunk(m.takeLevels(&offset), 2) {
			m.codeValue(columnCurvePrice, &point[0])
			m.codeDifference(columnCurveQuantity, &point[1], quantity)
			quantity = point[1]
		}
	}
}

// codeDepth codes an unchanged level as its distance in previous. It appends the levels to current.
func (m *model) codeDepth(fields []uint64, price uint64, previous, current []level) []level {
	for pair := range slices.Chunk(fields, 2) {
		var distance uint64
		if !m.isDecoding {
			distance = uint64(slices.Index(previous, level{price + decodeZigzag(pair[0]), pair[1]}) + 1)
		}
		if m.codeValue(columnLevelMatch, &distance); distance-1 < uint64(len(previous)) {
			pair[0], pair[1], previous = encodeZigzag(previous[distance-1].price-price), previous[distance-1].quantity, previous[distance:]
		} else {
			m.codeValue(columnLevelPrice, &pair[0])
			m.codeValue(columnLevelQuantity, &pair[1])
		}
		price += decodeZigzag(pair[0])
		current = append(current, level{price, pair[1]})
	}
	return current
}
