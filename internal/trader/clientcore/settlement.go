package clientcore

import (
	"fmt"
	"iter"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/proof"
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
		for r.resetReader(&reader); reader.NextKnown(); {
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
		for records.resetReader(&reader); reader.NextKnown(); {
			visit(records, &reader.Record)
		}
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("decode the records of trader %d in batch %d: %w", trader.Trader, message.Batch, err)
		}
		settlement.Traders[i] = records
	}
	return settlement, nil
}

// CheckTraders returns an error unless isRequested accepts each trader of message, and their IDs increase.
func CheckTraders(message *kiwarav1.SettledBatch, isRequested func(protocol.TraderID) bool) error {
	for i, trader := range message.Traders {
		if !isRequested(protocol.TraderID(trader.Trader)) {
			return fmt.Errorf("gateway sent records of trader %d in batch %d, which the client did not request", trader.Trader, message.Batch)
		}
		if i > 0 && trader.Trader <= message.Traders[i-1].Trader {
			return fmt.Errorf("gateway sent trader %d after trader %d in batch %d", trader.Trader, message.Traders[i-1].Trader, message.Batch)
		}
	}
	return nil
}

// JoinFragment appends fragment to partial, which is nil before a batch's first fragment, and returns the result.
func JoinFragment(partial, fragment *kiwarav1.SettledBatch) (*kiwarav1.SettledBatch, error) {
	if partial == nil {
		return fragment, nil
	}
	if fragment.Batch != partial.Batch {
		return nil, fmt.Errorf("gateway sent batch %d before the last fragment of batch %d", fragment.Batch, partial.Batch)
	}
	traders := fragment.Traders
	if count := len(partial.Traders); count > 0 && len(traders) > 0 && traders[0].Trader == partial.Traders[count-1].Trader {
		last := partial.Traders[count-1]
		last.Records, last.CanonicalRecords = append(last.Records, traders[0].Records...), append(last.CanonicalRecords, traders[0].CanonicalRecords...)
		last.ProvenSections = append(last.ProvenSections, traders[0].ProvenSections...)
		traders = traders[1:]
	}
	partial.Traders, partial.HasMore = append(partial.Traders, traders...), fragment.HasMore
	partial.Markets, partial.Tickers = append(partial.Markets, fragment.Markets...), append(partial.Tickers, fragment.Tickers...)
	return partial, nil
}

// VerifySettlement checks a SettledBatch that was requested with proofs, replaces each trader's
// CanonicalRecords with the proven ones, and returns their sections.
func VerifySettlement(network *protocol.Network, message *kiwarav1.SettledBatch) (verified []proof.Section, err error) {
	header, err := verifyResultCertificate(network, message.Certificate)
	if err != nil {
		return nil, err
	}
	if message.Batch != header.Batch || message.TimeMs != header.TimeMS {
		return nil, fmt.Errorf("batch is %d at time_ms %d, expected the certified %d at %d", message.Batch, message.TimeMs, header.Batch, header.TimeMS)
	}
	for i, trader := range message.Traders {
		sections, err := proof.VerifySections(network, header, trader.ProvenSections)
		if err != nil {
			return nil, err
		}
		if len(sections) == 0 || sections[0].ID != trader.Trader || i > 0 && trader.Trader <= message.Traders[i-1].Trader {
			return nil, fmt.Errorf("trader %d is out of order or has no proven section", trader.Trader)
		}
		trader.CanonicalRecords, verified = nil, append(verified, sections...)
		for _, section := range sections {
			trader.CanonicalRecords = append(trader.CanonicalRecords, section.Records...)
		}
	}
	return verified, nil
}
