package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestBacklogPausesTheStreamUnlessAnOperationIsPending(t *testing.T) {
	readyCount := 0
	h := newHarness(t, Config{BundleInterval: -1, OnConnection: func(int, error) { readyCount++ }})
	deliverBatch := func(batch uint64, envelopes ...*Envelope) {
		message := newSettledBatch(batch, envelopes...)
		message.RequestId = h.core.settlements.id
		h.deliverMessages(message)
	}
	requireResumedAfter := func(expected uint64) {
		subscriptions := collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)
		require.Equal(t, expected, subscriptions[len(subscriptions)-1].GetAfterBatch())
		h.confirmSubscription()
	}
	deliverBatch(101)
	h.core.SetBacklogged(true)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetUnsubscribe), 1)
	h.deliverMessages(newSettledBatch(102))
	require.Equal(t, []uint64{101}, h.settlements)

	envelope := h.submitOperations(1, newPlaceOrder(1))
	requireResumedAfter(101)
	deliverBatch(102)
	h.core.SetBacklogged(true)
	deliverBatch(103, envelope)
	h.core.SetBacklogged(true)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetUnsubscribe), 2)
	h.core.SetBacklogged(false)
	requireResumedAfter(103)
	require.Equal(t, []uint64{101, 102, 103}, h.settlements)
	require.Equal(t, 1, readyCount)
}
