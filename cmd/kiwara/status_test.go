package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestStateOfAReadyNodeNamesItsFailingStore(t *testing.T) {
	failing := archiving.NewStatus(0, errors.New("connection refused"))
	for _, details := range []any{ledger.Details{Archive: failing}, matcher.Details{Archive: failing}} {
		encoded, err := json.Marshal(details)
		require.NoError(t, err)
		require.Equal(t, "ready; archiving fails: connection refused", describeState(&admin.Status{Ready: true, Details: encoded}))
	}
}

func TestStateOfAMatcherNamesTheNodesThatItsEvidenceAccuses(t *testing.T) {
	details := `{"evidence": [{"node": "gateway:1"}, {"node": "matcher:3", "matcher": 3}, {"node": "matcher:3", "matcher": 3}, {"node": "matcher:0", "matcher": 0}]}`
	require.Equal(t, "ready; holds evidence against gateway:1, matcher:0, matcher:3", describeState(&admin.Status{Ready: true, Details: []byte(details)}))
}

func TestStatusSaysThatANetworkIsBehindTheNewestRules(t *testing.T) {
	t.Parallel()
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules4
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	require.Contains(t, s.RequireSuccess("status %s", running.Directory()), fmt.Sprintf("runs rules 4, and lacks the fixes and operations of rules %d", protocol.LatestRules))

	behind := &admin.Status{Batch: 9, RulesVersion: protocol.Rules4, LatestRulesVersion: protocol.Rules5}
	amended := &admin.Status{Batch: 10, RulesVersion: protocol.Rules5, LatestRulesVersion: protocol.Rules5}
	require.Empty(t, describeOutdatedRules([]*statusReport{{Status: amended}, {Status: behind}, {Error: "unreachable"}}))
}
