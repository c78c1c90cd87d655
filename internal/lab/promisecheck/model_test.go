package promisecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

func TestPartlyFilledBuyReservesItsFullFeeOnlyUnderRules2(t *testing.T) {
	const trader = firstActiveTrader + 1
	// Each lot has a notional of 300, and the fee is 1 for one lot and for both.
	for usesRules1, expectedReservation := range map[bool]int64{true: 300, false: 301} {
		m := newModel(trader + 1)
		m.usesRules1 = usesRules1
		order := client.Order{ClientOrderID: 1, Account: trader, Side: client.Buy, TimeInForce: client.GoodTillCancelled, Price: 100, Quantity: 2}
		require.Equal(t, client.ResultOK, m.placeOrder(order))
		m.fillOrder(m.traders[trader].orders[order.ClientOrderID], 1, order.Price)
		m.finishBatch()

		transfer := client.NewTransfer(trader, feeAccount, quoteAsset, m.traders[trader].balances[quoteAsset]-expectedReservation+1)
		require.Equal(t, client.ResultInsufficientFunds, m.applyOperation(trader, &transfer))
		transfer.Amount--
		require.Equal(t, client.ResultOK, m.applyOperation(trader, &transfer))
	}
}
