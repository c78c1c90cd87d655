package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestAcknowledgmentOfAForwardedCopyReleasesTheReveal(t *testing.T) {
	sealer := newHarness(t, Config{})
	forwarder := newHarness(t, Config{Hooks: Hooks{OnAcknowledgments: func(message *kiwarav1.Acknowledgments) {
		require.NoError(t, sealer.core.AcceptAcknowledgments(message))
	}}})
	envelope := sealer.submitOperations(1, newPlaceOrder(1))
	forged := newVerdicts(101, protocol.VerdictAdmitted, envelope).GetAcknowledgments()
	forged.VerdictBatches[0]++
	require.Error(t, sealer.core.AcceptAcknowledgments(forged))
	require.False(t, sealer.hasSentPlaintext(envelope))

	forwarder.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, envelope))
	require.True(t, sealer.hasSentPlaintext(envelope))
}
