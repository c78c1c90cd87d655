package fix_test

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const streamedFillCount = 200

// exchange is a running cluster with a client of the counterparty.
type exchange struct {
	executable, networkPath string
	sdk                     *client.Client
}

func startExchange(t *testing.T) exchange {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 200, 1000
	executable := clustertest.BuildExecutable(t)
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: executable, LedgerCount: 3})
	sdk, err := client.Dial(t.Context(), client.Config{
		Network: started.Network(), Traders: []client.Trader{{ID: counterparty, Key: protocoltest.DeriveKey("trader", counterparty)}},
	})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return exchange{executable, started.NetworkPath(), sdk}
}

func (e exchange) startBridge(t *testing.T) *fixtest.Bridge {
	return fixtest.StartBridge(t, e.executable, e.networkPath, 1)
}

// fillRecorder is an initiator that accepts a repeated ExecID only with PossResend.
type fillRecorder struct {
	*fixtest.RawInitiator
	t                     *testing.T
	fillIDs               map[string]bool
	newCount, resendCount int
}

func (r *fillRecorder) logOnWithReset(bridge *fixtest.Bridge) {
	r.RawInitiator = bridge.ConnectRaw()
	r.RunScript("> " + fixtest.Logon + " 141=Y; < 35=A 34=1 141=Y")
}

// receiveUntil passes the type of each message to isDone.
func (r *fillRecorder) receiveUntil(isDone func(messageType string) bool) {
	for {
		message := r.ReceiveMessage()
		if message[97] == "Y" {
			r.resendCount++
		} else {
			require.False(r.t, r.fillIDs[message[17]], "a duplicate lacks PossResend: %v", message)
		}
		require.NotEqual(r.t, "8", message[150], message[58])
		if message[35] == "1" {
			r.SendMessage("35=0 112=" + message[112])
		}
		switch message[150] {
		case "F":
			r.fillIDs[message[17]] = true
		case "0":
			r.newCount++
		}
		if isDone(message[35]) {
			return
		}
	}
}

func (r *fillRecorder) logOut() {
	r.SendMessage("35=5")
	r.receiveUntil(func(messageType string) bool { return messageType == "5" })
	r.Close()
}

// checkFillsAcrossReset calls disconnect after the first fill, and returns how many reports had PossResend.
func checkFillsAcrossReset(t *testing.T, e exchange, disconnect func(*fillRecorder, *fixtest.Bridge)) int {
	bridge, r := e.startBridge(t), &fillRecorder{t: t, fillIDs: map[string]bool{}}
	r.logOnWithReset(bridge)
	for index := range streamedFillCount {
		r.SendMessage(fmt.Sprintf("35=D 11=%d 55=AAA-USD 54=1 40=2 38=1 44=1 59=1", index))
	}
	r.receiveUntil(func(string) bool { return r.newCount == streamedFillCount })
	require.NoError(t, e.sdk.Enqueue(counterparty, 0, client.NewPlaceOrder(client.Order{
		ClientOrderID: e.sdk.NewOrderID(), Account: counterpartyAccount, Side: client.Sell, Quantity: streamedFillCount, Price: 1,
	})))
	r.receiveUntil(func(string) bool { return len(r.fillIDs) > 0 })
	disconnect(r, bridge)

	r.logOnWithReset(bridge)
	r.SendMessage("35=q 11=last 530=7")
	r.receiveUntil(func(messageType string) bool { return messageType == "r" })
	require.Equal(t, streamedFillCount, len(r.fillIDs))
	return r.resendCount
}

func TestSession(t *testing.T) {
	t.Parallel()
	e := startExchange(t)
	t.Run("reset after a logout", func(t *testing.T) {
		require.Zero(t, checkFillsAcrossReset(t, e, func(r *fillRecorder, _ *fixtest.Bridge) { r.logOut() }))
	})
	for name, disconnect := range map[string]func(*fillRecorder, *fixtest.Bridge){
		"reset after an incomplete logout": func(r *fillRecorder, _ *fixtest.Bridge) { r.SendMessage("35=5"); r.Close() },
		"reset after a logout timeout": func(r *fillRecorder, _ *fixtest.Bridge) {
			r.SendMessage("35=5")
			_, _ = io.Copy(io.Discard, r.Conn) // Like a proxy, it reads what the application never gets.
			r.Close()
		},
		"reset after a disconnect": func(r *fillRecorder, _ *fixtest.Bridge) { r.Close() },
		"reset after a kill":       func(_ *fillRecorder, bridge *fixtest.Bridge) { bridge.Kill(); bridge.Start() },
	} {
		t.Run(name, func(t *testing.T) { require.Positive(t, checkFillsAcrossReset(t, e, disconnect)) })
	}

	const logOn, probe = "> " + fixtest.Logon + "; < 35=A 34=1;", "> 35=1 112=X; < 35=0 112=X"
	t.Run("mass quotes", func(t *testing.T) { checkMassQuotes(t, e) })
	t.Run("resend after a kill", func(t *testing.T) {
		bridge := e.startBridge(t)
		bridge.ConnectRaw().RunScript(logOn + "> 35=q 11=A 530=7; < 35=r; > 35=2 7=2 16=2; < 35=r 43=Y 11=A")
		bridge.Kill()
		bridge.Start()
		initiator := bridge.ConnectRaw()
		initiator.NextSequence = 4
		initiator.RunScript("> " + fixtest.Logon + " 789=2; < 35=A 789=5; < 35=r 34=2 43=Y 11=A")
	})
	t.Run("resend to a new directory", func(t *testing.T) {
		const resend = "> 35=D 97=Y 55=AAA-USD 54=1 40=2 38=1 44=1 59=3 60="
		earlierTime, initiator := fixsession.FormatTime(time.Now()), e.startBridge(t).ConnectRaw()
		initiator.RunScript(logOn + resend + earlierTime + " 11=A; < 35=j 379=A")
		time.Sleep(time.Millisecond)
		initiator.RunScript(resend + fixsession.FormatTime(time.Now()) + " 11=B; < 35=j 379=B")
		initiator.RunScript("> 35=D 43=Y 122=" + fixsession.FormatTime(time.Now()) + " 55=AAA-USD 54=1 40=2 38=1 44=1 59=3 11=C; < 11=C 150=0")
	})
	t.Run("failed logon", func(t *testing.T) {
		bridge := e.startBridge(t)
		bridge.ConnectRaw().RunScript("> 35=A 98=0 108=30 554=wrong; EOF")
		bridge.ConnectRaw().RunScript("> 35=A 98=0 108=30; EOF")
		bridge.ConnectRaw().RunScript(logOn + probe)
	})
	t.Run("empty EndSeqNo", func(t *testing.T) {
		e.startBridge(t).ConnectRaw().RunScript(logOn + "> 35=2 7=1 16=; < 35=3 371=16 373=4;" + probe)
	})
	t.Run("wrong CheckSum", func(t *testing.T) {
		initiator := e.startBridge(t).ConnectRaw()
		initiator.RunScript(logOn + probe)
		initiator.SendBytes(strings.Replace(initiator.EncodeMessage("35=D 34=3 11=A 55=AAA-USD 54=1 40=2 38=1 44=1 59=3"), "38=1", "38=9", 1))
		initiator.RunScript(probe)
	})
}

// Each MassQuote, however soon after the previous one, takes effect in one batch, and only the last stays open.
func checkMassQuotes(t *testing.T, e exchange) {
	const quoteCount = 100
	initiator := e.startBridge(t).ConnectRaw()
	initiator.RunScript("> " + fixtest.Logon + "; < 35=A")
	for index := range quoteCount {
		initiator.SendMessage(fmt.Sprintf("35=i 117=%d 301=1 296=2 302=A 304=1 295=1 299=E 55=AAA-USD 132=%d 133=%d 134=1 135=1 "+
			"302=B 304=1 295=1 299=E 55=BBB-USD 132=1 133=2 134=10 135=10", index, 200+index, 201+index))
		time.Sleep(5 * time.Millisecond)
	}
	batches := map[string]string{}
	for openedCount := 0; openedCount < 4*quoteCount; {
		report := initiator.ReceiveMessage()
		if report[35] == "1" {
			continue
		}
		require.Contains(t, []string{"0", "4"}, report[150], report)
		quoteID, _, _ := strings.Cut(report[11], ":")
		batch, _, _ := strings.Cut(report[17], "-")
		batches[quoteID] = cmp.Or(batches[quoteID], batch)
		require.Equal(t, batches[quoteID], batch, report)
		if report[150] == "0" {
			openedCount++
		}
	}
	initiator.RunScript("> 35=AF 584=all 585=7; < 911=4 11=99:AAA-USD:bid 44=299.00")
}
