package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Defaults and limits of MarketSettings.
const (
	// DefaultBandPPM is the price band of an instrument that is listed under rules 2.
	DefaultBandPPM = 100_000
	DefaultPauseMS = 5000
	MaxFeeChanges  = 256
)

// SettingKind names a value that the administrator can set for each instrument.
type SettingKind uint8

// The setting kinds. docs/market-rules.md defines their effects.
const (
	SettingFeeRatePPM SettingKind = iota + 1
	SettingPriceStep
	SettingMaxOrderValue
	SettingBandPPM
	SettingPauseMS
	SettingBandReference
	SettingDelisted
	// SettingCalendar and the following kinds exist from rules 5 on.
	SettingCalendar
	SettingCallUntilMS
	LastSettingKind = SettingCallUntilMS
)

var settingKindNames = []string{
	SettingFeeRatePPM: "fee_rate_ppm", SettingPriceStep: "price_step", SettingMaxOrderValue: "max_order_value", SettingBandPPM: "band_ppm",
	SettingPauseMS: "pause_ms", SettingBandReference: "band_reference", SettingDelisted: "delisted",
	SettingCalendar: "calendar", SettingCallUntilMS: "call_until_ms",
}

var maxSettingValues = map[SettingKind]int64{
	SettingFeeRatePPM: MaxFeeRatePPM, SettingPriceStep: 1 << 32, SettingMaxOrderValue: MaxOrderUnits, SettingBandPPM: 900_000,
	SettingPauseMS: 60 * 60 * 1000, SettingBandReference: MaxOrderUnits, SettingDelisted: 1,
	SettingCalendar: MaxCalendars, SettingCallUntilMS: MaxPhaseTimeMS,
}

func (k SettingKind) String() string { return formatEnum(k, settingKindNames) }

// CheckValue returns an error unless the setting k may have value.
func (k SettingKind) CheckValue(value int64) error {
	return CheckRange(k.String(), value, 0, maxSettingValues[k])
}

// FeeChange gives the fee rate of the orders that are opened from FirstBatch on.
type FeeChange struct {
	FirstBatch uint64
	RatePPM    uint32
}

// MarketSettings holds what the administrator has set for one instrument, and its phase. The zero value behaves as rules 1 do.
type MarketSettings struct {
	// FeeChanges is oldest first. Its elements are never modified.
	FeeChanges []FeeChange
	// PriceStep is in ticks, and MaxOrderValue in quote units. PauseMS is 0 for DefaultPauseMS.
	PriceStep, MaxOrderValue, BandPPM, PauseMS int64
	Delisted                                   bool
	// HaltedByAll is set while the instrument's halt is that of an OperationSetHaltAll.
	HaltedByAll bool
	PhaseSettings
}

// phaseSettingsFlag is added to the bool HaltedByAll if PhaseSettings follow, which they do unless they are zero.
const phaseSettingsFlag = 2

// IsZero reports whether nothing is set.
func (s *MarketSettings) IsZero() bool {
	return len(s.FeeChanges) == 0 && s.PriceStep|s.MaxOrderValue|s.BandPPM|s.PauseMS == 0 && !s.Delisted && !s.HaltedByAll &&
		s.PhaseSettings == PhaseSettings{}
}

// GetFeeRate returns the rate of an order that was opened in batch, given the rate of the instrument's definition.
func (s *MarketSettings) GetFeeRate(listedRatePPM uint32, batch uint64) uint32 {
	for i := len(s.FeeChanges) - 1; i >= 0; i-- { //nolint:modernize // A plain loop is certain to inline, and this runs for every order.
		if s.FeeChanges[i].FirstBatch <= batch {
			return s.FeeChanges[i].RatePPM
		}
	}
	return listedRatePPM
}

// ComputeBandWidth returns the distance in ticks from price to either edge of the band around it.
func (s *MarketSettings) ComputeBandWidth(price int64) int64 {
	const million = 1_000_000
	return max(1, s.PriceStep, price/million*s.BandPPM+price%million*s.BandPPM/million)
}

// ClampToBand returns the price nearest to price in the band around center.
func (s *MarketSettings) ClampToBand(center, price int64) int64 {
	width := s.ComputeBandWidth(center)
	return min(max(price, center-width), center+width)
}

// Append appends the canonical bytes of s.
func (s *MarketSettings) Append(buffer []byte) []byte {
	buffer = appendFeeChanges(buffer, s.FeeChanges)
	for _, value := range [...]int64{s.PriceStep, s.MaxOrderValue, s.BandPPM, s.PauseMS} {
		buffer = appendUvarint(buffer, value)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, s.Delisted), s.HaltedByAll)
	if s.PhaseSettings == (PhaseSettings{}) {
		return buffer
	}
	buffer[len(buffer)-1] += phaseSettingsFlag
	return s.appendFields(buffer)
}

// ReadMarketSettings reads what MarketSettings.Append wrote.
func ReadMarketSettings(decoder *codec.Decoder) (s MarketSettings) {
	s.FeeChanges = readFeeChanges(decoder)
	for _, value := range [...]*int64{&s.PriceStep, &s.MaxOrderValue, &s.BandPPM, &s.PauseMS} {
		*value = int64(decoder.Uvarint())
	}
	s.Delisted = decoder.Bool()
	flags := decoder.Int(phaseSettingsFlag + 1)
	s.HaltedByAll = flags%phaseSettingsFlag == 1
	if flags >= phaseSettingsFlag {
		s.PhaseSettings = readPhaseSettings(decoder)
	}
	return s
}

func appendFeeChanges(buffer []byte, changes []FeeChange) []byte {
	return codec.AppendList(buffer, changes, func(change *FeeChange, buffer []byte) []byte {
		return appendUvarint(appendUvarint(buffer, change.FirstBatch), change.RatePPM)
	})
}

func readFeeChanges(decoder *codec.Decoder) (changes []FeeChange) {
	for range decoder.Int(MaxFeeChanges) {
		changes = append(changes, FeeChange{decoder.Uvarint(), uint32(decoder.Int(MaxFeeRatePPM))})
	}
	return changes
}

// BandState is the part of an instrument's price band that auctions change.
type BandState struct {
	// Reference is the band's center in ticks, or 0 if there is none yet. Drift is its pending move in 256ths of a tick.
	Reference, Drift int64
	// TypicalLots is a moving average of the volume between different traders.
	TypicalLots int64
	// ReopeningTimeMS is 0 unless the instrument is paused.
	ReopeningTimeMS int64
	// ProvisionalReference is the center of a second band, or 0. It lets a market trade after a move that Reference has not followed yet.
	ProvisionalReference int64
	// SmallAuctionCount is the number of auctions whose value was too small to set Reference. It is 0 if there is a
	// Reference, and Drift is 0 if there is none, so the two share one encoded field.
	SmallAuctionCount int64
}

// Append appends the canonical bytes of b.
func (b *BandState) Append(buffer []byte) []byte {
	for _, value := range [...]int64{b.Reference, b.Drift + b.SmallAuctionCount, b.TypicalLots, b.ReopeningTimeMS, b.ProvisionalReference} {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

// ReadBandState reads what BandState.Append wrote.
func ReadBandState(decoder *codec.Decoder) BandState {
	band := BandState{decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Varint(), 0}
	if band.Reference == 0 {
		band.Drift, band.SmallAuctionCount = 0, band.Drift
	}
	return band
}

// GetMarketSettings returns the initial settings of g's instruments.
func (g *Genesis) GetMarketSettings() *MarketSettings {
	if g.Parameters.RulesVersion < Rules2 {
		return &MarketSettings{}
	}
	return &MarketSettings{BandPPM: g.BandPPM}
}
