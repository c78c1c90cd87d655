package clientcore

import (
	"fmt"
	"iter"
	"slices"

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

func (c *Core) handleSettlement(message *kiwarav1.SettledBatch) error {
	finder := pendingFinder{list: c.pending}
	settlement, err := DecodeSettlement(message, func(records TraderRecords, record *protocol.Record) {
		if record.Kind == protocol.RecordOutcome {
			c.applyOutcome(finder.findByNonce(record.Outcome.Nonce), message.Batch, records, &record.Outcome)
		}
	})
	if err != nil {
		return err
	}
	c.connection.failureCount = 0
	c.expireEnvelopes(message.Batch)
	if c.config.OnSettlement != nil {
		c.config.OnSettlement(settlement)
	}
	return nil
}

// applyOutcome takes the envelope with the outcome's nonce, or nil. Another client may have used that nonce too.
func (c *Core) applyOutcome(envelope *Envelope, batch uint64, records TraderRecords, outcome *protocol.Outcome) {
	if envelope == nil || envelope.Trader != records.Trader || protocol.EnvelopeIDPrefix(envelope.ID[:]) != outcome.IDPrefix {
		return
	}
	if outcome.Status == protocol.OutcomeApplied && len(outcome.Results) != len(envelope.Tags) {
		envelope.Err = fmt.Errorf("the outcome in batch %d has %d results, expected %d", batch, len(outcome.Results), len(envelope.Tags))
		c.finishEnvelope(envelope, StatusUnknown, 0)
		return
	}
	envelope.Results, envelope.Creations, envelope.Settled = slices.Clone(outcome.Results), slices.Clone(outcome.Creations), records
	c.finishEnvelope(envelope, Status(outcome.Status), batch)
	c.connection.reveals.observeOutcome(envelope)
	if envelope.Status == StatusUnrevealed && envelope.Fault == (Fault{}) {
		c.bundler.lateRevealAt = c.environment.Now()
	}
}

// expireEnvelopes ends the envelopes whose outcome would have arrived by settledBatch.
func (c *Core) expireEnvelopes(settledBatch uint64) {
	c.pending.visitEnvelopes(func(envelope *Envelope) {
		switch {
		case envelope.isAcknowledged() && envelope.Verdict.Batch <= settledBatch:
			envelope.Err = fmt.Errorf("gateway %d omitted the envelope's outcome from batch %d", c.getGateway(), envelope.Verdict.Batch)
			c.finishEnvelope(envelope, StatusUnknown, 0)
		case envelope.ExpiryBatch <= settledBatch:
			c.finishEnvelope(envelope, StatusExpired, envelope.ExpiryBatch)
		}
	})
}
