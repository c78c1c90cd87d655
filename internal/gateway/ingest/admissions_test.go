package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

func TestHeldOpeningsEvictOnlyTheLargestTraders(t *testing.T) {
	const capacity, victim = 1 << 20, protocol.TraderID(0)
	var held heldOpenings
	addOpening := func(trader protocol.TraderID, bodyBytes int) {
		for _, evicted := range held.addOpening(heldOpening{Opening: Opening{reveal: protocol.Reveal{Trader: trader, Body: make([]byte, bodyBytes)}}}, capacity) {
			require.NotEqual(t, victim, evicted.reveal.Trader)
		}
		require.LessOrEqual(t, held.byteCount, capacity)
	}
	for index := range protocol.TraderID(8000) {
		if index == 4000 {
			addOpening(victim, 16<<10)
		}
		addOpening(1+index%32, 1<<10)
	}
}

// The other traders fill the pool to every level first, and send a sixteenth of its capacity after the victim.
func TestEarlierOpeningsCannotEvictALargeHeldOpening(t *testing.T) {
	const capacity, victimBytes, victim = 1 << 20, 16 << 10, protocol.TraderID(0)
	for _, otherBytes := range []int{1 << 10, 4 << 10, victimBytes} {
		for earlierBytes := 0; earlierBytes < 2*capacity; earlierBytes += capacity / 16 {
			var held heldOpenings
			addOpening := func(trader protocol.TraderID, bodyBytes int) {
				held.addOpening(heldOpening{Opening: Opening{reveal: protocol.Reveal{Trader: trader, Body: make([]byte, bodyBytes)}}}, capacity)
				require.LessOrEqual(t, held.byteCount, capacity)
			}
			for index := range (earlierBytes + capacity/16) / otherBytes {
				if index == earlierBytes/otherBytes {
					addOpening(victim, victimBytes)
				}
				addOpening(protocol.TraderID(1+index), otherBytes)
			}
			kept := held.takeOpenings(func(held *heldOpening) bool { return held.reveal.Trader == victim })
			require.Len(t, kept, 1, "after %d bytes in openings of %d", earlierBytes, otherBytes)
		}
	}
}

// Three other gateways have each admitted 1,600 envelopes of 256 slots, which their default reservations allow.
func TestAdmissionsOfManyTradersLeaveRoomForALargeReveal(t *testing.T) {
	const traderCount, revealBytes = 4800, 256 * protocol.MaxBodyBytesPerSlot
	parameters := protocol.DefaultParameters()
	var lookup admissionsLookup
	var entries []protocol.Admission
	for trader := range protocol.TraderID(traderCount) {
		entries = append(entries, protocol.Admission{Trader: trader, Gateway: 1 + uint8(trader%3), RevealBytes: revealBytes})
	}
	lookup.setAllowances(entries, parameters.GatewayRevealBytes)
	knownissue.ExpectFailure(t, 403, func(t testing.TB) { require.True(t, lookup.tryTake(newTestOpening(1, 16<<10))) })
}

func TestAllowancesLimitTheLargestTraders(t *testing.T) {
	var lookup admissionsLookup
	lookup.setAllowances([]protocol.Admission{
		{Trader: 1, Gateway: 1, RevealBytes: 60}, {Trader: 1, Gateway: 2, RevealBytes: 40},
		{Trader: 3, Gateway: 1, RevealBytes: 600},
		{Trader: 4, Gateway: 2, RevealBytes: 9000},
	}, 1000)
	require.Equal(t, map[protocol.TraderID]int{1: 100, 3: 450, 4: 450}, lookup.allowances)
	require.True(t, lookup.tryTake(newTestOpening(1, 100-protocol.RevealOverheadBytes)))
	require.False(t, lookup.tryTake(newTestOpening(2, 0)))
}
