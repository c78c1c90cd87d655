package promisecheck

import (
	"maps"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// The default limits on one trader's operations in one batch.
const maxKeyChanges, maxTransfers = 64, 4 * 1024

// model implements docs/market-rules.md for the genesis and the operations of load.go.
type model struct {
	// traders is indexed by trader ID, which is also the ID of the trader's only account.
	traders []traderModel
	books   [instrumentCount]book

	// The remaining fields describe the current batch. credits become spendable when it ends.
	deltas, credits map[balanceKey]int64
	usesRules1      bool
	oneBatchOrders  []*openOrder
}

type balanceKey struct {
	account client.AccountID
	asset   client.AssetID
}

type traderModel struct {
	balances, reserved            [assetCount]int64
	orders                        map[uint64]*openOrder
	books                         [instrumentCount]book
	hasMarkerKey, hasReducedQuota bool
	// prepaidFees is the part of reserved that rules 1 leave available.
	prepaidFees [assetCount]int64
	// These counts are for the current batch.
	keyChangeCount, transferCount int
}

// openOrder is an order whose Quantity is its open quantity.
type openOrder struct {
	client.Order
	filledNotional int64
}

// book holds the open lots by side and by limit price minus minPrice.
type book [2][priceCount]int64

// removeMaxVolume returns b after the largest possible volume has traded in price priority.
func (b book) removeMaxVolume() book {
	for bid := priceCount - 1; bid >= 0; bid-- {
		for ask := range bid + 1 {
			quantity := min(b[client.Buy][bid], b[client.Sell][ask])
			b[client.Buy][bid] -= quantity
			b[client.Sell][ask] -= quantity
		}
	}
	return b
}

// hasBetterLimit reports whether b has a buy above price or a sell below it.
func (b book) hasBetterLimit(price int64) bool {
	for level := range int64(priceCount) {
		limit := minPrice + level
		if limit > price && b[client.Buy][level] > 0 || limit < price && b[client.Sell][level] > 0 {
			return true
		}
	}
	return false
}

func newModel(traderCount int) model {
	m := model{traders: make([]traderModel, traderCount), deltas: map[balanceKey]int64{}, credits: map[balanceKey]int64{}}
	for id := range m.traders {
		m.traders[id].orders = map[uint64]*openOrder{}
		for asset := 0; asset < assetCount && id >= firstActiveTrader; asset++ {
			m.traders[id].balances[asset] = getInitialUnits(id)
			m.traders[issuerAccount].balances[asset] -= getInitialUnits(id)
		}
	}
	return m
}

func computeFee(notional int64) int64 { return (notional*feeRatePPM + 999_999) / 1_000_000 }

func acceptsPrice(order client.Order, price int64) bool {
	return order.Side == client.Buy && price <= order.Price || order.Side == client.Sell && price >= order.Price
}

// computeReservation also returns the part of the reserved fee that the rounding of earlier fills has paid.
func (o *openOrder) computeReservation() (asset client.AssetID, units, prepaidFee int64) {
	if o.Side == client.Sell {
		return getBaseAsset(o.Instrument), o.Quantity * lotUnits, 0
	}
	notional := o.Quantity * o.Price * tickUnits
	return quoteAsset, notional + computeFee(notional), computeFee(notional) + computeFee(o.filledNotional) - computeFee(o.filledNotional+notional)
}

func (m *model) hasFunds(trader *traderModel, asset client.AssetID, units int64) bool {
	if m.usesRules1 {
		units -= trader.prepaidFees[asset]
	}
	return trader.balances[asset]-trader.reserved[asset] >= units
}

// indexOrder opens order if sign is 1, and closes it if sign is -1.
func (m *model) indexOrder(order *openOrder, sign int64) {
	trader := &m.traders[order.Account]
	asset, units, prepaidFee := order.computeReservation()
	trader.reserved[asset] += sign * units
	trader.prepaidFees[asset] += sign * prepaidFee
	trader.books[order.Instrument][order.Side][order.Price-minPrice] += sign * order.Quantity
	m.books[order.Instrument][order.Side][order.Price-minPrice] += sign * order.Quantity
	if sign > 0 {
		trader.orders[order.ClientOrderID] = order
	} else {
		delete(trader.orders, order.ClientOrderID)
	}
}

func (m *model) applyOperation(id client.TraderID, operation *client.Operation) client.ResultCode {
	trader := &m.traders[id]
	switch operation.Kind {
	case protocol.OperationPlaceOrder:
		return m.placeOrder(operation.Order)
	case protocol.OperationCancelOrder, protocol.OperationReplaceOrder:
		target := trader.orders[operation.TargetOrderID]
		if target == nil {
			return client.ResultUnknownOrder
		}
		if operation.Kind == protocol.OperationReplaceOrder {
			return m.replaceOrder(target, operation.Order)
		}
		m.indexOrder(target, -1)
	case protocol.OperationCancelAll:
		for _, order := range trader.orders {
			if order.Instrument == operation.Instrument {
				m.indexOrder(order, -1)
			}
		}
	case protocol.OperationTransfer:
		if trader.transferCount++; trader.transferCount > maxTransfers && !m.usesRules1 {
			return client.ResultLimitExceeded
		}
		if !m.hasFunds(trader, operation.Asset, operation.Amount) {
			return client.ResultInsufficientFunds
		}
		m.moveUnits(operation.Account, operation.Destination, operation.Asset, operation.Amount)
	case protocol.OperationAddKey:
		if trader.keyChangeCount++; trader.keyChangeCount > maxKeyChanges && !m.usesRules1 {
			return client.ResultLimitExceeded
		}
		if trader.hasMarkerKey {
			return client.ResultDuplicateKey
		}
		trader.hasMarkerKey = true
	}
	return client.ResultOK
}

func (m *model) placeOrder(order client.Order) client.ResultCode {
	trader, opened := &m.traders[order.Account], &openOrder{Order: order}
	if trader.orders[order.ClientOrderID] != nil {
		return client.ResultDuplicateOrderID
	}
	for level, quantity := range trader.books[order.Instrument][1-order.Side] {
		if quantity > 0 && acceptsPrice(order, minPrice+int64(level)) {
			return client.ResultSelfTrade
		}
	}
	if asset, units, _ := opened.computeReservation(); !m.hasFunds(trader, asset, units) {
		return client.ResultInsufficientFunds
	}
	m.indexOrder(opened, 1)
	if order.TimeInForce == client.OneBatch {
		m.oneBatchOrders = append(m.oneBatchOrders, opened)
	}
	return client.ResultOK
}

func (m *model) replaceOrder(target *openOrder, replacement client.Order) client.ResultCode {
	if target.Instrument != replacement.Instrument || target.Side != replacement.Side {
		return client.ResultReplaceMismatch
	}
	m.indexOrder(target, -1)
	code := m.placeOrder(replacement)
	if code != client.ResultOK {
		m.indexOrder(target, 1)
	}
	return code
}

func (m *model) fillOrder(order *openOrder, quantity, price int64) (fee int64) {
	notional, baseUnits := quantity*price*tickUnits, quantity*lotUnits
	fee = computeFee(order.filledNotional+notional) - computeFee(order.filledNotional)
	m.indexOrder(order, -1)
	order.filledNotional += notional
	if order.Quantity -= quantity; order.Quantity > 0 {
		m.indexOrder(order, 1)
	}
	if order.Side == client.Sell {
		notional, baseUnits = -notional, -baseUnits
	}
	m.credits[balanceKey{order.Account, getBaseAsset(order.Instrument)}] += baseUnits
	m.credits[balanceKey{order.Account, quoteAsset}] -= notional + fee
	m.credits[balanceKey{feeAccount, quoteAsset}] += fee
	return fee
}

func (m *model) moveUnits(source, destination client.AccountID, asset client.AssetID, units int64) {
	m.addUnits(balanceKey{source, asset}, -units)
	m.credits[balanceKey{destination, asset}] += units
}

func (m *model) addUnits(key balanceKey, units int64) {
	m.traders[key.account].balances[key.asset] += units
	m.deltas[key] += units
}

func (m *model) finishBatch() {
	for _, order := range m.oneBatchOrders {
		if m.traders[order.Account].orders[order.ClientOrderID] == order {
			m.indexOrder(order, -1)
		}
	}
	for key, units := range m.credits {
		m.addUnits(key, units)
	}
	m.oneBatchOrders = nil
	clear(m.credits)
	for i := range m.traders {
		m.traders[i].keyChangeCount, m.traders[i].transferCount = 0, 0
	}
}

// resumeAfterRecovery starts the first batch after skipped ones, as docs/recovery.md describes.
func (m *model) resumeAfterRecovery() {
	for i := range m.traders {
		for _, order := range m.traders[i].orders {
			m.indexOrder(order, -1)
		}
		m.traders[i].hasReducedQuota = false
	}
}

// takeDeltas returns the non-zero balance changes since the previous call.
func (m *model) takeDeltas() (deltas map[balanceKey]int64) {
	deltas, m.deltas = m.deltas, map[balanceKey]int64{}
	maps.DeleteFunc(deltas, func(_ balanceKey, delta int64) bool { return delta == 0 })
	return deltas
}
