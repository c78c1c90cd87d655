package rest

import (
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
	const halted = `^\[{"batch":\d+,"halted":true,"paused":false,"delisted":false,"reopens":null}\]$`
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
