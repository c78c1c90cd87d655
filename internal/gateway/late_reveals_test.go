package gateway_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The client reveals as soon as it has read what the outage has left in its socket.
func TestLateRevealBehindASmallBacklogOfAnOutageIsExcused(t *testing.T) {
	const backlogBytes = 400 << 10
	s := startMissScenario(t)
	s.stopSettlement(backlogBytes, time.Second)
	sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
	batch := s.trader.waitForVerdict(sealed).Batch
	s.RunFor(2 * s.Network.Parameters.RevealWindow())
	s.trader.revealEnvelope(sealed, batch)
	s.observer.waitForOutcome(sealed)
	require.EqualValues(t, 1, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"])
}

func sendBacklog(client *testClient) {
	client.session.SendError(math.MaxUint32, &kiwarav1.Error{Message: strings.Repeat("x", 64<<10)})
}

// revealOneOfTwo submits two envelopes from each client, whose trader is its index plus 1, and reveals the one at revealedIndex.
func (s *missScenario) revealOneOfTwo(revealedIndex int, clients ...*testClient) {
	envelopes := make([][2]*sealedEnvelope, len(clients))
	for index, client := range clients {
		for position := range envelopes[index] {
			envelopes[index][position] = client.submitEnvelope(client.sealBuy(protocol.TraderID(index + 1)))
		}
	}
	for index, client := range clients {
		revealed := envelopes[index][revealedIndex]
		client.revealEnvelope(revealed, client.waitForVerdict(revealed).Batch)
	}
	s.observer.waitForOutcome(envelopes[0][0])
}

func TestBacklogOfAnOutageExcusesNoSkippedEnvelope(t *testing.T) {
	for revealedIndex, expectedCount := range []int{0, 1} {
		s := startMissScenario(t)
		s.stopSettlement(1<<20, time.Second)
		s.revealOneOfTwo(revealedIndex, s.trader)
		require.EqualValues(t, expectedCount, getCounter(s.Cluster, "attested_misses"))
	}
}

func TestBacklogExcusesOnlyAfterAGapInSettlement(t *testing.T) {
	for gap, expectedCount := range map[time.Duration]int{0: 1, 500 * time.Millisecond: 0} {
		s := startMissScenario(t)
		s.Intercept = func(packet *nodetest.Packet) bool {
			if packet.From.Role == node.RoleLedger {
				packet.Delay = gap
			}
			return true
		}
		s.RunFor(time.Second)
		sendBacklog(s.trader)
		s.revealOneOfTwo(0, s.trader)
		require.EqualValues(t, expectedCount, getCounter(s.Cluster, "attested_misses"), "gap %v", gap)
	}
}

// An overloaded link of the gateway delays the end of most clients' reveals, and some clients recover later.
func TestLatenessOfMostClientsIsExcused(t *testing.T) {
	for revealedIndex, expectedCount := range []int{0, 4} {
		s := startMissScenario(t)
		s.revealOneOfTwo(revealedIndex, s.trader, connectClient(t, s.Cluster, 0, 2), connectClient(t, s.Cluster, 0, 3))
		sendBacklog(s.trader)
		s.revealOneOfTwo(0, s.trader)
		require.EqualValues(t, expectedCount, getCounter(s.Cluster, "attested_misses"))
	}
}
