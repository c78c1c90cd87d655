package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// threeSiteRoundTripsMS has node i of each role at site i mod 3, so the matchers are split 3, 2 and 2.
var threeSiteRoundTripsMS = [][]time.Duration{{0, 30, 55}, {30, 0, 80}, {55, 80, 0}}

const (
	farthestMatchers protocol.MatcherSet = 1<<2 | 1<<5
	noLostSite                           = -1
)

func getSite(id node.ID) int { return id.Index % len(threeSiteRoundTripsMS) }

func newThreeSiteGenesis() *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SetMultiSiteTiming()
	genesis.Parameters.RevealMode, genesis.Parameters.StandbyLeaders = protocol.RevealEscrow, farthestMatchers
	genesis.AddMember(node.RoleGateway, protocol.Member{Name: "gateway-2", Key: protocoltest.DeriveKey("gateway", 2).PublicKey()})
	genesis.Sites = map[node.ID]string{}
	for _, id := range genesis.ListNodes() {
		genesis.Sites[id] = fmt.Sprint("site-", getSite(id))
	}
	return genesis
}

// runAtThreeSites returns the settlement latencies of the measured period, in which lostSite is silent for a while.
func (s *simulation) runAtThreeSites(genesis *protocol.Genesis, lostSite int) (latencies []time.Duration, maxGap time.Duration) {
	s.getDistance = func(from, to node.ID) time.Duration {
		return threeSiteRoundTripsMS[getSite(from)][getSite(to)] * time.Millisecond / 2
	}
	s.startScriptedNetwork(genesis)
	s.startLoad(10 * time.Millisecond)
	s.runFor(time.Second + s.drawDuration(2*time.Second))
	measuredFrom := s.now
	s.monitor.maxSettlementGap = 0
	s.conditions.shouldDrop = func(from, to node.ID, _ node.Message) bool {
		return from.Role != node.RoleGateway && getSite(from) == lostSite || to.Role != node.RoleGateway && getSite(to) == lostSite
	}
	s.runFor(5 * time.Second)
	s.conditions.shouldDrop = nil
	s.runFor(3 * time.Second)
	maxGap = s.monitor.maxSettlementGap
	s.finishRun()
	for _, envelope := range s.history.Envelopes {
		if envelope.SealedAt >= measuredFrom {
			latencies = append(latencies, envelope.FinishedAt-envelope.SealedAt)
		}
	}
	return latencies, maxGap
}

func TestSettlementContinuesThroughTheLossAndReturnOfASite(t *testing.T) {
	t.Parallel()
	for lostSite := 1; lostSite <= 2; lostSite++ {
		result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
			latencies, maxGap := s.runAtThreeSites(newThreeSiteGenesis(), lostSite)
			require.Less(t, maxGap, 800*time.Millisecond)
			require.Less(t, slices.Max(latencies), 1500*time.Millisecond)
		})
		require.NoError(t, result.Err)
		require.Zero(t, result.Counters["envelopes_"+clientcore.StatusExpired.String()]+result.Counters["refused_envelopes"])
	}
}

// BenchmarkSiteLatency reports in virtual time what the message delays alone cost, and what each measure against them gains.
func BenchmarkSiteLatency(b *testing.B) {
	for _, variant := range []struct {
		name     string
		lostSite int
		edit     func(*protocol.Genesis)
	}{
		{"healthy", noLostSite, func(*protocol.Genesis) {}},
		{"without_standby_leaders", noLostSite, func(g *protocol.Genesis) { g.Parameters.StandbyLeaders = 0 }},
		{"site_1_lost", 1, func(*protocol.Genesis) {}},
		{"site_1_lost_timeout_400", 1, func(g *protocol.Genesis) { g.Parameters.ViewTimeoutMS = 400 }},
		{"site_2_lost", 2, func(*protocol.Genesis) {}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			var latencies []time.Duration
			var maxGap time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				require.NoError(b, runScenario(seed, getTraceWriter(), func(s *simulation) {
					genesis := newThreeSiteGenesis()
					variant.edit(genesis)
					runLatencies, gap := s.runAtThreeSites(genesis, variant.lostSite)
					latencies, maxGap = append(latencies, runLatencies...), max(maxGap, gap)
				}).Err)
			}
			reportLatencies(b, latencies, maxGap)
		})
	}
}
