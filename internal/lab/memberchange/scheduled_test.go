package memberchange

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
)

func TestScheduledAmendmentIsCancelledOvertakenAndConfirmed(t *testing.T) {
	t.Parallel()
	const distantBatch, defaultWindowBatches = 1_000_000, 3000
	c := startAmendedCluster(t)
	target := c.ConfigPath(node.Matcher(2))
	cancel := fmt.Sprintf("amendment cancel cancel.json --network %s --check-with %s --effective-batch", c.NetworkPath(), target)
	c.RequireFailure("holds no scheduled amendment", "%s 500", cancel)

	// The new key of a scheduled amendment belongs to no node and no network file yet.
	directory, changeFlags := c.initializeNode(node.Matcher(6))
	c.submitAmendment("propose", changeFlags, distantBatch)
	require.Contains(t, c.RequireSuccess("amendment list %s", target), "Scheduled amendment 1: from batch 1000000, member")
	require.Error(t, c.startNode(node.RoleMatcher, directory).Wait())
	c.RequireSuccess("amendment apply 1.json --network %s", c.NetworkPath())
	published, err := config.ReadNetwork(c.NetworkPath())
	require.NoError(t, err)
	require.Empty(t, published.LiveAmendments())

	c.RequireFailure("expected less than 1000000", "%s %d", cancel, distantBatch)
	c.submitAmendment("cancel", "", c.connected.SettledBatch()+amendmentLeadBatches)
	require.NotContains(t, c.RequireSuccess("amendment list %s", target), "Scheduled")
	c.RequireFailure("sequence is 1, expected 2", "amendment submit 1.json %s", target)

	c.submitAmendment("propose", "--set withholding_fee_per_slot=2", distantBatch)
	overtakingBatch := c.submitChange("--set withholding_fee_per_slot=3")

	// A node starts with the void amendments in its amendment_files.
	restarted := node.Ledger(0)
	require.NoError(t, c.Terminate(restarted))
	c.startNode(restarted.Role, filepath.Dir(c.ConfigPath(restarted)))

	effectiveBatch := c.Network().GetMinEffectiveBatch(c.connected.SettledBatch()) + defaultWindowBatches + amendmentLeadBatches
	c.submitAmendment("propose", "--set withholding_fee_per_slot=4", effectiveBatch)
	require.Contains(t, c.RequireSuccess("amendment submit 5.json %s --wait", target), "Confirmed by")
	require.NoError(t, c.WaitForBatch(t.Context(), overtakingBatch, restarted))
	state, err := c.Admin(restarted).GetGovernance(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, state.Parameters.WithholdingFeePerSlot)
	c.placeOrder()

	c.RequireSuccess("amendment apply 5.json 4.json 2.json --network %s", c.NetworkPath())
	c.submitAmendment("propose", "--set withholding_fee_per_slot=5", distantBatch)
	require.Contains(t, c.RequireFailure("not complete", "amendment status 6.json %s", target), "It is scheduled until")
	c.submitAmendment("propose", "--set withholding_fee_per_slot=6", distantBatch-1)
	require.Contains(t, c.RequireFailure("not complete", "amendment status 6.json %s", target), "voids this one. Scheduled amendment 4: from batch 999999")
}
