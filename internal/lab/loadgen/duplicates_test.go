package loadgen

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestDuplicateDoesNotOvertakeAnEarlierEnvelope(t *testing.T) {
	var order duplicateOrder
	require.False(t, order.observeSubmission(&protocol.Envelope{ClientID: 7, Nonce: 1}, false))
	require.False(t, order.observeSubmission(&protocol.Envelope{ClientID: 7, Nonce: 2}, true), "nonce 1 is pending")
	_, isDeferred := order.observeFinalStatus(1)
	require.False(t, isDeferred)
	duplicate, isDeferred := order.observeFinalStatus(2)
	require.True(t, isDeferred)
	require.EqualValues(t, 2, duplicate.Nonce)
	require.Empty(t, order.deferred)

	require.True(t, order.observeSubmission(&protocol.Envelope{ClientID: 7, Nonce: 3}, true), "no envelope is pending")
	require.True(t, order.observeSubmission(&protocol.Envelope{Nonce: 4}, true), "an envelope without a client ID makes none expire")
}
