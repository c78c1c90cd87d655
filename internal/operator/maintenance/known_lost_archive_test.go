package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestLastLocalCopyIsNotWipedWhileTheArchiveLacksPrunedBatches(t *testing.T) {
	n, wipe := testNetwork{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), batch: 1000}, Action{Node: node.Ledger(2), Wipe: true}
	listStatuses := func(archive archiving.Status) []admin.Status {
		prune := func(details *ledger.Details) { details.Holdings[0].PrunedBatch, details.Archive = 512, &archive }
		return append(n.listStatuses([]int{0, 1}, prune), n.newStatus(wipe.Node))
	}
	require.NoError(t, wipe.Check(n.Network, listStatuses(archiving.Status{ArchivedBatch: 768})))
	knownissue.ExpectFailure(t, 3540, func(t testing.TB) {
		require.Error(t, wipe.Check(n.Network, listStatuses(archiving.Status{Error: "no store has results/0000/000000000001.segment"})))
	})
}
