package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Sweep selects the orders of earlier batches that an auction has filled completely: those on Side of Instrument that
// have priority over the best remaining order. That has the limit Price and is from Batch. Both are 0 if none remains.
type Sweep struct {
	Instrument InstrumentID
	Side       Side
	Price      int64
	Batch      uint64
}

// SelectsOrder takes the limit and the batch of an order of an earlier batch, on s.Side of s.Instrument.
func (s *Sweep) SelectsOrder(price int64, batch uint64) bool {
	switch {
	case s.Price == 0:
		return true
	case price == s.Price:
		return batch < s.Batch
	}
	return (price > s.Price) == (s.Side == SideBuy)
}

// Append appends the canonical bytes of s.
func (s *Sweep) Append(buffer []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(s.Instrument)), byte(s.Side))
	return binary.AppendUvarint(binary.AppendVarint(buffer, s.Price), s.Batch)
}

func readSweep(decoder *codec.Decoder) Sweep {
	return Sweep{InstrumentID(decoder.Uvarint32()), Side(decoder.Int(int(SideSell))), decoder.Varint(), decoder.Uvarint()}
}
