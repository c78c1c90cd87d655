package trading

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// preparedOperation is a decoded operation, with everything about it that does not depend on the trader's other
// operations of the batch. The fields that its kind does not use are undefined.
type preparedOperation struct {
	order          protocol.Order
	targetOrderID  uint64
	targetQuantity int64
	// encoded locates the operation in its body.
	encoded container.Span

	// The following fields describe order. The others are set only if code, its first failed check, is ResultOK.
	reservation           int64
	holding, positionHash uint32
	code                  protocol.ResultCode
	// hasConflict is set if an order that was open at the start of the batch has the same ID or may cross it.
	hasConflict, isOverBalanceLimit bool

	kind protocol.OperationKind
}

// decode reads o again from its body.
func (o *preparedOperation) decode(body []byte) protocol.Operation {
	return protocol.ReadOperation(codec.NewDecoder(container.GetSpan(body, o.encoded)))
}

// placement holds the keys under which the new order of the operation at index reads its trader's state.
type placement struct {
	sender        *portfolio.Trader
	holdingKey    portfolio.HoldingKey
	positionKey   portfolio.PositionKey
	clientOrderID uint64
	senderID      protocol.TraderID
	index         uint32
	// prefetchPlacements sets these.
	guessedHolding, positionHash uint32
}

// bodyGroup holds the operations of some envelopes. Preparing it only reads the exchange, so any worker may do it.
type bodyGroup struct {
	// bodies has a span of operations for each envelope.
	bodies     []container.Span
	operations []preparedOperation
	// These lists separate the operations by kind, so that passes over them have no unpredictable branch on it.
	placements []placement
	targets    []state.OrderTarget
}

func (g *bodyGroup) prepare(step *Step, envelopeIndexes []uint32) {
	envelopes := step.Input.Envelopes
	for _, index := range envelopeIndexes {
		container.PrefetchElement(envelopes, min(index+uint32(len(envelopeIndexes)), uint32(len(envelopes)-1)))
		memory.PrefetchSlice(envelopes[index].Body)
		container.PrefetchElement(step.Traders, uint32(envelopes[index].Trader))
		step.DueTimes.PrefetchTime(envelopes[index].Trader)
	}
	g.bodies, g.operations, g.placements, g.targets = g.bodies[:0], g.operations[:0], g.placements[:0], g.targets[:0]
	var reader protocol.BodyReader
	for _, index := range envelopeIndexes {
		envelope, start, placementCount := &envelopes[index], len(g.operations), len(g.placements)
		memory.PrefetchSlice(step.Traders[envelope.Trader].Keys)
		if envelope.Revealed && !g.decodeBody(step, envelope, &reader) {
			g.operations, g.placements = g.operations[:start], g.placements[:placementCount]
		}
		g.bodies = append(g.bodies, container.NewSpan(start, len(g.operations)))
	}
	g.readPlacements(step)
}

// readPlacements sets the fields that describe the order of each placement.
func (g *bodyGroup) readPlacements(step *Step) {
	for i := range g.placements {
		request := &g.operations[g.placements[i].index].order
		g.placements[i].holdingKey = portfolio.NewHoldingKey(request.Account, step.Instruments[request.Instrument].ReservedAsset(request.Side))
	}
	prefetchPlacements(g.placements)
	for i := range g.placements {
		g.operations[g.placements[i].index].readState(step, &g.placements[i])
	}
}

// prepareOrder makes request the only operation of g. It serves the orders that preparation does not see in their body.
func (g *bodyGroup) prepareOrder(step *Step, sender protocol.TraderID, request *protocol.Order) *preparedOperation {
	g.operations, g.placements = append(g.operations[:0], preparedOperation{order: *request}), g.placements[:0]
	g.operations[0].code = g.addPlacement(step, sender, request)
	g.readPlacements(step)
	return &g.operations[0]
}

// decodeBody appends the operations of envelope, and reports whether it is well formed.
func (g *bodyGroup) decodeBody(step *Step, envelope *protocol.BatchEnvelope, reader *protocol.BodyReader) bool {
	sender, maxLength := &step.Traders[envelope.Trader], len(g.operations)+1<<envelope.SizeClass
	g.operations = slices.Grow(g.operations, min(len(envelope.Body), 1<<envelope.SizeClass))
	reader.Reset(envelope.Body)
	for start := reader.Offset(); reader.Next(); start = reader.Offset() {
		kind := reader.Kind
		if len(g.operations) == maxLength || (envelope.CancelOnly && !kind.IsCancel()) || reader.GetMinRules() > step.Version {
			return false
		}
		operation := container.AppendStale(&g.operations)
		operation.kind, operation.encoded = kind, container.NewSpan(start, reader.Offset())
		if kind == protocol.OperationCancelOrder || kind == protocol.OperationReplaceOrder {
			operation.targetOrderID, operation.targetQuantity = reader.TargetOrderID, reader.TargetQuantity
			target := container.AppendStale(&g.targets)
			target.Owner, target.ClientOrderID = sender, reader.TargetOrderID
		}
		if kind == protocol.OperationPlaceOrder || kind == protocol.OperationReplaceOrder {
			operation.code = g.addPlacement(step, envelope.Trader, &reader.Order)
			copyOrder(&operation.order, &reader.Order)
		}
	}
	return reader.Finish() == nil
}

// copyOrder copies by field, because copying a struct right after storing its narrow fields stalls the processor.
func copyOrder(target, source *protocol.Order) {
	target.ClientOrderID, target.Account, target.Instrument, target.Side = source.ClientOrderID, source.Account, source.Instrument, source.Side
	target.TimeInForce, target.Price, target.Quantity, target.ExpiryMS = source.TimeInForce, source.Price, source.Quantity, source.ExpiryMS
	target.PostOnly = source.PostOnly
}

// addPlacement lists request, which belongs to the last operation, unless it names something that does not exist.
func (g *bodyGroup) addPlacement(step *Step, sender protocol.TraderID, request *protocol.Order) protocol.ResultCode {
	switch limits := step.Traders[sender].LimitState; {
	case limits.Status.Suspended, limits.Controls != nil && limits.Controls.HasFlag(request.Account):
		return protocol.ResultTraderSuspended
	case !step.HasInstrument(request.Instrument):
		return protocol.ResultUnknownInstrument
	case !step.HasAccount(request.Account):
		return protocol.ResultUnknownAccount
	}
	p := container.AppendStale(&g.placements)
	p.sender, p.senderID, p.index, p.clientOrderID = &step.Traders[sender], sender, uint32(len(g.operations)-1), request.ClientOrderID
	memory.Prefetch(&step.Instruments[request.Instrument])
	memory.PrefetchValue(&step.Bands[request.Instrument])
	p.positionKey = p.sender.Orders.Positions.NewKey(uint32(request.Account), request.Instrument)
	return protocol.ResultOK
}

// readState sets the fields that describe o.order.
func (o *preparedOperation) readState(step *Step, p *placement) {
	request, balances, orders := &o.order, &p.sender.Balances, &p.sender.Orders
	instrument := &step.Instruments[request.Instrument]
	if o.holding = p.guessedHolding; o.holding == 0 || balances.Holdings[o.holding].Key != p.holdingKey {
		o.holding = balances.ByKey.Get(uint64(p.holdingKey), balances.ReadKey)
	}
	// A holding shows that the account is the sender's, which saves a cache miss.
	if o.holding == 0 && !step.IsOwner(p.senderID, request.Account) {
		o.code = protocol.ResultUnknownAccount
		return
	}
	if instrument.IsRestricted && request.Side == protocol.SideBuy && !p.sender.Controls.IsHolder(request.Account, instrument.Base) {
		o.code = protocol.ResultNotAuthorized
		return
	}
	if o.code = step.ValidateOrder(request, instrument); o.code != protocol.ResultOK {
		return
	}
	o.reservation = instrument.ComputeReservation(request.Side, request.Price, request.Quantity, 0, step.Header.Batch)
	o.positionHash = p.positionHash
	o.hasConflict = orders.Find(request.ClientOrderID) != 0 || orders.Positions.Entries[orders.Positions.Probe(p.positionKey, p.positionHash)].MayCross(request)
	o.isOverBalanceLimit = step.IsAtBalanceLimit(p.senderID) && balances.GetBalance(request.Account, instrument.ReservedAsset(request.Side.Opposite())) == 0
}

const operationPrefetchDistance = 6

// prefetchPlacements prefetches what preparedOperation.readState reads, and sets the indexes at which it starts.
func prefetchPlacements(placements []placement) {
	for i := range placements {
		p := &placements[i]
		orders := &p.sender.Orders
		p.sender.Balances.ByKey.Prefetch(uint64(p.holdingKey))
		if p.clientOrderID <= orders.MaxOrderID {
			orders.ByClientOrderID.Prefetch(p.clientOrderID)
		}
		p.positionHash = orders.Positions.Hash(p.positionKey)
		orders.Positions.Prefetch(p.positionHash)
	}
	for i := range placements {
		p := &placements[i]
		p.guessedHolding = p.sender.Balances.ByKey.Guess(uint64(p.holdingKey))
		memory.Prefetch(&p.sender.Balances.Holdings[p.guessedHolding])
	}
}

// prefetchOrderCheck prefetches what checkOrder touches. The fields of operation may be undefined.
func (t *traderRun) prefetchOrderCheck(operation *preparedOperation) {
	positions, holdings := &t.newOrders.positions, t.trader.Balances.Holdings
	memory.Prefetch(&positions.Entries[positions.Locate(operation.positionHash)])
	if t.bodies.isPrepared {
		memory.Prefetch(&holdings[min(int(operation.holding), len(holdings)-1)])
	}
}
