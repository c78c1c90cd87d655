package protocoltest

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// generationBatches is the distance between the generations that random operations use, so that requests often name an open one.
const generationBatches = 8

// DrawRules5Operations returns one to four operations that are well formed together, of which the first needs rules 5.
// batch and timeMS approximate those of the batch that applies them.
func (s OperationSource) DrawRules5Operations(trader protocol.TraderID, batch uint64, timeMS int64) []protocol.Operation {
	random := s.Random
	if trader == 0 && random.IntN(2) == 0 {
		return s.drawPhaseOperations(timeMS)
	}
	if trader == 0 && random.IntN(2) == 0 {
		return s.drawTierOperations()
	}
	if random.IntN(12) == 0 {
		return []protocol.Operation{s.drawScopedKey(trader, timeMS)}
	}
	generation := batch / generationBatches * generationBatches
	switch share := random.IntN(22); {
	case share == 0:
		limit := protocol.Limit{Kind: protocol.LimitUniqueOrderIDs, Value: uint32(s.drawValue(0, 12))}
		return []protocol.Operation{{Kind: protocol.OperationSetLimit, Trader: protocol.TraderID(s.drawID(TraderCount)), Limit: limit}}
	case share < 3:
		operation := s.DrawOperation(trader, timeMS)
		operation.Kind, operation.Order.PostOnly = []protocol.OperationKind{protocol.OperationPlaceOrder, protocol.OperationReplaceOrder}[share-1], true
		return []protocol.Operation{operation}
	case share < 6:
		return []protocol.Operation{{Kind: protocol.OperationOpenSession, SessionID: random.Uint64N(3), Generation: generation + uint64(s.drawID(1))}}
	case share < 14:
		request := protocol.Operation{
			Kind: protocol.OperationSessionRequest, Generation: generation - min(generation, generationBatches*random.Uint64N(3)),
			GuardedCount: 1 + random.IntN(3), Reference: fmt.Sprintf("\xff%0*d", random.IntN(protocol.MaxSessionReferenceBytes), trader),
		}
		operations := []protocol.Operation{request}
		for range request.GuardedCount {
			operations = append(operations, s.drawOrderOperation(trader, timeMS))
		}
		return operations
	}
	unique := s.drawOrderOperation(trader, timeMS)
	unique.Kind = protocol.OperationPlaceUniqueOrder
	amend := s.drawAmend(&unique.Order)
	return [][]protocol.Operation{{unique}, {amend}, {unique, amend}, {unique, amend, amend}}[random.IntN(4)]
}

// drawOrderOperation returns an operation that a session request can guard.
func (s OperationSource) drawOrderOperation(trader protocol.TraderID, timeMS int64) protocol.Operation {
	operation := s.DrawOperation(trader, timeMS)
	operation.Order.PostOnly = s.Random.IntN(4) == 0
	switch {
	case s.Random.IntN(4) == 0:
		return s.drawAmend(&operation.Order)
	case !operation.Kind.IsTrading():
		operation.Kind = protocol.OperationPlaceUniqueOrder
	}
	return operation
}

// drawAmend returns an operation whose decimals suit the instrument of target in NewGenesis, and sometimes no instrument.
func (s OperationSource) drawAmend(target *protocol.Order) protocol.Operation {
	lot, tick := protocol.Decimal{Mantissa: 1}, protocol.Decimal{Mantissa: 1, Scale: 2}
	if target.Instrument == 1 {
		lot, tick = protocol.Decimal{Mantissa: 10}, protocol.Decimal{Mantissa: 5, Scale: 3}
	}
	drawMultiple := func(step protocol.Decimal, count int64) protocol.Decimal {
		return protocol.Decimal{Mantissa: step.Mantissa * uint64(count), Scale: step.Scale + uint8(s.drawID(1))}
	}
	revision := &protocol.OrderRevision{Quantity: drawMultiple(lot, s.drawValue(1, 6)), Price: drawMultiple(tick, s.drawValue(95, 10))}
	revision.PostOnly = s.Random.IntN(4) == 0
	if s.Random.IntN(3) == 0 {
		revision.OpenQuantity = drawMultiple(lot, target.Quantity)
	}
	return protocol.Operation{Kind: protocol.OperationAmendOrder, TargetOrderID: target.ClientOrderID, Revision: revision}
}

// drawTierOperations sets fee tiers and self-trade scopes, some to invalid values.
func (s OperationSource) drawTierOperations() (operations []protocol.Operation) {
	for range 1 + s.Random.IntN(6) {
		kind := protocol.LimitSelfTradeScope + protocol.LimitKind(s.Random.IntN(3))
		values := []uint32{0, kind.GetMaxValue(), kind.GetMaxValue(), kind.GetMaxValue() + 1, s.Random.Uint32N(kind.GetMaxValue())}
		limit := protocol.Limit{Kind: kind, Value: values[s.Random.IntN(len(values))]}
		operations = append(operations, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: protocol.TraderID(s.drawID(TraderCount)), Limit: limit})
	}
	return operations
}
