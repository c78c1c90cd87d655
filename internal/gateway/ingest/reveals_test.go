package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
)

// newTestOpening returns an opening of trader 1.
func newTestOpening(nonce byte, bodyBytes int) *Opening {
	return &Opening{reveal: protocol.Reveal{Trader: 1, Nonce: uint64(nonce), Body: make([]byte, bodyBytes)}, commitment: protocol.Hash{nonce}}
}

// limitAllowance gives trader 1 an allowance of byteCount.
func limitAllowance(reveals *batchReveals, byteCount int) {
	reveals.admissions.setAllowances([]protocol.Admission{{Trader: 1, Gateway: 1, RevealBytes: 1 << 20}}, byteCount)
}

// newOwnReveals returns a batch that has admitted the envelope of opening through this gateway.
func newOwnReveals(opening *Opening) *batchReveals {
	own := commitment{Submission: &Submission{envelope: protocol.Envelope{Commitment: opening.commitment}}}
	return &batchReveals{commitments: commitments{{opening.reveal.Trader, opening.reveal.Nonce}: own}, unopenedCount: 1}
}

func TestSmallRevealsTakeOnlyTheirSizeFromTheAllowance(t *testing.T) {
	const revealCount, bodyBytes = 100, 11
	reveals := &batchReveals{}
	limitAllowance(reveals, revealCount*(protocol.RevealOverheadBytes+bodyBytes))
	for nonce := range byte(revealCount) {
		require.Equal(t, openingAccepted, reveals.decideOpening(newTestOpening(nonce, bodyBytes)), "nonce %d", nonce)
	}
	require.Equal(t, openingDropped, reveals.decideOpening(newTestOpening(revealCount, 0)))
}

func TestCopyOfAForwardedRevealTakesNoAllowance(t *testing.T) {
	const smallBodyBytes, largeBodyBytes = 11, 16 << 10
	small := newTestOpening(1, smallBodyBytes)
	for smallBytes, reveals := range map[int]*batchReveals{0: newOwnReveals(small), protocol.RevealOverheadBytes + smallBodyBytes: {}} {
		limitAllowance(reveals, smallBytes+protocol.RevealOverheadBytes+largeBodyBytes)
		require.Equal(t, openingAccepted, reveals.decideOpening(small))
		require.Equal(t, openingDropped, reveals.decideOpening(small))
		require.Equal(t, openingAccepted, reveals.decideOpening(newTestOpening(2, largeBodyBytes)))
	}
}

func TestOnlyARevealOfAnotherGatewaysEnvelopeAwaitsTheMatchers(t *testing.T) {
	correct, wrong := newTestOpening(1, 11), newTestOpening(1, 11)
	wrong.commitment = protocol.Hash{}
	reveals := newOwnReveals(correct)
	require.Equal(t, openingDropped, reveals.decideOpening(wrong))
	require.True(t, reveals.hasUnopened())
	require.Equal(t, openingAccepted, reveals.decideOpening(correct))
	require.False(t, reveals.hasUnopened())
	require.Equal(t, openingDropped, reveals.decideOpening(correct))
	require.Equal(t, openingHeld, reveals.decideOpening(newTestOpening(2, 11)))
}

// stubConnection supports only Close.
type stubConnection struct{ session.Connection }

func (*stubConnection) Close() {}

func TestClosedSessionsDoNotAccumulateUntilARetry(t *testing.T) {
	const openCount = 10
	registry := session.NewRegistry(nil, 100)
	var lookup admissionsLookup
	var open []*session.Session
	for index := range 100 * openCount {
		client := registry.OpenSession(&stubConnection{}, protocol.Challenge{})
		lookup.addRetrySession(client)
		if index%100 == 0 {
			open = append(open, client)
		} else {
			client.Close()
		}
		lookup.addRetrySession(open[0])
		require.LessOrEqual(t, max(len(lookup.retrySessions), len(lookup.hasRetry)), 2*openCount)
	}
	require.Equal(t, open, slices.DeleteFunc(lookup.retrySessions, (*session.Session).IsClosed))
}
