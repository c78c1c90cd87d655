package netfault

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/metrics"
)

func newPartitionedPipe(t *testing.T) (partition *Partition, local, remote net.Conn) {
	partition = NewPartition(metrics.NewRegistry())
	partition.SetEnabled(true)
	local, remote = net.Pipe()
	local, err := partition.wrapConnection(local, nil)
	require.NoError(t, err)
	return partition, local, remote
}

// startRead reads one byte from source in the background.
func startRead(source net.Conn) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := source.Read(make([]byte, 1))
		result <- err
	}()
	return result
}

func TestPartitionHoldsBothDirectionsUntilHealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partition, local, remote := newPartitionedPipe(t)
		for _, side := range []net.Conn{local, remote} {
			go func() { _, _ = side.Write([]byte{1}) }()
		}
		localRead, remoteRead := startRead(local), startRead(remote)
		synctest.Wait()
		require.Empty(t, localRead)
		require.Empty(t, remoteRead)

		partition.SetEnabled(false)
		require.NoError(t, <-localRead)
		require.NoError(t, <-remoteRead)
	})
}

func TestCloseCrossesAPartitionOnlyAfterHealing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partition, local, remote := newPartitionedPipe(t)
		localRead, remoteRead := startRead(local), startRead(remote)
		require.NoError(t, local.Close())
		require.Error(t, <-localRead)
		synctest.Wait()
		require.Empty(t, remoteRead)

		partition.SetEnabled(false)
		require.ErrorIs(t, <-remoteRead, io.EOF)
	})
}

type idleCore struct{ node.Core }

func (idleCore) Start() {}

func TestDelayKeepsTheOrderOfMessagesToOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendTimes, startTime := map[node.Kind]time.Duration{}, time.Now()
		loop := eventloop.New(eventloop.Config{
			Metrics: metrics.NewRegistry(),
			Send:    func(_ node.ID, message node.Message) { sendTimes[message.Kind] = time.Since(startTime) },
		})
		environment := &DelayedEnvironment{Environment: loop, Distances: map[node.ID]time.Duration{node.Matcher(1): 400}}
		loop.After(5, func() { environment.Send(node.Matcher(1), node.Message{Kind: 4}) })
		for kind, step := range []struct{ time, delay time.Duration }{{0, 150}, {10, 150}, {20, 0}, {200, 0}} {
			loop.After(step.time, func() {
				environment.Delay = step.delay
				environment.Send(node.Matcher(0), node.Message{Kind: node.Kind(kind)})
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, loop.Serve(ctx, idleCore{}))
		require.Equal(t, map[node.Kind]time.Duration{0: 150, 1: 160, 2: 160, 3: 200, 4: 555}, sendTimes)
	})
}
