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
	t.Run("scoped key", func(t *testing.T) { checkScopedKey(root.switchTrader(t, 5)) })
	t.Run("fee tier", func(t *testing.T) {
		checkFeeTier(root.switchTrader(t, 0), root.switchTrader(t, 6), root.switchTrader(t, 7))
	})
	t.Run("phases", func(t *testing.T) {
		checkPhases(root.switchTrader(t, 0), root.switchTrader(t, 3), root.switchTrader(t, 4))
	})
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

func checkScopedKey(s *shell) {
	addKey := "trader add-key " + s.expectOutput("key generate desk.key", `^[0-9a-f]{64}$`)
	for flags, message := range map[string]string{
		"--accounts 11": "need --trade-only or --read-only", "--read-only --symbol BBB-USD": "need --trade-only",
		"--trade-only --accounts 12-11": `--accounts is "12-11"`, "--trade-only --symbol NONE": "--symbol", "--trade-only --expires-in 0s": "--expires-in is 0s",
		"--trade-only --symbol BBB-USD --max-order-value 0": "--max-order-value",
	} {
		s.expectFailure(addKey+" "+flags, message)
	}
	s.expectOutput(addKey+" --trade-only --accounts 11 --symbol BBB-USD --max-order-value 100 --expires-in 1h", `^acknowledged .* ok`)
	s.expectOutput("trader keys", `true false 11-11 BBB-USD 100.00 20\d\d-`)
	s.expectOutput("order buy BBB-USD 10 5 --id 1", ` open `)
	s.expectOutput("order buy BBB-USD 20 5 --id 2 --key desk.key", ` open `)
	for _, line := range []string{"order buy BBB-USD 30 5", "order buy AAA-USD 1 50", "order cancel 1", "order cancel-all"} {
		s.expectFailure(line+" --key desk.key", "outside the key's scope")
	}
	s.expectFailure("order status 1 --key desk.key", "reads only the accounts 11 to 11")
	s.expectOutput("order status 2 --key desk.key", "open")
	s.expectOutput("balances --json --key desk.key", `\[({"account":11,[^}]+},?)+\]$`)
	s.expectOutput("order cancel 2 --key desk.key", `ok`)

	for accounts, pattern := range map[string]string{
		"99": `^--accounts is 99, where trader 5 has no account .* ok`, "0-9": `^--accounts is 0-9, `, "12-20": `^--accounts is 12-20, `, "0-10": `^acknowledged `,
	} {
		publicKey := s.RequireSuccess("key generate %s.key", accounts)
		s.expectOutput("trader add-key --read-only --expires-in 30d --accounts "+accounts+" "+publicKey, pattern)
	}
}

func checkFeeTier(administrator, maker, taker *shell) {
	administrator.expectOutput("market create TIER --band-reference 100 --base AAA --quote USD --lot-size 1 --tick-value 0.01 --fee-ppm 1000", `ok`)
	administrator.expectFailure("trader set-limit 6 fee_discount_ppm 500001", "expected 0 to 500000")
	for _, limit := range []string{"fee_discount_ppm 200000", "maker_discount_ppm 1000000", "self_trade_scope 1"} {
		administrator.expectOutput("trader set-limit 6 "+limit, `ok`)
	}
	maker.expectOutput("order sell TIER 100 100 --id 9", ` open `)
	maker.expectFailure("order buy TIER 1 100 --account 13", "self_trade")
	taker.expectOutput("order buy TIER 100 100", ` filled \d+ 100 100.00 10.00 0$`)
	maker.expectOutput("order status 9", "filled")
	maker.expectOutput("statement --account 12", `,10.00,fill,.*,12,9,,,,,,fee_refund,USD,,,\d+-6-9,12.00,.*,posting,USD,10002.00,`)
}

func checkPhases(administrator, buyer, seller *shell) {
	const terms = " --base AAA --quote USD --lot-size 1 --tick-value 0.01"
	administrator.expectOutput("market create PRICED --band-reference 100"+terms, `list_instrument ok`)
	seller.expectFailure("order sell PRICED 1 0.01", "price_outside_band")
	buyer.expectFailure("order buy PRICED 1 100 --call-only", "the phase of PRICED is continuous")

	administrator.expectOutput("market create NEW --call-for 1h --calendar 7"+terms, `list_instrument ok`)
	seller.expectOutput("order sell NEW 1 0.01", ` open `)
	seller.expectOutput("order sell NEW 99 100", ` open `)
	buyer.expectOutput("order buy NEW 60 101 --call-only", ` open `)
	buyer.expectOutput("order buy NEW 10 --market --id 3", `limit 101.00 .* open `)
	buyer.expectOutput("market show NEW --json", `"calendar":7,.*"indicative_imbalance":"-30","indicative_price":"100.00","indicative_volume":"70".*"state":"call"`)
	buyer.expectOutput("market list", `NEW .* call$`)

	administrator.expectOutput("market schedule 7 +5s=closed +2h=call --json", `"phase":"closed","result":"ok".*"phase":"call","result":"ok"`)
	administrator.expectOutput("market update NEW --call-for 5s", `call_until_ms ok`)
	buyer.waitForOutput("market show NEW", "OFFICIAL_CLOSE")
	buyer.expectOutput("market show NEW --json", `"band_reference":"100.00".*"next_phase":"call","official_close":"100.00"`)
	buyer.expectOutput("order status 3", "filled")
	buyer.expectFailure("order buy NEW 1 100", "instrument_halted")
	administrator.expectFailure("market update NEW --call-for=-1s", "--call-for")
}
