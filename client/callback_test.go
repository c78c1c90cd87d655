package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

// The first callback calls the client once more than 16,384 others are queued.
func testCallbackWithBacklog(t *testing.T, c *testCluster) {
	const roundCount, roundEnvelopeCount = 17, 1000
	var sdk *client.Client
	var first sync.Once
	isQueued, callErrors := make(chan struct{}), make(chan error, 2)
	release := sync.OnceFunc(func() { close(isQueued) })
	defer release()
	sdk = c.dialConfig(t, client.Config{Traders: deriveTraders(1), MaxOperationsPerEnvelope: 1, OnEnvelope: func(*client.Envelope) {
		first.Do(func() {
			<-isQueued
			_, err := sdk.GetBalances(c.ctx, 1, getFirstAccount(1))
			callErrors <- err
			_, err = sdk.Execute(c.ctx, 1, client.NewCancelAll(client.OrderFilter{}))
			callErrors <- err
		})
	}})
	for range roundCount {
		for range roundEnvelopeCount {
			for sdk.Enqueue(1, 0, client.NewCancelOrder(1)) != nil { // An overload refuses it without a callback.
				require.NoError(t, c.ctx.Err())
			}
		}
		require.NoError(t, sdk.Drain(c.ctx))
	}
	release()
	require.NoError(t, <-callErrors)
	if err := <-callErrors; !client.IsOverloaded(err) {
		require.NoError(t, err)
	}
}

func testDrainAndCloseWithCallbacks(t *testing.T, c *testCluster) {
	const envelopeCount = 3
	var sdk *client.Client
	var drainErrors []error
	isDrained := make(chan struct{})
	release := sync.OnceFunc(func() { close(isDrained) })
	defer release()
	hasReturned := make(chan struct{}, envelopeCount)
	sdk = c.dialConfig(t, client.Config{Traders: deriveTraders(1), MaxOperationsPerEnvelope: 1, OnEnvelope: func(*client.Envelope) {
		<-isDrained
		drainErrors = append(drainErrors, sdk.Drain(c.ctx))
		hasReturned <- struct{}{}
	}})
	for range envelopeCount {
		require.NoError(t, sdk.Enqueue(1, 0, client.NewCancelOrder(1)))
	}
	require.NoError(t, sdk.Drain(c.ctx))
	release()
	<-hasReturned
	sdk.Close()
	require.Len(t, drainErrors, envelopeCount)
	require.NoError(t, drainErrors[0])
}
