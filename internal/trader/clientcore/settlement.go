package clientcore

import (
	"fmt"
	"iter"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Settlement is the part of one settled batch that concerns a client's traders. It is immutable.
type Settlement struct {
	Batch uint64
	// TimeMS is the batch time in Unix milliseconds.
	TimeMS int64
	// Traders has one entry for each trader with records, by increasing ID.
	Traders []TraderRecords
}

// TraderRecords holds one trader's outcomes, order events, fills and postings in one batch.
type TraderRecords struct {
	Trader protocol.TraderID
	// Encoded is the canonical encoding of the records.
	Encoded []byte
}

// All yields each record. The record and its lists are valid only until the next one is yielded.
func (r TraderRecords) All() iter.Seq[*protocol.Record] {
	return func(yield func(*protocol.Record) bool) {
		var reader protocol.RecordReader
		for r.resetReader(&reader); reader.Next(); {
			if !yield(&reader.Record) {
				return
			}
		}
	}
}

func (r TraderRecords) resetReader(reader *protocol.RecordReader) {
	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, ID: uint32(r.Trader), Records: r.Encoded})
}

// DecodeSettlement validates a SettledBatch with canonical records, and calls visit with each record.
func DecodeSettlement(message *kiwarav1.SettledBatch, visit func(TraderRecords, *protocol.Record)) (*Settlement, error) {
	settlement := &Settlement{Batch: message.Batch, TimeMS: message.TimeMs, Traders: make([]TraderRecords, len(message.Traders))}
	var reader protocol.RecordReader
	for i, trader := range message.Traders {
		records := TraderRecords{protocol.TraderID(trader.Trader), trader.CanonicalRecords}
		for records.resetReader(&reader); reader.Next(); {
			visit(records, &reader.Record)
		}
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("decode the records of trader %d in batch %d: %w", trader.Trader, message.Batch, err)
		}
		settlement.Traders[i] = records
	}
	return settlement, nil
}
