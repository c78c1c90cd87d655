package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/node"
)

// The bound holds for the watermark. A batch that has settled but has not reached the gateway adds to what clients count.
func TestBacklogBoundCountsFromTheWatermark(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		s.waitForNextSettlement()
		s.runFor(50 * time.Millisecond)
		lastBatch, limit := s.monitor.watermark+1, s.network.Parameters.MaxUnsettledBatches
		s.conditions.shouldDrop = func(from, to node.ID, _ node.Message) bool {
			return from.Role == node.RoleLedger && to.Role == node.RoleGateway || to.Role == node.RoleLedger && s.monitor.watermark == lastBatch
		}
		s.runFor(4 * time.Second)
		require.Equal(t, lastBatch, s.monitor.watermark)
		require.Equal(t, lastBatch+limit, s.monitor.chain.finalizedCut)
		status := s.getMachine(node.Gateway(0)).getStatus()
		require.Equal(t, limit+1, status.Details.(gateway.Details).CutBatch-status.Batch)
	})
}
