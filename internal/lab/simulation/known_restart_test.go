package simulation

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// The nodes are killed before a limit becomes an overload, so the clients hold the operations of the outage.
// That is about 14 batches of work, which the open share of the restarted gateways releases at once, whatever the seed.
func TestFlowIsNormalTenBatchesAfterARestartWhileClientsHoldOperations(t *testing.T) {
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		s.offerLoad(2, 7)
		for _, m := range s.machines {
			m.kill()
		}
		s.offerLoad(2, 5)
		s.offerLoad(0.4, 10)
		s.heal()
		s.offerLoad(0.4, 10)
		knownissue.ExpectFailure(t, 780, s.requireNormalFlow)
	})
}
