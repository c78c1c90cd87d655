package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestRules6HistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		genesis := newLimitedGenesis(seed)
		genesis.Parameters.RulesVersion, genesis.Parameters.MaxOpenOrdersPerTrader = protocol.Rules5, 20
		r := newRecorder(t, genesis, seed)
		protocoltest.Amend(r.network, 10+seed, protocol.SetParameters("rules_version", "6"))
		r.drawsRules5, r.drawsCalls = true, true
		r.drawsRules2, r.drawsAdministration, r.drawsAccountControls = seed%2 == 1, seed%4 == 1, seed%8 >= 6
		for range 140 {
			r.recordBatch(r.drawEnvelopes())
		}
		require.Empty(t, r.check().Violations, "seed %d", seed)
	}
}
