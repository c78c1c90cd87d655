package model

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// controls is an instrument's state under the controls of rules 2.
type controls struct {
	// settings is indexed by kind. Its fee rate and band reference are unused.
	settings    [protocol.LastSettingKind + 1]int64
	feeChanges  []protocol.FeeChange
	haltedByAll bool
	band        protocol.BandState
	// bestLimits has each side's best limit in the latest market data, or 0.
	bestLimits [2]int64
	// publishedLevels has each side's levels in that market data, best first.
	publishedLevels [2][]protocol.Level
}

// GetControlRecord returns the record of kind that states an instrument's band, settings or halt after the latest batch.
func (m *Model) GetControlRecord(instrument protocol.InstrumentID, kind protocol.RecordKind) *protocol.Record {
	if int(instrument) >= len(m.books) {
		return &protocol.Record{Kind: kind}
	}
	b := m.books[instrument]
	return &protocol.Record{Kind: kind, Band: b.band, Halted: b.halted, Settings: protocol.MarketSettings{
		FeeChanges: b.feeChanges, PriceStep: b.settings[protocol.SettingPriceStep], MaxOrderValue: b.settings[protocol.SettingMaxOrderValue],
		BandPPM: b.settings[protocol.SettingBandPPM], PauseMS: b.settings[protocol.SettingPauseMS], Delisted: b.isDelisted(), HaltedByAll: b.haltedByAll,
		PhaseSettings: b.getPhaseSettings(),
	}}
}

func (b *book) isDelisted() bool { return b.settings[protocol.SettingDelisted] == 1 }

func (b *book) getFeeRate(batch uint64) int64 {
	rate := b.FeeRatePPM
	for _, change := range b.feeChanges {
		if change.FirstBatch <= batch {
			rate = change.RatePPM
		}
	}
	return int64(rate)
}

func (m *Model) setMarket(b *book, kind protocol.SettingKind, value int64) protocol.ResultCode {
	switch {
	case value < 0 || value > [...]int64{0, 100_000, 1 << 32, 1 << 62, 900_000, 3_600_000, 1 << 62, 1, 255, 253_402_300_799_999}[kind]:
		return protocol.ResultInvalidAmount
	case kind == protocol.SettingFeeRatePPM:
		return m.setFeeRate(b, value)
	case kind == protocol.SettingBandReference:
		b.resetReference(value)
	case kind == protocol.SettingBandPPM && b.settings[kind] == 0:
		b.resetReference(cmp.Or(b.lastPrice, b.band.Reference))
	}
	b.settings[kind], m.hasDelisted = value, m.hasDelisted || kind == protocol.SettingDelisted
	return protocol.ResultOK
}

func (m *Model) setFeeRate(b *book, rate int64) protocol.ResultCode {
	changes, firstBatch := b.feeChanges, m.batch+1
	if len(changes) > 0 && changes[len(changes)-1].FirstBatch > m.batch {
		changes = changes[:len(changes)-1]
	}
	if len(changes) >= 256 {
		return protocol.ResultLimitExceeded
	}
	if rate > b.getFeeRate(m.batch) {
		firstBatch = m.batch + m.network.Parameters.MaxUnsettledBatches + m.network.Parameters.MaxExpiryBatches + 2
	}
	b.feeChanges = append(slices.Clip(changes), protocol.FeeChange{FirstBatch: firstBatch, RatePPM: uint32(rate)})
	return protocol.ResultOK
}

func (m *Model) setHaltAll(halted bool) protocol.ResultCode {
	if m.haltAllCount++; m.haltAllCount > 4 {
		return protocol.ResultLimitExceeded
	}
	for _, b := range m.books {
		if haltedAlone := b.halted && !b.haltedByAll; !haltedAlone {
			b.halted, b.haltedByAll = halted, halted
		}
	}
	return protocol.ResultOK
}

func (m *Model) closeBarredOrders(t *trader) {
	if t.status.Suspended {
		m.closeSelected(t, protocol.CloseSuspended, func(*order) bool { return true })
	}
	for index := 0; index < len(m.books) && m.hasDelisted; index++ {
		if b := m.books[index]; b.isDelisted() {
			m.closeSelected(t, protocol.CloseDelisted, func(o *order) bool { return o.Instrument == b.id })
		}
	}
	m.closeOrdersOfAccounts(t)
}

func (t *trader) recordStatus() {
	t.active, t.records = true, t.status.Append(t.beginRecord(protocol.RecordStatusChanged))
}

func (m *Model) setSuspension(r *registration) protocol.ResultCode {
	if int(r.Trader) >= len(m.traders) {
		return protocol.ResultUnknownTrader
	}
	m.traders[r.Trader].status.Suspended = r.Suspended
	m.traders[r.Trader].recordStatus()
	return protocol.ResultOK
}

func (t *trader) cancelKeyReplacement() protocol.ResultCode {
	if t.status.ReplacementTimeMS == 0 {
		return protocol.ResultUnknownKey
	}
	t.status.ReplacementKey, t.status.ReplacementTimeMS = protocol.PublicKey{}, 0
	t.recordStatus()
	return protocol.ResultOK
}

func (m *Model) applyKeyReplacements() {
	switch started := m.network.PeriodAt(m.batch).KeyReplacement; {
	case started.Batch != m.batch || int(started.Trader) >= len(m.traders):
	case started.Trader == m.genesis.Administrator:
		m.replaceKeys(m.traders[started.Trader], started.Key)
		m.restoreRoles()
	default:
		t := m.traders[started.Trader]
		t.status.ReplacementKey, t.status.ReplacementTimeMS = started.Key, m.timeMS+cmp.Or(m.network.Parameters.KeyReplacementDelayMS, 604_800_000)
		t.recordStatus()
	}
	for _, t := range m.traders {
		if m.isDue(t.status.ReplacementTimeMS) {
			m.replaceKeys(t, t.status.ReplacementKey)
			t.cancelKeyReplacement()
		}
	}
}

func (m *Model) replaceKeys(t *trader, key protocol.PublicKey) {
	for _, revoked := range t.keys {
		t.emitKeyRecord(protocol.RecordKeyRevoked, revoked)
	}
	t.active, t.keys = true, nil
	m.addKey(t, protocol.TraderKey{Key: key})
}
