package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
)

// newTestPacker returns a packer with unreservedBytes per batch, for calls of decideOpening.
func newTestPacker(unreservedBytes int) *revealPacker {
	network := &protocol.Network{}
	network.Parameters.GatewayRevealBytes = 4 * unreservedBytes
	return &revealPacker{config: Config{Network: network, CountTraders: func() int { return 1 }}, getGrant: func() *flow.Grant { return &flow.Grant{} }}
}

// newTestOpening returns an opening of trader 1.
func newTestOpening(nonce byte, bodyBytes int) *Opening {
	reveal := protocol.Reveal{Trader: 1, Nonce: uint64(nonce), Body: make([]byte, bodyBytes)}
	return &Opening{reveal: reveal, commitment: protocol.Hash{nonce}, trader: session.NewTrader(1)}
}

// limitAllowance gives trader 1 an allowance of byteCount.
func limitAllowance(reveals *batchReveals, byteCount int) {
	reveals.admissions.spareBytes = byteCount
	reveals.admissions.setAllowances([]protocol.Admission{{Trader: 1, Gateway: 1, RevealBytes: 1 << 20}}, 0)
}

func TestSmallRevealsTakeOnlyTheirSizeFromTheAllowance(t *testing.T) {
	const revealCount, bodyBytes = 100, 11
	packer, reveals := newTestPacker(0), &batchReveals{}
	limitAllowance(reveals, revealCount*(protocol.RevealOverheadBytes+bodyBytes))
	for nonce := range byte(revealCount) {
		require.Equal(t, openingAccepted, packer.decideOpening(reveals, newTestOpening(nonce, bodyBytes)), "nonce %d", nonce)
	}
	require.Equal(t, openingDropped, packer.decideOpening(reveals, newTestOpening(revealCount, 0)))
}

func TestCopyOfAForwardedRevealTakesNoAllowance(t *testing.T) {
	const largeBodyBytes = 16 << 10
	for name, testCase := range map[string]struct{ isOwn, isBeforeReplies bool }{
		"own envelope before the replies": {true, true},
		"own envelope after the replies":  {true, false},
		"unreserved bytes":                {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			packer, reveals, small := newTestPacker(1000), &batchReveals{}, newTestOpening(1, 11)
			if testCase.isOwn {
				reveals.unopened = commitments{{1, small.reveal.Nonce, small.commitment}: {}}
			}
			if testCase.isBeforeReplies {
				require.Equal(t, openingAccepted, packer.decideOpening(reveals, small))
			}
			limitAllowance(reveals, protocol.RevealOverheadBytes+largeBodyBytes)
			if !testCase.isBeforeReplies {
				require.Equal(t, openingAccepted, packer.decideOpening(reveals, small))
			}
			require.Equal(t, openingDropped, packer.decideOpening(reveals, small))
			require.Equal(t, openingAccepted, packer.decideOpening(reveals, newTestOpening(2, largeBodyBytes)))
		})
	}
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
