package cli_test

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// shell runs the kiwara binary as one trader.
type shell struct {
	*clustertest.Shell
	t           *testing.T
	networkPath string
	// cacheDirectory is the XDG_CACHE_HOME of every trader of one cluster.
	cacheDirectory string
}

func (s *shell) startCluster(t *testing.T, genesis *protocol.Genesis) *cluster.Cluster {
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: s.Executable, LedgerCount: 3, GatewayCount: 2})
	s.networkPath, s.cacheDirectory = started.NetworkPath(), t.TempDir()
	s.Environment = append(s.Environment, "XDG_CACHE_HOME="+s.cacheDirectory)
	return started
}

func (s *shell) switchTrader(t *testing.T, trader int) *shell {
	switched := &shell{clustertest.NewShell(t, s.Executable), t, s.networkPath, s.cacheDirectory}
	switched.Environment = []string{
		"KIWARA_NETWORK=" + s.networkPath, "KIWARA_KEY=trader.key", fmt.Sprint("KIWARA_TRADER=", trader), "XDG_CACHE_HOME=" + s.cacheDirectory,
	}
	require.NoError(t, client.WriteKey(filepath.Join(switched.Directory, "trader.key"), protocoltest.DeriveKey("trader", trader)))
	return switched
}

// expectOutput matches pattern against stderr followed by stdout, with each run of white space as one space.
func (s *shell) expectOutput(line, pattern string) (stdout string) {
	s.t.Helper()
	stdout, stderr := s.CaptureOutput("%s", line)
	require.Regexp(s.t, pattern, strings.Join(strings.Fields(stderr+stdout), " "))
	return stdout
}

func (s *shell) expectFailure(line, message string) {
	s.t.Helper()
	s.RequireFailure(message, "%s", line)
}

func TestCommands(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 50, 2000
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	started := root.startCluster(t, genesis)

	t.Run("trade", func(t *testing.T) { checkTrade(t, root.switchTrader(t, 1), root.switchTrader(t, 2)) })
	t.Run("market watch", func(t *testing.T) { checkMarketWatch(t, root.switchTrader(t, 5), root.switchTrader(t, 6)) })
	t.Run("outcomes", func(t *testing.T) { checkOutcomes(root.switchTrader(t, 1), root.switchTrader(t, 2)) })
	t.Run("invalid input", func(t *testing.T) { checkInvalidInput(root.switchTrader(t, 3)) })
	t.Run("keys and accounts", func(t *testing.T) { checkKeysAndAccounts(root.switchTrader(t, 4)) })
	t.Run("administration", func(t *testing.T) { checkAdministration(t, root.switchTrader(t, 0), root.switchTrader(t, 8)) })
	t.Run("retried transfer", func(t *testing.T) { checkRetriedTransfer(started, root.switchTrader(t, 3), root.switchTrader(t, 4)) })
	t.Run("unknown status", func(t *testing.T) { checkResolution(started, root.switchTrader(t, 7)) })
}

// abandonCommand lets a command time out while three matchers are paused, and returns the handle in its error.
// On a busy machine the timeout can pass before anything is sent, so it then doubles.
func (s *shell) abandonCommand(started *cluster.Cluster, line string) string {
	matchers := started.NodeIDs(node.RoleMatcher)[:3]
	for timeout := time.Second; ; timeout *= 2 {
		for _, id := range matchers {
			require.NoError(s.t, started.Pause(id))
		}
		command := exec.CommandContext(s.t.Context(), s.Executable, strings.Fields(fmt.Sprint(line, " --timeout ", timeout))...)
		command.Dir, command.Env = s.Directory, s.Environment
		output, err := command.CombinedOutput()
		for _, id := range matchers {
			require.NoError(s.t, started.Resume(id))
		}
		require.Error(s.t, err)
		if _, handle, hasHandle := strings.Cut(strings.TrimSpace(string(output)), "kiwara resolve "); hasHandle {
			require.Contains(s.t, string(output), "unknown")
			return handle
		}
		require.NotContains(s.t, string(output), "unknown")
		require.Less(s.t, timeout, 8*time.Second, "%s", output)
		s.expectOutput("order dead-man-switch 0", `ok`) // Settlement has resumed.
	}
}

func checkRetriedTransfer(started *cluster.Cluster, sender, recipient *shell) {
	const transfer = "asset transfer USD 3 --from 6 --to 8 --id 12 --reference =1+1"
	sender.abandonCommand(started, transfer)
	sender.expectOutput(transfer, `transfer (ok|already_applied) \d+$`)
	sender.expectOutput(transfer, `transfer already_applied \d+$`)
	sender.expectFailure("asset redeem USD 3 --id 12", "movement_id_conflict")
	sender.expectFailure("asset redeem USD 3 --id 0", "--id is 0")
	sender.expectOutput("balances --account 6", `6 USD 9999997.00 `)
	sender.expectOutput("statement --json", `"amount":"-3.00",.*"counterparty":8,.*"id":"12",.*"reference":"=1\+1",.*"type":"transfer"`)
	recipient.expectOutput("statement", `,transfer,USD,,,12,3.00,6,'=1\+1 `)
}

func checkResolution(started *cluster.Cluster, sender *shell) {
	handle := sender.abandonCommand(started, "asset transfer USD 1 --to 2")
	sender.expectOutput("resolve "+handle, `^STATE RESULT BATCH rejected unrevealed \d+$`)
	sender.expectFailure("resolve "+handle[:40], "handle")
}

func checkTrade(t *testing.T, buyer, seller *shell) {
	buyer.expectOutput("order buy AAA-USD 10 101.50 --id 7 --expires-in 1h --save-acknowledgment saved.json",
		`^acknowledged in batch \d+ revealed settled in batch \d+ ORDER STATE BATCH FILLED PRICE FEE OPEN 7 open \d+ 0 - 0.00 10$`)
	buyer.expectOutput("acknowledgment verify saved.json", `true \d+ [0-9a-f]{64}$`)
	seller.expectOutput("order sell AAA-USD 4 99 --one-batch --json", `"fee":"0.41","filled":"4","open":"0","order":"\d+","price":"101.50","state":"filled"}$`)
	buyer.expectOutput("order list", `EXPIRES 7 2 AAA-USD buy 101.50 10 6 \d+ \S+Z$`)
	buyer.expectOutput("fills", `FEE ID \S+Z \d+ 2 7 AAA-USD buy 4 101.50 0.41 \d+-1-7$`)
	buyer.expectOutput("balances", `2 USD 9999593.59 \d+ 609.61 9998983.98 2 AAA 1000000004 .* 3 USD 10000000.00`)
	rows, err := csv.NewReader(strings.NewReader(buyer.expectOutput("statement", `,posting,USD,-406.41,9999593.59`))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 4, "the header, one fill and two postings")

	buyer.expectFailure("order replace 7 5 100 --expected-open 10", "replace_mismatch")
	buyer.expectFailure("order replace 7 5 100 --expected-open 0", "--expected-open is invalid")
	buyer.expectOutput("order replace 7 5 100 --expected-open 6", `7 open \d+ 0 - 0.00 5$`)
	seller.expectOutput("order sell AAA-USD 1 105 --id 1", `1 open`)
	seller.expectOutput("market depth AAA-USD", `QUANTITY sell 105.00 1 buy 100.00 5$`)
	buyer.expectOutput("order cancel 7", `7 ok \d+$`)
	buyer.expectOutput("order status 7", `7 cancelled \d+ - AAA-USD 4 5 \d+ 2 buy 100.00 101.50 0.41$`)
	seller.expectOutput("order cancel-all --symbol BBB-USD", `cancel_all ok`)
	buyer.expectOutput("market watch AAA-USD --count 1", `REOPENS \d+ 101.50 0 0 - 105.00 open -$`)
	buyer.expectOutput("market book AAA-USD --count 1 --json", `^\{"asks":\[\{"price":"105.00".*"snapshot":true`)
	buyer.expectOutput("market book AAA-USD --count 1", `QUANTITY \d+ open snapshot - - .*\d+ open sell 105.00 \d+$`)
	seller.expectOutput("order dead-man-switch 1ms", `set_dead_man_switch ok`)
	seller.expectFailure("order cancel 1", "unknown_order")
	seller.expectOutput("order list --json", `^as of batch \d+ \[\]$`)
}

func checkMarketWatch(t *testing.T, buyer, seller *shell) {
	tableCommand, tableLines := buyer.StartCommand("market watch BBB-USD")
	jsonCommand, jsonLines := buyer.StartCommand("market watch BBB-USD --json --count 3")
	expectLine := func(lines *bufio.Scanner, pattern string) {
		t.Helper()
		require.True(t, lines.Scan(), "the output ended before %s", pattern)
		require.Regexp(t, pattern, strings.Join(strings.Fields(lines.Text()), " "))
	}
	expectLine(tableLines, `^BATCH PRICE VOLUME IMBALANCE BID ASK STATE REOPENS$`)
	expectLine(tableLines, `^\d+ - 0 0 - - open -$`)
	expectLine(jsonLines, `^{"ask":null,"batch":\d+,"bid":null,"imbalance":"0","price":null,"reopens":null,"state":"open","volume":"0"}$`)

	buyer.expectOutput("order buy AAA-USD 1 1", `open`) // A change of another market prints no line.
	buyer.expectOutput("order buy BBB-USD 30 2", `open`)
	expectLine(tableLines, `^\d+ - 0 0 2.000 - open -$`)
	expectLine(jsonLines, `"bid":"2.000","imbalance":"0","price":null,"reopens":null,"state":"open","volume":"0"}$`)

	seller.expectOutput("order sell BBB-USD 10 2", `filled`)
	expectLine(tableLines, `^\d+ 2.000 10 20 2.000 - open -$`)
	expectLine(jsonLines, `"bid":"2.000","imbalance":"20","price":"2.000","reopens":null,"state":"open","volume":"10"}$`)

	require.False(t, jsonLines.Scan(), "a line after --count")
	require.NoError(t, jsonCommand.Wait())
	require.NoError(t, tableCommand.Process.Signal(os.Interrupt))
	require.NoError(t, tableCommand.Wait())
}

func checkOutcomes(buyer, seller *shell) {
	seller.expectOutput("order sell AAA-USD 1005 100 --save-acknowledgment proof.json", `open`)
	proof := seller.expectOutput("acknowledgment verify proof.json", `true`)
	seller.expectFailure("order sell AAA-USD 1 100 --save-acknowledgment proof.json", "nothing was sent")
	require.Equal(seller.t, proof, seller.expectOutput("acknowledgment verify proof.json", `true`))

	buyer.expectOutput("order buy AAA-USD 1006 100 --one-batch --id 18446744073709551615 --json", `"order":"18446744073709551615"`)
	buyer.expectOutput("order status 18446744073709551615", `expired \d+ - AAA-USD 1005 1 \d+ `)
	buyer.expectOutput("order buy AAA-USD 2 100 --one-batch --id 18446744073709551615", `expired`)
	buyer.expectOutput("order status 18446744073709551615", `expired \d+ - AAA-USD 0 2 \d+ 2 \w+ \S+ - 0.00$`)

	for _, read := range []string{"order list", "balances", "fills", "statement", "market list", "market depth AAA-USD", "asset list", "trader accounts", "trader keys"} {
		buyer.expectOutput(read, `^as of batch [1-9]`)
	}
}

func checkInvalidInput(s *shell) {
	for line, message := range map[string]string{
		"order buy AAA-USD 1 100.001":                  "price 100.001 is not a multiple of 0.01, the tick size",
		"order buy BBB-USD 15 1":                       "quantity 15 is not a multiple of 10, the lot size",
		"order buy ZZZ 1 1":                            `instrument "ZZZ" is not listed`,
		"order buy aaa/usd 1 1":                        `did you mean "AAA-USD"?`,
		"asset redeem usd 1":                           `did you mean "USD"?`,
		"order buy AAA-USD 1000000 1000":               "insufficient_funds: the available balance",
		"order buy AAA-USD 1 1 --save-acknowledgment=": "--save-acknowledgment is empty",
		"market create X --base AAA --quote USD --lot-size 1 --tick-value 0.001": "--tick-value: amount 0.001",
		"order buy AAA-USD 1 1 --account 2":                                      "unknown_account",
		"order buy AAA-USD 1 1 --expires-in 0s":                                  "--expires-in is 0s",
		"market watch ZZZ":                                                       `instrument "ZZZ" is not listed`,
		"order replace 6 1 1":                                                    "unknown_order",
		"asset transfer USD 1 --to 0xC8":                                         `--to: got "0xC8", expected a non-negative decimal integer`,
		"asset transfer USD 1 --to 2 --to 4":                                     "--to is repeated",
		"order cancel 1_0":                                                       `got "1_0"`,
		"balances --account 0b110":                                               `got "0b110"`,
		"bench --workload none --rate-scale 0x1p4":                               `got "0x1p4", expected a decimal number`,
		"order sell AAA-USD 20/2 1":                                              `quantity is "20/2", expected a positive decimal number`,
		"order status 5":                                                         "has no order 5",
		"balances --account 2":                                                   "permission_denied",
		"balances --trader 1":                                                    "trader 1",
		"asset issue USD 1 --to 6":                                               "not_authorized",
		"asset transfer USD 1.5 --to 999":                                        "(transfer from_account=6 to_account=999 asset=USD amount=1.50) was rejected",
		"order buy AAA-USD 2 1.5 --account 2 --id 4":                             "(place_order id=4 account=2 side=buy market=AAA-USD quantity=2 price=1.50) was rejected",
		"order buy AAA-USD 1 1 --expires-in 30days":                              `--expires-in: got "30days", expected a duration such as`,
		"order dead-man-switch 2d":                                               "delay is 48h",
		"trader add-key 1234":                                                    "expected 64 hexadecimal digits",
		"acknowledgment verify " + s.networkPath:                                 "unknown field",
		"statement --first-batch 3 --last-batch 2":                               "--first-batch is 3",
	} {
		s.expectFailure(line, message)
	}
}

func checkKeysAndAccounts(s *shell) {
	s.expectOutput("trader create-account", `create_account ok`)
	s.expectOutput("trader accounts", `^as of batch \d+ ACCOUNT 8 9 \d+$`)
	s.expectOutput("asset transfer USD 0.25 --to 9", `transfer ok`)
	s.expectOutput("balances --account 09 --json", `"account":9,"asset":"USD","available":"10000000.25","balance":"10000000.25"`)

	publicKey := s.expectOutput("key generate second.key", `^[0-9a-f]{64}$`)
	s.expectOutput("trader add-key --trade-only "+publicKey, `add_key ok`)
	s.expectOutput("trader keys", strings.TrimSpace(publicKey)+" true")
	s.expectOutput("order buy BBB-USD 10 0.005 --one-batch --key second.key", `expired`)
	s.expectFailure("asset transfer USD 1 --to 2 --key second.key", "not_authorized")
	s.expectOutput("trader revoke-key "+publicKey, `revoke_key ok`)
	s.expectFailure("balances --key second.key", "trader 4")
}

func checkAdministration(t *testing.T, administrator, issuer *shell) {
	var created struct{ Account int }
	output := administrator.expectOutput("trader register --json "+protocoltest.DeriveKey("trader", 8).PublicKey().String(), `"id":8`)
	require.NoError(t, json.Unmarshal([]byte(output), &created))
	administrator.expectOutput("trader register --json "+protocoltest.DeriveKey("trader", 8).PublicKey().String(), `"id":8`)
	administrator.expectOutput("trader set-limit 8 accounts 1", `set_limit ok`)
	administrator.expectFailure("trader set-limit 8 orders 1", "open_orders")
	administrator.expectFailure("trader set-limit 99 accounts 1", "(set_limit trader=99 limit=accounts value=1) was rejected")
	administrator.expectFailure("asset register USD --decimals 2 --issuer-account 1", `(register_asset symbol="USD" decimals=2 issuer_account=1 `)
	issuer.expectFailure("trader create-account", "limit_exceeded")
	administrator.expectOutput(fmt.Sprint("asset register GOLD --decimals 3 --issuer-account ", created.Account), `register_asset ok \d+ 3$`)
	administrator.expectOutput("market create GOLD-USD --base GOLD --quote USD --lot-size 0.1 --tick-value 0.01", `list_instrument ok`)
	issuer.expectOutput("asset issue GOLD 2.5 --to 1", `issue ok`)
	issuer.expectOutput("balances --json", `"asset":"GOLD","available":"0[.0]*","balance":"-2.50*"`)
	administrator.expectOutput("asset redeem GOLD 1 --from 1", `redeem ok`)
	issuer.expectOutput("balances", `GOLD -1.500`)
	issuer.expectOutput("asset list", `GOLD 3 3 \d+ false$`)

	administrator.expectOutput("market halt GOLD-USD", `set_halt ok`)
	administrator.expectOutput("market list", `GOLD-USD 2 GOLD USD 0.1 0.1 0 true false continuous$`)
	administrator.expectFailure("order sell GOLD-USD 1 2000 --account 1", "instrument_halted")
	administrator.expectOutput("market resume GOLD-USD", `set_halt ok`)
	administrator.expectOutput("order sell GOLD-USD 1 2000 --account 1", `open`)
}
