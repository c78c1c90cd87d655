package rest

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func (b *bridge) addKey(name, flags string) {
	key := protocoltest.DeriveKey(name, 1)
	require.NoError(b.t, client.WriteKey(filepath.Join(b.shell.Directory, name+".key"), key))
	b.shell.RequireSuccess("trader add-key %s %s --trader 1 --key trader.key --network %s", flags, key.PublicKey(), b.cluster.NetworkPath())
}

// Rules 5 check a key's scope before they look up a unique order's ID.
func TestScopeDoesNotHideAUsedKeyUnderRules5(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules5
	b := startBridgeOn(t, genesis)
	b.addKey("desk", "--trade-only --accounts 2 --symbol AAA-USD --max-order-value 11")
	const sell = `POST /v1/orders {"side":"sell","symbol":"AAA-USD","account":3,"quantity":"10","price":`
	const marketBuy = `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"10","market":true}`
	b.expectReply(sell+`"1"}`, http.StatusOK, `"open"`)
	b.idempotencyKey = "other desk"
	b.expectReply(sell+`"1.2"}`, http.StatusOK, `"open"`)
	b.restartProcess("desk.key")
	b.expectReply(testOrder, http.StatusUnprocessableEntity, `"idempotency_key_conflict"`)
	b.expectReply(sell+`"1.2"}`, http.StatusForbidden, `an order used this key`)
	b.expectReply(testTransfer, http.StatusForbidden, `trade-only`)

	b.idempotencyKey = "first"
	reply := b.expectReply(marketBuy, http.StatusOK, `"state":"filled"`)
	require.Equal(t, reply, b.expectReply(marketBuy, http.StatusOK, ``))
	b.expectReply(fmt.Sprint("GET /v1/orders/", computeKeyedID("first")), http.StatusOK, `"state":"filled"`)
	b.idempotencyKey = "second"
	b.expectReply(marketBuy, http.StatusUnprocessableEntity, `"not_authorized"`)
}

// Rules 5 check a batch's limit on operations before they look up a movement ID.
func TestBatchLimitDoesNotHideAUsedKeyUnderRules5(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = protocol.Rules5
		b := startModelBridge(t, modelexchange.Start(t, genesis, 1))
		b.startRequest(testTransfer, "key").expectReply(http.StatusOK, `"ok"`)
		const defaultBatchLimit = 4096
		transfers := slices.Repeat([]client.Operation{client.NewTransfer(2, 3, 0, 1)}, protocol.MaxBodyOperations)
		for range defaultBatchLimit / len(transfers) {
			require.NoError(t, b.client.Enqueue(modelTrader, 0, transfers...))
		}
		b.startRequest(testTransfer, "key").expectReply(http.StatusServiceUnavailable, `limit_exceeded`)
		b.startRequest(testTransfer, "key").expectReply(http.StatusOK, `"already_applied"`)
	})
}
