package recover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

// A plan refuses to void archived batches if its source has used a store that the request omits. A memory store stands for a bucket.
func TestPlanRefusesAnOmittedStoreOfALedgerNode(t *testing.T) {
	t.Parallel()
	const archivedBatch = 40
	c := startCluster(t)
	c.runUntilBatch(5)
	c.StopNode(node.Ledger(2))
	c.stores[0].SetFault(memorystore.Unreachable)
	c.runUntilBatch(70)
	c.stores[0].SetFault(memorystore.NoFault)
	require.GreaterOrEqual(t, buildSignedPlan(t, c.newRequest(LostEverything, node.Ledger(2))).Plan.LastBatch, uint64(archivedBatch))

	for name, storeCount := range map[string]int{"only the outdated store": 1, "no store": 0} {
		t.Run(name, func(t *testing.T) {
			request := c.newRequest(LostEverything, node.Ledger(2))
			request.Stores = request.Stores[:storeCount]
			err := tryBuildPlan(t, &request)
			knownissue.ExpectFailure(t, 1502, func(t testing.TB) { require.Error(t, err) })
		})
	}
}
