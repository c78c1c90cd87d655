package fix_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// withEditedReplies passes edit the messages of each frame from a gateway. newEditor is called for each connection.
func withEditedReplies(ctx context.Context, newEditor func() (edit func(*kiwarav1.ServerFrame))) context.Context {
	return clientconn.WithInterceptor(ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		edit := newEditor()
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			_ = frame.UnmarshalVT(encoded) // A gateway encoded it.
			edit(&frame)
			if edited, _ := frame.MarshalVT(); len(edited) > 0 {
				deliver(edited)
			}
		}
	})
}

// newLaggingEditor hides the gateway's batches until it has acknowledged an envelope of the client.
func newLaggingEditor() func(*kiwarav1.ServerFrame) {
	var held []*kiwarav1.ServerMessage
	isReleased := false
	return func(frame *kiwarav1.ServerFrame) {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *kiwarav1.ServerMessage) bool {
			if trader := message.GetTrader(); trader != nil {
				trader.Batch = 0
			}
			isReleased = isReleased || message.GetAcknowledgments() != nil
			if message.GetSettledBatch() != nil {
				held = append(held, message)
			}
			return message.GetSettledBatch() != nil
		})
		if isReleased {
			frame.Messages, held = append(held, frame.Messages...), nil
		}
	}
}

func TestRestart(t *testing.T) {
	t.Parallel()
	const logOn, order = "> " + fixtest.Logon + " 141=Y; < 35=A;", "> 35=D 11=A 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1; < 11=A 150=0"
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{{ID: 7, Key: protocoltest.DeriveKey("trader", 7)}}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)

	// restartAfterCancel restarts a bridge whose order another client has cancelled meanwhile, and asks for its status.
	restartAfterCancel := func(t *testing.T, newEditor func() func(*kiwarav1.ServerFrame)) {
		bridge := fixtest.NewBridge(t, 7)
		options := newBridgeOptions(t, started, bridge)
		stop := runBridge(t.Context(), t, options)
		initiator := bridge.ConnectRaw()
		initiator.RunScript(logOn + order)
		initiator.Close()
		stop()
		_, err := sdk.Execute(t.Context(), 7, client.NewCancelAll(client.OrderFilter{}))
		require.NoError(t, err)
		require.NoError(t, started.WaitForBatch(t.Context(), sdk.SettledBatch()+genesis.Parameters.MaxUnsettledBatches+5))
		runBridge(withEditedReplies(t.Context(), newEditor), t, options)
		initiator = bridge.ConnectRaw()
		initiator.RunScript(logOn + "> 35=H 11=A")
		report := initiator.ReceiveMessage()
		for report[150] != "I" {
			require.True(t, report[35] != "8" || report[97] == "Y", "a bridge with a later copy of the directory may have sent %v", report)
			report = initiator.ReceiveMessage()
		}
		require.Equal(t, "4", report[39])
	}
	t.Run("a gateway lacks the order's instrument", func(t *testing.T) {
		var catalogCount atomic.Int32
		removeInstrument := func(frame *kiwarav1.ServerFrame) {
			for _, message := range frame.Messages {
				if catalog := message.GetCatalog(); catalog != nil && catalogCount.Add(1) == 1 {
					catalog.Instruments = catalog.Instruments[:1]
				}
			}
		}
		restartAfterCancel(t, func() func(*kiwarav1.ServerFrame) { return removeInstrument })
	})
	t.Run("the first gateway is behind", func(t *testing.T) { restartAfterCancel(t, newLaggingEditor) })
	t.Run("the stream is behind", func(t *testing.T) {
		restartAfterCancel(t, func() func(*kiwarav1.ServerFrame) {
			var held []*kiwarav1.ServerMessage
			releaseTime := time.Now().Add(time.Second)
			return func(frame *kiwarav1.ServerFrame) {
				if time.Now().After(releaseTime) {
					frame.Messages, held = append(held, frame.Messages...), nil
					return
				}
				frame.Messages = slices.DeleteFunc(frame.Messages, func(message *kiwarav1.ServerMessage) bool {
					if message.GetSettledBatch() != nil {
						held = append(held, message)
					}
					return message.GetSettledBatch() != nil
				})
			}
		})
	})
}
