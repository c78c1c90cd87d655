package registry

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// maxHaltAllsPerBatch is part of the market rules. Each visits every instrument.
const maxHaltAllsPerBatch = 4

// useSettings returns the settings of id for step 4 to change. Earlier snapshots keep the previous ones.
func (r *registry) useSettings(id protocol.InstrumentID) *protocol.MarketSettings {
	if !r.hasNewSettings[id] {
		r.Instruments[id].Settings, r.hasNewSettings[id] = new(*r.Instruments[id].Settings), true
	}
	return r.Instruments[id].Settings
}

func (r *registry) recordSettings() {
	for id := range r.hasNewSettings {
		records := &r.instrumentRecords[id]
		*records = r.Instruments[id].Settings.Append(append(*records, byte(protocol.RecordSettingsChanged)))
	}
}

// recordTerms publishes the changed terms, and all of them in the first batch of each rules version from 3.
// That of rules 4 repairs a ledger for which a recovery by release 0.4.0 has skipped that of rules 3.
func (r *registry) recordTerms() {
	isFirstBatch := r.GetLastRules() < r.Version
	if r.Version < protocol.Rules3 || (len(r.hasNewTerms) == 0 && !isFirstBatch) {
		return
	}
	for id := range protocol.InstrumentID(len(r.Instruments)) {
		if isFirstBatch || r.hasNewTerms[id] {
			record := protocol.Record{Kind: protocol.RecordTermsChanged, Terms: r.Instruments[id].GetTerms()}
			r.TermsSections = protocol.AppendSection(r.TermsSections, protocol.SectionTerms, uint32(id), record.Append(nil))
		}
	}
}

func (r *registry) setMarket(id protocol.InstrumentID, kind protocol.SettingKind, value int64) protocol.ResultCode {
	if id == protocol.NewestInstrument && r.Version >= protocol.Rules5 {
		id = r.newestInstrument
	}
	switch {
	case !r.HasInstrument(id):
		return protocol.ResultUnknownInstrument
	case kind.CheckValue(value) != nil:
		return protocol.ResultInvalidAmount
	}
	switch band := &r.NextBands[id]; kind {
	case protocol.SettingFeeRatePPM:
		return r.setFeeRate(id, uint32(value))
	case protocol.SettingPriceStep:
		r.useSettings(id).PriceStep = value
	case protocol.SettingMaxOrderValue:
		r.useSettings(id).MaxOrderValue = value
	case protocol.SettingBandPPM:
		if r.Instruments[id].Settings.BandPPM == 0 {
			setReference(band, cmp.Or(r.Books[id].ReferencePrice, band.Reference))
		}
		r.useSettings(id).BandPPM = value
	case protocol.SettingPauseMS:
		r.useSettings(id).PauseMS = value
	case protocol.SettingBandReference:
		setReference(band, value)
	case protocol.SettingDelisted:
		r.useSettings(id).Delisted = value == 1
	case protocol.SettingCalendar:
		r.useSettings(id).Calendar, r.hasStalePhases = uint8(value), true
	case protocol.SettingCallUntilMS:
		r.useSettings(id).CallUntilMS, r.hasStalePhases = value, true
	}
	return protocol.ResultOK
}

// setFeeRate delays an increase until every envelope that was sealed before this batch settled has expired.
func (r *registry) setFeeRate(id protocol.InstrumentID, ratePPM uint32) protocol.ResultCode {
	nextBatch, parameters := r.Header.Batch+1, r.Parameters
	changes := slices.DeleteFunc(slices.Clone(r.Instruments[id].Settings.FeeChanges), func(change protocol.FeeChange) bool { return change.FirstBatch >= nextBatch })
	if len(changes) == protocol.MaxFeeChanges {
		return protocol.ResultLimitExceeded
	}
	change := protocol.FeeChange{FirstBatch: nextBatch, RatePPM: ratePPM}
	if ratePPM > r.Instruments[id].GetFeeRate(r.Header.Batch) {
		change.FirstBatch += parameters.MaxUnsettledBatches + parameters.MaxExpiryBatches + 1
	}
	r.useSettings(id).FeeChanges, r.hasNewTerms[id] = append(changes, change), true
	return protocol.ResultOK
}

// setHaltAll halts the instruments that are trading, or resumes those that it halted.
func (r *registry) setHaltAll(isHalted bool) protocol.ResultCode {
	if r.haltAllCount++; r.haltAllCount > maxHaltAllsPerBatch {
		return protocol.ResultLimitExceeded
	}
	for id := range protocol.InstrumentID(len(r.Instruments)) {
		if listed := &r.Instruments[id]; (isHalted && !listed.IsHalted) || (!isHalted && listed.Settings.HaltedByAll) {
			r.setHalt(id, isHalted)
			r.useSettings(id).HaltedByAll = isHalted
		}
	}
	return protocol.ResultOK
}

func setReference(band *protocol.BandState, price int64) {
	band.Reference, band.Drift, band.ProvisionalReference, band.SmallAuctionCount = price, 0, 0, 0
}
