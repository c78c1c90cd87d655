package cli_test

import (
	"testing"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestVenueFeatures(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode = 50, protocol.RevealEscrow
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	root.startCluster(t, genesis)
	t.Run("order types", func(t *testing.T) { checkOrderTypes(root.switchTrader(t, 1), root.switchTrader(t, 2)) })
}

func checkOrderTypes(maker, taker *shell) {
	taker.expectFailure("order buy AAA-USD 10 --market", "AAA-USD has no price")
	maker.expectOutput("order sell AAA-USD 50 100 --post-only", ` open \d+ 0 - 0.00 50$`)
	taker.expectFailure("order buy AAA-USD 1 100 --post-only", "would_cross")
	taker.expectOutput("order buy AAA-USD 1 99 --post-only --id 5", ` open `)
	taker.expectFailure("order replace 5 1 100 --post-only", "would_cross")

	taker.expectOutput("order buy AAA-USD 10 --market", `^sending 10 at the limit 101.00 .* filled \d+ 10 100.00 1.00 0$`)
	taker.expectOutput("order buy AAA-USD 1011 --market --notional", `^sending 9 at the limit 101.00 .* filled \d+ 9 100.00 0.90 0$`)
	taker.expectOutput("order buy AAA-USD 80 --market --collar-ppm 20000", ` expired \d+ 31 102.00 3.17 0$`)
	maker.expectOutput("order sell AAA-USD 1 --market", `limit 98.01 .* filled \d+ 1 99.00 `)
	taker.expectOutput("order buy AAA-USD 200.20 50 --notional", ` open \d+ 0 - 0.00 4$`)

	for line, message := range map[string]string{
		"order buy AAA-USD 1":                               `expected "<price>" or --market`,
		"order buy AAA-USD 1 100 --market":                  `--market cannot be used with the price "100"`,
		"order buy AAA-USD 1 --market --post-only":          "--post-only cannot",
		"order buy AAA-USD 1 100 --collar-ppm 5":            "--collar-ppm is 5",
		"order sell AAA-USD 1 --market --notional":          "--notional can be used only for a buy",
		"order buy AAA-USD 0.001 --market --notional":       "--notional is invalid",
		"order buy AAA-USD 1 --market --collar-ppm 1000000": "--collar-ppm is 1000000",
	} {
		taker.expectFailure(line, message)
	}
}
