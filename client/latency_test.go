package client_test

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/cluster"
	"kiwara.example/kiwara/internal/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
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
	started := clustertest.Start(b, cluster.Options{})
	b.Run("go", func(b *testing.B) { measureOrderLatency(b, startGoPlacer(b, started)) })
	b.Run("typescript", func(b *testing.B) { measureOrderLatency(b, startTypeScriptPlacer(b, started)) })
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
