package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestLastLocalCopyIsNotWipedWhileTheArchiveLacksPrunedBatches(t *testing.T) {
	n, wipe := testNetwork{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), batch: 1000}, Action{Node: node.Ledger(2), Wipe: true}
	// The statuses report no loss.
	prune := func(details *ledger.Details) {
		details.Holdings[0].PrunedBatch, details.Archive = 512, &archiving.Status{ArchivedBatch: 768}
	}
	listStatuses := func(target ...admin.Status) []admin.Status {
		return append(n.listStatuses([]int{0, 1}, prune), target...)
	}
	require.ErrorContains(t, wipe.Check(n.Network, listStatuses(n.newStatus(wipe.Node))), "pass each store as --archive")

	store := &memorystore.Store{}
	wipe.Stores = []objectstore.Store{store, &memorystore.Store{}}
	const expectedError = "no store returns an intact copy of the batches 1 to"
	require.ErrorContains(t, wipe.Check(n.Network, listStatuses(n.newStatus(wipe.Node))), expectedError)
	require.ErrorContains(t, wipe.Check(n.Network, listStatuses()), expectedError, "the target is silent")
	require.NoError(t, store.Put("results/0000/000000000001.segment", []byte("corrupt")))
	require.ErrorContains(t, wipe.Check(n.Network, listStatuses(n.newStatus(wipe.Node))), expectedError)

	require.NoError(t, wipe.Check(n.Network, listStatuses(n.newStatus(wipe.Node, prune))), "the target has pruned them too")
	require.NoError(t, wipe.Check(n.Network, n.listStatuses([]int{0, 1})), "the siblings have local copies")
}
