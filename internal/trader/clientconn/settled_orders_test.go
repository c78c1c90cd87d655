package clientconn

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// settleReplacements returns one envelope for each of quantities, which replaces order 7. The last replacement fills 2 lots.
func settleReplacements(quantities ...int64) (envelopes []*clientcore.Envelope) {
	var outcomes, events []byte
	for i, quantity := range quantities {
		order := protocol.Order{ClientOrderID: 7, Account: 2, Side: protocol.SideBuy, TimeInForce: protocol.GoodTillCancelled, Price: 100, Quantity: quantity}
		envelope := &clientcore.Envelope{ID: protocol.Hash{byte(i)}, Results: []protocol.ResultCode{protocol.ResultOK}}
		envelope.Nonce, envelope.Body = uint64(i), protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationReplaceOrder, TargetOrderID: 7, Order: order})
		outcome := protocol.Outcome{Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]), Status: protocol.OutcomeApplied, Results: envelope.Results}
		outcomes = (&protocol.Record{Kind: protocol.RecordOutcome, Outcome: outcome}).Append(outcomes)
		events = (&protocol.Record{Kind: protocol.RecordOrderClosed, Closure: protocol.OrderClosure{ClientOrderID: 7, Reason: protocol.CloseReplaced, Remaining: 1}}).Append(events)
		events = (&protocol.Record{Kind: protocol.RecordOrderOpened, Order: order}).Append(events)
		envelopes = append(envelopes, envelope)
	}
	fill := protocol.Fill{ClientOrderID: 7, Account: 2, Side: protocol.SideBuy, Price: 100, Quantity: 2, Remaining: quantities[len(quantities)-1] - 2}
	events = (&protocol.Record{Kind: protocol.RecordFill, Fill: fill}).Append(events)
	for _, envelope := range envelopes {
		envelope.Settled = clientcore.TraderRecords{Trader: 1, Encoded: append(outcomes, events...)}
	}
	return envelopes
}

func TestOnlyTheLastOrderWithAnIDHasItsFill(t *testing.T) {
	for _, quantities := range [][]int64{{5, 80, 9}, {9, 9, 9}, {9, 5, 9}} {
		envelopes := settleReplacements(quantities...)
		for i, envelope := range envelopes {
			for name, orders := range map[string]*SettledOrders{"one client": indexOrders(envelopes), "three clients": indexOrders(envelopes[i : i+1])} {
				expected := OrderState{IsClosed: true, Closure: protocol.OrderClosure{ClientOrderID: 7, Reason: protocol.CloseReplaced, Remaining: 1}}
				if i == len(envelopes)-1 {
					expected = OrderState{OpenQuantity: 7, FillNumber: 1}
				}
				expected.Order = envelope.AppendOperations(nil)[0].Order
				require.Equal(t, expected, orders.GetState(envelope, 0, 7), "%s, envelope %d of %v", name, i, quantities)
			}
		}
	}
}

// The same records would follow if the first envelope had opened nothing, and the last one the second order.
func TestEqualOrdersOfThreeClientsAreAmbiguous(t *testing.T) {
	envelopes := settleReplacements(9, 9)
	own := envelopes[1]
	var encoded []byte
	for record := range own.Settled.All() {
		encoded = record.Append(encoded)
		if record.Kind == protocol.RecordOutcome && record.Outcome.Nonce == own.Nonce {
			outcome := protocol.Outcome{Nonce: own.Nonce + 1, Status: protocol.OutcomeApplied, Results: own.Results}
			encoded = (&protocol.Record{Kind: protocol.RecordOutcome, Outcome: outcome}).Append(encoded)
		}
	}
	own.Settled.Encoded = encoded
	require.Equal(t, OrderState{IsAmbiguous: true}, indexOrders(envelopes[1:]).GetState(own, 0, 7))
}

// settleEnvelopes applies envelopes whose operations each cancel order 7, open it or do neither, and fills the last order.
// It returns the true state of each opening.
func settleEnvelopes(bodies [][]protocol.Operation) (envelopes []*clientcore.Envelope, states map[operationKey]OrderState) {
	var outcomes, events []byte
	var open *operationKey
	states = map[operationKey]OrderState{}
	closeOrder := func(reason protocol.CloseReason) {
		closure := protocol.OrderClosure{ClientOrderID: 7, Reason: reason, Remaining: 9}
		events = (&protocol.Record{Kind: protocol.RecordOrderClosed, Closure: closure}).Append(events)
		if open != nil {
			states[*open] = OrderState{Order: states[*open].Order, IsClosed: true, Closure: closure}
		}
		open = nil
	}
	for i, operations := range bodies {
		envelope := &clientcore.Envelope{ID: protocol.Hash{byte(i)}, Body: protocol.AppendBody(nil, operations...)}
		envelope.Nonce = uint64(i)
		for index, operation := range operations {
			envelope.Results = append(envelope.Results, protocol.ResultOK)
			if operation.Kind == protocol.OperationCancelAll && open != nil {
				closeOrder(protocol.CloseCancelled)
			} else if operation.Kind.OpensOrder() {
				if open != nil {
					closeOrder(protocol.CloseReplaced)
				}
				events, open = (&protocol.Record{Kind: protocol.RecordOrderOpened, Order: operation.Order}).Append(events), &operationKey{envelope.Nonce, index}
				states[*open] = OrderState{Order: operation.Order}
			}
		}
		outcome := protocol.Outcome{Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]), Status: protocol.OutcomeApplied, Results: envelope.Results}
		outcomes, envelopes = (&protocol.Record{Kind: protocol.RecordOutcome, Outcome: outcome}).Append(outcomes), append(envelopes, envelope)
	}
	if open != nil {
		fill := protocol.Fill{ClientOrderID: 7, Account: 2, Side: protocol.SideBuy, Price: 100, Quantity: 2, Remaining: 7}
		events, states[*open] = (&protocol.Record{Kind: protocol.RecordFill, Fill: fill}).Append(events), OrderState{Order: states[*open].Order, OpenQuantity: 7, FillNumber: 1}
	}
	for _, envelope := range envelopes {
		envelope.Settled = clientcore.TraderRecords{Trader: 1, Encoded: append(outcomes, events...)}
	}
	return envelopes, states
}

func newOpening(price int64) protocol.Operation {
	order := protocol.Order{ClientOrderID: 7, Account: 2, Side: protocol.SideBuy, TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: 9}
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order}
}

func TestCancelsTellEqualOrdersApart(t *testing.T) {
	body := []protocol.Operation{{Kind: protocol.OperationCancelAll}, newOpening(100)}
	envelopes, states := settleEnvelopes([][]protocol.Operation{body, body, body})
	for i, envelope := range envelopes {
		require.Equal(t, states[operationKey{envelope.Nonce, 1}], indexOrders(envelopes[i:i+1]).GetState(envelope, 1, 7))
	}
}

func TestStateIsTrueOrAmbiguous(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	unique, amend := newOpening(100), newOpening(101) // The body of an amend omits the Order that settleEnvelopes opens.
	unique.Kind, amend.Kind, amend.TargetOrderID, amend.Revision = protocol.OperationPlaceUniqueOrder, protocol.OperationAmendOrder, 7, &protocol.OrderRevision{}
	choices := []protocol.Operation{newOpening(100), unique, amend, newOpening(101), {Kind: protocol.OperationCancelAll}, {Kind: protocol.OperationSetDeadManSwitch}}
	for range 3000 {
		bodies := make([][]protocol.Operation, 1+random.IntN(6))
		for i := range bodies {
			for range 1 + random.IntN(3) {
				bodies[i] = append(bodies[i], choices[random.IntN(len(choices))])
			}
		}
		envelopes, states := settleEnvelopes(bodies)
		own, clientCount := map[int][]*clientcore.Envelope{}, 1+random.IntN(3)
		clientIndexes := make([]int, len(envelopes))
		for i, envelope := range envelopes {
			clientIndexes[i] = random.IntN(clientCount)
			own[clientIndexes[i]] = append(own[clientIndexes[i]], envelope)
		}
		for key, expected := range states {
			actual := indexOrders(own[clientIndexes[key.nonce]]).GetState(envelopes[key.nonce], key.index, 7)
			if !actual.IsAmbiguous || clientCount == 1 {
				require.Equal(t, expected, actual)
			}
		}
	}
}
