package simulation

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

func (s *simulation) restartEverythingUnderLoad(loadFactor float64) {
	for _, m := range s.machines {
		m.kill()
	}
	s.offerLoad(loadFactor, 5)
	s.offerLoad(0.4, 10)
	s.heal()
}

// The nodes are killed before a limit becomes an overload. The operations of the outage are about 14 batches of work,
// which the clients must not hold for the restarted gateways. Bug 780 still makes about a third of the other seeds fail.
func TestClientsReleaseNoBacklogOfAnOutageAfterARestart(t *testing.T) {
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		s.offerLoad(2, 7)
		s.restartEverythingUnderLoad(2)
		s.offerLoad(0.4, 10)
		s.requireNormalFlow(t)
	})
}

// The nodes are killed before any limit, so the clients have signed or hold 19 batches of work, whatever the seed.
func TestFlowIsNormalTenBatchesAfterARestartAtTheOnsetOfAFlood(t *testing.T) {
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		s.restartEverythingUnderLoad(3)
		s.offerLoad(0.4, 10)
		knownissue.ExpectFailure(t, 780, s.requireNormalFlow)
	})
}
