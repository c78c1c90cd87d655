package simulation

import (
	"fmt"
	"testing"
)

func (s *simulation) restartEverythingUnderLoad(loadFactor float64) {
	for _, m := range s.machines {
		m.kill()
	}
	s.offerLoad(loadFactor, 5)
	s.offerLoad(0.4, 10)
	s.heal()
}

// The operations of the outage are about 14 batches of work, which the clients must not hold for the restarted gateways.
func TestClientsReleaseNoBacklogOfAnOutageAfterARestart(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runOverloadScript(t, seed, func(s *simulation) {
				s.offerLoad(2, 7)
				s.restartEverythingUnderLoad(2)
				s.offerLoad(0.4, 10)
				s.requireNormalFlow(t)
			})
		})
	}
}

// The nodes are killed before any limit, so only the clients' own rules bound what they sign and hold.
func TestFlowIsNormalTenBatchesAfterARestartAtTheOnsetOfAFlood(t *testing.T) {
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		s.restartEverythingUnderLoad(3)
		s.offerLoad(0.4, 10)
		s.requireNormalFlow(t)
	})
}
