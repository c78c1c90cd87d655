package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// book holds an instrument's open orders.
type book struct {
	protocol.Instrument
	id     protocol.InstrumentID
	halted bool
	controls
	// sides holds the levels of each side, best last.
	sides     [2][]level
	lastPrice int64

	// The remaining fields concern the latest batch only.
	changedOrders     []*order
	fills             []fill
	volume, imbalance int64
	hasMarketData     bool
	// curves is indexed by side.
	curves [2][]protocol.Level
}

type level struct {
	rank     int64
	quantity int64
	// orders is in order of arrival, and includes closedCount closed orders.
	orders      []*order
	closedCount int
}

type fill struct {
	order    *order
	quantity int64
}

func (b *book) runAuction(m *Model) {
	inputDigest, reopens := m.inputDigest, m.isDue(b.band.ReopeningTimeMS) && !b.halted
	b.fills, b.volume, b.imbalance = b.fills[:0], 0, 0
	b.hasMarketData, b.curves = reopens, [2][]protocol.Level{b.curves[0][:0], b.curves[1][:0]}
	if len(b.changedOrders) == 0 && !reopens {
		return
	}
	for index, o := range b.changedOrders {
		prefetchUpcoming(b.changedOrders, index)
		b.hasMarketData = b.hasMarketData || o.getTradableQuantity() != o.bookedQuantity
		b.setBookedQuantity(o, o.getTradableQuantity())
	}
	if b.findBandedPrice(m.timeMS, reopens); b.volume > 0 {
		for side := range protocol.Side(2) {
			b.recordCurve(side)
			seed := sha256.Sum256(append(binary.BigEndian.AppendUint32(inputDigest[:], uint32(b.id)), byte(side)))
			b.allocateSide(side, binary.BigEndian.Uint64(seed[:]))
		}
	}
	if b.volume > 0 && b.hasBand() {
		b.updateReference(reopens, m.owners)
	}
	for _, f := range b.fills {
		b.setBookedQuantity(f.order, f.order.bookedQuantity-f.quantity)
	}
	for _, o := range b.changedOrders {
		if o.TimeInForce == protocol.OneBatch {
			b.setBookedQuantity(o, 0)
		}
	}
	if b.changedOrders = b.changedOrders[:0]; b.hasMarketData && m.hasRules2() {
		b.recordBestLimits()
	}
}

// setBookedQuantity adds, updates or removes the order's entry in its level.
func (b *book) setBookedQuantity(o *order, quantity int64) {
	if quantity == o.bookedQuantity {
		return
	}
	levels, rank := &b.sides[o.Side], rankPrice(o.Side, o.Price)
	index, found := slices.BinarySearchFunc(*levels, rank, func(l level, rank int64) int { return cmp.Compare(l.rank, rank) })
	if !found {
		*levels = slices.Insert(*levels, index, level{rank: rank})
	}
	l := &(*levels)[index]
	if o.bookedQuantity == 0 {
		l.orders = append(l.orders, o)
	} else if quantity == 0 {
		l.closedCount++
	}
	l.quantity += quantity - o.bookedQuantity
	o.bookedQuantity = quantity
	if l.quantity == 0 {
		*levels = slices.Delete(*levels, index, index+1)
	} else if l.closedCount > len(l.orders)/2 {
		l.removeClosedOrders()
	}
}

func (l *level) removeClosedOrders() {
	l.orders, l.closedCount = slices.DeleteFunc(l.orders, func(o *order) bool { return o.bookedQuantity == 0 }), 0
}

// allocateSide fills the volume one (limit, batch) group at a time.
func (b *book) allocateSide(side protocol.Side, seed uint64) {
	remaining := b.volume
	for index := len(b.sides[side]) - 1; remaining > 0; index-- {
		l := &b.sides[side][index]
		l.removeClosedOrders()
		for orders := l.orders; len(orders) > 0 && remaining > 0; {
			size, total := 0, int64(0)
			for ; size < len(orders) && orders[size].batch == orders[0].batch; size++ {
				total += orders[size].bookedQuantity
			}
			lots := min(remaining, total)
			b.allocateGroup(orders[:size], lots, total, int64(seed%uint64(total)))
			orders, remaining = orders[size:], remaining-lots
		}
	}
}

// allocateGroup shares lots among orders whose quantities sum to total. It may
// reorder group, except within an account.
func (b *book) allocateGroup(group []*order, lots, total, offset int64) {
	if lots < total {
		slices.SortStableFunc(group, func(x, y *order) int { return cmp.Compare(x.Account, y.Account) })
	}
	var cumulative, allocated int64
	accountEnd := 0
	for _, o := range group {
		for ; accountEnd < len(group) && group[accountEnd].Account == o.Account; accountEnd++ {
			cumulative += group[accountEnd].bookedQuantity
		}
		if quantity := min(o.bookedQuantity, multiplyAddDivide(cumulative, lots, offset, total)-allocated); quantity > 0 {
			b.fills = append(b.fills, fill{o, quantity})
			allocated += quantity
		}
	}
}

// MarketData returns an instrument's market data of the latest batch, or nil if it has none.
func (m *Model) MarketData(instrument protocol.InstrumentID) *protocol.MarketData {
	if int(instrument) >= len(m.books) || !m.books[instrument].hasMarketData {
		return nil
	}
	b := m.books[instrument]
	return &protocol.MarketData{
		Price: b.lastPrice, Volume: b.volume, Imbalance: b.imbalance,
		Bids: b.listDepth(protocol.SideBuy), Asks: b.listDepth(protocol.SideSell),
		Demand: sampleCurve(b.curves[protocol.SideBuy]), Supply: sampleCurve(b.curves[protocol.SideSell]),
	}
}

func (b *book) listDepth(side protocol.Side) []protocol.Level {
	var depth []protocol.Level
	levels := b.sides[side]
	for _, l := range slices.Backward(levels[max(0, len(levels)-protocol.MaxDepthLevels):]) {
		depth = append(depth, protocol.Level{Price: rankPrice(side, l.rank), Quantity: l.quantity})
	}
	return depth
}

// recordCurve lists the cumulative quantity at each limit of side that crosses the other side's best limit.
func (b *book) recordCurve(side protocol.Side) {
	opposite, total := b.sides[side.Opposite()], int64(0)
	for _, l := range slices.Backward(b.sides[side]) {
		if l.rank+opposite[len(opposite)-1].rank < 0 {
			break
		}
		total += l.quantity
		b.curves[side] = append(b.curves[side], protocol.Level{Price: rankPrice(side, l.rank), Quantity: total})
	}
}

func sampleCurve(curve []protocol.Level) []protocol.Level {
	samples := make([]protocol.Level, min(len(curve), protocol.MaxCurvePoints))
	for index := range samples {
		samples[index] = curve[index*(len(curve)-1)/max(len(samples)-1, 1)]
	}
	return samples
}
