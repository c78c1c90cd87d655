package clientconn

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
