package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// threeSiteRoundTripsMS has node i of each role at site i mod 3, so the matchers are split 3, 2 and 2.
var threeSiteRoundTripsMS = [][]time.Duration{{0, 30, 55}, {30, 0, 80}, {55, 80, 0}}

const (
	noLostSite = -1
	// standbySelectionTime lets the matchers measure their round trips.
	standbySelectionTime = 4 * time.Second
)

func getSite(id node.ID) int { return id.Index % len(threeSiteRoundTripsMS) }

func getSiteDistance(from, to node.ID) time.Duration {
	return threeSiteRoundTripsMS[getSite(from)][getSite(to)] * time.Millisecond / 2
}

func newThreeSiteGenesis() *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SetMultiSiteTiming()
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	genesis.AddMember(node.RoleGateway, protocol.Member{Name: "gateway-2", Key: protocoltest.DeriveKey("gateway", 2).PublicKey()})
	genesis.Sites = map[node.ID]string{}
	for _, id := range genesis.ListNodes() {
		genesis.Sites[id] = fmt.Sprint("site-", getSite(id))
	}
	return genesis
}

// runAtThreeSites returns the settlement latencies of the measured period, in which lostSite is silent for a while.
func (s *simulation) runAtThreeSites(genesis *protocol.Genesis, lostSite int, minWarmup time.Duration) (latencies []time.Duration, maxGap time.Duration) {
	s.getDistance = getSiteDistance
	s.startScriptedNetwork(genesis)
	s.startLoad(10 * time.Millisecond)
	s.runFor(minWarmup + s.drawDuration(2*time.Second))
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
		for _, minWarmup := range []time.Duration{time.Second, standbySelectionTime} {
			result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
				latencies, maxGap := s.runAtThreeSites(newThreeSiteGenesis(), lostSite, minWarmup)
				require.Less(t, maxGap, 800*time.Millisecond)
				require.Less(t, slices.Max(latencies), 1500*time.Millisecond)
			})
			require.NoError(t, result.Err)
			require.Zero(t, result.Counters["envelopes_"+clientcore.StatusExpired.String()]+result.Counters["refused_envelopes"])
		}
	}
}

func TestStandbyLeadersFollowTheMeasuredDistances(t *testing.T) {
	t.Parallel()
	require.NoError(t, runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		requireStandbyLeaders := func(observers []int, expected ...int) {
			s.runFor(11 * time.Second)
			for _, observer := range observers {
				require.Equal(t, expected, s.machines[observer].getStatus().Details.(matcher.Details).StandbyLeaders, "matcher %d", observer)
			}
		}
		allMatchers := []int{0, 1, 2, 3, 4, 5, 6}
		s.startScriptedNetwork(newThreeSiteGenesis())
		requireStandbyLeaders(allMatchers)
		s.getDistance = getSiteDistance
		requireStandbyLeaders(allMatchers, 2, 5)
		s.conditions.shouldDrop = func(from, to node.ID, _ node.Message) bool { return (getSite(from) == 1) != (getSite(to) == 1) }
		requireStandbyLeaders([]int{0, 2, 3, 5, 6}, 1, 4)
		s.conditions.shouldDrop = nil
		requireStandbyLeaders(allMatchers, 2, 5)
	}).Err)
}

// BenchmarkSiteLatency reports in virtual time what the message delays alone cost, and what each measure against them gains.
func BenchmarkSiteLatency(b *testing.B) {
	for _, variant := range []struct {
		name     string
		lostSite int
		edit     func(*protocol.Genesis)
	}{
		{"healthy", noLostSite, func(*protocol.Genesis) {}},
		{"without_standby_leaders", noLostSite, func(g *protocol.Genesis) { g.Parameters.RulesVersion = protocol.Rules2 }},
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
					runLatencies, gap := s.runAtThreeSites(genesis, variant.lostSite, standbySelectionTime)
					latencies, maxGap = append(latencies, runLatencies...), max(maxGap, gap)
				}).Err)
			}
			reportLatencies(b, latencies, maxGap)
		})
	}
}
