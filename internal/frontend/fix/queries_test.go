package fix_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
)

func TestStatusAndSecurityList(t *testing.T) {
	t.Parallel()
	e := startExchange(t)
	initiator := e.startBridge(t).Connect()
	expectReplies(t, initiator, "35=AF 584=none 585=7", "35=8 150=I 584=none 911=0 912=Y 37=NONE")
	expectReplies(t, initiator, "35=D 11=A 55=AAA-USD 54=1 40=2 38=10 44=100 59=1", "11=A 150=0")
	expectReplies(t, initiator, "35=D 11=B 55=BBB-USD 54=2 40=2 38=10 44=1 59=1", "11=B 150=0")
	sellToBridge(t, e.sdk, 4)
	expectReplies(t, initiator, "", "11=A 150=F")

	expectReplies(t, initiator, "35=H 11=A 55=AAA-USD 54=1 790=one", "150=I 17=0 11=A 39=1 14=4 151=6 790=one")
	expectReplies(t, initiator, "35=H 11=Z 55=AAA-USD 54=1", "150=I 11=Z 39=8 103=5")
	expectReplies(t, initiator, "35=H 11=A 54=2", "35=j 379=A")
	expectReplies(t, initiator, "35=AF 584=all 585=7", "11=A 911=2 912=N", "11=B 39=0 584=all 912=Y")
	expectReplies(t, initiator, "35=AF 584=some 585=1 55=BBB-USD", "11=B 911=1 912=Y")
	expectReplies(t, initiator, "35=AF 584=bad 585=3", "35=j 379=bad")

	expectReplies(t, initiator, "35=x 320=all 559=4", "35=y 320=all 560=0 393=2 893=N 146=1 55=AAA-USD", "35=y 393=2 893=Y 146=1 55=BBB-USD")
	expectReplies(t, initiator, "35=x 320=one 559=0 55=BBB-USD", "35=y 146=1 55=BBB-USD 15=USD 561=10")
	expectReplies(t, initiator, "35=x 320=bonds 559=4 167=CORP", "35=j 379=bonds")
	expectReplies(t, initiator, "35=x 320=updates 559=4 263=1", "35=j 379=updates")
}

func TestCancelOnDisconnect(t *testing.T) {
	t.Parallel()
	e := startExchange(t)
	bridge := fixtest.StartBridge(t, e.executable, e.networkPath, counterparty, "--cancel-on-disconnect")
	waitUntilCancelled := func() {
		require.Eventually(t, func() bool {
			open, err := e.sdk.GetOpenOrders(t.Context(), counterparty)
			return err == nil && len(open.Orders) == 0
		}, time.Minute, 50*time.Millisecond)
	}
	const order = "35=D 55=AAA-USD 54=1 40=2 38=1 44=1 59=1"
	initiator := bridge.ConnectRaw()
	initiator.RunScript("> " + fixtest.Logon + "; < 35=A; > " + order + " 11=A; < 11=A 150=0")
	initiator.Close()
	waitUntilCancelled()

	initiator = bridge.ConnectRaw()
	initiator.RunScript("> " + fixtest.Logon + " 141=Y; < 35=A; < 11=A 150=0 97=Y; < 11=A 150=4; > " + order + " 11=B; < 11=B 150=0")
	bridge.Kill()
	bridge.Start()
	waitUntilCancelled()
}
