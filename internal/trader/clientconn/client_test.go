package clientconn

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

func TestDialErrorHasTheReasonOfEachGateway(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	for index := range genesis.Gateways {
		genesis.Gateways[index].ClientAddress = listenAndClose(t)
	}
	ctx, cancel := context.WithCancel(t.Context())
	failedGateways := map[int]bool{}
	_, err := Dial(ctx, clientcore.Config{Network: protocoltest.NewNetwork(genesis), OnConnection: func(gateway int, _ error) {
		failedGateways[gateway] = true
		if len(failedGateways) == len(genesis.Gateways) {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	for _, gateway := range genesis.Gateways {
		require.ErrorContains(t, err, " at "+gateway.ClientAddress+": ")
	}
}

// listenAndClose returns the address of a listener that closes each connection.
func listenAndClose(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = connection.Close()
		}
	}()
	return listener.Addr().String()
}
