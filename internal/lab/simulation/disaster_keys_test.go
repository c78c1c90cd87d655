package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Every matcher has synced the finalization of a batch, and none has its envelope keys.
func TestLostLedgerIsRecoveredWhileABatchAwaitsItsKeys(t *testing.T) {
	t.Parallel()
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RevealMode, genesis.Parameters.SnapshotIntervalBatches = protocol.RevealEscrow, 30
		s.createNetwork(genesis)
		s.startNetwork()
		s.startLoad(50 * time.Millisecond)
		s.runFor(2 * time.Second)
		s.conditions.shouldDrop = func(from, to node.ID, message node.Message) bool {
			isOrdering := message.Kind == peers.KindConsensus || message.Kind == peers.KindReport
			return from.Role == node.RoleMatcher && to.Role == node.RoleMatcher && !isOrdering
		}
		s.runFor(time.Second)
		s.cutPowerOfEveryNode()
		s.recoverFromLoss(disaster.LostLedger)
	})
	require.NoError(t, result.Err)
}
