package clientconn

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/trader/clientcore"
)

func TestEachWaitEndsWithItsOwnContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signals, results := &Signals{Done: make(chan struct{})}, make(chan bool, 4)
		shared, cancel := context.WithCancel(t.Context())
		for _, ctx := range []context.Context{shared, t.Context(), shared, context.Background()} {
			go func() { results <- signals.WaitDone(ctx) }()
			synctest.Wait()
		}
		require.Empty(t, results)
		cancel()
		synctest.Wait()
		require.Equal(t, []bool{false, false}, []bool{<-results, <-results})
		require.Empty(t, results)
		close(signals.Done)
		require.Equal(t, []bool{true, true, true}, []bool{<-results, <-results, signals.WaitDone(shared)})
	})
}

func TestEachSplitOfAnEnvelopeIsSignalled(t *testing.T) {
	envelope, split := &clientcore.Envelope{}, make(chan struct{})
	signals := &Signals{Split: split, nextSplit: split}
	c := &Client{signals: map[*clientcore.Envelope]*Signals{envelope: signals}}
	isClosed := func(signal chan struct{}) bool {
		select {
		case <-signal:
			return true
		default:
			return false
		}
	}
	for range 3 {
		require.False(t, isClosed(split))
		c.signalDone(&clientcore.Envelope{SplitFrom: envelope})
		require.True(t, isClosed(split))
		split, _ = c.FindRefusal(envelope, signals, clientcore.OperationRange{})
	}
}
