package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
// which the clients must not hold for the restarted gateways. Bug 780 makes about a third of the seeds fail, and any change
// of the schedules selects others, so one seed shows nothing.
func TestClientsReleaseNoBacklogOfAnOutageAfterARestart(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	flowErrors := make([]error, seedCount)
	t.Run("seeds", func(t *testing.T) {
		for index := range flowErrors {
			seed := *firstSeed + uint64(index)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				runOverloadScript(t, seed, func(s *simulation) {
					s.offerLoad(2, 7)
					s.restartEverythingUnderLoad(2)
					s.offerLoad(0.4, 10)
					flowErrors[index] = s.checkNormalFlow()
				})
			})
		}
	})
	failures := slices.DeleteFunc(flowErrors, func(err error) bool { return err == nil })
	require.LessOrEqual(t, len(failures), seedCount/2, failures)
	knownissue.ExpectFailure(t, 780, func(t testing.TB) { require.Empty(t, failures) })
}

// The nodes are killed before any limit, so the clients have signed or hold 19 batches of work, whatever the seed.
func TestFlowIsNormalTenBatchesAfterARestartAtTheOnsetOfAFlood(t *testing.T) {
	runOverloadScript(t, *firstSeed, func(s *simulation) {
		s.restartEverythingUnderLoad(3)
		s.offerLoad(0.4, 10)
		knownissue.ExpectFailure(t, 780, s.requireNormalFlow)
	})
}
