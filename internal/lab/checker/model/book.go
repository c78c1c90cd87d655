package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// book holds an instrument's open orders.
type book struct {
	protocol.Instrument
	id     protocol.InstrumentID
	halted bool
	controls
	phaseState
	// sides holds the levels of each side, best last.
	sides [2][]*level
	// addedLevels holds, by rank, the levels that are not yet in sides.
	addedLevels   [2]map[int64]*level
	hasEmptyLevel bool
	lastPrice     int64

	// The remaining fields concern the latest batch only.
	changedOrders     []*order
	fills             []fill
	makerLots         [2]int64
	volume, imbalance int64
	fillLimit         int
	hasMarketData     bool
	reopens, isSweep  bool
	// curves is indexed by side.
	curves [2][]protocol.Level
}

type fill struct {
	order    *order
	quantity int64
	// owner saves a read of order where the fills are distributed.
	owner protocol.TraderID
}

// startAuction finds the price and the whole volume.
func (b *book) startAuction(m *Model) {
	trades := b.callEnd != nil || !b.isStopped() && !b.isInCall()
	b.reopens, b.isSweep, b.fillLimit = b.callEnd != nil || m.isDue(b.band.ReopeningTimeMS) && trades, false, 4
	b.fills, b.volume, b.imbalance, b.curves = b.fills[:0], 0, 0, [2][]protocol.Level{b.curves[0][:0], b.curves[1][:0]}
	isCrossed := b.bestLimits[protocol.SideSell] != 0 && b.bestLimits[protocol.SideBuy] >= b.bestLimits[protocol.SideSell]
	if b.hasMarketData = b.reopens || (isCrossed && b.band.ReopeningTimeMS == 0 && trades); len(b.changedOrders) == 0 && !b.hasMarketData {
		return
	}
	for index, o := range b.changedOrders {
		prefetchUpcoming(b.changedOrders, index)
		b.hasMarketData = b.hasMarketData || o.getTradableQuantity() != o.bookedQuantity
		if o.bookedQuantity == 0 && o.getTradableQuantity() > 0 {
			b.fillLimit += 2
		}
		b.setBookedQuantity(o, o.getTradableQuantity())
	}
	b.updateSides()
	if trades && b.hasMarketData {
		b.findBandedPrice(m)
	}
	for side := protocol.Side(0); side < 2 && m.rules == protocol.Rules2 && b.volume > int64(b.fillLimit); side++ {
		_, orderCount := b.measureReachedGroups(side, math.MaxInt)
		b.isSweep = b.isSweep || orderCount > b.fillLimit
	}
}

// measureReachedGroups sums the groups that the volume fills wholly or in part.
func (b *book) measureReachedGroups(side protocol.Side, maxOrderCount int) (lots int64, orderCount int) {
	for group, total := range b.listGroups(side, maxOrderCount) {
		if lots, orderCount = lots+total, orderCount+len(group); lots >= b.volume {
			break
		}
	}
	return lots, orderCount
}

func (b *book) finishAuction(m *Model, sweepCount int) {
	inputDigest, maxOrderCount := m.inputDigest, math.MaxInt
	if b.isSweep {
		maxOrderCount = b.fillLimit + 16_384/sweepCount
		for side := range protocol.Side(2) {
			lots, _ := b.measureReachedGroups(side, maxOrderCount)
			b.volume = min(b.volume, lots)
		}
	}
	if b.volume > 0 {
		for side := range protocol.Side(2) {
			b.recordCurve(side)
			seed := sha256.Sum256(append(binary.BigEndian.AppendUint32(inputDigest[:], uint32(b.id)), byte(side)))
			b.allocateSide(side, maxOrderCount, binary.BigEndian.Uint64(seed[:]))
		}
	}
	if b.callEnd != nil {
		b.endCall(m)
	}
	if b.volume > 0 && b.hasBand() {
		b.updateReference(b.reopens, m.hasRules5(), m.owners)
	}
	for _, f := range b.fills {
		b.setBookedQuantity(f.order, f.order.bookedQuantity-f.quantity)
	}
	for _, o := range b.changedOrders {
		if o.TimeInForce == protocol.OneBatch {
			b.setBookedQuantity(o, 0)
		}
	}
	b.updateSides()
	if b.changedOrders = b.changedOrders[:0]; b.hasMarketData && m.hasRules2() {
		b.recordBestLimits()
	}
}

// listGroups yields the (limit, batch) groups of the first maxOrderCount orders of side in order of priority, each with its quantity.
func (b *book) listGroups(side protocol.Side, maxOrderCount int) iter.Seq2[[]*order, int64] {
	return func(yield func([]*order, int64) bool) {
		for _, l := range slices.Backward(b.sides[side]) {
			if l.closedCount > 0 {
				l.removeClosedOrders()
			}
			for orders := l.orders; len(orders) > 0; {
				size, total := 0, int64(0)
				for ; size < min(len(orders), maxOrderCount) && orders[size].batch == orders[0].batch; size++ {
					total += orders[size].bookedQuantity
				}
				if maxOrderCount -= size; !yield(orders[:size], total) || maxOrderCount == 0 {
					return
				}
				orders = orders[size:]
			}
		}
	}
}

func (b *book) allocateSide(side protocol.Side, maxOrderCount int, seed uint64) {
	remaining := b.volume
	for group, total := range b.listGroups(side, maxOrderCount) {
		b.allocateGroup(group, min(remaining, total), total, int64(seed%uint64(total)))
		if remaining -= total; remaining <= 0 {
			return
		}
	}
}

// allocateGroup shares lots among orders whose quantities sum to total.
func (b *book) allocateGroup(group []*order, lots, total, offset int64) {
	if lots < total && len(group) > 1 {
		group = slices.Clone(group)
		slices.SortStableFunc(group, func(x, y *order) int { return cmp.Compare(x.Account, y.Account) })
	}
	var cumulative, allocated int64
	accountEnd := 0
	for _, o := range group {
		for ; accountEnd < len(group) && group[accountEnd].Account == o.Account; accountEnd++ {
			cumulative += group[accountEnd].bookedQuantity
		}
		if quantity := min(o.bookedQuantity, multiplyAddDivide(cumulative, lots, offset, total)-allocated); quantity > 0 {
			b.fills = append(b.fills, fill{o, quantity, o.owner})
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
