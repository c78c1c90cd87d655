package cli_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/cli"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestControls(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode = 50, protocol.RevealEscrow
	for len(genesis.Traders) < 130 {
		genesis.Traders = append(genesis.Traders, genesis.Traders[1])
		genesis.Traders[len(genesis.Traders)-1].Key = protocoltest.DeriveKey("trader", len(genesis.Traders)-1).PublicKey()
	}
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	root.startCluster(t, genesis)

	t.Run("band", func(t *testing.T) {
		checkBand(root.switchTrader(t, 0), root.switchTrader(t, 1), root.switchTrader(t, 2))
	})
	t.Run("trader's guide", func(t *testing.T) {
		checkGuideAuction(root.switchTrader(t, 1))
		checkGuideBand(root.switchTrader(t, 0), root.switchTrader(t, 1), root.switchTrader(t, 2))
	})
	t.Run("settings", func(t *testing.T) {
		checkSettings(root.switchTrader(t, 0), root.switchTrader(t, 3), root.switchTrader(t, 4))
	})
	t.Run("suspension", func(t *testing.T) { checkSuspension(root.switchTrader(t, 0), root.switchTrader(t, 5)) })
	t.Run("read-only key", func(t *testing.T) { checkReadOnlyKey(root.switchTrader(t, 6)) })
	t.Run("lost acknowledgment", func(t *testing.T) { checkLostAcknowledgment(t, root.switchTrader(t, 7)) })
}

func dropAcknowledgments(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	return send, func(encoded []byte) {
		var frame kiwarav1.ServerFrame
		_ = frame.UnmarshalVT(encoded) // The gateway encoded it.
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *kiwarav1.ServerMessage) bool { return message.GetAcknowledgments() != nil })
		if encoded, _ = frame.MarshalVT(); len(frame.Messages) > 0 {
			deliver(encoded)
		}
	}
}

func checkLostAcknowledgment(t *testing.T, s *shell) {
	parser, err := kong.New(&cli.OrderCommand{}, kong.BindTo(clientconn.WithInterceptor(t.Context(), dropAcknowledgments), (*context.Context)(nil)))
	require.NoError(t, err)
	parsed, err := parser.Parse([]string{
		"cancel-all", "--save-acknowledgment", filepath.Join(s.Directory, "saved.json"),
		"--network", s.networkPath, "--trader", "7", "--key", filepath.Join(s.Directory, "trader.key"),
	})
	require.NoError(t, err)
	require.ErrorContains(t, parsed.Run(), "took effect, but --save-acknowledgment failed")
}

func (s *shell) waitForOutput(line, text string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(s.expectOutput(line, ""), text); time.Sleep(100 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "%s never printed %s", line, text)
	}
}

func checkBand(administrator, buyer, seller *shell) {
	administrator.expectOutput("market create NEW --base AAA --quote USD --lot-size 1 --tick-value 0.01", `ok`)
	seller.expectOutput("order sell NEW 1005 100", `open`)
	buyer.expectFailure("order buy NEW 1006 9000", "price_outside_band")
	buyer.expectOutput("order buy NEW 1005 100", `filled`)
	buyer.expectOutput("market show NEW", `open 0 0 0.01 - 100000 100.00 5s -$`)

	watch, lines := buyer.StartCommand("market watch NEW")
	expectLine := func(pattern string) {
		buyer.t.Helper()
		require.True(buyer.t, lines.Scan(), "the output ended before %s", pattern)
		require.Regexp(buyer.t, pattern, strings.Join(strings.Fields(lines.Text()), " "))
	}
	expectLine(`STATE REOPENS$`)
	expectLine(` 100.00 0 0 - - open -$`)

	seller.expectOutput("order sell NEW 800 200", `open`)
	expectLine(` - 200.00 open -$`)
	buyer.expectOutput("order buy NEW 800 200 --id 9", `9 open \d+ 0 `)
	buyer.waitForOutput("order status 9", "filled")
	expectLine(` paused \d{4}-`)
	expectLine(` 200.00 800 0 - - open -$`)
	for _, step := range [][2]string{{"halt NEW", "halted"}, {"delist NEW", "delisted"}, {"relist NEW", "halted"}, {"resume NEW", "open"}, {"halt-all", "halted"}, {"resume-all", "open"}} {
		administrator.expectOutput("market "+step[0], `ok`)
		expectLine(` 200.00 0 0 - - ` + step[1] + ` -$`)
	}
	require.NoError(buyer.t, watch.Process.Signal(os.Interrupt))
	require.NoError(buyer.t, watch.Wait())
	buyer.expectOutput("market show NEW", `open .* 100.00 5s -$`)
	seller.expectOutput("order sell NEW 1 201", `open`)
	buyer.expectOutput("order buy NEW 1 201", `filled`)
}

func checkSettings(administrator, buyer, seller *shell) {
	buyer.expectOutput("order buy AAA-USD 2 100.01 --id 1", `open`)
	buyer.expectFailure("market update AAA-USD --fee-ppm 0", "not_authorized")
	administrator.expectFailure("market update AAA-USD", "at least one of")
	administrator.expectFailure("market update AAA-USD --fee-ppm 100001", "--fee-ppm: fee_rate_ppm is 100001")
	administrator.expectFailure("market update AAA-USD --fee-ppm= --pause 1s", "--fee-ppm is empty")
	administrator.expectFailure("market update AAA-USD --band-ppm 10%", `--band-ppm: got "10%", expected a non-negative decimal integer`)
	administrator.expectFailure("market update AAA-USD --pause=-1us", `--pause: got "-1us", expected whole milliseconds`)
	administrator.expectOutput("market update AAA-USD --max-order-value 0.00", `max_order_value ok`)
	administrator.expectFailure("market update AAA-USD --tick-size 0.001", "not a multiple of 0.01")
	administrator.expectOutput("market update AAA-USD --fee-ppm 0 --tick-size 0.05 --max-order-value 500", `max_order_value ok \d+$`)
	seller.expectFailure("order sell AAA-USD 1 100.01", "invalid_price")
	seller.expectFailure("order sell AAA-USD 6 100", "notional_too_large")
	seller.expectOutput("order sell AAA-USD 1 100", `filled \d+ 1 100.01 0.00 0$`)
	buyer.expectOutput("fills", `buy 1 100.01 0.11 `)

	administrator.expectOutput("market halt-all", `ok`)
	seller.expectFailure("order sell BBB-USD 10 1", "instrument_halted")
	administrator.expectOutput("market resume-all", `ok`)
	administrator.expectOutput("market delist AAA-USD", `ok`)
	seller.expectFailure("order sell AAA-USD 1 100", "instrument_delisted")
	buyer.expectOutput("order status 1", `1 delisted`)
	buyer.expectOutput("market list", `AAA-USD 0 AAA USD 1 0.05 0 false true continuous BBB`)
	administrator.expectOutput("market relist AAA-USD", `ok`)
	seller.expectOutput("order sell AAA-USD 1 100", `open`)
}

func checkSuspension(administrator, trader *shell) {
	trader.expectOutput("order buy BBB-USD 10 1", `open`)
	administrator.expectOutput("trader suspend 5", `ok`)
	trader.expectFailure("asset transfer USD 1 --to 2", "trader_suspended")
	trader.expectFailure("order buy BBB-USD 10 1", "trader_suspended")
	trader.expectOutput("order list --json", `\[\]$`)
	trader.expectOutput("trader status", `true - -$`)
	trader.expectFailure("trader list", "only the administrator")
	administrator.expectOutput("trader list", ` 5 10 2 1 [0-9a-f]{64} true - .* 129 258 2 1 \S+ false -$`)
	administrator.expectOutput("trader reinstate 5", `ok`)
	trader.expectOutput("asset transfer USD 1 --to 2", `ok`)
}

func checkReadOnlyKey(s *shell) {
	publicKey := s.expectOutput("key generate reader.key", `^[0-9a-f]{64}$`)
	s.expectOutput("trader add-key --read-only "+publicKey, `ok`)
	s.expectOutput("trader keys --key reader.key", strings.TrimSpace(publicKey)+" false true")
	s.expectOutput("balances --key reader.key", `12 USD`)
	s.expectFailure("order cancel-all --key reader.key", "has authenticated with a read-only key")
	s.expectFailure("trader revoke-key "+protocoltest.DeriveKey("trader", 6).PublicKey().String(), "last_key")
}
