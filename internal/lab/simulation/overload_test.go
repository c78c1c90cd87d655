package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	// loadInterval is the default batch interval. Each matcher verifies 66 envelopes in it, and sustains nine tenths of that.
	loadInterval               = 200 * time.Millisecond
	overloadSignatureDuration  = 3 * time.Millisecond
	sustainedEnvelopes         = 60
	overloadEnvelopeOperations = 128
	// smallTrader sends one operation per loadInterval, and the traders after it the load.
	smallTrader = 1
)

func runOverloadScript(t *testing.T, seed uint64, script func(*simulation)) {
	runOverloadScriptWith(t, seed, func(*protocol.Parameters) {}, script)
}

func runOverloadScriptWith(t *testing.T, seed uint64, configure func(*protocol.Parameters), script func(*simulation)) {
	t.Parallel()
	result := runScenario(seed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RevealMode, s.maxEnvelopeOperations = protocol.RevealEscrow, overloadEnvelopeOperations
		configure(&genesis.Parameters)
		s.startScriptedNetwork(genesis)
		for _, m := range s.machines {
			m.signatureDuration = overloadSignatureDuration
		}
		s.offerLoad(0.4, 5)
		script(s)
		s.finishRun()
	})
	require.NoError(t, result.Err)
}

// offerLoad offers loadFactor times the sustained rate for batchCount times loadInterval, and returns the envelopes that ended meanwhile.
func (s *simulation) offerLoad(loadFactor float64, batchCount int) []history.Envelope {
	operations, firstIndex := slices.Repeat([]protocol.Operation{cancelOperation}, overloadEnvelopeOperations), len(s.history.Envelopes)
	operations[0] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: 2, Side: protocol.SideBuy, TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1}}
	envelopeCount, heavyCount := int(loadFactor*sustainedEnvelopes), len(s.clients)*tradersPerClient-smallTrader-1
	for range batchCount {
		s.clients[0].submit(smallTrader, operations[0])
		for index := range envelopeCount {
			trader := protocol.TraderID(smallTrader + 1 + index%heavyCount)
			s.clients[trader/tradersPerClient].submit(trader, operations...)
			s.runFor(loadInterval / time.Duration(envelopeCount))
		}
	}
	return s.history.Envelopes[firstIndex:]
}

func (s *simulation) listGatewayDetails() (details []gateway.Details) {
	for index := range s.network.Gateways {
		details = append(details, s.getMachine(node.Gateway(index)).getStatus().Details.(gateway.Details))
	}
	return details
}

func (s *simulation) requireNormalFlow(t testing.TB) { require.NoError(t, s.checkNormalFlow()) }

func (s *simulation) checkNormalFlow() error {
	const maxDelay = 300 * time.Millisecond
	for index, details := range s.listGatewayDetails() {
		if details.Congested {
			return fmt.Errorf("gateway %d is congested", index)
		}
	}
	startedAt, checkedCount := s.now, 0
	for _, envelope := range s.offerLoad(0.4, 5) {
		if envelope.SealedAt < startedAt && envelope.Disposition != history.DispositionRefused {
			continue
		}
		delay := envelope.FinishedAt - envelope.SealedAt
		if envelope.Status != protocol.OutcomeApplied || delay >= maxDelay {
			return fmt.Errorf("an envelope has the status %v after %s, expected it to be applied within %s", envelope.Status, delay, maxDelay)
		}
		checkedCount++
	}
	if checkedCount <= sustainedEnvelopes {
		return fmt.Errorf("%d envelopes have ended, expected more than %d", checkedCount, sustainedEnvelopes)
	}
	return nil
}

func TestOverloadSettlesMostOfTheSustainedRateAndSparesTheSmallTrader(t *testing.T) {
	const batchCount = 25
	for _, loadFactor := range []float64{2, 4} {
		t.Run(fmt.Sprint(loadFactor), func(t *testing.T) {
			runOverloadScript(t, *firstSeed, func(s *simulation) {
				settledCount, refusedCount, maxDelay, steadyAt := 0, 0, time.Duration(0), s.now+3*time.Second
				for _, envelope := range s.offerLoad(loadFactor, batchCount) {
					if envelope.Status != protocol.OutcomeApplied {
						require.NotEqualValues(t, smallTrader, envelope.Trader)
						refusedCount++
						continue
					}
					settledCount += len(envelope.Results)
					if envelope.SealedAt > steadyAt {
						maxDelay = max(maxDelay, envelope.FinishedAt-envelope.SealedAt)
					}
				}
				t.Log(settledCount/batchCount, "operations per batch; longest delay", maxDelay)
				require.Positive(t, refusedCount)
				require.Greater(t, settledCount, batchCount*sustainedEnvelopes*overloadEnvelopeOperations*9/10)
				require.Positive(t, maxDelay, "no envelope of the last two seconds has settled")
				require.Less(t, maxDelay, 700*time.Millisecond)
				s.offerLoad(0.4, 10)
				s.requireNormalFlow(t)
			})
		})
	}
}

func TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload(t *testing.T) {
	const recoverySeedCount = 6
	forEachMachine := func(inject func(*machine)) func(*simulation) {
		return func(s *simulation) {
			for _, m := range s.machines {
				inject(m)
			}
		}
	}
	for name, injectFault := range map[string]func(*simulation){
		"stalled shard":     (*simulation).pauseShard,
		"everything paused": forEachMachine((*machine).pause),
		"everything killed": forEachMachine((*machine).kill),
		"slow links":        forEachMachine(func(m *machine) { m.sendDelay = 150 * time.Millisecond }),
		"slow machines":     forEachMachine(func(m *machine) { m.maxWorkDuration = 100 * time.Millisecond }),
		"paused gateway":    func(s *simulation) { s.getMachine(node.Gateway(0)).pause() },
	} {
		for seed := *firstSeed; seed < *firstSeed+recoverySeedCount; seed++ {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				runOverloadScript(t, seed, func(s *simulation) {
					s.offerLoad(2, 12)
					injectFault(s)
					s.offerLoad(2, 5)
					s.offerLoad(0.4, 10)
					s.heal()
					s.offerLoad(0.4, 10)
					s.requireNormalFlow(t)
				})
			})
		}
	}
}

// measureReportedRate offers a light load, and returns the mean rate of the Loads that the gateways are then sent.
func (s *simulation) measureReportedRate() float64 {
	const loadFactor, batchCount = 0.2, 15
	rateSum, loadCount := 0.0, 0
	s.offerLoad(loadFactor, batchCount)
	s.conditions.shouldDrop = func(_, to node.ID, message node.Message) bool {
		if message.Kind == node.KindLoad && to.Role == node.RoleGateway {
			load, err := flow.DecodeLoad(message.Payload)
			s.requireNoError(err)
			rateSum += load.Rate
			loadCount++
		}
		return false
	}
	s.offerLoad(loadFactor, batchCount)
	s.conditions.shouldDrop = nil
	return rateSum / float64(loadCount)
}

// Bug 502.
func TestMatchersReportTheCapacityOfASlowLedgerButNotOfOneSlowReplica(t *testing.T) {
	const slowWorkDuration = 300 * time.Millisecond
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		normalRate := s.measureReportedRate()
		s.getMachine(node.Ledger(0)).maxWorkDuration = slowWorkDuration
		require.Greater(t, s.measureReportedRate(), 0.8*normalRate)
		for _, m := range s.machines {
			if m.id.Role == node.RoleLedger {
				m.maxWorkDuration = slowWorkDuration
			}
		}
		require.Less(t, s.measureReportedRate(), 0.5*normalRate)
		s.heal()
		require.Greater(t, s.measureReportedRate(), 0.8*normalRate)
	})
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	stallMatchers := func(loadFactor float64, batchCount int) func(*simulation) {
		return func(s *simulation) {
			s.offerLoad(loadFactor, 10)
			for index := range s.network.Matchers {
				s.getMachine(node.Matcher(index)).pause()
			}
			s.offerLoad(loadFactor, batchCount)
			s.heal()
			s.offerLoad(loadFactor, 25)
		}
	}
	for name, offerLoad := range map[string]func(*simulation){
		"stall of 600 ms":     stallMatchers(0.8, 3),
		"stall of one second": stallMatchers(0.4, 5),
		"stalled shard": func(s *simulation) {
			s.offerLoad(0.8, 10)
			s.pauseShard()
			s.offerLoad(0.8, 5)
			s.heal()
			s.offerLoad(0.8, 15)
		},
		"step from idle": func(s *simulation) {
			s.runFor(3 * time.Second)
			s.offerLoad(1, 25)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOverloadScript(t, *firstSeed, func(s *simulation) {
				offerLoad(s)
				s.offerLoad(0.4, 10)
				s.requireNormalFlow(t)
				for _, envelope := range s.history.Envelopes {
					require.Equal(t, protocol.OutcomeApplied, envelope.Status, "trader %d at %s: %s", envelope.Trader, envelope.FinishedAt, envelope.RefusalCode)
				}
			})
		})
	}
}
