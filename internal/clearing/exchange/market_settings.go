package exchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// maxHaltAllsPerBatch is part of the market rules. Each visits every instrument.
const maxHaltAllsPerBatch = 4

// emptySettings is never modified.
var emptySettings protocol.MarketSettings

// getFeeRate returns the rate of an order that was opened in batch.
func (i *instrument) getFeeRate(batch uint64) uint32 {
	return i.settings.GetFeeRate(i.FeeRatePPM, batch)
}

// planMarkets starts each auction's band, and makes participants of the traders with orders in a delisted book.
func (e *Exchange) planMarkets() {
	for id := range protocol.InstrumentID(len(e.instruments)) {
		e.scratch.auctions[id].band = e.bands[id]
		if e.instruments[id].settings.Delisted && e.books[id].countOrders() > 0 {
			e.planDelisting(id)
		}
	}
}

func (e *Exchange) planDelisting(id protocol.InstrumentID) {
	if e.batch.delistings == nil {
		e.batch.delistings = map[protocol.TraderID][]protocol.InstrumentID{}
	}
	for i := range e.books[id].entries {
		entry := &e.books[id].entries[i]
		if planned := e.batch.delistings[entry.trader]; entry.remaining > 0 && (planned == nil || planned[len(planned)-1] != id) {
			e.batch.delistings[entry.trader], e.dueTimesMS[entry.trader] = append(planned, id), 0
		}
	}
}

// closeBarredOrders closes the orders that a suspension or a delisting has ended.
func (t *traderTask) closeBarredOrders() {
	if t.trader.status.Suspended {
		t.closeMatchingOrders(anyOrder, protocol.CloseSuspended)
	}
	for _, id := range t.exchange.batch.delistings[t.id] {
		t.closeMatchingOrders(anyAccount|newOrderFilter(0, id), protocol.CloseDelisted)
	}
}

// useSettings returns the settings of id for step 4 to change. Earlier snapshots keep the previous ones.
func (r *registry) useSettings(id protocol.InstrumentID) *protocol.MarketSettings {
	if !r.hasNewSettings[id] {
		r.instruments[id].settings, r.hasNewSettings[id] = new(*r.instruments[id].settings), true
	}
	return r.instruments[id].settings
}

func (r *registry) recordSettings() {
	for id := range r.hasNewSettings {
		records := &r.scratch.instrumentRecords[id]
		*records = r.instruments[id].settings.Append(append(*records, byte(protocol.RecordSettingsChanged)))
	}
}

func (r *registry) setMarket(id protocol.InstrumentID, kind protocol.SettingKind, value int64) protocol.ResultCode {
	switch {
	case !r.hasInstrument(id):
		return protocol.ResultUnknownInstrument
	case kind.CheckValue(value) != nil:
		return protocol.ResultInvalidAmount
	}
	switch band := &r.scratch.auctions[id].band; kind {
	case protocol.SettingFeeRatePPM:
		return r.setFeeRate(id, uint32(value))
	case protocol.SettingPriceStep:
		r.useSettings(id).PriceStep = value
	case protocol.SettingMaxOrderValue:
		r.useSettings(id).MaxOrderValue = value
	case protocol.SettingBandPPM:
		if r.instruments[id].settings.BandPPM == 0 {
			band.Reference, band.Drift, band.ProvisionalReference = cmp.Or(r.books[id].referencePrice, band.Reference), 0, 0
		}
		r.useSettings(id).BandPPM = value
	case protocol.SettingPauseMS:
		r.useSettings(id).PauseMS = value
	case protocol.SettingBandReference:
		band.Reference, band.Drift, band.ProvisionalReference = value, 0, 0
	case protocol.SettingDelisted:
		r.useSettings(id).Delisted = value == 1
	}
	return protocol.ResultOK
}

// setFeeRate delays an increase until every envelope that was sealed before this batch settled has expired.
func (r *registry) setFeeRate(id protocol.InstrumentID, ratePPM uint32) protocol.ResultCode {
	nextBatch, parameters := r.batch.header.Batch+1, r.batch.parameters
	changes := slices.DeleteFunc(slices.Clone(r.instruments[id].settings.FeeChanges), func(change protocol.FeeChange) bool { return change.FirstBatch >= nextBatch })
	if len(changes) == protocol.MaxFeeChanges {
		return protocol.ResultLimitExceeded
	}
	change := protocol.FeeChange{FirstBatch: nextBatch, RatePPM: ratePPM}
	if ratePPM > r.instruments[id].getFeeRate(r.batch.header.Batch) {
		change.FirstBatch += parameters.MaxUnsettledBatches + parameters.MaxExpiryBatches + 1
	}
	r.useSettings(id).FeeChanges = append(changes, change)
	return protocol.ResultOK
}

// setHaltAll halts the instruments that are trading, or resumes those that it halted.
func (r *registry) setHaltAll(isHalted bool) protocol.ResultCode {
	if r.haltAllCount++; r.haltAllCount > maxHaltAllsPerBatch {
		return protocol.ResultLimitExceeded
	}
	for id := range protocol.InstrumentID(len(r.instruments)) {
		if listed := &r.instruments[id]; (isHalted && !listed.isHalted) || (!isHalted && listed.settings.HaltedByAll) {
			r.setHalt(id, isHalted)
			r.useSettings(id).HaltedByAll = isHalted
		}
	}
	return protocol.ResultOK
}
