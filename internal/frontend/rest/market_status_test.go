package rest

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestMarketStreamsReportAHaltAndItsEnd(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	require.NoError(t, client.WriteKey(filepath.Join(b.shell.Directory, "administrator.key"), protocoltest.DeriveKey("trader", 0)))
	changeMarket := func(command string) {
		b.shell.RequireSuccess("market %s AAA-USD --trader 0 --key administrator.key --network %s", command, b.cluster.NetworkPath())
	}
	const path = "/v1/markets/AAA-USD/events"
	early := b.openStream(path)
	early.expectEvent(`"bids":\[\]`)
	cursor := early.lastID

	changeMarket("halt")
	const halted = `^\[{"batch":\d+,"halted":true,"paused":false,"delisted":false,"reopens":null,"phase":"continuous"}\]$`
	early.expectEvent(halted)
	late := b.openStream(path)
	late.expectEvent(halted)
	late.expectEvent(`"bids":\[\]`)

	changeMarket("resume")
	for _, stream := range []*eventStream{early, late} {
		stream.expectEvent(`"halted":false,"paused":false`)
	}
	resumed := b.openStream(path + "?after_batch=" + cursor)
	resumed.expectEvent(`"halted":true,"paused":null`)
	resumed.expectEvent(`"halted":false,"paused":null`)
}

func TestBookStreamHasASnapshotAndEveryChange(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	b.expectReply(`POST /v1/orders {"id": "1", "symbol": "AAA-USD", "side": "buy", "quantity": "3", "price": "99"}`, http.StatusOK, "")
	stream := b.openStream("/v1/markets/AAA-USD/book/events")
	stream.waitForEvent(`"snapshot":true,"price":null,"volume":"0","bids":\[{"price":"99.00","quantity":"3"}\],"asks":\[\],"batch":\d+,"halted":false`)
	b.expectReply(`PUT /v1/orders/1 {"quantity": "2", "price": "98"}`, http.StatusOK, "")
	stream.expectEvent(`"snapshot":false,.*"bids":\[{"price":"99.00","quantity":"0"},{"price":"98.00","quantity":"2"}\],"asks":\[\]`)
	b.expectReply("GET /v1/markets/ZZZ/book/events", http.StatusBadRequest, "ZZZ")
}
