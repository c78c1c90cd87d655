package wspool

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlushEndsOnlyAfterTheWrite(t *testing.T) {
	var stall sync.RWMutex
	waitForStall := func() {
		stall.RLock()
		defer stall.RUnlock()
	}
	runOnEachServer(t, Config{BeforeTurn: waitForStall}, func(t *testing.T, server *testServer) {
		peer, connection := server.connectPeer()
		startReceiver(connection, false)
		done := make(chan bool, 1)
		stall.Lock()
		connection.Send([]byte{1})
		connection.Flush(func() { done <- true })
		require.Empty(t, done)
		stall.Unlock()
		receiveValue(server, done)
		_, message, err := peer.Read(server.ctx)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, message)
	})
}

func TestPeerThatDoesNotReadCannotDelayABarrier(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		peer, connection := server.connectPeer()
		receiver, done := startReceiver(connection, false), make(chan bool, 1)
		connection.Send(make([]byte, testMaxMessageBytes))
		connection.Flush(func() { done <- true })
		receiveValue(server, done)
		require.NoError(t, peer.CloseNow())
		require.Error(t, receiveValue(server, receiver.closed))
		connection.PollInput(func() { done <- true })
		receiveValue(server, done)
	})
}
