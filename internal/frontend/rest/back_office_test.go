package rest

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBackOfficeRoutes(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	created := b.expectReply(`POST /v1/accounts {"count": 5000}`, http.StatusOK, `^\[{"account":\d+,"result":"ok","batch":\d+},`)
	require.Equal(t, 5000, strings.Count(created, `"result":"ok"`), "the reply ends with %s", created[len(created)-64:])
	require.Equal(t, 5002, strings.Count(b.expectReply("GET /v1/accounts", http.StatusOK, ""), `"account"`))
	b.expectReply(`POST /v1/accounts {}`, http.StatusOK, `^\[{[^{]*}\]\s$`)
	b.expectReply(`POST /v1/accounts {"count": 8193}`, http.StatusBadRequest, "count is 8193")

	b.expectReply(`POST /v1/orders {"id": "1", "account": 3, "symbol": "AAA-USD", "side": "buy", "quantity": "3", "price": "99"}`, http.StatusOK, "")
	b.expectReply(`POST /v1/orders {"id": "2", "account": 2, "symbol": "AAA-USD", "side": "sell", "quantity": "1", "price": "99"}`, http.StatusOK, "filled")
	b.expectReply("GET /v1/orders?account=3", http.StatusOK, `"order":"1"`)
	b.expectReply("GET /v1/orders?account=2", http.StatusOK, `^\[\]`)
	b.expectReply("GET /v1/fills?account=2", http.StatusOK, `^\[{[^{]*"order":"2"[^{]*}\]`)
	b.expectReply("GET /v1/fills?account=4", http.StatusForbidden, "account is 4")
	b.expectReply("GET /v1/orders/1", http.StatusOK, `"account":3,"side":"buy","price":"99.00","average_price":"99.00","fee":"0.10"`)
	b.expectReply("GET /v1/statement?account=2&balances=true", http.StatusOK, `(?s)^[^\n]*"opening_balance".*"fill".*"closing_balance","asset":"AAA","change":null,"balance":"999999999"`)

	require.NoError(t, client.WriteKey(filepath.Join(b.shell.Directory, "administrator.key"), protocoltest.DeriveKey("trader", 0)))
	b.shell.RequireSuccess("trader set-limit 1 fee_discount_ppm 500000 --trader 0 --key administrator.key --network %s", b.cluster.NetworkPath())
	events := b.openStream("/v1/events")
	b.expectReply(`POST /v1/orders {"id": "3", "account": 2, "symbol": "AAA-USD", "side": "sell", "quantity": "2", "price": "99"}`, http.StatusOK, `"fee":"0.20"`)
	events.expectEvent(`"fee":"0.20","type":"fill"[^{]*{[^{]*"order":"3"[^{]*"type":"fee_refund","asset":"USD"[^{]*"id":"\d+-1-3","amount":"0.09"`)
	b.expectReply("GET /v1/orders/3", http.StatusOK, `"fee":"0.11"`)
}
