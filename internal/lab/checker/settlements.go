package checker

import (
	"reflect"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

// backlogSlack allows for the time that a settled batch takes to reach a client.
const backlogSlack = 10 * time.Second

func (c *Checker) addSettlement(settlement *history.Settlement) {
	if previous := max(c.lastSettled[settlement.Connection], c.report.CheckedBatches); settlement.Batch <= previous {
		c.addViolation(PromiseOrderedReads, settlement.Batch, "connection %d saw this batch after batch %d", settlement.Connection, previous)
		return
	}
	c.lastSettled[settlement.Connection] = settlement.Batch
	batch := c.ensureBatch(settlement.Batch)
	batch.settlements = append(batch.settlements, settlement)
}

// checkBatchTime adopts the batch's time. A batch that no client saw keeps the
// previous time; if an order should have expired in it, a later batch differs.
func (c *Checker) checkBatchTime(batch *observedBatch) {
	if len(batch.settlements) == 0 {
		return
	}
	first := batch.settlements[0]
	if first.TimeMS < c.timeMS {
		c.addViolation(PromiseClearingRule, batch.number, "the batch time %d is before the previous time %d", first.TimeMS, c.timeMS)
	}
	c.timeMS = first.TimeMS
	for _, settlement := range batch.settlements {
		if settlement.TimeMS != first.TimeMS {
			c.addViolation(PromiseDurability, batch.number, "connection %d saw the batch time %d, connection %d saw %d",
				settlement.Connection, settlement.TimeMS, first.Connection, first.TimeMS)
		}
	}
}

// checkBacklog reports a batch that was acknowledged long before any client saw
// the batch MaxUnsettledBatches below it. Clients cannot observe the watermark
// itself, so this detects only a backlog that outlasts backlogSlack.
func (c *Checker) checkBacklog(batch *observedBatch) {
	var acknowledgedAt time.Duration
	for _, envelope := range batch.envelopes {
		if envelope.Verdict.Batch == batch.number {
			acknowledgedAt = pickEarlier(acknowledgedAt, envelope.AcknowledgedAt)
		}
	}
	for _, settlement := range batch.settlements {
		c.firstSeenAt[batch.number] = pickEarlier(c.firstSeenAt[batch.number], settlement.ReceivedAt)
	}
	// A shard can stall after a batch is settled and before the gateways have read it.
	distance := c.genesis.Parameters.MaxUnsettledBatches + 1
	if batch.number <= distance {
		return
	}
	earlier := batch.number - distance
	if seenAt := c.firstSeenAt[earlier]; acknowledgedAt != 0 && seenAt > acknowledgedAt+backlogSlack {
		c.addViolation(PromiseBoundedBacklog, batch.number, "the batch was acknowledged at %v, but batch %d settled only at %v", acknowledgedAt, earlier, seenAt)
	}
	delete(c.firstSeenAt, earlier)
}

func (b *observedBatch) listInstrumentSections() (sections []*protocol.Section) {
	for _, settlement := range b.settlements {
		for index := range settlement.Sections {
			if section := &settlement.Sections[index]; section.Kind == protocol.SectionInstrument {
				sections = append(sections, section)
			}
		}
	}
	return sections
}

// encodeControls returns the model's current controls of each instrument that has a section in batch.
func (c *Checker) encodeControls(batch *observedBatch) map[uint32]controlRecords {
	controls := map[uint32]controlRecords{}
	for _, section := range batch.listInstrumentSections() {
		if _, isEncoded := controls[section.ID]; !isEncoded {
			var records controlRecords
			for index, kind := range controlRecordKinds {
				records[index] = c.model.GetControlRecord(protocol.InstrumentID(section.ID), kind).Append(nil)
			}
			controls[section.ID] = records
		}
	}
	return controls
}

// checkMarketData compares each instrument section with the model. previousControls are those before the batch.
func (c *Checker) checkMarketData(batch *observedBatch, previousControls map[uint32]controlRecords) {
	expectedControls := c.encodeControls(batch)
	for _, section := range batch.listInstrumentSections() {
		c.checkInstrumentSection(batch.number, section, previousControls[section.ID], expectedControls[section.ID])
	}
}

// checkInstrumentSection takes the absence of a control record as the claim that its value in controls still holds.
func (c *Checker) checkInstrumentSection(batch uint64, section *protocol.Section, controls, expectedControls controlRecords) {
	expected := c.model.MarketData(protocol.InstrumentID(section.ID))
	var reader protocol.RecordReader
	var callEnd *protocol.CallEnd
	for reader.Reset(section); reader.Next(); {
		if reader.Kind == protocol.RecordCallEnded {
			callEnd = new(reader.CallEnd)
		}
		if index := slices.Index(controlRecordKinds[:], reader.Kind); index >= 0 {
			controls[index] = reader.Append(nil)
		}
		if reader.Kind != protocol.RecordMarketData {
			continue
		}
		if expected == nil || !equalMarketData(&reader.MarketData, expected) {
			c.addViolation(PromiseClearingRule, batch, "instrument %d has %v, expected %+v", section.ID, &reader.Record, expected)
		}
		expected = nil
	}
	if expectedEnd := c.model.GetCallEnd(protocol.InstrumentID(section.ID)); !reflect.DeepEqual(callEnd, expectedEnd) {
		c.addViolation(PromiseClearingRule, batch, "instrument %d has the call_ended %+v, expected %+v", section.ID, callEnd, expectedEnd)
	}
	for index, kind := range controlRecordKinds {
		if !slices.Equal(controls[index], expectedControls[index]) {
			c.addViolation(PromiseClearingRule, batch, "the latest %v record of instrument %d is %x, expected %x", kind, section.ID, controls[index], expectedControls[index])
		}
	}
	if err := reader.Err(); err != nil {
		c.addViolation(PromiseClearingRule, batch, "instrument %d has a malformed record: %v", section.ID, err)
	} else if expected != nil {
		c.addViolation(PromiseClearingRule, batch, "instrument %d has no market data, expected %+v", section.ID, expected)
	}
}

// The last record of each of these kinds in a section states the result of the batch.
var controlRecordKinds = [...]protocol.RecordKind{protocol.RecordBandChanged, protocol.RecordSettingsChanged, protocol.RecordHaltChanged}

// controlRecords holds an encoded record of each of controlRecordKinds.
type controlRecords [len(controlRecordKinds)][]byte

func equalMarketData(a, b *protocol.MarketData) bool {
	return a.Price == b.Price && a.Volume == b.Volume && a.Imbalance == b.Imbalance &&
		slices.Equal(a.Bids, b.Bids) && slices.Equal(a.Asks, b.Asks) && slices.Equal(a.Demand, b.Demand) && slices.Equal(a.Supply, b.Supply)
}
