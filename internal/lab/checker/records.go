package checker

import (
	"fmt"
	"hash/maphash"

	"kiwara.example/kiwara/internal/platform/memory"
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
	// violations is set by compare.
	violations []Violation
}

// checkTraderRecords requires that each trader's connections received exactly
// the model's records, in any order.
func (c *Checker) checkTraderRecords(batch *observedBatch) {
	deliveries := c.groupDeliveries(batch)
	parallel.ForEach(len(deliveries), func(index int) {
		if index+1 < len(deliveries) {
			deliveries[index+1].prefetchRecords(c.model.Records(deliveries[index+1].trader))
		}
		deliveries[index].compare(c.model.Records(deliveries[index].trader))
	})
	for index := range deliveries {
		for _, violation := range deliveries[index].violations {
			c.addViolation(violation.Promise, batch.number, "trader %d %s", deliveries[index].trader, violation.Detail)
		}
	}
}

func (c *Checker) groupDeliveries(batch *observedBatch) []delivery {
	var deliveries []delivery
	// latest holds one more than the index of each trader's latest delivery.
	latest := make([]int32, c.model.TraderCount())
	for _, settlement := range batch.settlements {
		for _, section := range settlement.Sections {
			if section.Kind != protocol.SectionTrader {
				continue
			}
			if int(section.ID) >= len(latest) {
				c.addViolation(PromiseClearingRule, batch.number, "connection %d received records of the unregistered trader %d", settlement.Connection, section.ID)
				continue
			}
			if latest[section.ID] == 0 || deliveries[latest[section.ID]-1].connection != settlement.Connection {
				deliveries = append(deliveries, delivery{trader: protocol.TraderID(section.ID), connection: settlement.Connection})
				latest[section.ID] = int32(len(deliveries))
			}
			d := &deliveries[latest[section.ID]-1]
			d.parts = append(d.parts, section.Records)
		}
	}
	// A trader that was registered later need not be connected.
	for trader := range protocol.TraderID(len(c.genesis.Traders)) {
		if latest[trader] == 0 && len(c.model.Records(trader)) > 0 {
			deliveries = append(deliveries, delivery{trader: trader})
		}
	}
	return deliveries
}

func (d *delivery) prefetchRecords(expected []byte) {
	const maxBytes = 256
	memory.PrefetchSlice(expected[:min(len(expected), maxBytes)])
	for _, part := range d.parts {
		memory.PrefetchSlice(part[:min(len(part), maxBytes)])
	}
}

// compare tests multiset equality by summing the hashes of the records, and
// decodes the difference only if there is one.
func (d *delivery) compare(expected []byte) {
	var difference uint64
	expectedParts := [][]byte{expected}
	err := visitRecords(d.parts, func(record []byte) { difference += maphash.Bytes(recordHashSeed, record) })
	if err == nil {
		err = visitRecords(expectedParts, func(record []byte) { difference -= maphash.Bytes(recordHashSeed, record) })
	}
	if err != nil {
		d.violations = []Violation{{Promise: PromiseClearingRule, Detail: fmt.Sprintf("has a malformed record: %v", err)}}
	} else if difference != 0 {
		d.reportSurplus("received the unexpected record", d.parts, expectedParts)
		d.reportSurplus("did not receive the record", expectedParts, d.parts)
	}
}

// reportSurplus reports, for each promise, the first record of parts that
// others lacks. Both are known to decode.
func (d *delivery) reportSurplus(description string, parts, others [][]byte) {
	counts, reported := map[string]int{}, map[Promise]bool{}
	_ = visitRecords(others, func(record []byte) { counts[string(record)]++ })
	_ = visitRecords(parts, func(record []byte) {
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
func visitRecords(parts [][]byte, visit func(record []byte)) error {
	var reader protocol.RecordReader
	for _, part := range parts {
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: part})
		for start := 0; reader.Next(); start = reader.Offset() {
			if reader.Kind != protocol.RecordAccountCreated {
				visit(part[start:reader.Offset()])
			}
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	return nil
}
