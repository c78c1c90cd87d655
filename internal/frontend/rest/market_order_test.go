package rest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyedMarketOrdersIgnoreTheLaterPrice(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	sendKeyed := func(key, line string, status int, pattern string) string {
		b.idempotencyKey = key
		defer func() { b.idempotencyKey = "" }()
		return b.expectReply(line, status, pattern)
	}
	const (
		buy         = `POST /v1/orders {"side":"buy","symbol":"AAA-USD",`
		sell        = `POST /v1/orders {"side":"sell","symbol":"AAA-USD","account":3,`
		marketBuy   = buy + `"quantity":"2","market":true}`
		notionalBuy = buy + `"notional":"1000","market":true}`
	)
	sendKeyed("market", marketBuy, http.StatusBadRequest, "has no price")
	b.expectReply(sell+`"quantity":"11","price":"100","post_only":true}`, http.StatusOK, `"state":"open"`)
	b.expectReply(buy+`"quantity":"1","price":"100","post_only":true}`, http.StatusUnprocessableEntity, `"code":"would_cross"`)
	first := sendKeyed("market", marketBuy, http.StatusOK, `"filled":"2","price":"100.00"`)
	firstNotional := sendKeyed("notional", notionalBuy, http.StatusOK, `"filled":"9","price":"100.00"`)
	const passiveBuy = buy + `"quantity":"1","price":"1","post_only":true}`
	firstPassive := sendKeyed("passive", passiveBuy, http.StatusOK, `"state":"open"`)

	// At this price the notional buys no lot.
	b.expectReply(sell+`"quantity":"5","price":"2000"}`, http.StatusOK, `"state":"open"`)
	require.Equal(t, first, sendKeyed("market", marketBuy, http.StatusOK, ""))
	require.Equal(t, firstNotional, sendKeyed("notional", notionalBuy, http.StatusOK, ""))
	require.Equal(t, firstPassive, sendKeyed("passive", passiveBuy, http.StatusOK, ""))
	sendKeyed("unused", notionalBuy, http.StatusBadRequest, `notional is [\d.]+: it buys no lot`)
	for key, line := range map[string]string{
		"market": buy + `"quantity":"3","market":true}`, "notional": buy + `"notional":"5000","market":true}`, "passive": buy + `"quantity":"1","market":true}`,
	} {
		sendKeyed(key, line, http.StatusUnprocessableEntity, "idempotency_key_conflict")
	}

	b.expectReply(`POST /v1/operations {"operations":[{"operation":"place_order","side":"buy","symbol":"AAA-USD","quantity":"1","market":true},`+
		`{"operation":"place_order","side":"buy","symbol":"AAA-USD","notional":"10.01","price":"2"}]}`, http.StatusOK, `"filled":"1","price":"2000.00".*"open":"5"`)
	b.expectReply(`POST /v1/operations {"operations":[{"operation":"cancel_order","id":"1"},`+
		`{"operation":"place_order","side":"sell","symbol":"AAA-USD","notional":"1","market":true}]}`, http.StatusBadRequest, `operations\[1\]: notional`)
	b.expectReply(buy+`"quantity":"1"}`, http.StatusBadRequest, "price is required")
}
