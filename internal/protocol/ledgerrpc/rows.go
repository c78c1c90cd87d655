package ledgerrpc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// AccountRange is Count consecutive accounts from First.
type AccountRange struct {
	First protocol.AccountID
	Count uint32
}

// Trader holds a trader's unrevoked keys and its accounts, in increasing order.
type Trader struct {
	Keys     []protocol.TraderKey
	Accounts []AccountRange
	Status   protocol.TraderStatus
	// Limits has 0 for a default, and for every limit before rules 3.
	Limits protocol.Limits
	// Roles is nil except in the administrator's row, while the table differs from the initial one.
	Roles *protocol.RoleTable
	// Controls is nil if there are none.
	Controls *protocol.AccountControls
}

// These flags mark the parts of a row that later rules added. A row without them has the bytes of rules 1.
const (
	// traderLimitsFlag and traderStatusFlag are added to the number of keys.
	traderLimitsFlag = 32
	traderStatusFlag = 64
	// manyKeysCount replaces a number of keys above protocol.MaxKeysBeforeRules5, which follows.
	manyKeysCount = 31
	// traderRolesTag and the roles, and then traderControlsTag and the controls, precede the number of keys. Each differs from every flagged number.
	traderControlsTag = 29
	traderRolesTag    = 30
	// listingControlsFlag is added to the bool Halted.
	listingControlsFlag = 2
)

// AddAccount appends id, which must be above t's other accounts.
func (t *Trader) AddAccount(id protocol.AccountID) {
	if last := len(t.Accounts) - 1; last >= 0 && t.Accounts[last].First+protocol.AccountID(t.Accounts[last].Count) == id {
		t.Accounts[last].Count++
	} else {
		t.Accounts = append(t.Accounts, AccountRange{First: id, Count: 1})
	}
}

// HasKey reports whether key is one of t's unrevoked keys.
func (t *Trader) HasKey(key protocol.PublicKey) bool {
	return slices.ContainsFunc(t.Keys, func(traderKey protocol.TraderKey) bool { return traderKey.Key == key })
}

// GetRoles returns the table of a network whose administrator has the row t.
func (t *Trader) GetRoles(administrator protocol.TraderID) *protocol.RoleTable {
	if t.Roles == nil {
		return protocol.NewRoleTable(administrator)
	}
	return t.Roles
}

// SetRoles is the inverse of GetRoles.
func (t *Trader) SetRoles(administrator protocol.TraderID, roles *protocol.RoleTable) {
	t.Roles = nil
	if !roles.IsInitial(administrator) {
		t.Roles = roles
	}
}

// Append appends the canonical bytes of t.
func (t *Trader) Append(buffer []byte) []byte {
	if t.Roles != nil {
		buffer = t.Roles.Append(append(buffer, traderRolesTag))
	}
	if t.Controls != nil {
		buffer = t.Controls.Append(append(buffer, traderControlsTag))
	}
	countIndex := len(buffer)
	if len(t.Keys) > protocol.MaxKeysBeforeRules5 {
		buffer = append(buffer, manyKeysCount)
	}
	if buffer = codec.AppendList(buffer, t.Keys, (*protocol.TraderKey).Append); t.Status != (protocol.TraderStatus{}) {
		buffer[countIndex] += traderStatusFlag
		buffer = t.Status.Append(buffer)
	}
	if t.Limits != (protocol.Limits{}) {
		buffer[countIndex] += traderLimitsFlag
		buffer = t.Limits.Append(buffer)
	}
	return codec.AppendList(buffer, t.Accounts, func(accounts *AccountRange, buffer []byte) []byte {
		return appendUvarints(buffer, uint64(accounts.First), uint64(accounts.Count))
	})
}

// ReadTrader reads what Trader.Append wrote.
func ReadTrader(decoder *codec.Decoder) (trader Trader) {
	if decoder.SkipByte(traderRolesTag) {
		trader.Roles = protocol.ReadRoleTable(decoder)
	}
	if decoder.SkipByte(traderControlsTag) {
		trader.Controls = protocol.ReadAccountControls(decoder)
	}
	readRange := func(decoder *codec.Decoder) AccountRange {
		return AccountRange{protocol.AccountID(decoder.Uvarint()), decoder.Uvarint32()}
	}
	flaggedCount := decoder.Int(traderStatusFlag + traderLimitsFlag + manyKeysCount)
	keyCount := flaggedCount % traderLimitsFlag
	if keyCount == manyKeysCount {
		keyCount = decoder.Int(protocol.MaxKeysPerTrader)
	}
	if (keyCount > protocol.MaxKeysBeforeRules5) != (flaggedCount%traderLimitsFlag == manyKeysCount) {
		decoder.Failf("the trader's %d keys have the flagged count %d", keyCount, flaggedCount)
	}
	for range keyCount {
		trader.Keys = append(trader.Keys, protocol.ReadTraderKey(decoder))
	}
	if flaggedCount >= traderStatusFlag {
		if trader.Status = protocol.ReadTraderStatus(decoder); trader.Status == (protocol.TraderStatus{}) {
			decoder.Failf("the trader's status is flagged but zero")
		}
	}
	if flaggedCount&traderLimitsFlag != 0 {
		trader.Limits = protocol.ReadLimits(decoder)
		if trader.Limits == (protocol.Limits{}) {
			decoder.Failf("the trader's limits are flagged but zero")
		}
	}
	trader.Accounts = codec.ReadList(decoder, readRange)
	return trader
}

// Balance is what an account holds of an asset, reserved units included.
type Balance struct {
	Account protocol.AccountID
	Asset   protocol.AssetID
	Amount  int64
}

// BalanceKey identifies a Balance.
type BalanceKey struct {
	Account protocol.AccountID
	Asset   protocol.AssetID
}

// Compare orders keys by account, then by asset.
func (k BalanceKey) Compare(other BalanceKey) int {
	return cmp.Or(cmp.Compare(k.Account, other.Account), cmp.Compare(k.Asset, other.Asset))
}

// Key returns the account and the asset of b.
func (b *Balance) Key() BalanceKey { return BalanceKey{b.Account, b.Asset} }

// CompareBalanceKeys orders balances by their keys.
func CompareBalanceKeys(a, b Balance) int { return a.Key().Compare(b.Key()) }

// Append appends the canonical bytes of b.
func (b *Balance) Append(buffer []byte) []byte {
	return binary.AppendVarint(appendUvarints(buffer, uint64(b.Account), uint64(b.Asset)), b.Amount)
}

func readBalance(decoder *codec.Decoder) Balance {
	return Balance{protocol.AccountID(decoder.Uvarint()), protocol.AssetID(decoder.Uvarint32()), decoder.Varint()}
}

// OpenOrder is an order that has not been filled or closed.
type OpenOrder struct {
	protocol.Order
	// Batch is the batch that opened the order.
	Batch uint64
	// Remaining is the open part of Quantity.
	Remaining int64
	// IsWithdrawn is set if a protocol.Withdrawal has selected the order, which can no longer trade.
	IsWithdrawn bool
}

// withdrawnMarker precedes the Remaining of a withdrawn order. No order's Remaining equals it.
const withdrawnMarker = 0

// Append appends the canonical bytes of o.
func (o *OpenOrder) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(o.Order.Append(buffer), o.Batch)
	if o.IsWithdrawn {
		buffer = append(buffer, withdrawnMarker)
	}
	return binary.AppendUvarint(buffer, uint64(o.Remaining))
}

// ReadOpenOrder reads what OpenOrder.Append wrote.
func ReadOpenOrder(decoder *codec.Decoder) OpenOrder {
	order := OpenOrder{Order: protocol.ReadOrder(decoder), Batch: decoder.Uvarint(), Remaining: int64(decoder.Uvarint())}
	if order.Remaining == withdrawnMarker {
		order.Remaining, order.IsWithdrawn = int64(decoder.Uvarint()), true
	}
	return order
}

// MarketState is an instrument's market data as of Batch, which is 0 if there is none.
type MarketState struct {
	Batch uint64
	protocol.MarketData
}

// Listing is an instrument and the state of its market.
type Listing struct {
	ID protocol.InstrumentID
	protocol.Instrument
	Halted bool
	// Latest is from the last batch that changed the book, and Auction from the
	// last one that traded.
	Latest, Auction MarketState
	Settings        protocol.MarketSettings
	Band            protocol.BandState
}

func (l *Listing) hasControls() bool { return !l.Settings.IsZero() || l.Band != (protocol.BandState{}) }

// Append appends the canonical bytes of l.
func (l *Listing) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(l.Instrument.Append(appendUvarints(buffer, uint64(l.ID))), l.Halted)
	if l.hasControls() {
		buffer[len(buffer)-1] += listingControlsFlag
		buffer = l.Band.Append(l.Settings.Append(buffer))
	}
	buffer = l.Latest.Append(appendUvarints(buffer, l.Latest.Batch))
	return l.Auction.Append(appendUvarints(buffer, l.Auction.Batch))
}

// ReadListing reads what Listing.Append wrote.
func ReadListing(decoder *codec.Decoder) Listing {
	l := Listing{ID: protocol.InstrumentID(decoder.Uvarint32()), Instrument: protocol.ReadInstrument(decoder)}
	flags := decoder.Int(listingControlsFlag + 1)
	if l.Halted = flags%listingControlsFlag == 1; flags >= listingControlsFlag {
		if l.Settings, l.Band = protocol.ReadMarketSettings(decoder), protocol.ReadBandState(decoder); !l.hasControls() {
			decoder.Failf("the controls of instrument %d are flagged but zero", l.ID)
		}
	}
	l.Latest = MarketState{decoder.Uvarint(), protocol.ReadMarketData(decoder)}
	l.Auction = MarketState{decoder.Uvarint(), protocol.ReadMarketData(decoder)}
	return l
}
