package checker

import (
	"bytes"
	"fmt"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// publicControls is the part of an instrument's controls that the client API's updates describe.
type publicControls struct {
	bandReference, reopeningTimeMS int64
	halted                         bool
	encodedSettings                []byte
}

// marketChange is what the model did to one instrument in one batch.
type marketChange struct {
	before, after publicControls
	data          *protocol.MarketData
	dataDigest    uint64
}

// addMarketBatch gives message to its own batch and to each batch that its stream skipped.
func (c *Checker) addMarketBatch(message *history.MarketBatch) {
	if previous := max(message.AfterBatch, c.report.CheckedBatches); message.Batch <= previous {
		c.addViolation(PromiseOrderedReads, message.Batch, "connection %d got this batch's market data after batch %d", message.Connection, previous)
		return
	}
	for number := max(message.AfterBatch, c.report.CheckedBatches) + 1; number <= message.Batch; number++ {
		batch := c.ensureBatch(number)
		batch.marketBatches = append(batch.marketBatches, message)
	}
}

func (c *Checker) getPublicControls(instrument protocol.InstrumentID) publicControls {
	record := c.model.GetControlRecord(instrument, protocol.RecordSettingsChanged)
	return publicControls{record.Band.Reference, record.Band.ReopeningTimeMS, record.Halted, record.Settings.Append(nil)}
}

// startMarketChanges returns an entry for each instrument that a stream follows in batch. The model must be at the previous batch.
func (c *Checker) startMarketChanges(batch *observedBatch) map[protocol.InstrumentID]*marketChange {
	changes := map[protocol.InstrumentID]*marketChange{}
	for _, message := range batch.marketBatches {
		for index := range message.Markets {
			if instrument := message.Markets[index].Instrument; changes[instrument] == nil {
				changes[instrument] = &marketChange{before: c.getPublicControls(instrument)}
			}
		}
	}
	return changes
}

// checkMarketUpdates compares the market-data streams with the model, which must have applied batch since startMarketChanges.
func (c *Checker) checkMarketUpdates(batch *observedBatch, changes map[protocol.InstrumentID]*marketChange) {
	for instrument, change := range changes {
		change.after, change.data = c.getPublicControls(instrument), c.model.MarketData(instrument)
		if change.data != nil {
			change.dataDigest = history.DigestMarketData(change.data.Append(nil))
		}
	}
	for _, message := range batch.marketBatches {
		if message.Batch == batch.number && len(batch.settlements) > 0 && message.TimeMS != c.timeMS {
			c.addViolation(PromiseDurability, batch.number, "connection %d saw the batch time %d, expected %d", message.Connection, message.TimeMS, c.timeMS)
		}
		for _, update := range message.Markets {
			if message.Batch != batch.number {
				update = history.MarketUpdate{Instrument: update.Instrument}
			}
			if !update.IsEmpty() {
				c.report.CheckedMarketUpdates++
			}
			if difference := changes[update.Instrument].describeDifference(&update); difference != "" {
				c.addViolation(PromiseClearingRule, batch.number, "on connection %d, instrument %d %s", message.Connection, update.Instrument, difference)
			}
		}
	}
}

// describeDifference takes the absence of a field of update as the claim that it did not change.
func (m *marketChange) describeDifference(update *history.MarketUpdate) string {
	seen := m.before
	if update.HasBand {
		seen.bandReference, seen.reopeningTimeMS = update.BandReference, update.ReopeningTimeMS
	}
	if update.HasHalted {
		seen.halted = update.Halted
	}
	switch {
	case update.DataDigest != m.dataDigest:
		return fmt.Sprintf("has %s, expected %+v", describeMarketData(update), m.data)
	case seen.bandReference != m.after.bandReference || seen.reopeningTimeMS != m.after.reopeningTimeMS:
		return fmt.Sprintf("has the band reference %d and the reopening time %d, expected %d and %d",
			seen.bandReference, seen.reopeningTimeMS, m.after.bandReference, m.after.reopeningTimeMS)
	case seen.halted != m.after.halted:
		return fmt.Sprintf("has halted %t, expected %t", seen.halted, m.after.halted)
	case !update.SettingsChanged && !bytes.Equal(m.before.encodedSettings, m.after.encodedSettings):
		return "has new settings, but no settings_changed"
	}
	return ""
}

func describeMarketData(update *history.MarketUpdate) string {
	switch {
	case update.DataDigest == 0:
		return "no market data"
	case len(update.Data) == 0:
		return fmt.Sprintf("market data with the digest %x", update.DataDigest)
	}
	return fmt.Sprintf("the market data %+v", protocol.ReadMarketData(codec.NewDecoder(update.Data)))
}
