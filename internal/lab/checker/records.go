package checker

import (
	"fmt"
	"hash/maphash"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

var recordHashSeed = maphash.MakeSeed()

// delivery is what one connection received for one trader in one batch.
type delivery struct {
	trader     protocol.TraderID
	connection uint32
	// parts holds encoded records. It is empty if no connection received any.
	parts [][]byte
	// digest is the sum of the records' hashes, unless one is malformed.
	digest      uint64
	order       recordOrder
	decodingErr error
	// violations is set by compareRecords.
	violations []Violation
}

// digestDeliveries groups and hashes the trader records that the connections received.
func digestDeliveries(batch *observedBatch) []delivery {
	var deliveries []delivery
	latestIndexes := make(map[uint32]int, len(batch.envelopes))
	for _, settlement := range batch.settlements {
		for _, section := range settlement.Sections {
			if section.Kind != protocol.SectionTrader {
				continue
			}
			index, isFound := latestIndexes[section.ID]
			if !isFound || deliveries[index].connection != settlement.Connection {
				index = len(deliveries)
				latestIndexes[section.ID] = index
				deliveries = append(deliveries, delivery{trader: protocol.TraderID(section.ID), connection: settlement.Connection})
			}
			deliveries[index].parts = append(deliveries[index].parts, section.Records)
		}
	}
	parallel.ForEach(len(deliveries), func(index int) {
		d := &deliveries[index]
		d.decodingErr = visitRecords(d.parts, func(record []byte, decoded *protocol.Record) {
			hash := maphash.Bytes(recordHashSeed, record)
			d.digest += hash
			d.order.addHash(decoded.Kind, hash)
			d.order.checkPosition(decoded)
		})
	})
	return deliveries
}

// checkTraderRecords requires that each trader's connections received exactly
// the model's records, in the documented order.
func (c *Checker) checkTraderRecords(batch uint64, deliveries []delivery) {
	isDelivered := make([]bool, c.model.TraderCount())
	deliveries = slices.DeleteFunc(deliveries, func(d delivery) bool {
		if int(d.trader) >= len(isDelivered) {
			c.addViolation(PromiseClearingRule, batch, "connection %d received records of the unregistered trader %d", d.connection, d.trader)
			return true
		}
		isDelivered[d.trader] = true
		return false
	})
	// A trader that was registered later need not be connected.
	for trader := range protocol.TraderID(len(c.genesis.Traders)) {
		if !isDelivered[trader] && len(c.model.Records(trader)) > 0 {
			deliveries = append(deliveries, delivery{trader: trader})
		}
	}
	parallel.ForEach(len(deliveries), func(index int) {
		d := &deliveries[index]
		d.compareRecords(c.model.Records(d.trader), c.model.RecordOffsets(d.trader))
	})
	for index := range deliveries {
		for _, violation := range deliveries[index].violations {
			c.addViolation(violation.Promise, batch, "trader %d %s", deliveries[index].trader, violation.Detail)
		}
	}
}

// compareRecords tests multiset equality by the sums of the records' hashes, and
// decodes the difference only if there is one. offsets has the start of each record in expected.
func (d *delivery) compareRecords(expected []byte, offsets []int) {
	if d.decodingErr != nil {
		d.violations = []Violation{{Promise: PromiseClearingRule, Detail: fmt.Sprintf("has a malformed record: %v", d.decodingErr)}}
		return
	}
	var expectedDigest uint64
	var expectedOrder recordOrder
	for index, start := range offsets {
		end := len(expected)
		if index+1 < len(offsets) {
			end = offsets[index+1]
		}
		hash := maphash.Bytes(recordHashSeed, expected[start:end])
		expectedDigest += hash
		expectedOrder.addHash(protocol.RecordKind(expected[start]), hash)
	}
	if d.digest != expectedDigest {
		d.reportSurplus("received the unexpected record", d.parts, [][]byte{expected})
		d.reportSurplus("did not receive the record", [][]byte{expected}, d.parts)
	} else if difference := d.order.describeDifference(&expectedOrder); difference != "" {
		d.violations = []Violation{{Promise: PromiseClearingRule, Detail: difference}}
	}
}

// reportSurplus reports, for each promise, the first record of parts that
// others lacks. Both are known to decode.
func (d *delivery) reportSurplus(description string, parts, others [][]byte) {
	counts, reported := map[string]int{}, map[Promise]bool{}
	_ = visitRecords(others, func(record []byte, _ *protocol.Record) { counts[string(record)]++ })
	_ = visitRecords(parts, func(record []byte, _ *protocol.Record) {
		counts[string(record)]--
		promise := findPromise(protocol.RecordKind(record[0]))
		if counts[string(record)] >= 0 || reported[promise] {
			return
		}
		reported[promise] = true
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: record})
		reader.Next()
		d.violations = append(d.violations, Violation{Promise: promise, Detail: description + " " + reader.String()})
	})
}

func findPromise(kind protocol.RecordKind) Promise {
	switch kind {
	case protocol.RecordOutcome, protocol.RecordOrderRejected:
		return PromiseDefiniteOutcome
	case protocol.RecordPosting:
		return PromiseAtomicSettlement
	default:
		return PromiseClearingRule
	}
}

// visitRecords passes the bytes of each trader record to visit. It skips
// RecordAccountCreated, which a client may get twice and an outcome repeats.
func visitRecords(parts [][]byte, visit func(record []byte, decoded *protocol.Record)) error {
	var reader protocol.RecordReader
	for _, part := range parts {
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: part})
		for start := 0; reader.Next(); start = reader.Offset() {
			if reader.Kind != protocol.RecordAccountCreated {
				visit(part[start:reader.Offset()], &reader.Record)
			}
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	return nil
}
