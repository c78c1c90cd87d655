package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// preparedOperation is a decoded operation, with everything about it that does not depend on the trader's other
// operations of the batch. The fields that its kind does not use are undefined.
type preparedOperation struct {
	order          protocol.Order
	targetOrderID  uint64
	targetQuantity int64
	// encoded locates the operation in its body.
	encoded span

	// The following fields describe order. The others are set only if code, its first failed check, is ResultOK.
	reservation           int64
	holding, positionHash uint32
	code                  protocol.ResultCode
	// hasConflict is set if an order that was open at the start of the batch has the same ID or may cross it.
	hasConflict, isOverBalanceLimit bool

	kind protocol.OperationKind
}

// placement holds the keys under which the new order of the operation at index reads its trader's state.
type placement struct {
	sender        *trader
	holdingKey    holdingKey
	positionKey   positionKey
	clientOrderID uint64
	senderID      protocol.TraderID
	index         uint32
	// prefetchPlacements sets these.
	guessedHolding, positionHash uint32
}

// bodyGroup holds the operations of some envelopes. Preparing it only reads the exchange, so any worker may do it.
type bodyGroup struct {
	// bodies has a span of operations for each envelope.
	bodies     []span
	operations []preparedOperation
	// These lists separate the operations by kind, so that passes over them have no unpredictable branch on it.
	placements []placement
	targets    []orderTarget
}

func (g *bodyGroup) prepare(e *Exchange, envelopeIndexes []uint32) {
	envelopes := e.batch.input.Envelopes
	for _, index := range envelopeIndexes {
		prefetchElement(envelopes, min(index+uint32(len(envelopeIndexes)), uint32(len(envelopes)-1)))
		memory.PrefetchSlice(envelopes[index].Body)
		prefetchElement(e.traders, uint32(envelopes[index].Trader))
		memory.Prefetch(&e.dueTimesMS[envelopes[index].Trader])
	}
	g.bodies, g.operations, g.placements, g.targets = g.bodies[:0], g.operations[:0], g.placements[:0], g.targets[:0]
	var reader protocol.BodyReader
	for _, index := range envelopeIndexes {
		envelope, start, placementCount := &envelopes[index], len(g.operations), len(g.placements)
		memory.PrefetchSlice(e.traders[envelope.Trader].keys)
		if envelope.Revealed && !g.decodeBody(e, envelope, &reader) {
			g.operations, g.placements = g.operations[:start], g.placements[:placementCount]
		}
		g.bodies = append(g.bodies, newSpan(start, len(g.operations)))
	}
	for i := range g.placements {
		request := &g.operations[g.placements[i].index].order
		g.placements[i].holdingKey = newHoldingKey(request.Account, e.instruments[request.Instrument].reservedAsset(request.Side))
	}
	prefetchPlacements(g.placements)
	for i := range g.placements {
		g.operations[g.placements[i].index].readState(e, &g.placements[i])
	}
}

// decodeBody appends the operations of envelope, and reports whether it is well formed.
func (g *bodyGroup) decodeBody(e *Exchange, envelope *protocol.BatchEnvelope, reader *protocol.BodyReader) bool {
	sender, maxLength := &e.traders[envelope.Trader], len(g.operations)+1<<envelope.SizeClass
	g.operations = slices.Grow(g.operations, min(len(envelope.Body), 1<<envelope.SizeClass))
	reader.Reset(envelope.Body)
	for start := reader.Offset(); reader.Next(); start = reader.Offset() {
		kind := reader.Kind
		if len(g.operations) == maxLength || (envelope.CancelOnly && !kind.IsCancel()) || reader.GetMinRules() > e.batch.rules {
			return false
		}
		operation := appendStale(&g.operations)
		operation.kind, operation.encoded = kind, newSpan(start, reader.Offset())
		if kind == protocol.OperationCancelOrder || kind == protocol.OperationReplaceOrder {
			operation.targetOrderID, operation.targetQuantity = reader.TargetOrderID, reader.TargetQuantity
			target := appendStale(&g.targets)
			target.owner, target.clientOrderID = sender, reader.TargetOrderID
		}
		if kind == protocol.OperationPlaceOrder || kind == protocol.OperationReplaceOrder {
			operation.code = g.addPlacement(e, envelope.Trader, &reader.Order)
			copyOrder(&operation.order, &reader.Order)
		}
	}
	return reader.Finish() == nil
}

// copyOrder copies by field, because copying a struct right after storing its narrow fields stalls the processor.
func copyOrder(target, source *protocol.Order) {
	target.ClientOrderID, target.Account, target.Instrument, target.Side = source.ClientOrderID, source.Account, source.Instrument, source.Side
	target.TimeInForce, target.Price, target.Quantity, target.ExpiryMS = source.TimeInForce, source.Price, source.Quantity, source.ExpiryMS
}

// addPlacement lists request, which belongs to the last operation, unless it names something that does not exist.
func (g *bodyGroup) addPlacement(e *Exchange, sender protocol.TraderID, request *protocol.Order) protocol.ResultCode {
	switch {
	case e.traders[sender].status.Suspended:
		return protocol.ResultTraderSuspended
	case !e.hasInstrument(request.Instrument):
		return protocol.ResultUnknownInstrument
	case !e.hasAccount(request.Account):
		return protocol.ResultUnknownAccount
	}
	p := appendStale(&g.placements)
	p.sender, p.senderID, p.index, p.clientOrderID = &e.traders[sender], sender, uint32(len(g.operations)-1), request.ClientOrderID
	memory.Prefetch(&e.instruments[request.Instrument])
	p.positionKey = newPositionKey(uint32(request.Account), request.Instrument)
	return protocol.ResultOK
}

// readState sets the fields that describe o.order.
func (o *preparedOperation) readState(e *Exchange, p *placement) {
	request, balances, orders := &o.order, &p.sender.balances, &p.sender.orders
	instrument := &e.instruments[request.Instrument]
	if o.holding = p.guessedHolding; o.holding == 0 || balances.holdings[o.holding].key != p.holdingKey {
		o.holding = balances.byKey.get(uint64(p.holdingKey), balances.readKey)
	}
	// A holding shows that the account is the sender's, which saves a cache miss.
	if o.holding == 0 && !e.isOwner(p.senderID, request.Account) {
		o.code = protocol.ResultUnknownAccount
		return
	}
	if o.code = e.validateOrder(request, instrument); o.code != protocol.ResultOK {
		return
	}
	o.reservation = instrument.computeReservation(request.Side, request.Price, request.Quantity, 0, e.batch.header.Batch)
	o.positionHash = p.positionHash
	o.hasConflict = orders.find(request.ClientOrderID) != 0 || orders.positions.entries[orders.positions.probe(p.positionKey, p.positionHash)].mayCross(request)
	o.isOverBalanceLimit = e.isAtBalanceLimit(p.senderID) && balances.getBalance(request.Account, instrument.reservedAsset(request.Side.Opposite())) == 0
}

// validateOrder makes the checks that do not depend on the trader.
func (e *Exchange) validateOrder(request *protocol.Order, i *instrument) protocol.ResultCode {
	switch settings, code := i.settings, i.CheckOrderSize(request.Price, request.Quantity); {
	case settings.Delisted:
		return protocol.ResultInstrumentDelisted
	case i.isHalted:
		return protocol.ResultInstrumentHalted
	case code != protocol.ResultOK:
		return code
	case settings.PriceStep > 1 && request.Price%settings.PriceStep != 0:
		return protocol.ResultInvalidPrice
	case settings.MaxOrderValue != 0 && request.Quantity*request.Price*i.TickUnits > settings.MaxOrderValue:
		return protocol.ResultNotionalTooLarge
	case settings.BandPPM != 0 && e.isOutsideBand(request):
		return protocol.ResultPriceOutsideBand
	case request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS <= e.batch.header.TimeMS:
		return protocol.ResultInvalidTime
	}
	return protocol.ResultOK
}
