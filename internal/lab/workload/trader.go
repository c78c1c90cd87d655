package workload

import (
	"math/rand/v2"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxMarketableLots = 10
	minQuoteLots      = 50
	maxQuoteLots      = 250

	// A market maker's first account is reserved for the hot account's orders.
	// The second quotes both sides, and the last two send marketable orders.
	quotingAccountOffset     = 1
	firstTakingAccountOffset = 2
)

// bookSide is one side of one instrument's book.
type bookSide struct {
	instrument protocol.InstrumentID
	side       protocol.Side
}

// Trader decides one simulated trader's operations from the results and fills
// that it has seen. It is not safe for concurrent use.
//
// A trader cancels its oldest open order. A market maker requotes where its
// last order was cancelled or filled. To avoid self-trades, every account but a
// market maker's quoting account keeps to one side of an instrument.
type Trader struct {
	population   *Population
	isMaker      bool
	firstAccount protocol.AccountID
	accountCount int
	source       rand.PCG
	random       rand.Rand
	orderCount   uint64

	// openOrders has the orders that were seen to rest, and not yet to close.
	openOrders openOrders
	// cancelQueue has the IDs of openOrders, oldest first, except those with a
	// cancel in flight. It may also have the IDs of closed orders.
	cancelQueue []uint64
	requote     bookSide
	hasRequote  bool
}

// NewTrader returns the trader with the given ID, without open orders.
func (p *Population) NewTrader(id protocol.TraderID) *Trader {
	t := &Trader{population: p, isMaker: p.IsMarketMaker(id)}
	t.firstAccount, t.accountCount = p.AccountRange(id)
	t.openOrders = newOpenOrders(t.accountCount)
	t.source.Seed(p.workload.Seed, uint64(id))
	t.random = *rand.New(&t.source)
	return t
}

// ChooseOperation returns the order or the cancel that t sends for arrival. If a
// cancel is due and t knows of no open order, it places a resting quote.
func (t *Trader) ChooseOperation(arrival Arrival) protocol.Operation {
	if t.random.Float64() < t.population.workload.InvalidShare/3 {
		return t.placeOrder(t.chooseUnfundedOrder(arrival))
	}
	if arrival.action == actionCancel {
		if orderID, found := t.takeCancelTarget(); found {
			return protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: orderID}
		}
		arrival.action = actionQuote
	}
	return t.placeOrder(t.chooseOrder(arrival))
}

// HandleResult reports the result of an operation in an applied envelope. It
// must be called before HandleFill for the same batch.
func (t *Trader) HandleResult(operation *protocol.Operation, result protocol.ResultCode) {
	switch order := &operation.Order; {
	case operation.Kind == protocol.OperationCancelOrder:
		t.openOrders.removeOrder(operation.TargetOrderID)
	case result == protocol.ResultOK && order.TimeInForce == protocol.GoodTillCancelled:
		t.openOrders.addOrder(openOrder{order.ClientOrderID, bookSide{order.Instrument, order.Side}})
		t.cancelQueue = append(t.cancelQueue, order.ClientOrderID)
	}
}

// HandleFailure reports an operation whose envelope was not applied.
func (t *Trader) HandleFailure(operation *protocol.Operation) {
	if operation.Kind == protocol.OperationCancelOrder {
		t.cancelQueue = append(t.cancelQueue, operation.TargetOrderID)
	}
}

// HandleFill reports one of t's fills.
func (t *Trader) HandleFill(fill *protocol.Fill) {
	if book, isOpen := t.openOrders.findBook(fill.ClientOrderID); isOpen && fill.Remaining == 0 {
		t.openOrders.removeOrder(fill.ClientOrderID)
		t.requote, t.hasRequote = book, true
	}
}

func (t *Trader) takeCancelTarget() (orderID uint64, found bool) {
	for len(t.cancelQueue) > 0 && !found {
		orderID, t.cancelQueue = t.cancelQueue[0], t.cancelQueue[1:]
		t.requote, found = t.openOrders.findBook(orderID)
	}
	t.hasRequote = found
	return orderID, found
}

func (t *Trader) placeOrder(order protocol.Order) protocol.Operation {
	t.orderCount++
	order.ClientOrderID = t.orderCount*uint64(t.accountCount) + uint64(order.Account-t.firstAccount)
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order}
}

// AccountOfOrder returns the account of an order that a simulated trader placed.
func (p *Population) AccountOfOrder(trader protocol.TraderID, clientOrderID uint64) protocol.AccountID {
	firstAccount, accountCount := p.AccountRange(trader)
	return firstAccount + protocol.AccountID(clientOrderID%uint64(accountCount))
}

// chooseOrder prices a marketable order at or through the reference price, and
// a quote behind it, within price_levels ticks in all.
func (t *Trader) chooseOrder(arrival Arrival) protocol.Order {
	account, book := t.chooseBook(arrival.action)
	order := protocol.Order{Account: account, Instrument: book.instrument, Side: book.side}
	aggressionTicks := t.random.Int64N(max(int64(t.population.workload.PriceLevels)/2, 1))
	if arrival.action != actionQuote {
		order.Quantity = 1 + t.random.Int64N(maxMarketableLots)
	} else {
		order.Quantity = minQuoteLots + t.random.Int64N(maxQuoteLots-minQuoteLots+1)
		aggressionTicks = -1 - aggressionTicks
	}
	if order.Side == protocol.SideSell {
		aggressionTicks = -aggressionTicks
	}
	order.Price = max(t.population.computeReferencePrice(arrival.At)+aggressionTicks, 1)
	if arrival.isResting {
		order.TimeInForce = protocol.GoodTillCancelled
	}
	return order
}

func (t *Trader) chooseUnfundedOrder(arrival Arrival) protocol.Order {
	account, book := t.chooseBook(actionTake)
	return protocol.Order{
		Account: account, Instrument: book.instrument, Side: protocol.SideSell,
		Price: 2*t.population.computeReferencePrice(arrival.At) + 1, Quantity: UnfundedLots,
	}
}

func (p *Population) computeReferencePrice(at time.Duration) int64 {
	return int64(float64(p.ReferencePriceTicks()) * p.workload.DriftFactor(at))
}

// IsMarketable reports whether an order that was due at the given offset is
// priced at or through the reference price.
func (p *Population) IsMarketable(order *protocol.Order, at time.Duration) bool {
	if order.Side == protocol.SideBuy {
		return order.Price >= p.computeReferencePrice(at)
	}
	return order.Price <= p.computeReferencePrice(at)
}

func (t *Trader) chooseBook(chosen action) (account protocol.AccountID, book bookSide) {
	if fraction := t.random.Float64(); t.isMaker || chosen == actionHotTake {
		book.instrument = protocol.InstrumentID(t.population.Instruments.Quantile(fraction))
	}
	account = t.firstAccount + protocol.AccountID(t.random.IntN(t.accountCount))
	hasDedicatedAccounts := t.accountCount >= maxAccountsPerMaker
	switch {
	case chosen == actionHotTake:
		account = HotAccount
	case !t.isMaker:
		book.instrument = t.population.HeldInstrument(account)
	case hasDedicatedAccounts && chosen == actionTake:
		account = t.firstAccount + firstTakingAccountOffset + account%2
	case hasDedicatedAccounts:
		if book.side = protocol.Side(t.random.IntN(2)); t.hasRequote {
			book, t.hasRequote = t.requote, false
		}
		return t.firstAccount + quotingAccountOffset, book
	}
	book.side = protocol.Side((uint64(account) + uint64(book.instrument)) % 2)
	return account, book
}
