package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

func TestEnvelopeExpiresWhileOneOfTwoGatewaysIsDead(t *testing.T) {
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		s.getMachine(node.Gateway(1)).kill()
		require.Equal(t, clientcore.StatusApplied, s.waitForStatus(s.submitOperation(1, cancelOperation)))
		s.conditions.shouldDrop = func(from, _ node.ID, message node.Message) bool {
			return from.Role == node.RoleGateway && message.Kind == node.KindChunk
		}
		envelope := s.submitOperation(1, cancelOperation)
		s.waitUntil("the expiry batch has settled", recoveryTimeout, func() bool { return s.monitor.watermark >= envelope.ExpiryBatch })
		s.runFor(5 * time.Second)
		require.Equal(t, clientcore.StatusExpired, envelope.Status)
	})
}
