package byzantine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// collectSubkeys asks the matchers from firstMatcher on, and counts their responses in that order.
func collectSubkeys(t *testing.T, cluster *matchertest.Cluster, firstMatcher int) *escrow.Subkeys {
	collector := escrow.NewCollector(cluster.Network, 1, 1, protocoltest.DeriveKey("trader", 1), [32]byte{5: 1})
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindSubkeyResponses {
			require.NoError(t, collector.Add(cluster.Network, 1, &mustDecode(escrow.DecodeSubkeyResponses(packet.Payload))[0]))
		}
		return packet.Kind != node.KindSubkeyResponses
	}
	for index := firstMatcher; index < protocoltest.MatcherCount; index++ {
		cluster.SendMessage(node.Gateway(0), node.Matcher(index), node.Message{Kind: node.KindSubkeyRequests, Payload: collector.Request.Append(nil)})
		cluster.RunFor(10 * time.Millisecond)
	}
	require.NotNil(t, collector.GetSubkeys())
	return collector.GetSubkeys()
}

func TestTwoMatchersWithWrongKeysAffectNeitherTheEpochNorSubkeys(t *testing.T) {
	var matchers []*Matcher
	cluster := matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		matchers = append(matchers, New(environment, config))
		return matchers[config.Index]
	})
	protocoltest.Amend(cluster.Network, 5, protocol.SetParameters("reveal_mode", "escrow"))
	require.NoError(t, matchers[0].SetBehavior(WrongKeys))
	require.NoError(t, matchers[1].SetBehavior(WrongKeys))
	cluster.RunFor(2 * time.Second)
	for _, correct := range matchers[2:] {
		require.Empty(t, correct.Status().Reason)
		require.Equal(t, uint32(1), correct.Status().Details.(matcher.Details).EscrowEpoch)
	}
	require.Equal(t, collectSubkeys(t, cluster, 2), collectSubkeys(t, cluster, 0))
	for _, name := range []string{"dealings", "reports", "master_keys", "subkeys"} {
		require.Positive(t, cluster.GetEnvironment(node.Matcher(0)).Counters["fault_forged_"+name], name)
	}
}
