package clientcore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
)

// startSigningJobs fills two offloaded jobs and one that is signed inline. It returns the last envelope
// of each, and the functions that complete the offloaded ones.
func startSigningJobs(t *testing.T) (h *harness, envelopes []*Envelope, completions []func()) {
	h = newHarness(t, Config{MaxOperationsPerEnvelope: 1})
	h.core.signer.signLater = func(requests []signature.Request, done func([]signature.Signature)) bool {
		if len(requests) > 1 {
			completions = append(completions, func() { done(signature.SignBatch(requests)) })
		}
		return len(requests) > 1
	}
	h.submitOperations(1, newPlaceOrder(1))
	for _, envelopeCount := range []int{flushEnvelopeCount, flushEnvelopeCount, 1} {
		for range envelopeCount - 1 {
			h.submitOperations(1, newPlaceOrder(1))
		}
		envelopes = append(envelopes, h.submitOperations(1, newPlaceOrder(1)))
	}
	h.advanceTime(defaultBundleInterval)
	require.Len(t, completions, 2)
	return h, envelopes, completions
}

func TestOffloadedSigningKeepsNonceOrderAcrossAFailover(t *testing.T) {
	h, envelopes, completions := startSigningJobs(t)
	h.HandleDisconnect(errors.New("connection reset"))
	h.acceptConnection()
	completions[1]()
	for _, envelope := range envelopes {
		require.False(t, bytes.Contains(h.sent, envelope.Commitment[:]))
	}
	completions[0]()
	var offsets []int
	for _, envelope := range envelopes {
		require.True(t, signature.Verify(envelope.Key, envelope.ID, envelope.Signature))
		require.Equal(t, 1, h.countCopies(envelope))
		offsets = append(offsets, bytes.Index(h.sent, envelope.Commitment[:]))
	}
	require.IsIncreasing(t, offsets)
}

func TestStopRefusesEnvelopesThatAreBeingSigned(t *testing.T) {
	h, envelopes, completions := startSigningJobs(t)
	h.core.Stop(errors.New("closed"))
	completions[0]()
	completions[1]()
	require.Len(t, h.finished, 2*flushEnvelopeCount+2)
	for _, envelope := range envelopes {
		require.Equal(t, StatusRefused, envelope.Status)
		require.Zero(t, envelope.Signature)
	}
}
