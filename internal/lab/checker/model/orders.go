package model

import (
	"cmp"
	"math/bits"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// order is an accepted order. Its Quantity is the open quantity, 0 once closed.
type order struct {
	protocol.Order
	owner protocol.TraderID
	// withdrawalReason is 0 unless the order is withdrawn.
	withdrawalReason protocol.CloseReason
	batch            uint64
	feeRate          int64
	position         *position
	// filledNotional is the sum of the notionals of its fills.
	filledNotional    int64
	reserved, maxCost int64
	// bookedQuantity is what the order adds to its price level. Only the book's
	// goroutine uses it and level.
	bookedQuantity int64
	level          *level
}

// rankPrice maps a limit to a number that is higher for a better limit.
func rankPrice(side protocol.Side, price int64) int64 {
	if side == protocol.SideSell {
		return -price
	}
	return price
}

// multiplyAddDivide returns floor((a * b + c) / divisor) for non-negative
// arguments whose result fits in 63 bits.
func multiplyAddDivide(a, b, c, divisor int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	low, carry := bits.Add64(low, uint64(c), 0)
	quotient, _ := bits.Div64(high+carry, low, uint64(divisor))
	return int64(quotient)
}

// computeFee returns the fee for notional on top of filledNotional.
func computeFee(rate, filledNotional, notional int64) int64 {
	const million = 1_000_000
	return multiplyAddDivide(filledNotional+notional, rate, million-1, million) - multiplyAddDivide(filledNotional, rate, million-1, million)
}

func (b *book) computeReservation(o *protocol.Order, feeRate, filledNotional int64) int64 {
	if o.Side == protocol.SideSell {
		return o.Quantity * b.LotUnits
	}
	notional := o.Quantity * o.Price * b.TickUnits
	return notional + computeFee(feeRate, filledNotional, notional)
}

// setReservation also takes the most that the remainder can cost.
func (o *order) setReservation(reserved, maxCost int64) {
	funding := o.position.funding[o.Side]
	funding.reserved, funding.maxCost = funding.reserved+reserved-o.reserved, funding.maxCost+maxCost-o.maxCost
	o.reserved, o.maxCost = reserved, maxCost
}

func (m *Model) updateReservation(o *order) {
	b := m.books[o.Instrument]
	if maxCost := b.computeReservation(&o.Order, o.feeRate, o.filledNotional); m.hasRules2() {
		o.setReservation(b.computeReservation(&o.Order, o.feeRate, 0), maxCost)
	} else {
		o.setReservation(maxCost, maxCost)
	}
}

func (m *Model) checkOrderFields(t *trader, request *protocol.Order) protocol.ResultCode {
	const maxLots, maxUnits = 1 << 32, 1 << 62
	if t.status.Suspended || m.isBarred(t, request.Account) {
		return protocol.ResultTraderSuspended
	}
	if int(request.Instrument) >= len(m.books) {
		return protocol.ResultUnknownInstrument
	}
	switch b := m.books[request.Instrument]; {
	case !m.ownsAccount(t, request.Account):
		return protocol.ResultUnknownAccount
	case request.Side == protocol.SideBuy && !m.mayReceive(request.Account, b.Base):
		return protocol.ResultNotAuthorized
	case b.isDelisted():
		return protocol.ResultInstrumentDelisted
	case b.isStopped():
		return protocol.ResultInstrumentHalted
	case request.Quantity < 1 || request.Quantity > min(maxLots, maxUnits/b.LotUnits):
		return protocol.ResultInvalidQuantity
	case request.Price < 1:
		return protocol.ResultInvalidPrice
	case request.Price > maxUnits/b.TickUnits/request.Quantity:
		return protocol.ResultNotionalTooLarge
	case request.Price%max(1, b.settings[protocol.SettingPriceStep]) != 0:
		return protocol.ResultInvalidPrice
	case request.Price*request.Quantity*b.TickUnits > cmp.Or(b.settings[protocol.SettingMaxOrderValue], maxUnits):
		return protocol.ResultNotionalTooLarge
	case !b.allowsLimit(request, m.hasRules5()):
		return protocol.ResultPriceOutsideBand
	case request.PostOnly && b.crossesPublishedLimit(request.Side, request.Price):
		return protocol.ResultWouldCross
	case request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS <= m.timeMS:
		return protocol.ResultInvalidTime
	}
	return protocol.ResultOK
}

// checkOrder returns the result of opening request in exchange for replaced, which may be nil.
func (m *Model) checkOrder(t *trader, request *protocol.Order, replaced *order) protocol.ResultCode {
	if code := m.checkOrderFields(t, request); code != protocol.ResultOK {
		return code
	}
	b := m.books[request.Instrument]
	p := m.loadPosition(t, request.Account, b)
	available, reservation := p.funding[request.Side].available(), b.computeReservation(request, b.getFeeRate(m.batch), 0)
	if replaced != nil {
		available += replaced.reserved
	}
	rank, opposite := rankPrice(request.Side, request.Price), p.ranks[request.Side.Opposite()]
	switch sameID := t.orders[request.ClientOrderID]; {
	case m.missesCall(request, replaced):
		return protocol.ResultInvalidTime
	case sameID != nil && sameID != replaced:
		return protocol.ResultDuplicateOrderID
	case replaced == nil && len(t.orders) >= m.getLimit(t, protocol.LimitOpenOrders),
		replaced != nil && m.hasRules4() && len(t.orders) > m.getLimit(t, protocol.LimitOpenOrders),
		request.TimeInForce != protocol.OneBatch && t.restingAllowance <= 0 && m.hasRules2(),
		m.startedAtZero(p.funding[request.Side.Opposite()]) && m.isAtOwnBalanceLimit(t):
		return protocol.ResultLimitExceeded
	case len(opposite) > 0 && rank+opposite[len(opposite)-1].rank >= 0, t.crossesOtherAccount(request):
		return protocol.ResultSelfTrade
	case available < reservation:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

// placeOrder opens request, and closes replaced unless that is nil, or does neither.
func (m *Model) placeOrder(t *trader, request *protocol.Order, replaced *order) protocol.ResultCode {
	if code := m.checkOrder(t, request, replaced); code != protocol.ResultOK {
		return code
	}
	b := m.books[request.Instrument]
	p, reservation := m.loadPosition(t, request.Account, b), b.computeReservation(request, b.getFeeRate(m.batch), 0)
	p.ranks[request.Side].addRank(rankPrice(request.Side, request.Price))
	if replaced != nil {
		t.closeOrder(replaced, protocol.CloseReplaced)
	}
	o := &order{Order: *request, owner: t.id, batch: m.batch, feeRate: b.getFeeRate(m.batch), position: p}
	if o.setReservation(reservation, reservation); o.TimeInForce != protocol.OneBatch {
		t.restingAllowance--
	}
	t.orders[o.ClientOrderID] = o
	t.scheduleExpiry(o)
	t.changedOrders = append(t.changedOrders, orderChange{o, o.Instrument})
	opened := *request
	opened.PostOnly = false
	t.records = opened.Append(t.beginRecord(protocol.RecordOrderOpened))
	return protocol.ResultOK
}

func (m *Model) replaceOrder(t *trader, operation *protocol.Operation) protocol.ResultCode {
	switch target, request := t.orders[operation.TargetOrderID], &operation.Order; {
	case target == nil || target.withdrawalReason != 0:
		return protocol.ResultUnknownOrder
	case target.Account != request.Account || target.Instrument != request.Instrument || target.Side != request.Side,
		operation.TargetQuantity != 0 && operation.TargetQuantity != target.Quantity:
		return protocol.ResultReplaceMismatch
	default:
		return m.placeOrder(t, request, target)
	}
}

func (t *trader) cancelOrder(clientOrderID uint64) protocol.ResultCode {
	target := t.orders[clientOrderID]
	if target == nil || target.withdrawalReason != 0 {
		return protocol.ResultUnknownOrder
	}
	t.closeOrder(target, protocol.CloseCancelled)
	return protocol.ResultOK
}

func (m *Model) cancelAll(t *trader, filter *protocol.Operation) protocol.ResultCode {
	if filter.FilterByInstrument && int(filter.Instrument) >= len(m.books) {
		return protocol.ResultUnknownInstrument
	}
	if filter.FilterByAccount && !m.ownsAccount(t, filter.Account) {
		return protocol.ResultUnknownAccount
	}
	m.closeSelected(t, protocol.CloseCancelled, func(o *order) bool {
		return (!filter.FilterByAccount || o.Account == filter.Account) && (!filter.FilterByInstrument || o.Instrument == filter.Instrument)
	})
	return protocol.ResultOK
}

func (m *Model) setDeadManSwitch(t *trader, timeoutMS int64) protocol.ResultCode {
	switch {
	case timeoutMS < 0 || timeoutMS > protocol.MaxDeadManTimeoutMS:
		return protocol.ResultInvalidTime
	case timeoutMS == 0:
		t.deadManDeadlineMS = 0
	default:
		t.deadManDeadlineMS = m.timeMS + timeoutMS
	}
	return protocol.ResultOK
}

func (t *trader) scheduleExpiry(o *order) {
	if o.TimeInForce == protocol.GoodTillTime && (t.nextExpiryMS == 0 || o.ExpiryMS < t.nextExpiryMS) {
		t.nextExpiryMS = o.ExpiryMS
	}
}

func (m *Model) expireOrders(t *trader) {
	m.closeOldWithdrawnOrders(t)
	t.closeWithdrawnOrders()
	if m.isDue(t.nextExpiryMS) {
		t.nextExpiryMS = 0
		m.closeSelected(t, protocol.CloseExpired, func(o *order) bool {
			isExpired := o.TimeInForce == protocol.GoodTillTime && o.ExpiryMS <= m.timeMS
			if !isExpired {
				t.scheduleExpiry(o)
			}
			return isExpired
		})
	}
	if m.isDue(t.deadManDeadlineMS) {
		t.deadManDeadlineMS = 0
		m.closeSelected(t, protocol.CloseDeadManSwitch, func(*order) bool { return true })
	}
}

func (t *trader) closeOrder(o *order, reason protocol.CloseReason) {
	closure := protocol.OrderClosure{ClientOrderID: o.ClientOrderID, Reason: reason, Remaining: o.Quantity}
	t.records = closure.Append(t.beginRecord(protocol.RecordOrderClosed))
	t.changedOrders = append(t.changedOrders, orderChange{o, o.Instrument})
	t.removeOrder(o)
}

func (t *trader) removeOrder(o *order) {
	o.Quantity = 0
	o.setReservation(0, 0)
	delete(t.orders, o.ClientOrderID)
	o.position.ranks[o.Side].removeRank(rankPrice(o.Side, o.Price))
}

// postFills settles a trader's fills and closes the rest of its one-batch orders.
func (m *Model) postFills(t *trader) {
	for index, f := range t.fills {
		prefetchFills(t.fills, index)
		o, b := f.order, m.books[f.order.Instrument]
		notional, baseUnits := f.quantity*b.lastPrice*b.TickUnits, f.quantity*b.LotUnits
		fee := computeFee(o.feeRate, o.filledNotional, notional)
		o.Quantity, o.filledNotional = o.Quantity-f.quantity, o.filledNotional+notional
		m.updateReservation(o)

		direction := rankPrice(o.Side, 1)
		m.changeBalance(t, o.position.funding[protocol.SideBuy], -direction*notional-fee)
		m.changeBalance(t, o.position.funding[protocol.SideSell], direction*baseUnits)
		t.addFee(m.genesis.FeeAccount, b.Quote, fee)
		record := protocol.Fill{
			ClientOrderID: o.ClientOrderID, Account: o.Account, Instrument: o.Instrument, Side: o.Side,
			Price: b.lastPrice, Quantity: f.quantity, Remaining: o.Quantity, Fee: fee,
		}
		t.records = record.Append(t.beginRecord(protocol.RecordFill))
		m.refundFee(t, o, notional, fee)
		if o.Quantity == 0 {
			t.removeOrder(o)
		}
	}
	for index, change := range t.changedOrders {
		for _, upcoming := range listUpcoming(t.changedOrders, index) {
			memory.PrefetchValue(upcoming.order)
		}
		if o := change.order; o.TimeInForce == protocol.OneBatch && o.Quantity > 0 {
			t.closeOrder(o, protocol.CloseExpired)
		}
	}
}
