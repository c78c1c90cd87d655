package main

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/index/indextest"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// indexDrill runs `kiwara index` for trader 1, whose key is the file 1.key, and for the markets.
type indexDrill struct {
	*clustertest.Shell
	t                     testing.TB
	networkPath, location string
	keyPath               string
	connection            *sql.DB
}

func newIndexDrill(t testing.TB, shell *clustertest.Shell, networkPath string) *indexDrill {
	d := &indexDrill{Shell: shell, t: t, networkPath: networkPath, keyPath: "1.key"}
	d.location, d.connection = indextest.CreateDatabase(t)
	return d
}

func (d *indexDrill) formatCommand(address, flags string) string {
	return fmt.Sprintf("index --network %s --database %s --trader 1 --key %s --markets --listen %s %s", d.networkPath, d.location, d.keyPath, address, flags)
}

func (d *indexDrill) startIndex(address, flags string) *exec.Cmd {
	process, _ := d.StartCommand("%s", d.formatCommand(address, flags))
	d.t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	return process
}

func (d *indexDrill) killIndex(process *exec.Cmd) {
	require.NoError(d.t, process.Process.Kill())
	require.ErrorContains(d.t, process.Wait(), "killed")
}

func (d *indexDrill) waitForBatch(batch uint64) {
	require.Eventually(d.t, func() bool {
		var lowest uint64
		return d.connection.QueryRow("SELECT MIN(batch) FROM index_cursors").Scan(&lowest) == nil && lowest >= batch
	}, time.Minute, 50*time.Millisecond)
}

// requireExchangeData compares the drop copy with the statement, and the ticker of symbol with its trades. It returns the number of fills.
func (d *indexDrill) requireExchangeData(address, symbol string) (fillCount int) {
	var fills, refunds, movements []string
	for line := range strings.Lines(d.RequireSuccess("statement --json --network %s --trader 1 --key 1.key", d.networkPath)) {
		var row trading.StatementRow
		require.NoError(d.t, json.Unmarshal([]byte(line), &row))
		if row.Type == "fill" {
			fills = append(fills, fmt.Sprintf("%s,%d,%d,%s,%s,%s,%s,%s", *row.ID, row.Account, *row.Order, *row.Symbol, *row.Side, *row.Quantity, *row.Price, *row.Fee))
		} else if row.Type == "fee_refund" {
			refunds = append(refunds, fmt.Sprintf("%s,%d,%s,%s", *row.ID, row.Account, *row.Asset, *row.Amount))
		} else if row.Amount != nil {
			movements = append(movements, fmt.Sprintf("%d,%s,%d,%s,%s,%d,%s", row.Batch, row.Type, row.Account, *row.Asset, *row.Amount, *row.Counterparty, *row.Reference))
		}
	}
	require.Equal(d.t, fills, indextest.ReadLines(d.t, d.connection, "SELECT id, account, client_order_id, symbol, side, quantity, price, fee FROM fills ORDER BY batch, sequence"))
	require.Equal(d.t, movements, indextest.ReadLines(d.t, d.connection, "SELECT batch, type, account, asset, amount, counterparty, reference FROM movements WHERE type <> 'fee_refund' ORDER BY batch, sequence"))
	require.Equal(d.t, refunds, indextest.ReadLines(d.t, d.connection, "SELECT id, account, asset, amount FROM movements WHERE type = 'fee_refund' ORDER BY batch, sequence"))

	var trades []trading.Trade
	require.NoError(d.t, json.Unmarshal([]byte(d.RequireSuccess("market trades %s --json --limit 10000 --network %s", symbol, d.networkPath)), &trades))
	type ticker struct {
		Symbol, Open, Last string
		AuctionCount       int `json:"auction_count"`
	}
	var reply struct{ Tickers []ticker }
	require.Eventually(d.t, func() bool {
		response, err := sendGet(d.t, "http://"+address+"/v1/tickers")
		return err == nil && json.NewDecoder(response.Body).Decode(&reply) == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond)
	require.Contains(d.t, reply.Tickers, ticker{symbol, trades[len(trades)-1].Price, trades[0].Price, len(trades)})
	return len(fills)
}

// startIndexCluster also returns a function that settles operations of traders 0 to 2, and returns their batch.
func startIndexCluster(t testing.TB) (*indexDrill, func(client.TraderID, ...client.Operation) uint64) {
	executable, genesis := clustertest.BuildExecutable(t), clustertest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 100
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3})
	d := newIndexDrill(t, clustertest.NewShell(t, executable), running.NetworkPath())
	require.NoError(t, keyfile.Write(filepath.Join(d.Directory, "1.key"), protocoltest.DeriveKey("trader", 1)))
	config := client.Config{Network: running.Network(), HoldsDuringOverload: true}
	for id := range 3 {
		config.Traders = append(config.Traders, client.Trader{ID: client.TraderID(id), Key: protocoltest.DeriveKey("trader", id)})
	}
	sdk, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return d, func(trader client.TraderID, operations ...client.Operation) uint64 {
		result, err := sdk.Execute(t.Context(), trader, operations...)
		require.NoError(t, err)
		return result.Batch
	}
}

// newSingleLotOrders returns count orders with the highest IDs but firstIndex.
func newSingleLotOrders(order client.Order, firstIndex, count int) []client.Operation {
	operations := make([]client.Operation, count)
	for i := range operations {
		order.ClientOrderID, order.Quantity = ^uint64(firstIndex+i), 1
		operations[i] = client.NewPlaceOrder(order)
	}
	return operations
}

// Two processes share the database, and are killed in turn while a market is listed and trades.
func TestIndexStoresEachRowOnceAcrossKills(t *testing.T) {
	t.Parallel()
	const roundCount, roundOrderCount = 18, 600
	d, execute := startIndexCluster(t)
	d.RequireFailure("nothing to index", "index --network %s", d.networkPath)
	addresses := []string{clustertest.FindFreeAddress(t), clustertest.FindFreeAddress(t)}
	processes := []*exec.Cmd{d.startIndex(addresses[0], "")}
	d.waitForBatch(1)
	processes = append(processes, d.startIndex(addresses[1], ""))
	execute(0, client.NewListInstrument(client.InstrumentDefinition{Symbol: "NEW-USD", Base: 1, LotUnits: 1, TickUnits: 1, FeeRatePPM: 1000}),
		client.NewSetLimit(1, client.Limit{Kind: protocol.LimitMakerDiscountPPM, Value: 1_000_000}))

	var lastBatch uint64
	for round := range roundCount {
		var killer sync.WaitGroup
		index := round / 3 % len(processes)
		if round%3 == 0 {
			killer.Go(func() {
				time.Sleep(rand.N(100 * time.Millisecond))
				d.killIndex(processes[index])
				processes[index] = d.startIndex(addresses[index], "")
			})
		}
		order := client.Order{Account: 2, Instrument: 2, Side: client.Buy, Price: int64(1000 + round), TimeInForce: client.GoodTillCancelled}
		execute(1, newSingleLotOrders(order, 0, roundOrderCount)...)
		order.Account, order.Side, order.Quantity = 4, client.Sell, roundOrderCount
		transfer := client.NewTransfer(4, 3, 0, int64(1+round))
		transfer.Reference = `'); DROP TABLE "fills"; --\`
		lastBatch = execute(2, client.NewPlaceOrder(order), transfer)
		killer.Wait()
	}
	d.waitForBatch(lastBatch)
	require.Equal(t, roundCount*roundOrderCount, d.requireExchangeData(addresses[0], "NEW-USD"))
	require.Equal(t, []string{fmt.Sprint(roundCount * roundOrderCount)},
		indextest.ReadLines(t, d.connection, "SELECT COUNT(*) FROM movements WHERE type = 'fee_refund'"))
}

// BenchmarkDropCopy times a new process that copies the whole history of a trader, within its budget at the gateway.
func BenchmarkDropCopy(b *testing.B) {
	const roundCount, envelopeCount, envelopeOrderCount = 50, 8, 1000
	d, execute := startIndexCluster(b)
	var lastBatch uint64
	for range roundCount {
		order := client.Order{Account: 2, Side: client.Buy, Price: 100, TimeInForce: client.GoodTillCancelled}
		var senders sync.WaitGroup
		for envelope := range envelopeCount {
			senders.Go(func() { execute(1, newSingleLotOrders(order, envelope*envelopeOrderCount, envelopeOrderCount)...) })
		}
		senders.Wait()
		order.Account, order.Side, order.Quantity = 4, client.Sell, envelopeCount*envelopeOrderCount
		lastBatch = execute(2, client.NewPlaceOrder(order))
	}
	var cpuTime time.Duration
	for b.Loop() {
		d = newIndexDrill(b, d.Shell, d.networkPath)
		process := d.startIndex(clustertest.FindFreeAddress(b), "")
		d.waitForBatch(lastBatch)
		d.killIndex(process)
		cpuTime += process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	}
	fillCount := float64(b.N * roundCount * envelopeCount * envelopeOrderCount)
	b.ReportMetric(fillCount/b.Elapsed().Seconds(), "fills/s")
	b.ReportMetric(float64(cpuTime.Nanoseconds())/fillCount, "cpu-ns/fill")
}

func TestIndexRefusesAKeyThatLacksAccounts(t *testing.T) {
	t.Parallel()
	d, execute := startIndexCluster(t)
	addScopedKey := func(name string, scope client.KeyScope) {
		key := protocoltest.DeriveKey(name, 1)
		require.NoError(t, keyfile.Write(filepath.Join(d.Directory, name), key))
		execute(1, client.NewAddReadOnlyKey(key.PublicKey()).WithScope(scope))
	}
	addScopedKey("account.key", client.KeyScope{FirstAccount: 3, LastAccount: 3})
	addScopedKey("market.key", client.KeyScope{LastAccount: client.LastAccountID, Instruments: []client.InstrumentID{1}})
	execute(1, client.NewPlaceOrder(client.Order{ClientOrderID: 1, Account: 2, Side: client.Buy, Price: 100, Quantity: 1, TimeInForce: client.GoodTillCancelled}))
	lastBatch := execute(2, client.NewPlaceOrder(client.Order{ClientOrderID: 1, Account: 4, Side: client.Sell, Price: 100, Quantity: 1}))

	address := clustertest.FindFreeAddress(t)
	d.keyPath = "account.key"
	d.RequireFailure("only the accounts 3 to 3", "%s", d.formatCommand(address, ""))
	d.keyPath = "market.key"
	d.startIndex(address, "")
	d.waitForBatch(lastBatch)
	require.Equal(t, 1, d.requireExchangeData(address, "AAA-USD"))
}
