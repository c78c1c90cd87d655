package recover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Every recovery voids the scheduled amendments, as docs/operations.md states.
func TestRecoveryOfALostLedgerVoidsAScheduledAmendment(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(5)
	for _, id := range c.Network.ListNodes() {
		if id.Role != node.RoleGateway {
			c.StopNode(id)
		}
	}
	id := node.Matcher(0)
	var relay *governance.Relay
	startRelay := func() {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core {
			config := governance.Config{Network: c.Network, ID: id, Key: protocoltest.DeriveKey("matcher", id.Index), FS: c.Directories[id]}
			relay = governance.NewRelay(environment, config, c.newCore(environment, id))
			return relay
		})
		c.RunFor(time.Second)
	}
	startRelay()
	require.NoError(t, relay.Submit(*protocoltest.SignLiveAmendment(c.Network, 100_000, protocol.SetParameters("withholding_fee_per_slot", "7"))))
	c.RunFor(time.Second)
	startRelay()
	require.Len(t, relay.ListScheduled(), 1, "the amendment survives a restart")
	c.StopNode(id)

	plan := buildSignedPlan(t, c.newRequest(LostLedger, listMatchers(0, protocoltest.MatcherCount)...))
	require.NoError(t, c.installPlan(plan, id, c.Directories[id]))
	startRelay()
	scheduledCount := len(relay.ListScheduled())
	knownissue.ExpectFailure(t, 3016, func(t testing.TB) { require.Zero(t, scheduledCount, "scheduled amendments") })
}
