package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// listReadyMatcherStatuses returns the statuses of the first count matchers.
func (n testNetwork) listReadyMatcherStatuses(count int) (statuses []admin.Status) {
	for index := range count {
		statuses = append(statuses, admin.Status{Node: node.Matcher(index), Network: n.ID, Ready: true, Batch: n.batch})
	}
	return statuses
}

// A matcher that every other node reports as disconnected does not count for the quorum, whatever its own status says.
func TestIsolatedMatcherThatClaimsToBeReadyIsNotUsable(t *testing.T) {
	n := testNetwork{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), batch: 100}
	stop := Action{Node: node.Matcher(0)}
	statuses := append(n.listReadyMatcherStatuses(n.Quorum()+1), n.listStatuses([]int{0, 1, 2})...)
	require.NoError(t, stop.Check(n.Network, statuses))

	isolated := node.Matcher(1)
	for index := range statuses {
		if statuses[index].Node != isolated {
			statuses[index].DisconnectedPeers = map[node.ID]string{isolated: "connection refused"}
		}
	}
	err := stop.Check(n.Network, statuses)
	knownissue.ExpectFailure(t, 3021, func(t testing.TB) { require.Error(t, err) })
}

// A replica without a status is not known to be a witness, so the matcher might not sign after its restart.
func TestMatcherIsNotStoppedWithoutTheStatusesOfAReadQuorum(t *testing.T) {
	n := testNetwork{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), batch: 100}
	checkStop := func(ledgers ...int) error {
		statuses := append(n.listReadyMatcherStatuses(protocoltest.MatcherCount), n.listStatuses(ledgers)...)
		return Action{Node: node.Matcher(0)}.Check(n.Network, statuses)
	}
	require.NoError(t, checkStop(0, 1))
	err := checkStop(0)
	knownissue.ExpectFailure(t, 3021, func(t testing.TB) { require.Error(t, err) })
}
