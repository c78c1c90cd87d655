package columns

import (
	"math/bits"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/protocol"
)

// fieldCounts is the number of varints in each kind of record that the model codes.
var fieldCounts = [256]uint8{protocol.RecordOrderOpened: 7, protocol.RecordOrderClosed: 3, protocol.RecordFill: 8, protocol.RecordPosting: 4}

// model predicts the fields of a record from the earlier records of its block.
type model struct {
	coder
	// fields holds the current record.
	fields []uint64

	sectionID uint64
	// trader belongs to sectionID.
	trader  *traderHistory
	traders map[uint64]*traderHistory
	books   map[uint64]*bookHistory
	// These tables are direct-mapped, so an entry may belong to another key.
	orders      []orderHistory
	instruments []instrumentHistory
	balances    []balanceHistory
	tableBits   int

	lastNonce, lastPrice, lastPostingAccount, lastPostingAsset uint64
	// lastNewBalances holds the last balance that was not in balances, of asset 0 and of any other asset.
	lastNewBalances [2]uint64
}

type traderHistory struct{ nonce, openedID, closedID, account uint64 }

type orderHistory struct {
	account, remaining uint64
	instrument, side   uint32
}

type instrumentHistory struct{ price, fillQuantity, fillFee uint64 }

type balanceHistory struct{ key, amount uint64 }

// idleModels holds *model, whose tables are several times larger than a block.
var idleModels = sync.Pool{New: func() any { return &model{traders: map[uint64]*traderHistory{}, books: map[uint64]*bookHistory{}} }}

// acquireModel returns a model with empty columns, which needs resetPredictions.
func acquireModel(isDecoding bool) *model {
	m := idleModels.Get().(*model)
	m.coder = coder{isDecoding: isDecoding, columns: m.columns}
	for index := range m.columns {
		m.columns[index] = m.columns[index][:0]
	}
	return m
}

// resetPredictions starts a block of byteCount bytes.
func (m *model) resetPredictions(byteCount uint64) {
	tableBits := countTableBits(byteCount)
	clear(m.traders)
	clear(m.books)
	*m = model{
		coder: m.coder, fields: m.fields, traders: m.traders, books: m.books, trader: &traderHistory{}, tableBits: tableBits,
		orders: resetTable(m.orders, tableBits), instruments: resetTable(m.instruments, min(tableBits, 12)), balances: resetTable(m.balances, tableBits),
	}
}

func resetTable[T any](table []T, bitCount int) []T {
	table = slices.Grow(table[:0], 1<<bitCount)[:1<<bitCount]
	clear(table)
	return table
}

func hashPair(a, b uint64) uint64 { return (a*0xD6E8FEB86659FD93 + b) * 0x9E3779B97F4A7C15 }

func (m *model) findOrder(id uint64) *orderHistory {
	return &m.orders[hashPair(m.sectionID, id)>>(64-m.tableBits)]
}

func (m *model) findInstrument(id uint64) *instrumentHistory {
	instrument := &m.instruments[id&uint64(len(m.instruments)-1)]
	if instrument.price == 0 {
		instrument.price = m.lastPrice
	}
	return instrument
}

func (m *model) codeSectionID(id *uint64) {
	m.codeDifference(columnSectionID, id, m.sectionID)
	trader := m.traders[*id]
	if trader == nil {
		trader = &traderHistory{nonce: m.lastNonce, account: m.trader.account}
		m.traders[*id] = trader
	}
	m.sectionID, m.trader = *id, trader
}

// codeNonce removes the trailing zeros of the difference, because the SDKs end a nonce with a constant.
// The lowest remaining byte is random, and would spoil the statistics of the others.
func (m *model) codeNonce(nonce *uint64) {
	difference := *nonce - m.trader.nonce
	shift := uint64(bits.TrailingZeros64(difference))
	odd := encodeZigzag(uint64(int64(difference) >> (shift + 1)))
	low, high := odd%0x80, odd/0x80
	m.codeValue(columnNonceShift, &shift)
	m.codeValue(columnNonceLow, &low)
	m.codeValue(columnNonceHigh, &high)
	*nonce = m.trader.nonce + (decodeZigzag(high*0x80+low)<<1|1)<<shift
	m.trader.nonce, m.lastNonce = *nonce, *nonce
}

func (m *model) codeFields(kind protocol.RecordKind) {
	switch f := m.fields; kind {
	case protocol.RecordOrderOpened:
		m.codeOrder(&f[0], &f[1], &f[2], &f[3], &f[4], &f[5], &f[6])
	case protocol.RecordOrderClosed:
		m.codeClosure(&f[0], &f[1], &f[2])
	case protocol.RecordFill:
		m.codeFill(&f[0], &f[1], &f[2], &f[3], &f[4], &f[5], &f[6], &f[7])
	case protocol.RecordPosting:
		m.codePosting(&f[0], &f[1], &f[2], &f[3])
	}
}

func (m *model) codeOrder(id, account, instrument, side, timeInForce, price, quantity *uint64) {
	m.codeDifference(columnOrderID, id, m.trader.openedID+1)
	m.codeDifference(columnOrderAccount, account, m.trader.account)
	m.codeValue(columnOrderInstrument, instrument)
	flags := *timeInForce<<1 | *side&1
	m.codeValue(columnOrderFlags, &flags)
	*side, *timeInForce = flags&1, flags>>1
	m.codeDifference(columnOrderPrice, price, m.findInstrument(*instrument).price)
	m.codeValue(columnOneBatchQuantity+column(min(*timeInForce, 1)), quantity)
	m.trader.openedID, m.trader.account, m.lastPrice = *id, *account, *price
	*m.findOrder(*id) = orderHistory{*account, *quantity, uint32(*instrument), uint32(*side)}
}

func (m *model) codeClosure(id, reason, remaining *uint64) {
	if m.codeValue(columnClosureReason, reason); *reason == uint64(protocol.CloseExpired) {
		m.codeDifference(columnExpiryID, id, m.trader.openedID)
	} else {
		m.codeDifference(columnClosureID, id, m.trader.closedID)
		m.trader.closedID = *id
	}
	m.codeDifference(columnClosureRemaining, remaining, m.findOrder(*id).remaining)
}

func (m *model) codeFill(id, account, instrument, side, price, quantity, remaining, fee *uint64) {
	m.codeDifference(columnFillID, id, m.trader.openedID)
	order := m.findOrder(*id)
	actual := orderHistory{*account, *quantity + *remaining, uint32(*instrument), uint32(*side)}
	if m.codeFlag(columnFillMatch, actual == *order) {
		*account, *instrument, *side, actual.remaining = order.account, uint64(order.instrument), uint64(order.side), order.remaining
	} else {
		m.codeDifference(columnOrderAccount, account, m.trader.account)
		m.codeValue(columnOrderInstrument, instrument)
		m.codeValue(columnOrderFlags, side)
		m.codeValue(columnRestingQuantity, &actual.remaining)
	}
	m.codeDifference(columnFillQuantity, quantity, actual.remaining)
	*remaining = actual.remaining - *quantity
	*order = orderHistory{*account, *remaining, uint32(*instrument), uint32(*side)}
	previous := m.findInstrument(*instrument)
	m.codeDifference(columnFillPrice, price, previous.price)
	m.codeDifference(columnFillFee, fee, previous.fillFee**quantity/max(previous.fillQuantity, 1))
	if previous.price = *price; *quantity >= previous.fillQuantity {
		previous.fillQuantity, previous.fillFee = *quantity, *fee
	}
}

// codePosting codes the balance before the batch. delta and balance are zigzag-encoded.
func (m *model) codePosting(account, asset, delta, balance *uint64) {
	if m.codeDifference(columnPostingAccount, account, m.trader.account); *account != m.lastPostingAccount {
		m.lastPostingAsset = 0
	}
	m.codeDifference(columnPostingAsset, asset, m.lastPostingAsset)
	m.codeValue(columnPostingDelta, delta)
	m.trader.account, m.lastPostingAccount, m.lastPostingAsset = *account, *account, *asset
	key := hashPair(*account, *asset)
	known := &m.balances[key>>(64-m.tableBits)]
	predicted := &known.amount
	if known.key != key {
		predicted = &m.lastNewBalances[min(*asset, 1)]
	}
	before := decodeZigzag(*balance) - decodeZigzag(*delta)
	m.codeDifference(columnPostingBalance, &before, *predicted)
	*predicted = before
	*known = balanceHistory{key, before + decodeZigzag(*delta)}
	*balance = encodeZigzag(known.amount)
}
