package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBackOffice(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 50, 2000
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	root.startCluster(t, genesis)
	t.Run("orders and statements", func(t *testing.T) {
		checkAccountReads(root.switchTrader(t, 0), root.switchTrader(t, 1), root.switchTrader(t, 2))
	})
	t.Run("accounts", func(t *testing.T) { checkAccountCreation(root.switchTrader(t, 0), root.switchTrader(t, 3)) })
	t.Run("import", func(t *testing.T) { checkMarketImport(root.switchTrader(t, 0)) })
}

func checkAccountReads(administrator, buyer, seller *shell) {
	trade := func(quantity int, price string) uint64 {
		var result struct{ Batch uint64 }
		require.NoError(buyer.t, json.Unmarshal([]byte(seller.RequireSuccess("order sell AAA-USD %d %s --json", quantity, price)), &result))
		return result.Batch
	}
	buyer.expectOutput("order buy AAA-USD 10 100 --id 7 --account 3", "open")
	buyer.expectOutput("order buy BBB-USD 10 1 --id 8", "open")
	buyer.expectOutput("order status 7", `7 open \d+ - AAA-USD 0 10 \d+ 3 buy 100.00 - 0.00$`)
	firstBatch := trade(1, "100")
	buyer.expectOutput("order replace 7 9 101", "open")
	administrator.expectOutput("trader set-limit 1 fee_discount_ppm 500000", "ok")
	secondBatch := trade(2, "101")
	buyer.expectOutput("order status 7", `AAA-USD 3 7 \d+ 3 buy 101.00 100.666667 0.21$`)

	buyer.expectOutput("order list --account 2", `EXPIRES 8 2 BBB-USD \S+ \S+ 10 10 \d+ -$`)
	buyer.expectOutput("fills --account 3 --json", `"quantity":"2".*"quantity":"1"`)
	buyer.expectOutput("fills --account 2 --json", `\[\]$`)
	for _, command := range []string{"order list", "fills"} {
		buyer.expectFailure(command+" --account 4", "account is 4")
	}

	trade(7, "101")
	listBalances := func(flags string) (rows []string) {
		for line := range strings.Lines(buyer.RequireSuccess("statement --balances %s", flags)) {
			if cells := strings.Split(line, ","); strings.HasSuffix(cells[9], "_balance") {
				rows = append(rows, strings.Join([]string{cells[9], cells[2], cells[10], cells[12]}, " "))
			}
		}
		return rows
	}
	require.Equal(buyer.t, []string{
		"opening_balance 3 USD 9999899.90", "opening_balance 3 AAA 1000000001", "opening_balance 3 BBB 1000000000",
		"closing_balance 3 USD 9999697.79", "closing_balance 3 AAA 1000000003", "closing_balance 3 BBB 1000000000",
	}, listBalances(fmt.Sprintf("--account 3 --from %d --to %d", firstBatch+1, secondBatch)))
	require.Subset(buyer.t, listBalances(""), []string{"opening_balance 2 USD 10000000.00", "opening_balance 3 AAA 1000000000", "closing_balance 3 AAA 1000000010"})
}

func checkAccountCreation(administrator, broker *shell) {
	output := broker.RequireSuccess("trader create-account --count 5000")
	require.Equal(broker.t, 5000, strings.Count(output, " ok "))
	administrator.expectOutput("trader set-limit 3 accounts 5003", "ok")
	broker.expectFailure("trader create-account --count 3", "2 of 3 accounts were not created: limit_exceeded")
	broker.expectFailure("trader create-account --count 3", "limit_exceeded")
	broker.expectFailure("trader create-account --count 0", "--count is 0")
	require.Equal(broker.t, 5003, strings.Count(broker.RequireSuccess("trader accounts"), "\n"))
}

func checkMarketImport(administrator *shell) {
	const header, marketCount = "symbol,base,quote,lot_size,tick_value,fee_ppm,band_reference\n", 1200
	writeFile := func(content string) {
		require.NoError(administrator.t, os.WriteFile(filepath.Join(administrator.Directory, "markets.csv"), []byte(content), 0o600))
	}
	const valid = "NEW,AAA,USD,1,0.01,,\n"
	for content, message := range map[string]string{
		"": "has no market", header: "has no market", strings.ReplaceAll(header+valid, "\n", "\r"): `line 1: the column "band_reference\rNEW"`,
		"symbol,\nA,1\n": `line 2: cell 2 is "1"`, "symbol,price\nA,1\n": `line 1: the column "price" is unknown`, "symbol\nA\n": "line 2: base is missing", header + "A,AAA\n": "line 2",
		header + valid + valid: `line 3: symbol "NEW" is also in line 2`, header + valid + "B,ZZZ,USD,1,0.01,,\n": `line 3: --base or --lot-size: asset "ZZZ"`,
		header + "B,AAA,USD,1,0.01,-1,\n": `fee_ppm is "-1"`, header + valid + "AAA-USD,AAA,USD,2,0.01,,\n": "line 3: AAA-USD is listed with other",
	} {
		writeFile(content)
		administrator.expectFailure("market import markets.csv", message)
	}
	administrator.expectFailure("market show NEW", "is not listed")
	writeFile("Symbol; Base ;quote;lot_size;tick_value;band_reference;\n \nPADDED; AAA ;USD;1;0.01;7.50 ;\n;;;;;;\n")
	administrator.expectOutput("market import markets.csv", "LISTED SKIPPED 1 0$")
	administrator.expectOutput("market show PADDED --json", `"band_reference":"7.50"`)

	var content strings.Builder
	content.WriteString("\uFEFF" + header + "AAA-USD,AAA,USD,1,0.01,,\n")
	for index := range marketCount {
		fmt.Fprintf(&content, "M%d,BBB,USD,1,0.01,25,%d.50\r\n", index, index)
	}
	writeFile(content.String())
	administrator.expectOutput("market import markets.csv", fmt.Sprintf("LISTED SKIPPED %d 1$", marketCount))
	administrator.expectOutput("market import markets.csv", fmt.Sprintf("LISTED SKIPPED 0 %d$", marketCount+1))
	for _, index := range []int{0, 511, marketCount - 1} {
		administrator.expectOutput(fmt.Sprintf("market show M%d --json", index), fmt.Sprintf(`"band_reference":"%d.50".*"fee_ppm":25`, index))
	}
}
