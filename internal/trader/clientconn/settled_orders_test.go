package clientconn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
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
				require.Equal(t, expected, orders.GetState(envelope, 0, 7), "%s, envelope %d of %v", name, i, quantities)
			}
		}
	}
}

// The same records would follow if the first envelope had opened nothing, and the last one the second order.
func TestEqualOrdersOfThreeClientsAreToldApart(t *testing.T) {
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
	state := indexOrders(envelopes[1:]).GetState(own, 0, 7)
	knownissue.ExpectFailure(t, 303, func(t testing.TB) { require.EqualValues(t, 1, state.FillNumber) })
}
