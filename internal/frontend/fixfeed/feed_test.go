package fixfeed

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const logon = "> " + fixtest.Logon + " 141=Y; < 35=A 34=1"

type testFeed struct {
	*testing.T
	shell       *clustertest.Shell
	networkPath string
	sdk         *client.Client
}

func (f *testFeed) startFeed(flags string) (bridge *fixtest.Bridge, kill func()) {
	bridge = fixtest.NewBridge(f, 1)
	process, _ := f.shell.StartCommand("fix-feed --network %s --listen %s --target-comp-id BROKER1 --password %s %s", f.networkPath, bridge.Address, fixtest.Password, flags)
	kill = func() {
		_ = process.Process.Kill() // It may have been killed already.
		_ = process.Wait()
	}
	f.Cleanup(kill)
	return bridge, kill
}

func (f *testFeed) mustExecute(trader client.TraderID, operations ...client.Operation) uint64 {
	result, err := f.sdk.Execute(f.Context(), trader, operations...)
	require.NoError(f, err)
	return result.Batch
}

func newOrder(trader client.TraderID, instrument client.InstrumentID, id uint64, side client.Side, quantity, price int64) client.Operation {
	return client.NewPlaceOrder(client.Order{
		ClientOrderID: id, Account: client.AccountID(trader) * protocoltest.AccountsPerTrader, Instrument: instrument,
		Side: side, Quantity: quantity, Price: price, TimeInForce: client.GoodTillCancelled,
	})
}

// expectBody compares the whole body of the next message, because a map of fields has only a group's last instance.
func (f *testFeed) expectBody(initiator *fixtest.RawInitiator, messageType, body string) {
	f.Helper()
	frame, err := initiator.ReadFrame()
	require.NoError(f, err)
	fixtest.ValidateMessage(f, []byte(frame))
	text := strings.ReplaceAll(frame, "\x01", " ")
	if strings.Contains(text, " 35=1 ") { // A TestRequest follows 5 s after a report.
		f.expectBody(initiator, messageType, body)
		return
	}
	require.Regexp(f, fmt.Sprintf(`^8=\S+ 9=\d+ 35=%s ((49|56|34|52|43|122)=\S+ )+%s 10=\d+ $`, messageType, body), text)
}

func TestFeed(t *testing.T) {
	t.Parallel()
	executable, genesis := clustertest.BuildExecutable(t), clustertest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 100
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3})
	config := client.Config{Network: running.Network(), HoldsDuringOverload: true}
	for id := range 5 {
		config.Traders = append(config.Traders, client.Trader{ID: client.TraderID(id), Key: protocoltest.DeriveKey("trader", id)})
	}
	sdk, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	defer sdk.Close()
	newFeed := func(t *testing.T) *testFeed {
		return &testFeed{t, clustertest.NewShell(t, executable), running.NetworkPath(), sdk}
	}
	clustertest.RunConcurrently(t, map[string]func(*testing.T){
		"market data": func(t *testing.T) { newFeed(t).checkMarketData() },
		"drop copy":   func(t *testing.T) { newFeed(t).checkDropCopy() },
		"refusals":    func(t *testing.T) { newFeed(t).checkRefusals() },
	})
}

func (f *testFeed) checkMarketData() {
	bridge, _ := f.startFeed("")
	initiator := bridge.ConnectRaw()
	initiator.RunScript(logon + "; > 35=V 262=top 263=1 264=2 267=3 269=0 269=1 269=2 146=1 55=AAA-USD 48=X 22=8")
	f.expectBody(initiator, "f", "55=AAA-USD 325=Y 326=17 58=open")
	f.expectBody(initiator, "W", "262=top 55=AAA-USD 268=0")
	f.mustExecute(3, newOrder(3, 0, 1, client.Buy, 1, 100), newOrder(3, 0, 2, client.Buy, 2, 99), newOrder(3, 0, 3, client.Buy, 3, 98))
	f.expectBody(initiator, "X", "262=top 268=2 279=0 269=0 55=AAA-USD 270=1.00 271=1 279=0 269=0 55=AAA-USD 270=0.99 271=2")

	f.mustExecute(3, newOrder(3, 0, 4, client.Buy, 4, 97)) // This level is outside the request.
	f.mustExecute(4, newOrder(4, 0, 1, client.Sell, 2, 99))
	f.expectBody(initiator, "X", "262=top 268=4 279=2 269=0 55=AAA-USD 270=1.00 279=1 269=0 55=AAA-USD 270=0.99 271=1 "+
		"279=0 269=0 55=AAA-USD 270=0.98 271=3 279=0 269=2 55=AAA-USD 270=0.99 271=2")
	f.mustExecute(0, client.NewSetHalt(0, true))
	f.expectBody(initiator, "f", "55=AAA-USD 325=Y 326=2 58=halted")

	initiator.RunScript("> 35=V 262=top 263=2; > 35=V 262=all 263=1 264=0 265=0 267=1 269=0 146=1 55=AAA-USD")
	f.expectBody(initiator, "f", "55=AAA-USD 325=Y 326=2 58=halted")
	f.expectBody(initiator, "W", "262=all 55=AAA-USD 268=3 269=0 270=0.99 271=1 269=0 270=0.98 271=3 269=0 270=0.97 271=4")
	f.mustExecute(3, client.NewCancelAll(client.OrderFilter{}))
	f.expectBody(initiator, "W", "262=all 55=AAA-USD 268=0")
	initiator.RunScript("> 35=2 7=3 16=3")
	f.expectBody(initiator, "W", "262=top 55=AAA-USD 268=0")
}

// checkDropCopy resumes in the middle of a batch, after a kill.
func (f *testFeed) checkDropCopy() {
	const orderCount, receivedCount = 1000, 400
	require.NoError(f, client.WriteKey(filepath.Join(f.shell.Directory, "read.key"), protocoltest.DeriveKey("reader", 1)))
	f.mustExecute(1, client.NewAddReadOnlyKey(protocoltest.DeriveKey("reader", 1).PublicKey()))
	var buys []client.Operation
	for id := range uint64(orderCount) {
		buys = append(buys, newOrder(1, 1, id, client.Buy, 1, 2000))
	}
	f.mustExecute(1, buys...)
	f.mustExecute(2, newOrder(2, 1, 1, client.Sell, orderCount+1, 2000))
	bridge, kill := f.startFeed("--trader 1 --key read.key")
	initiator := bridge.ConnectRaw()
	var ids []string
	receiveFills := func(count int) {
		for len(ids) < count {
			if report := initiator.ReceiveMessage(); report[35] != "1" {
				require.Equal(f, "AE", report[35], report)
				ids = append(ids, report[571])
			}
		}
	}
	initiator.RunScript(logon + "; > 35=AD 568=copy 569=0 263=1 580=1 60=20000101-00:00:00; < 35=AQ 568=copy 749=0 750=0")
	receiveFills(receivedCount)
	kill()

	bridge, _ = f.startFeed("--trader 1 --key read.key")
	initiator = bridge.ConnectRaw()
	initiator.RunScript(logon + "; > 35=AD 568=copy 569=0 263=1 571=" + ids[len(ids)-1] + "; < 35=AQ 750=0")
	receiveFills(orderCount)
	require.Len(f, slices.Compact(slices.Sorted(slices.Values(ids))), orderCount)
	f.mustExecute(0, client.NewSetLimit(1, client.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 500_000})) // The fee of 0.03 gets a refund of 0.01.
	id := fmt.Sprint(f.mustExecute(1, newOrder(1, 1, 5000, client.Buy, 1, 2000)), "-1-5000")
	lastReport := fmt.Sprintf(`571=%s 568=\w+ 150=F 527=%[1]s 570=N 55=BBB-USD 32=10 31=10.000 75=\d{8} 60=\S+ 552=1 54=1 37=5000 198=5000 1=2 15=USD 136=1 137=0.02 138=USD 139=4`, id)
	f.expectBody(initiator, "AE", lastReport)

	initiator.RunScript("> 35=5")
	_, err := io.Copy(io.Discard, initiator)
	require.NoError(f, err)
	initiator = bridge.ConnectRaw()
	initiator.RunScript(logon + "; > 35=AD 568=once 569=0 571=" + ids[len(ids)-1] + "; < 35=AQ 750=0")
	f.expectBody(initiator, "AE", lastReport)
	initiator.RunScript("< 35=AQ 568=once 750=1; > 35=AD 568=a 569=0 571=2-1-77777; < 35=AQ 750=0")
	f.expectBody(initiator, "AQ", `568=a 569=0 749=99 750=2 55=\S+ 58=TradeReportID \(571\) is "2-1-77777", which is no fill of the trader`)
	initiator.RunScript("> 35=AD 568=a 569=0 571=2-2-1; < 35=AQ 750=2; > 35=AD 568=a 569=0 580=1 60=today; < 35=AQ 750=2; > 35=AD 568=a 569=1; < 35=AQ 749=8")
}

func (f *testFeed) checkRefusals() {
	bridge, _ := f.startFeed("")
	initiator := bridge.ConnectRaw()
	initiator.RunScript(logon)
	for fields, reason := range map[string]string{
		"264=1 267=1 269=0 146=2 55=AAA-USD 55=ZZZ": "0", "264=-1 267=1 269=0 146=1 55=AAA-USD": "5", "264=1 265=2 267=1 269=0 146=1 55=AAA-USD": "6",
		"264=1 266=N 267=1 269=0 146=1 55=AAA-USD": "7", "264=1 267=1 269=4 146=1 55=AAA-USD": "8", "264=1 267=1 269=0": "0", "264=1 546=1 267=1 269=0 146=1 55=AAA-USD": "",
	} {
		initiator.RunScript("> 35=V 262=a 263=1 " + fields + "; < 35=Y 262=a 281=" + reason)
	}
	initiator.RunScript("> 35=V 263=1; < 35=3 371=262; > 35=V 262=a 263=7; < 35=3 371=263; > 35=V 262=a 263=2; < 35=j 379=a; " +
		"> 35=AD 568=a 569=0; < 35=AQ 749=9 750=2; > 35=AD 568=a 569=0 55=AAA-USD; < 35=AQ 749=99; > 35=D 11=A 55=AAA-USD 54=1 40=2 38=1 44=1; < 35=j 380=3")
	const subscription = "> 35=V 262=%d 263=1 264=1 267=1 269=0 146=1 55=BBB-USD"
	for id := range maxSubscriptions {
		initiator.SendMessage(fmt.Sprintf(subscription, id)[2:])
	}
	for _, id := range []int{0, maxSubscriptions} {
		initiator.SendMessage(fmt.Sprintf(subscription, id)[2:])
		reply := initiator.ReceiveMessage()
		for reply[35] != "j" {
			require.NotEqual(f, "Y", reply[35], reply)
			reply = initiator.ReceiveMessage()
		}
		require.Equal(f, fmt.Sprint(id), reply[379])
	}
}

func TestEntriesLeadFromEachBookToTheNext(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var previous []client.Level
	book := map[int64]int64{}
	for range 1000 {
		var next []client.Level
		expected := map[int64]int64{}
		for price := int64(8); price > 0; price-- {
			if quantity := random.Int64N(3); quantity > 0 {
				next, expected[price] = append(next, client.Level{Price: price, Quantity: quantity}), quantity
			}
		}
		for _, change := range compareLevels(client.Buy, previous, next) {
			require.Equal(t, change.action == enum.MDUpdateAction_NEW, book[change.Price] == 0)
			require.NotEqual(t, book[change.Price], change.Quantity)
			book[change.Price] = change.Quantity
			if change.action == enum.MDUpdateAction_DELETE {
				delete(book, change.Price)
			}
			require.LessOrEqual(t, len(book), max(len(previous), len(next)))
		}
		require.Equal(t, expected, book)
		previous = next
	}
}
