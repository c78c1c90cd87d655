package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 6, "number of seeds of TestOverloadSeeds")

// overloadScenario disturbs the exchange for a while, and ends every fault.
type overloadScenario struct {
	name    string
	disturb func(*simulation)
	// isSteady requires that most of the sustained rate settles, without a long gap. sparesSmallTrader requires that none of its orders fails.
	isSteady, sparesSmallTrader bool
}

var overloadScenarios = []overloadScenario{
	{"twice the capacity", func(s *simulation) { s.offerLoad(2, 25) }, true, true},
	{"ten times the capacity", func(s *simulation) { s.offerLoad(10, 25) }, true, true},
	{"spike", func(s *simulation) { s.offerLoad(5, 4) }, false, true},
	{"outage", func(s *simulation) {
		for index := range s.network.Matchers {
			s.getMachine(node.Matcher(index)).pause()
		}
		s.offerLoad(0.8, 15)
		for index := range s.network.Matchers {
			s.getMachine(node.Matcher(index)).process.resume()
		}
	}, false, false},
	{"capacity drop", func(s *simulation) {
		s.setSignatureDuration(3 * overloadSignatureDuration)
		s.offerLoad(0.8, 25)
		s.setSignatureDuration(overloadSignatureDuration)
		s.offerLoad(0.4, 5) // The rate must also grow again.
	}, false, true},
}

func (s *simulation) setSignatureDuration(duration time.Duration) {
	for _, m := range s.machines {
		m.signatureDuration = duration
	}
}

// 60 consecutive seeds run every scenario with each preset, reveal mode and behavior of two matchers.
func TestOverloadSeeds(t *testing.T) {
	t.Parallel()
	presets, behaviors := []protocol.Preset{protocol.PresetSingleSite, protocol.PresetLowLatency}, []string{"", byzantine.Equivocate, byzantine.Withhold}
	for seed := *firstSeed; seed < *firstSeed+*overloadSeedCount; seed++ {
		scenario, preset, mode, behavior := overloadScenarios[seed%5], presets[seed%2], bothModes[seed/2%2], behaviors[seed%3]
		configure := func(parameters *protocol.Parameters) {
			timing, err := preset.BuildParameters()
			require.NoError(t, err)
			parameters.BatchIntervalMS, parameters.MaxUnsettledBatches = timing.BatchIntervalMS, timing.MaxUnsettledBatches
			parameters.MaxExpiryBatches, parameters.RevealMode = timing.MaxExpiryBatches, mode
		}
		t.Run(fmt.Sprintf("%d %s %s %s %s", seed, scenario.name, preset, mode, behavior), func(t *testing.T) {
			runOverloadScriptWith(t, seed, configure, func(s *simulation) {
				for _, m := range s.listFaultyMatchers() {
					m.setBehavior(behavior)
				}
				s.runOverloadScenario(t, scenario)
			})
		})
	}
}

func (s *simulation) runOverloadScenario(t *testing.T, scenario overloadScenario) {
	const recoveryIntervals = 15
	startedAt, firstIndex, settledCount := s.now, len(s.history.Envelopes), 0
	scenario.disturb(s)
	for _, envelope := range s.history.Envelopes[firstIndex:] {
		settledCount += len(envelope.Results)
	}
	if scenario.isSteady {
		require.Greater(t, settledCount, int((s.now-startedAt)/loadInterval)*sustainedEnvelopes*overloadEnvelopeOperations*9/10)
		maxGap := s.network.Parameters.BatchInterval() + 500*time.Millisecond
		if s.listFaultyMatchers()[0].behavior != "" {
			maxGap += s.network.Parameters.ViewTimeout()
		}
		require.Less(t, s.monitor.maxSettlementGap, maxGap)
	}
	s.offerLoad(0.4, recoveryIntervals)
	for _, envelope := range s.history.Envelopes[firstIndex:] {
		require.False(t, scenario.sparesSmallTrader && envelope.Trader == smallTrader && envelope.Status != protocol.OutcomeApplied, "%+v", envelope)
	}
	for _, details := range s.listGatewayDetails() {
		require.False(t, details.Congested)
	}
	for _, envelope := range s.offerLoad(0.4, 5) {
		require.Equal(t, protocol.OutcomeApplied, envelope.Status)
	}
}
