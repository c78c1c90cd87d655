package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestConfigurationIsReadyOnlyIfItLosesNoToleranceAndNoHistory(t *testing.T) {
	for name, test := range map[string]struct {
		ready, complete []int
		// unready is nil if the configuration can take over.
		unready []node.ID
	}{
		"every replica":                {[]int{0, 1, 2, 3, 4, 5}, []int{0, 3}, nil},
		"fewer ready than the voters":  {[]int{0, 1, 2, 3, 4}, []int{3, 4}, []node.ID{node.Ledger(5)}},
		"as many ready as the voters":  {[]int{0, 1, 3, 4}, []int{3, 4}, nil},
		"no ready majority":            {[]int{0, 3}, []int{3}, []node.ID{node.Ledger(4), node.Ledger(5)}},
		"only a voter has the history": {[]int{0, 1, 2, 3, 4, 5}, []int{0}, []node.ID{node.Ledger(3), node.Ledger(4), node.Ledger(5)}},
	} {
		f := startFeed(t, []int{3, 4, 5})
		for ledger := range 6 {
			progress := ledgerrpc.Progress{Shards: f.shards}
			if slices.Contains(test.ready, ledger) {
				progress.ReadyShards = f.shards
			}
			if slices.Contains(test.complete, ledger) {
				progress.CompleteShards = f.shards
			}
			f.HandleMessage(node.Ledger(ledger), progress.Message())
		}
		require.Equal(t, test.unready == nil, f.FindReadyConfiguration(moveBatch, protocol.Voters{}) == 1, name)
		require.Equal(t, test.unready, f.ListUnreadyReplicas(moveBatch, protocol.Voters{}), name)
		require.Zero(t, f.FindReadyConfiguration(moveBatch-1, protocol.Voters{}), "%s: the configuration is pending", name)
		f.HandleDisconnection(node.Ledger(3))
		require.Zero(t, f.FindReadyConfiguration(moveBatch, protocol.Voters{}), "%s: readiness ends with the link", name)
	}
}

func TestNextVotersStayReadyWhileTheyCouldSettle(t *testing.T) {
	f, transition := startFeed(t, []int{3, 4, 5}), protocol.Voters{Next: 1}
	for ledger := range 6 {
		f.HandleMessage(node.Ledger(ledger), ledgerrpc.Progress{Shards: f.shards, ReadyShards: f.shards, CompleteShards: f.shards}.Message())
	}
	f.HandleDisconnection(node.Ledger(3))
	require.EqualValues(t, 1, f.FindReadyConfiguration(moveBatch, transition))
	f.HandleDisconnection(node.Ledger(4))
	require.Zero(t, f.FindReadyConfiguration(moveBatch, transition))
}
