package rest

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestClosingCall(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	sdk, err := client.Dial(t.Context(), client.Config{Network: b.cluster.Network(), Traders: []client.Trader{
		{ID: 0, Key: protocoltest.DeriveKey("trader", 0)}, {ID: 2, Key: protocoltest.DeriveKey("trader", 2)},
	}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	execute := func(trader client.TraderID, operations ...client.Operation) {
		_, err := sdk.Execute(t.Context(), trader, operations...)
		require.NoError(t, err)
	}
	market := b.openStream("/v1/markets/AAA-USD/events")
	execute(0, client.NewSetMarket(0, client.SettingCalendar, 1), client.NewSchedulePhase(1, time.Now().Add(5*time.Second), client.PhaseClosed),
		client.NewSetMarket(0, client.SettingCallUntilMS, time.Now().Add(time.Hour).UnixMilli()))
	execute(2, client.NewPlaceOrder(client.Order{Account: 4, Side: client.Sell, TimeInForce: client.GoodTillCancelled, Quantity: 5, Price: 100}))
	market.waitForEvent(`"phase":"call","phase_ends":"\S+","next_phase":"closed"`)
	market.waitForEvent(`"ask":"1.00"`)

	const order = `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1","call_only":true}`
	b.idempotencyKey = "close"
	first := b.expectReply(order, http.StatusOK, `"state":"open"`)
	b.expectReply("GET /v1/markets/AAA-USD", http.StatusOK, `"state":"call".*"indicative_price":"1.00","indicative_volume":"2"`)
	execute(0, client.NewSetMarket(0, client.SettingCallUntilMS, time.Now().Add(5*time.Second).UnixMilli()))
	market.waitForEvent(`"phase":"closed","call_ended":{"price":"1.00","volume":"2","official_close":true}`)
	b.expectReply("GET /v1/markets/AAA-USD", http.StatusOK, `"state":"closed".*"official_close":"1.00"`)
	require.Equal(t, first, b.expectReply(order, http.StatusOK, ""))
	b.idempotencyKey = "late"
	b.expectReply(order, http.StatusBadRequest, "the phase of AAA-USD is closed")
}
