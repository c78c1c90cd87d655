package protocol

import (
	"errors"
	"fmt"
	"regexp"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on the definitions of assets and instruments.
const (
	MaxSymbolBytes = 24
	MaxDecimals    = 18
	// FeeRateDenominator makes Instrument.FeeRatePPM parts per million.
	FeeRateDenominator = 1_000_000
	MaxFeeRatePPM      = FeeRateDenominator / 10
	maxUnitsPerLot     = 1 << 62
)

var symbolPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]*$`)

// Asset is something that accounts hold, in whole units.
type Asset struct {
	Symbol string `json:"symbol"`
	// Decimals is the number of fractional digits shown: one unit is 10^-Decimals.
	Decimals uint8 `json:"decimals" jsonfile:"required"`
	// IssuerAccount is the only account whose balance may be negative. Its
	// owner issues the asset, and redemptions return to it.
	IssuerAccount AccountID `json:"issuer_account"`
	// Restricted limits buys and credits to the accounts that the issuer has listed, and permits forced transfers. A genesis cannot set it.
	Restricted bool `json:"restricted,omitzero"`
}

// Validate checks a on a network with accountCount accounts.
func (a *Asset) Validate(accountCount AccountID) error {
	return errors.Join(
		validateSymbol(a.Symbol),
		CheckRange("decimals", a.Decimals, 0, MaxDecimals),
		CheckRange("issuer_account", a.IssuerAccount, 0, accountCount-1),
	)
}

// Instrument is a market in which Base is bought with Quote. A fill of q lots
// at p ticks moves q * LotUnits of Base and q * p * TickUnits of Quote, so a
// notional never rounds.
type Instrument struct {
	Symbol string  `json:"symbol"`
	Base   AssetID `json:"base" jsonfile:"required"`
	Quote  AssetID `json:"quote" jsonfile:"required"`
	// LotUnits is the number of Base units in one lot.
	LotUnits int64 `json:"lot_units"`
	// TickUnits is the number of Quote units that one lot costs at one tick.
	TickUnits int64 `json:"tick_units"`
	// FeeRatePPM is charged to each side, in Quote, on the notional.
	FeeRatePPM uint32 `json:"fee_rate_ppm"`
}

// Validate checks i on a network with assetCount assets.
func (i *Instrument) Validate(assetCount int) error {
	if i.Base == i.Quote {
		return fmt.Errorf("base and quote are both %d, expected two assets", i.Base)
	}
	return errors.Join(
		validateSymbol(i.Symbol),
		CheckRange("base", int(i.Base), 0, assetCount-1),
		CheckRange("quote", int(i.Quote), 0, assetCount-1),
		CheckRange("lot_units", i.LotUnits, 1, maxUnitsPerLot),
		CheckRange("tick_units", i.TickUnits, 1, maxUnitsPerLot),
		CheckRange("fee_rate_ppm", i.FeeRatePPM, 0, MaxFeeRatePPM),
	)
}

func validateSymbol(symbol string) error {
	if len(symbol) > MaxSymbolBytes || !symbolPattern.MatchString(symbol) {
		return fmt.Errorf("symbol is %.64q, expected at most %d bytes that match %s", symbol, MaxSymbolBytes, symbolPattern)
	}
	return nil
}

// restrictedAssetFlag is added to the decimals of a valid asset. An operation, whose decimals may be invalid, has it in its kind.
const restrictedAssetFlag = 0x80

// Append appends the canonical bytes of a, which is valid.
func (a *Asset) Append(buffer []byte) []byte {
	if a.Restricted {
		return a.appendFields(buffer, a.Decimals+restrictedAssetFlag)
	}
	return a.appendFields(buffer, a.Decimals)
}

func (a *Asset) appendFields(buffer []byte, decimals uint8) []byte {
	return appendUvarint(append(codec.AppendBytes(buffer, a.Symbol), decimals), a.IssuerAccount)
}

// ReadAsset reads what Asset.Append wrote.
func ReadAsset(decoder *codec.Decoder) Asset {
	asset := readAssetFields(decoder)
	asset.Restricted, asset.Decimals = asset.Decimals >= restrictedAssetFlag, asset.Decimals%restrictedAssetFlag
	return asset
}

func readAssetFields(decoder *codec.Decoder) Asset {
	return Asset{Symbol: string(decoder.Bytes(MaxSymbolBytes)), Decimals: decoder.Uint8(), IssuerAccount: AccountID(decoder.Uvarint())}
}

// Append appends the canonical bytes of i.
func (i *Instrument) Append(buffer []byte) []byte {
	buffer = appendUvarint(appendUvarint(codec.AppendBytes(buffer, i.Symbol), i.Base), i.Quote)
	return appendUvarint(appendUvarint(appendUvarint(buffer, i.LotUnits), i.TickUnits), i.FeeRatePPM)
}

// ReadInstrument reads what Instrument.Append wrote.
func ReadInstrument(decoder *codec.Decoder) Instrument {
	return Instrument{
		Symbol:     string(decoder.Bytes(MaxSymbolBytes)),
		Base:       AssetID(decoder.Uvarint32()),
		Quote:      AssetID(decoder.Uvarint32()),
		LotUnits:   int64(decoder.Uvarint()),
		TickUnits:  int64(decoder.Uvarint()),
		FeeRatePPM: decoder.Uvarint32(),
	}
}
