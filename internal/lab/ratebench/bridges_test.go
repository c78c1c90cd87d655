package ratebench

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/fix/fixtest"
)

// startCommandPlacer runs one process for each order, so its times include the start and the connection.
func startCommandPlacer(b *testing.B, started testbed) orderPlacer {
	keyPath := filepath.Join(b.TempDir(), "trader.key")
	require.NoError(b, client.WriteKey(keyPath, protocoltest.DeriveKey("trader", 1)))
	return func(uint64) error {
		return exec.Command(started.executable, "order", "buy", "AAA-USD", "1", "0.01", "--one-batch",
			"--network", started.NetworkPath(), "--trader", "1", "--key", keyPath).Run()
	}
}

func startFIXPlacer(b *testing.B, started testbed) orderPlacer {
	initiator := fixtest.StartBridge(b, started.executable, started.NetworkPath(), 1).Connect()
	var reportsByID sync.Map
	go func() {
		for report := range initiator.Messages {
			clOrdID, _ := report.Body.GetString(tag.ClOrdID)
			if reports, isPending := reportsByID.LoadAndDelete(clOrdID); isPending {
				reports.(chan *quickfix.Message) <- report
			}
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
