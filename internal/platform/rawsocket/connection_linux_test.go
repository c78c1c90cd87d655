package rawsocket

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

func TestWriteContinuesWhereTryWriteFoundTheSocketFull(t *testing.T) {
	dialed, accepted := connectPair(t)
	expected := bytes.Repeat([]byte("0123456"), 8<<20)
	remaining := expected
	for count := -1; count != 0; remaining = remaining[count:] {
		count = TryWrite(dialed, remaining)
	}
	require.Less(t, len(remaining), len(expected))
	require.NotEmpty(t, remaining)
	go func() {
		defer dialed.Close()
		_, _ = dialed.Write(remaining) // The reader detects a failure.
	}()
	actual, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDeadlineAndCloseEndOperations(t *testing.T) {
	dialed, _ := connectPair(t)
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, dialed.Close())
	require.Zero(t, TryWrite(dialed, []byte{1}))
	_, err = dialed.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}
