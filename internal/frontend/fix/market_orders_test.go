package fix_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/protocol"
)

func checkOrderTypes(t *testing.T, bridge *fixtest.Bridge, sdk *client.Client) {
	const buy = " 55=BBB-USD 54=1 "
	initiator := bridge.Connect()
	ask := client.Order{Account: counterpartyAccount, Instrument: 1, Side: client.Sell, TimeInForce: client.GoodTillCancelled, Quantity: 5, Price: 2000}
	_, err := sdk.PlaceOrder(t.Context(), counterparty, ask)
	require.NoError(t, err)
	expectReplies(t, initiator, "35=D 11=A"+buy+"40=2 38=10 44=10 18=6", "11=A 150=8 58=would_cross")
	expectReplies(t, initiator, "35=D 11=B"+buy+"40=2 38=10 44=9 18=6", "11=B 150=0")
	expectReplies(t, initiator, "35=G 11=C 41=B"+buy+"40=2 38=10 44=10 18=6", "35=9 11=C 58=would_cross")
	expectReplies(t, initiator, "35=G 11=D 41=B"+buy+"40=1 38=10", "35=9 11=D")

	expectReplies(t, initiator, "35=D 11=E"+buy+"40=1 38=10", "11=E 150=0 40=1 44=10.100 59=3", "11=E 150=F 39=2 31=10.000")
	expectReplies(t, initiator, "35=D 11=F"+buy+"40=1 152=303", "11=F 150=0 38=20", "11=F 150=F 39=2 32=20")
	expectReplies(t, initiator, "35=D 11=G"+buy+"40=1 38=30", "11=G 150=0", "11=G 150=F 32=20 31=10.100", "11=G 150=4 40=1")
	// The market's price has changed since the first copy.
	expectReplies(t, initiator, "35=D 97=Y 11=E"+buy+"40=1 38=10", "11=E 150=8 103=6 39=2 14=10")
	for _, fields := range []string{"11=H 40=1 38=10 44=10", "11=I 40=1 38=10 59=1", "11=J 40=1 38=10 152=500", "11=K 40=1 152=1", "11=L 40=2 38=10 44=1 18=G"} {
		expectReplies(t, initiator, "35=D"+buy+fields, "150=8")
	}
	checkCallOrders(t, initiator, sdk)
	checkRebate(t, initiator, sdk)
}

// The fee is 0.25, and the refund 0.30.
func checkRebate(t *testing.T, initiator *fixtest.Initiator, sdk *client.Client) {
	_, err := sdk.Execute(t.Context(), 0, client.NewSetLimit(5, client.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 200_000}),
		client.NewSetLimit(5, client.Limit{Kind: protocol.LimitMakerDiscountPPM, Value: 1_000_000}))
	require.NoError(t, err)
	expectReplies(t, initiator, "35=D 11=T 55=BBB-USD 54=1 40=2 38=100 44=10 59=1", "11=T 150=0")
	_, err = sdk.PlaceOrder(t.Context(), counterparty, client.Order{Account: counterpartyAccount, Instrument: 1, Side: client.Sell, Quantity: 10, Price: 2000})
	require.NoError(t, err)
	expectReplies(t, initiator, "", "11=T 150=F 39=2 137=-0.05")
}

func checkCallOrders(t *testing.T, initiator *fixtest.Initiator, sdk *client.Client) {
	const buy = " 55=BBB-USD 54=1 38=10 "
	setCallEnd := func(endMS int64) {
		_, err := sdk.Execute(t.Context(), 0, client.NewSetMarket(1, client.SettingCallUntilMS, endMS))
		require.NoError(t, err)
	}
	expectReplies(t, initiator, "35=D 11=M"+buy+"40=2 44=10 59=2", "11=M 150=8")
	setCallEnd(time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	// The answer to this order shows that the bridge has seen the call's batch.
	expectReplies(t, initiator, "35=F 11=N 41=B", "11=N 150=4")
	expectReplies(t, initiator, "35=D 11=O"+buy+"40=2 44=10 59=7", "11=O 150=8")
	expectReplies(t, initiator, "35=D 11=P"+buy+"40=2 44=10 59=2", "11=P 150=0 59=6 126=85370930-19:33:20.000")
	expectReplies(t, initiator, "35=D 11=Q"+buy+"40=1", "11=Q 150=0 40=1 59=6")
	expectReplies(t, initiator, "35=D 11=R"+buy+"40=1 59=3", "11=R 150=0 59=3", "11=R 150=4")
	expectReplies(t, initiator, "35=q 11=S 530=7", "35=r 533=2", "150=4", "150=4")
	setCallEnd(0)
}
