package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestReadsAndProofs(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS, genesis.Parameters.SnapshotIntervalBatches = 50, 2000, 10
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	started := root.startCluster(t, genesis)
	buyer, seller := root.switchTrader(t, 1), root.switchTrader(t, 2)
	buyer.expectOutput("order buy AAA-USD 10 101.50 --id 7", `open`)
	seller.expectOutput("order sell AAA-USD 4 101.50", `filled`)
	var fills []struct {
		ID, Time string
		Batch    uint64
	}
	var transfer struct{ Batch uint64 }
	require.NoError(t, json.Unmarshal([]byte(buyer.expectOutput("asset transfer USD 3 --from 3 --to 4 --reference a=1 --json", `ok`)), &transfer))
	require.NoError(t, json.Unmarshal([]byte(buyer.expectOutput("fills --json", `id`)), &fills))
	fill := fills[0]

	buyer.expectOutput("balances --account 2", `BALANCE BATCH RESERVED AVAILABLE 2 USD 9999593.59 \d+ 609.61 9998983.98 `)
	buyer.expectOutput("market trades AAA-USD", fmt.Sprintf(`VOLUME %s %d 101.50 4$`, fill.Time, fill.Batch))
	buyer.expectOutput("market depth AAA-USD --full", `QUANTITY buy 101.50 6$`)
	for flags, rowCount := range map[string]int{
		"": 5, "--account 2": 3, "--account 3": 2, "--to " + fill.Time: 3, "--from " + fill.Time[:19] + "Z": 5, "--from " + fill.Time: 5, "--from " + fill.Time[:10]: 5,
		"--to 2001-01-01": 0, "--from 2999-01-01": 0, fmt.Sprint("--from ", transfer.Batch): 2, fmt.Sprint("--last-batch ", fill.Batch): 3,
	} {
		require.Equal(t, rowCount, strings.Count(buyer.expectOutput("statement "+flags, `time,`), "\n"), flags)
	}
	buyer.expectFailure("statement --from 20300131", "from is batch 20300131, expected at most the settled batch")
	buyer.expectFailure("statement --from 2030-02-30", "a date such as")
	buyer.expectFailure("statement --from 2030-02-02 --to 2030-02-01", "from is 2030-02-02, which is after the end of the range, 2030-02-01")
	buyer.expectFailure("statement --from 100 --to 50", "from is batch 100, which is after the end of the range, batch 50")
	buyer.expectFailure("statement --account 4", "permission_denied")
	checkPublicQueries(t, "http://"+started.BrowserAddress(0), fill.Batch)

	fillPattern := fmt.Sprintf(`%d %s 1 fill order=7 account=2 instrument=0 side=buy lots=4 ticks=10150 fee_units=41`, fill.Batch, fill.Time)
	buyer.expectOutput("proof fill "+fill.ID+" --output fill.proof", fillPattern)
	buyer.expectFailure("proof fill "+fill.ID+" --output fill.proof", "exists")
	seller.expectFailure("proof fill "+fill.ID+" --output fill.proof", "expected BATCH-2-ORDER")
	seller.expectFailure(fmt.Sprint("proof transfer --output transfer.proof ", fill.Batch), "no such record")
	seller.expectOutput(fmt.Sprint("proof transfer --output transfer.proof ", transfer.Batch), `valid`)
	seller.expectOutput(fmt.Sprint("proof balance --output balance.proof --first-batch ", transfer.Batch), `valid`)

	for _, gateway := range started.NodeIDs(node.RoleGateway) {
		require.NoError(t, started.Kill(gateway))
	}
	buyer.expectFailure("balances --timeout 1s", "the timeout of 1s has passed")
	buyer.expectOutput("proof verify fill.proof", fillPattern)
	seller.expectOutput("proof verify transfer.proof", `2 transfer account=4 counterparty=3 asset=0 units=300 id=0 reference="a=1"$`)
	seller.expectOutput("proof verify balance.proof --json", `"details":{"account":4,"asset":0,"units":"1000040859"},"time":null,"trader":2`)
	path := filepath.Join(buyer.Directory, "fill.proof")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1]++
	require.NoError(t, os.WriteFile(path, content, 0o600))
	buyer.expectFailure("proof verify fill.proof", "the proof is invalid")
}

func checkPublicQueries(t *testing.T, origin string, tradeBatch uint64) {
	for path, pattern := range map[string]string{
		"catalog?limit=1":             `^200{.*"symbol":"AAA-USD".*"next_id":1}$`,
		"market?instrument=0":         fmt.Sprintf(`^200{.*"last_auction_batch":"%d"`, tradeBatch),
		"depth?instrument=0":          `^200{.*"bids":\[{"price":"10150","quantity":"6"}\],"asks":\[\]}$`,
		"trades?instrument=0":         fmt.Sprintf(`^200{.*\[{"batch":"%d","time_ms":"\d+","price":"10150","volume":"4"}\],"next_batch":"0"}$`, tradeBatch),
		"batch?time_ms=0":             `^200{.*"first_batch":"1"}$`,
		"status":                      `^200{"progress"`,
		"depth?instrument=99":         `^404{"code":"ERROR_CODE_NOT_FOUND"`,
		"depth?instrument=AAA":        `^400{.*instrumentis\\"AAA\\"`,
		"depth?instrument=4294967296": `^400`,
		"depth?limit=10001":           `^400{.*limitis10001`,
		"depth?symbol=1":              `^400{.*symbol`,
		"depth?limit=1&limit=2":       `^400{.*repeated`,
		"depth?%zz":                   `^400`,
		"depth?batch=999999999":       `^503`,
		"balances?trader=1":           `^404`,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin+"/v1/"+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Regexp(t, pattern, fmt.Sprint(response.StatusCode, strings.Join(strings.Fields(string(body)), "")), path)
	}
}
