package fix_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
)

const (
	counterparty        = 7
	counterpartyAccount = 14
)

func receiveMessage(t *testing.T, initiator *fixtest.Initiator) *quickfix.Message {
	t.Helper()
	select {
	case message := <-initiator.Messages:
		fixtest.ValidateMessage(t, message.Bytes())
		return message
	case <-time.After(time.Minute):
		require.FailNow(t, "no FIX message within a minute")
		return nil
	}
}

// expectReplies sends request unless it is empty, and checks that the next messages have the expected fields.
func expectReplies(t *testing.T, initiator *fixtest.Initiator, request string, expected ...string) {
	t.Helper()
	if request != "" {
		require.NoError(t, initiator.Send(request))
	}
	for _, fields := range expected {
		require.Subset(t, fixtest.ListFields(receiveMessage(t, initiator)), strings.Fields(fields))
	}
}

func TestBridge(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 50, 1000
	executable := clustertest.BuildExecutable(t)
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: executable, LedgerCount: 3})
	sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{
		{ID: 0, Key: protocoltest.DeriveKey("trader", 0)}, {ID: 3, Key: protocoltest.DeriveKey("trader", 3)}, {ID: counterparty, Key: protocoltest.DeriveKey("trader", counterparty)},
	}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	for i, test := range []struct {
		name  string
		check func(*testing.T, *fixtest.Bridge, *client.Client)
	}{{"order life cycle", checkOrderLifeCycle}, {"fill during downtime", checkFillDuringDowntime}, {"kill under load", checkKillUnderLoad}} {
		t.Run(test.name, func(t *testing.T) { test.check(t, fixtest.StartBridge(t, executable, started.NetworkPath(), i+1), sdk) })
	}
	t.Run("orders during a stall", func(t *testing.T) {
		checkOrdersDuringStall(t, fixtest.StartBridge(t, executable, started.NetworkPath(), 6), started.Network())
	})
	t.Run("order types", func(t *testing.T) {
		checkOrderTypes(t, fixtest.StartBridge(t, executable, started.NetworkPath(), 5), sdk)
	})
	t.Run("TLS", func(t *testing.T) { checkTLSListener(t, executable, started.NetworkPath(), 4) })
}

func sellToBridge(t *testing.T, sdk *client.Client, lots int64) {
	result, err := sdk.PlaceOrder(t.Context(), counterparty, client.Order{Account: counterpartyAccount, Side: client.Sell, Quantity: lots, Price: 1})
	require.NoError(t, err)
	require.NotNil(t, result.Fill)
}

func checkOrderLifeCycle(t *testing.T, bridge *fixtest.Bridge, sdk *client.Client) {
	initiator := bridge.Connect()
	expectReplies(t, initiator, "35=D 11=A 55=AAA-USD 54=1 40=2 38=10 44=100 59=1", "35=8 11=A 150=0 39=0 1=2 44=100.00 151=10 14=0 6=0")
	sellToBridge(t, sdk, 4)
	expectReplies(t, initiator, "", "11=A 150=F 39=1 32=4 31=100.00 151=6 14=4 6=100 137=0.40 138=USD")
	expectReplies(t, initiator, "35=G 11=B 41=A 55=AAA-USD 54=1 40=2 38=12 44=101 59=1", "11=B 41=A 150=5 39=1 38=12 151=8 14=4")
	sellToBridge(t, sdk, 1)
	fill := receiveMessage(t, initiator)
	require.Subset(t, fixtest.ListFields(fill), strings.Fields("11=B 150=F 31=101.00 151=7 14=5 6=100.2 59=1"))
	fillID, _ := fill.Body.GetString(tag.SecondaryExecID)
	orderID, _ := fill.Body.GetString(tag.SecondaryOrderID)
	require.Contains(t, bridge.RunCommand("proof fill %s --output fill.proof", fillID), "order="+orderID+" ")
	expectReplies(t, initiator, "35=F 11=C 41=B", "11=C 41=B 150=4 39=4 151=0 14=5")

	expectReplies(t, initiator, "35=D 11=D 55=AAA-USD 54=1 40=2 38=1 44=1 59=3", "11=D 150=0", "11=D 150=4")
	expectReplies(t, initiator, "35=D 11=E 55=AAA-USD 54=1 40=2 38=1000000 44=1000", "11=E 150=8 39=8 58=insufficient_funds")
	expectReplies(t, initiator, "35=D 11=F 55=AAA-USD 54=1 40=2 38=1 44=1 59=1", "11=F 150=0")
	expectReplies(t, initiator, "35=D 11=G 55=BBB-USD 54=2 40=2 38=10 44=1 59=1 1=3", "11=G 150=0 1=3")
	expectReplies(t, initiator, "35=q 11=H 530=1 55=BBB-USD", "35=r 11=H 531=1 533=1", "11=H 41=G 150=4")
	expectReplies(t, initiator, "35=q 11=I 530=7", "35=r 531=7 533=1", "11=I 41=F 150=4")
	expectReplies(t, initiator, "35=D 11=K 55=AAA-USD 54=1 40=2 38=10 44=1 18=G", "11=K 150=8 39=8")
	expectReplies(t, initiator, "35=q 11=K 530=2", "35=r 11=K 531=0")

	expectReplies(t, initiator, "35=D 11=L 55=AAA-USD 54=1 40=2 38=1 44=1 59=1", "11=L 150=0")
	expectReplies(t, initiator, "35=G 11=M 41=L 55=AAA-USD 54=1 40=2 38=1000000 44=1000")
	expectReplies(t, initiator, "35=F 11=N 41=M", "35=9 11=M 41=L 39=0 58=insufficient_funds", "11=N 41=L 150=4 39=4")
	expectReplies(t, initiator, "35=V 262=1", "35=j 380=3")
	expectReplies(t, initiator, "35=F 11=J", "35=3 371=41")
}

func checkFillDuringDowntime(t *testing.T, bridge *fixtest.Bridge, sdk *client.Client) {
	initiator, repeatableExecIDs := bridge.Connect(), map[string]bool{}
	expectReport := func(expected string) {
		message := receiveMessage(t, initiator)
		require.Subset(t, fixtest.ListFields(message), strings.Fields(expected))
		execID, _ := message.Body.GetString(tag.ExecID)
		repeatableExecIDs[execID] = true
	}
	require.NoError(t, initiator.Send("35=D 11=A 55=AAA-USD 54=1 40=2 38=2 44=100 59=1"))
	expectReport("11=A 150=0")
	require.NoError(t, bridge.Command.Process.Signal(os.Interrupt))
	require.NoError(t, bridge.Command.Wait())
	sellToBridge(t, sdk, 1)
	bridge.Start()
	expectReport("11=A 150=F 14=1")

	initiator.Stop()
	sellToBridge(t, sdk, 1)
	// QuickFIX/Go answers no TestRequest after its Logout, so its latest reports are repeated, each once.
	initiator = bridge.Connect("ResetOnLogon=Y")
	message := receiveMessage(t, initiator)
	require.Contains(t, fixtest.ListFields(message), "34=2")
	for ; slices.Contains(fixtest.ListFields(message), "97=Y"); message = receiveMessage(t, initiator) {
		execID, _ := message.Body.GetString(tag.ExecID)
		require.True(t, repeatableExecIDs[execID], "ExecID %s was not sent before, or is repeated twice", execID)
		delete(repeatableExecIDs, execID)
	}
	require.Subset(t, fixtest.ListFields(message), strings.Fields("11=A 150=F 39=2 14=2"))
	expectReplies(t, initiator, "35=D 11=B 55=AAA-USD 54=1 40=2 38=1 44=100 59=1", "11=B 150=0")
	initiator.Stop()

	// Nothing is repeated after a logout whose TestRequest is answered.
	recorder := &fillRecorder{t: t, fillIDs: map[string]bool{}}
	recorder.logOnWithReset(bridge)
	recorder.SendMessage("35=q 11=last 530=1 55=BBB-USD")
	recorder.receiveUntil(func(messageType string) bool { return messageType == "r" })
	recorder.logOut()
	sellToBridge(t, sdk, 1)
	expectReplies(t, bridge.Connect("ResetOnLogon=Y"), "", "34=2 11=B 150=F 39=2 14=1")
}

// A withheld reveal stalls settlement for 20 batches, and the gateways refuse orders as overloaded after 8.
func checkOrdersDuringStall(t *testing.T, bridge *fixtest.Bridge, network *client.Network) {
	const orderCount, sendInterval = 20, 50 * time.Millisecond
	initiator := bridge.Connect()
	expectReplies(t, initiator, "35=q 11=logon 530=7", "35=r")
	injector := &traderfault.Injector{ChooseFault: func(traderfault.EnvelopeKey) traderfault.Fault {
		return traderfault.Fault{Behavior: history.BehaviorWithheld}
	}}
	withholder, err := client.Dial(clientconn.WithInterceptor(t.Context(), injector.Intercept), client.Config{
		Network: network, Traders: []client.Trader{{ID: counterparty, Key: protocoltest.DeriveKey("trader", counterparty)}},
	})
	require.NoError(t, err)
	t.Cleanup(withholder.Close)
	require.NoError(t, withholder.Enqueue(counterparty, 0, client.NewCancelOrder(1)))
	for index := range orderCount {
		time.Sleep(sendInterval)
		expectReplies(t, initiator, fmt.Sprintf("35=D 11=%d 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", index))
	}
	for range orderCount {
		expectReplies(t, initiator, "", "150=0")
	}
}

// Every order gets exactly one answer, and the accepted ones are exactly those that the exchange holds. The resend of an
// order that a killed bridge had not stored gets a BusinessMessageReject.
func checkKillUnderLoad(t *testing.T, bridge *fixtest.Bridge, sdk *client.Client) {
	const orderCount, inFlightCount, killInterval = 400, 50, 110
	initiator := bridge.Connect()
	sendOrder := func(index int) {
		expectReplies(t, initiator, fmt.Sprintf("35=D 11=%d 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", index))
	}
	for index := range inFlightCount {
		sendOrder(index)
	}
	isReported, acceptedIDs := map[string]bool{}, []string{}
	for len(isReported) < orderCount {
		body := &receiveMessage(t, initiator).Body
		clOrdID, _ := body.GetString(tag.ClOrdID)
		isRefused := body.Has(tag.BusinessRejectRefID)
		if isRefused {
			clOrdID, _ = body.GetString(tag.BusinessRejectRefID)
			text, _ := body.GetString(tag.Text)
			require.Contains(t, text, "the bridge may lack requests from before")
		}
		require.False(t, isReported[clOrdID], "second report of order %s", clOrdID)
		isReported[clOrdID] = true
		if orderID, _ := body.GetString(tag.OrderID); !isRefused && !body.Has(tag.OrdRejReason) {
			acceptedIDs = append(acceptedIDs, orderID)
		}
		if index := len(isReported) + inFlightCount - 1; index < orderCount {
			sendOrder(index)
		}
		if len(isReported)%killInterval == 0 {
			bridge.Kill()
			bridge.Start()
		}
	}
	require.NotEmpty(t, acceptedIDs)
	expectReplies(t, initiator, "35=D 11=last 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=3", "11=last 150=0", "11=last 150=4")

	require.ErrorContains(t, sdk.CancelOrder(t.Context(), 3, 1), "unknown_order", "this makes the next read current")
	open, err := sdk.GetOpenOrders(t.Context(), 3)
	require.NoError(t, err)
	var openIDs []string
	for _, order := range open.Orders {
		openIDs = append(openIDs, fmt.Sprint(order.Order.ClientOrderId))
	}
	require.ElementsMatch(t, openIDs, acceptedIDs)
	t.Logf("%d of %d orders were accepted", len(acceptedIDs), orderCount)
}
