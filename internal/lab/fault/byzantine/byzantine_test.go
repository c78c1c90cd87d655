package byzantine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var expectedCounters = map[string][]string{
	Equivocate:  {"conflicting_proposals", "conflicting_votes", "conflicting_reports", "conflicting_cut_signatures", "early_reports"},
	WrongResult: {"wrong_result_signatures", "wrong_entries", "wrong_verdicts"},
	Withhold:    {"withheld_messages"},
	Censor:      {"censored_reports", "censored_proposals", "censored_messages"},
	SlowLeader:  {"late_proposals"},
}

func TestTwoLyingMatchersNeitherStopNorCensorOrders(t *testing.T) {
	for _, behavior := range ListBehaviors(protocol.RevealTrader) {
		for _, liars := range [][]int{{0, 1}, {2, 5}} {
			t.Run(fmt.Sprint(behavior, liars), func(t *testing.T) {
				t.Parallel()
				cluster, matchers := runWithLiars(t, behavior, liars)
				requireEveryOrderApplied(t, cluster)
				for _, liar := range liars {
					for _, name := range expectedCounters[behavior] {
						require.Positive(t, cluster.GetEnvironment(node.Matcher(liar)).Counters["fault_"+name], name)
					}
				}
				var expectedAccused []int
				if behavior == Equivocate || behavior == WrongResult {
					expectedAccused = liars
				}
				require.Equal(t, expectedAccused, listAccusedMatchers(matchers[6]))
			})
		}
	}
}

// runWithLiars settles 40 batches with no gap above one second.
func runWithLiars(t *testing.T, behavior string, liars []int) (cluster *matchertest.Cluster, matchers []*Matcher) {
	cluster = matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		matchers = append(matchers, New(environment, config))
		return matchers[config.Index]
	})
	cluster.RunFor(time.Second)
	for _, liar := range liars {
		require.NoError(t, matchers[liar].SetBehavior(behavior))
	}
	for batch := range uint64(40) {
		require.True(t, cluster.RunUntil(time.Second, func() bool { return cluster.Ledgers[0].Status().Batch > batch }), "gap after batch %d", batch)
		require.LessOrEqual(t, len(cluster.Gateways[0].Unacknowledged), 2)
	}
	return cluster, matchers
}

func requireEveryOrderApplied(t *testing.T, cluster *matchertest.Cluster) {
	outcomeCount := 0
	for bundle, err := range history.ScanEntries(cluster.Directories[node.Ledger(0)]) {
		require.NoError(t, err)
		for _, slice := range bundle.Slices {
			require.NoError(t, protocol.VisitRecords(slice.Data, func(_ *protocol.Section, record *protocol.Record) {
				if record.Kind == protocol.RecordOutcome {
					require.Equal(t, protocol.OutcomeApplied, record.Outcome.Status, "batch %d", bundle.Batch())
					outcomeCount++
				}
			}))
		}
	}
	require.GreaterOrEqual(t, outcomeCount, 39*len(cluster.Gateways))
}

func listAccusedMatchers(observer *Matcher) (accused []int) {
	for _, evidence := range observer.Status().Details.(matcher.Details).Evidence {
		accused = append(accused, *evidence.Matcher)
	}
	slices.Sort(accused)
	return slices.Compact(accused)
}

func TestSetBehaviorRefusesUnknownNamesAndProductionNetworks(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.TestNetwork = false
	core := &Matcher{network: protocoltest.NewNetwork(genesis)}
	require.ErrorContains(t, core.SetBehavior("reorder"), `behavior is "reorder", expected one of`)
	require.ErrorContains(t, core.SetBehavior(Censor), "test_network")
	require.NoError(t, core.SetBehavior(Honest))
}
