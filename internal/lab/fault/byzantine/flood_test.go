package byzantine

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestEveryKindHasARow(t *testing.T) {
	table, err := os.ReadFile("../../../daemon/limits/table.go")
	require.NoError(t, err)
	for _, directory := range []string{"node", "matcher/peers", "protocol/ledgerrpc"} {
		paths, _ := filepath.Glob(filepath.Join("../../..", directory, "*.go"))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			ast.Inspect(file, func(element ast.Node) bool {
				if value, isValue := element.(*ast.ValueSpec); isValue && strings.HasPrefix(value.Names[0].Name, "Kind") {
					name := filepath.Base(directory) + "." + value.Names[0].Name
					require.True(t, strings.Contains(string(table), "("+name+","), "%s has no row in limits/table.go", name)
				}
				return true
			})
		}
	}
}

func TestEveryKindOfAMatcherHasAFlood(t *testing.T) {
	for route := range limits.NewTable(new(protocol.DefaultParameters())) {
		if route.From == node.RoleMatcher {
			require.NotNil(t, floodMessages[route.Kind], "kind %d has no entry in floodMessages", route.Kind)
		}
	}
}

// runFlood lets matcher 0 flood for a second, and returns the largest payload on each of
// its routes and the roles that have suspended it.
func runFlood(t *testing.T, behavior string) (largestBytes map[limits.Route]int, suspendingRoles map[node.Role]bool) {
	cluster, matchers := runWithLiars(t, Honest, nil)
	largestBytes, suspendingRoles = map[limits.Route]int{}, map[node.Role]bool{}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Matcher(0) {
			route := limits.Route{From: node.RoleMatcher, To: packet.To.Role, Kind: packet.Kind}
			largestBytes[route] = max(largestBytes[route], len(packet.Payload))
		}
		// This cluster lacks the transport, the governance.Relay and the survey.Core, which take these kinds.
		return !slices.Contains([]node.Kind{unknownKind, node.KindAmendments, node.KindScheduledAmendments, node.KindStatusRequest, node.KindStatusReply}, packet.Kind)
	}
	require.NoError(t, matchers[0].SetBehavior(behavior))
	settledBatch := cluster.Ledgers[0].Status().Batch
	cluster.RunFor(time.Second)
	require.GreaterOrEqual(t, cluster.Ledgers[0].Status().Batch, settledBatch+4)
	for _, id := range cluster.Network.ListNodes() {
		if cluster.GetEnvironment(id).Counters["suspended matcher:0"] > 0 {
			suspendingRoles[id.Role] = true
		}
	}

	require.NoError(t, matchers[0].SetBehavior(Honest))
	counters := cluster.GetEnvironment(node.Matcher(0)).Counters
	sentCount := counters["fault_flood_messages"]
	cluster.RunFor(10 * floodInterval)
	require.Equal(t, sentCount, counters["fault_flood_messages"])
	return largestBytes, suspendingRoles
}

func TestValidFloodUsesEveryRowAndIsNotSuspended(t *testing.T) {
	largestBytes, suspendingRoles := runFlood(t, ValidFlood)
	require.Empty(t, suspendingRoles)
	for route, row := range limits.NewTable(new(protocol.DefaultParameters())) {
		// With trader reveals and little load, there is no dealing to repeat.
		if route.From == node.RoleMatcher && route.Kind != peers.KindDealing {
			require.Positive(t, largestBytes[route], "%+v", route)
			require.LessOrEqual(t, largestBytes[route], row.MaxBytes, "%+v", route)
		}
	}
}

func TestFloodIsSuspended(t *testing.T) {
	_, suspendingRoles := runFlood(t, Flood)
	require.True(t, suspendingRoles[node.RoleMatcher])
	require.True(t, suspendingRoles[node.RoleLedger])
}

func TestEveryKindOfAGatewayOrLedgerNodeHasAFlood(t *testing.T) {
	// A core sends these kinds under load or when it is asked, and a Replayer repeats them.
	replayedKinds := []node.Kind{
		node.KindChunk, node.KindSubkeyRequests, ledgerrpc.KindQuery, ledgerrpc.KindSubscription,
		ledgerrpc.KindProgress, ledgerrpc.KindEntry, ledgerrpc.KindExcerpt, ledgerrpc.KindReply, ledgerrpc.KindSnapshot,
	}
	for route := range limits.NewTable(new(protocol.DefaultParameters())) {
		if route.From != node.RoleMatcher && inventedMessages[route.Kind] == nil {
			require.Contains(t, replayedKinds, route.Kind, "kind %d has no entry in inventedMessages", route.Kind)
		}
	}
}
