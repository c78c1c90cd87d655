package client_test

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/fix/fixtest"
)

const (
	latencyOrderCount = 600
	// latencyOrderInterval is coprime to the batch interval, so orders cover its phases evenly.
	latencyOrderInterval = 37 * time.Millisecond
)

// orderPlacer places an order of trader 1 and returns when it has settled. Calls overlap.
type orderPlacer func(clientOrderID uint64) error

// BenchmarkOrderLatency times orders through each interface, from the intended send time to
// settlement, on an otherwise idle cluster. Run it with -benchtime=1x.
func BenchmarkOrderLatency(b *testing.B) {
	executable := clustertest.BuildExecutable(b)
	started := clustertest.Start(b, cluster.Options{Executable: executable})
	b.Run("go", func(b *testing.B) { measureOrderLatency(b, startGoPlacer(b, started)) })
	b.Run("typescript", func(b *testing.B) { measureOrderLatency(b, startTypeScriptPlacer(b, started)) })
	b.Run("cli", func(b *testing.B) { measureOrderLatency(b, startCommandPlacer(b, started, executable)) })
	b.Run("fix", func(b *testing.B) { measureOrderLatency(b, startFIXPlacer(b, started, executable)) })
}

func measureOrderLatency(b *testing.B, placeOrder orderPlacer) {
	require.NoError(b, placeOrder(latencyOrderCount+1), "warm-up order")
	var group errgroup.Group
	latencies, start := make([]time.Duration, latencyOrderCount), time.Now()
	for i := range latencies {
		intended := start.Add(time.Duration(i) * latencyOrderInterval)
		time.Sleep(time.Until(intended))
		group.Go(func() error {
			defer func() { latencies[i] = time.Since(intended) }()
			return placeOrder(uint64(i + 1))
		})
	}
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	for _, percentile := range []int{1, 50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

func startGoPlacer(b *testing.B, started *cluster.Cluster) orderPlacer {
	sdk, err := client.Dial(b.Context(), client.Config{Network: started.Network(), Traders: deriveTraders(1)})
	require.NoError(b, err)
	b.Cleanup(sdk.Close)
	return func(clientOrderID uint64) error {
		_, err := sdk.PlaceOrder(b.Context(), 1, client.Order{ClientOrderID: clientOrderID, Account: 2, Quantity: 1, Price: 1})
		return err
	}
}

// startTypeScriptPlacer needs `npm ci` in sdk/typescript. Its times include a pipe to Node.js and back.
func startTypeScriptPlacer(b *testing.B, started *cluster.Cluster) orderPlacer {
	seed := protocoltest.DeriveKey("trader", 1).Seed()
	driver := exec.CommandContext(b.Context(), "node", "../sdk/typescript/benchmark/order-driver.mjs", started.NetworkPath(), hex.EncodeToString(seed[:]))
	driver.Stderr = os.Stderr
	input, inputErr := driver.StdinPipe()
	output, outputErr := driver.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, driver.Start()))

	var settledByID sync.Map
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if settled, isPending := settledByID.LoadAndDelete(lines.Text()); isPending {
				close(settled.(chan struct{}))
			}
		}
		_ = driver.Wait() // The end of the benchmark kills it.
	}()
	return func(clientOrderID uint64) error {
		settled := make(chan struct{})
		settledByID.Store(fmt.Sprint(clientOrderID), settled)
		fmt.Fprintln(input, clientOrderID)
		select {
		case <-settled:
			return nil
		case <-exited:
			return fmt.Errorf("order-driver.mjs ended with %s", driver.ProcessState)
		}
	}
}

// startCommandPlacer runs one process for each order, so its times include the start and the connection.
func startCommandPlacer(b *testing.B, started *cluster.Cluster, executable string) orderPlacer {
	keyPath := filepath.Join(b.TempDir(), "trader.key")
	require.NoError(b, client.WriteKey(keyPath, protocoltest.DeriveKey("trader", 1)))
	return func(uint64) error {
		return exec.Command(executable, "order", "buy", "AAA-USD", "1", "0.01", "--one-batch",
			"--network", started.NetworkPath(), "--trader", "1", "--key", keyPath).Run()
	}
}

func startFIXPlacer(b *testing.B, started *cluster.Cluster, executable string) orderPlacer {
	initiator := fixtest.StartBridge(b, executable, started.NetworkPath(), 1).Connect()
	var reportsByID sync.Map
	go func() {
		for range latencyOrderCount + 1 {
			report := <-initiator.Messages
			clOrdID, _ := report.Body.GetString(tag.ClOrdID)
			reports, _ := reportsByID.Load(clOrdID)
			reports.(chan *quickfix.Message) <- report
		}
	}()
	return func(clientOrderID uint64) error {
		reports := make(chan *quickfix.Message, 1)
		reportsByID.Store(fmt.Sprint(clientOrderID), reports)
		if err := initiator.Send(fmt.Sprintf("35=D 11=%d 55=AAA-USD 54=1 40=2 38=1 44=0.01 59=1", clientOrderID)); err != nil {
			return err
		}
		if report := <-reports; report.Body.Has(tag.OrdRejReason) {
			return fmt.Errorf("order rejected: %s", report)
		}
		return nil
	}
}
