package rest

import (
	"net/http"
	"testing"
)

func TestScopedKeysReadTheirOwnOrdersWholeAndNoOthers(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	b.addKey("reader", "--read-only --accounts 2")
	b.addKey("desk", "--trade-only --accounts 2")
	b.addKey("future", "--read-only --accounts 5000-6000")
	const buy, sell = `POST /v1/orders {"symbol":"AAA-USD","side":"buy","account":2,`, `POST /v1/orders {"symbol":"AAA-USD","side":"sell","account":3,`
	b.expectReply(buy+`"id":7,"quantity":"10","price":"1"}`, http.StatusOK, `"open"`)
	b.expectReply(sell+`"quantity":"4","price":"1"}`, http.StatusOK, `"state":"filled"`)
	b.expectReply(`PUT /v1/orders/7 {"quantity":"6","price":"0.9"}`, http.StatusOK, `"open"`)
	b.expectReply(`DELETE /v1/orders/7`, http.StatusOK, `"ok"`)
	b.expectReply(buy+`"id":8,"quantity":"1","price":"1","one_batch":true}`, http.StatusOK, `"expired"`)
	b.expectReply(sell+`"id":8,"quantity":"40","price":"2"}`, http.StatusOK, `"open"`)
	b.expectReply(`DELETE /v1/orders/8`, http.StatusOK, `"ok"`)
	for _, keyPath := range []string{"reader.key", "desk.key"} {
		b.restartProcess(keyPath)
		b.expectReply(`GET /v1/orders/7`, http.StatusOK, `"state":"cancelled".*"filled":"4","unfilled":"6"`)
		b.expectReply(`GET /v1/orders/8`, http.StatusForbidden, `the status of order 8`)
	}
	b.restartProcess("future.key")
	b.expectReply(`GET /v1/balances`, http.StatusOK, `^\[\]`)
}
