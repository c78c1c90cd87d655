package ratebench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	restToken       = "0123456789abcdef"
	ordersPerBundle = 100
	keyedOrderRate  = 5000
	maxConnections  = 8192
	fixQueueLength  = 8192
)

// The bridges' orders alternate between two accounts and sides at one price, so that nearly all fill.
var (
	restSides = []string{`"side":"buy","account":2`, `"side":"sell","account":3`}
	fixSides  = []string{"54=1 1=2", "54=2 1=3"}
)

func writeTraderKey(b *testing.B) (path string) {
	path = filepath.Join(b.TempDir(), "trader.key")
	require.NoError(b, client.WriteKey(path, protocoltest.DeriveKey("trader", benchmarkTrader)))
	return path
}

// startCommandPlacer runs one process for each order, so its times include the start and the connection.
func startCommandPlacer(b *testing.B, started testbed) orderPlacer {
	keyPath := writeTraderKey(b)
	return func(uint64) error {
		return exec.Command(started.executable, "order", "buy", "AAA-USD", "1", "0.01", "--one-batch",
			"--network", started.NetworkPath(), "--trader", "1", "--key", keyPath).Run()
	}
}

// runBridge gives the process that start returns the benchmark's thread count, and reports its CPU time and memory.
func runBridge(b *testing.B, start func() *exec.Cmd) {
	b.Setenv("GOMAXPROCS", strconv.Itoa(runtime.GOMAXPROCS(0)))
	process, startTime := start().Process, time.Now()
	b.Cleanup(func() {
		usage := cluster.MeasureProcess(process.Pid)
		b.ReportMetric(usage.CPUSeconds/time.Since(startTime).Seconds(), "bridge-cores")
		b.ReportMetric(float64(usage.PeakRSSBytes>>20), "bridge-MiB")
	})
}

// startRESTBridge returns a function that posts a body, and checks that orderCount orders in the reply have a state.
// An empty idempotencyKey is not sent.
func startRESTBridge(b *testing.B, started testbed, path string, orderCount int) func(body []byte, idempotencyKey string) error {
	address := clustertest.FindFreeAddress(b)
	runBridge(b, func() *exec.Cmd {
		bridge := exec.Command(started.executable, "rest", "--network", started.NetworkPath(), "--trader", "1", "--key", writeTraderKey(b),
			"--token", restToken, "--listen", address)
		require.NoError(b, bridge.Start())
		b.Cleanup(func() { _ = errors.Join(bridge.Process.Kill(), bridge.Wait()) }) // Wait reports the signal.
		return bridge
	})
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxConnections, MaxConnsPerHost: maxConnections}}
	require.Eventually(b, func() bool {
		response, err := httpClient.Get("http://" + address)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return func(body []byte, idempotencyKey string) error {
		request, err := http.NewRequest(http.MethodPost, "http://"+address+path, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+restToken)
		if idempotencyKey != "" {
			request.Header.Set("Idempotency-Key", idempotencyKey)
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		if err == nil && bytes.Count(reply, []byte(`"state":`)) != orderCount {
			err = fmt.Errorf("status %d: %.300s", response.StatusCode, reply)
		}
		return err
	}
}

func appendRESTOrder(body []byte, orderID uint64) []byte {
	return fmt.Appendf(body, `"symbol":"AAA-USD",%s,"quantity":"1","price":"0.50","one_batch":true,"id":"%d"}`, restSides[orderID%2], orderID)
}

func startRESTPlacer(b *testing.B, started testbed) orderPlacer {
	postBody := startRESTBridge(b, started, "/v1/orders", 1)
	return func(orderID uint64) error { return postBody(appendRESTOrder([]byte("{"), orderID), "") }
}

// startKeyedRESTPlacer gives each order a new Idempotency-Key.
func startKeyedRESTPlacer(b *testing.B, started testbed) orderPlacer {
	provisionUniqueOrderIDs(b, started)
	postBody := startRESTBridge(b, started, "/v1/orders", 1)
	reportLedgerLoad(b, started)
	return func(orderID uint64) error {
		body := fmt.Appendf(nil, `{"symbol":"AAA-USD",%s,"quantity":"1","price":"0.50","one_batch":true}`, restSides[orderID%2])
		return postBody(body, strconv.FormatUint(orderID, 10))
	}
}

// provisionUniqueOrderIDs lets the trader sustain keyedOrderRate beyond the hour for which an ID is remembered.
func provisionUniqueOrderIDs(b *testing.B, started testbed) {
	const administrator, provisionedSeconds = 0, 2 * 3600
	sdk, err := client.Dial(b.Context(), client.Config{
		Network: started.Network(), Traders: []client.Trader{{ID: administrator, Key: protocoltest.DeriveKey("trader", administrator)}}, HoldsDuringOverload: true,
	})
	require.NoError(b, err)
	defer sdk.Close()
	limit := client.Limit{Kind: protocol.LimitUniqueOrderIDs, Value: keyedOrderRate * provisionedSeconds}
	_, err = sdk.Execute(b.Context(), administrator, client.NewSetLimit(benchmarkTrader, limit))
	require.NoError(b, err)
}

// reportLedgerLoad reports the cores that all ledger nodes use in each fifth of the row, which shows any growth.
func reportLedgerLoad(b *testing.B, started testbed) {
	const periodCount = 5
	measureCPUSeconds := func() (total float64) {
		for _, id := range started.NodeIDs(node.RoleLedger) {
			total += started.GetNodeUsage(id).CPUSeconds
		}
		return total
	}
	var sampler sync.WaitGroup
	b.Cleanup(sampler.Wait)
	sampler.Go(func() {
		time.Sleep(warmUpDuration)
		period := *rateDuration / periodCount
		for index := range periodCount {
			previous := measureCPUSeconds()
			time.Sleep(period)
			b.ReportMetric((measureCPUSeconds()-previous)/period.Seconds(), fmt.Sprintf("ledger-cores-%d", index+1))
		}
	})
}

func startRESTBundlePlacer(b *testing.B, started testbed) orderPlacer {
	postBody := startRESTBridge(b, started, "/v1/operations", ordersPerBundle)
	return func(firstOrderID uint64) error {
		body := []byte(`{"operations":[`)
		for index := range uint64(ordersPerBundle) {
			body = append(appendRESTOrder(append(body, `{"operation":"place_order",`...), firstOrderID+index), ',')
		}
		return postBody(append(body[:len(body)-1], "]}"...), "")
	}
}

// startFIXPlacer uses no FIX engine, so that the initiator is not the limit. An order ends with its last report.
func startFIXPlacer(b *testing.B, started testbed) orderPlacer {
	var bridge *fixtest.Bridge
	runBridge(b, func() *exec.Cmd {
		bridge = fixtest.StartBridge(b, started.executable, started.NetworkPath(), benchmarkTrader)
		return bridge.Command
	})
	initiator := bridge.ConnectRaw()
	initiator.RunScript("> " + fixtest.Logon + "; < 35=A")
	require.NoError(b, initiator.SetReadDeadline(time.Time{}))
	requests, closed := make(chan string, fixQueueLength), make(chan struct{})
	var outcomesByID sync.Map
	go writeFIXRequests(initiator, requests, closed)
	go func() {
		defer close(closed)
		readFIXReports(initiator, requests, &outcomesByID)
	}()
	return func(orderID uint64) error {
		outcome := make(chan error, 1)
		outcomesByID.Store(strconv.FormatUint(orderID, 10), outcome)
		request := fmt.Sprintf("35=D 11=%d 55=AAA-USD %s 40=2 38=1 44=0.50 59=3", orderID, fixSides[orderID%2])
		for queue := requests; ; queue = nil {
			select {
			case queue <- request:
			case err := <-outcome:
				return err
			case <-closed:
				return errors.New("the FIX connection has ended")
			}
		}
	}
}

func writeFIXRequests(initiator *fixtest.RawInitiator, requests <-chan string, closed <-chan struct{}) {
	for writer := bufio.NewWriter(initiator); ; {
		select {
		case request := <-requests:
			_, _ = writer.WriteString(initiator.EncodeMessage(request)) // The reader reports a closed connection.
			if len(requests) == 0 {
				_ = writer.Flush()
			}
		case <-closed:
			return
		}
	}
}

// readFIXReports answers each TestRequest, and ends the orders that are filled, cancelled or rejected.
func readFIXReports(initiator *fixtest.RawInitiator, requests chan<- string, outcomesByID *sync.Map) {
	for {
		message, err := initiator.ReadFrame()
		if err != nil {
			return
		}
		getValue := func(prefix string) string {
			_, rest, _ := strings.Cut(message, prefix)
			value, _, _ := strings.Cut(rest, "\x01")
			return value
		}
		switch status := getValue("\x0139="); {
		case getValue("\x0135=") == "1":
			go func() { requests <- "35=0 112=" + getValue("\x01112=") }()
		case status != "" && status != "0":
			if status == "8" {
				err = errors.New(getValue("\x0158="))
			}
			if outcome, isPending := outcomesByID.LoadAndDelete(getValue("\x0111=")); isPending {
				outcome.(chan error) <- err
			}
		}
	}
}
