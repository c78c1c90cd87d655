package ratebench

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func startGoPlacer(b *testing.B, started testbed) orderPlacer {
	trader := client.Trader{ID: benchmarkTrader, Key: protocoltest.DeriveKey("trader", benchmarkTrader)}
	sdk, err := client.Dial(b.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{trader}})
	require.NoError(b, err)
	b.Cleanup(sdk.Close)
	ctx := b.Context()
	return func(orderID uint64) error {
		_, err := sdk.PlaceOrder(ctx, benchmarkTrader, client.Order{ClientOrderID: orderID, Account: 2, Quantity: 1, Price: 1})
		return err
	}
}

// startTypeScriptPlacer needs `npm ci` in sdk/typescript. Its times include a pipe to Node.js and back.
func startTypeScriptPlacer(b *testing.B, started testbed) orderPlacer {
	seed := protocoltest.DeriveKey("trader", benchmarkTrader).Seed()
	driver := exec.CommandContext(b.Context(), "node", "../../../sdk/typescript/benchmark/order-driver.mjs", started.NetworkPath(), hex.EncodeToString(seed[:]))
	driver.Stderr = os.Stderr
	input, inputErr := driver.StdinPipe()
	output, outputErr := driver.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, driver.Start()))

	var repliesByID sync.Map
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			orderID, failure, _ := strings.Cut(lines.Text(), " ")
			if reply, isPending := repliesByID.LoadAndDelete(orderID); isPending {
				reply.(chan string) <- failure
			}
		}
		_ = driver.Wait() // The end of the benchmark kills it.
	}()
	return func(orderID uint64) error {
		reply := make(chan string, 1)
		repliesByID.Store(fmt.Sprint(orderID), reply)
		fmt.Fprintln(input, orderID)
		select {
		case failure := <-reply:
			if failure != "" {
				return errors.New(failure)
			}
			return nil
		case <-exited:
			return fmt.Errorf("order-driver.mjs ended with %s", driver.ProcessState)
		}
	}
}
