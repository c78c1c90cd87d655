package escrow_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newCollector(network *protocol.Network, secret byte) *escrow.Collector {
	return escrow.NewCollector(network, testEpoch, 1, protocoltest.DeriveKey("trader", 1), [32]byte{5: secret})
}

func grantSubkeys(network *protocol.Network, matcher int, epoch uint32, request *escrow.SubkeyRequest) *escrow.SubkeyResponse {
	return new(escrowtest.NewKeyring(network, epoch, matcher).GrantSubkeys(network, protocoltest.DeriveKey("matcher", matcher), 1, request))
}

func TestCollectorIgnoresAgreeingWrongSubkeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, matcherCount := range []int{4, 7, 7, 7, 10} {
		network := protocoltest.NewNetwork(escrowtest.NewGenesis(matcherCount))
		collector := newCollector(network, 1)
		for position, matcher := range random.Perm(matcherCount) {
			require.Nil(t, collector.GetSubkeys())
			response := grantSubkeys(network, matcher, testEpoch, &collector.Request)
			if position < network.MaxFaulty() {
				response = grantSubkeys(network, matcher, testEpoch+1, &collector.Request)
			}
			require.NoError(t, collector.Add(network, 1, response))
			require.NoError(t, collector.Add(network, 1, response), "a duplicate")
		}
		require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, 1, collector.Request.Key), collector.GetSubkeys())
	}
}

func TestCollectorRejectsForgedResponses(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	collector := newCollector(network, 1)
	replayed := grantSubkeys(network, 0, testEpoch, &newCollector(network, 2).Request)
	require.ErrorContains(t, collector.Add(network, 1, replayed), "is for request")
	replayed.RequestDigest = collector.RequestDigest
	require.ErrorContains(t, collector.Add(network, 1, replayed), "signature of matcher 0 is invalid")
	renamed := grantSubkeys(network, 0, testEpoch, &collector.Request)
	renamed.Matcher = 1
	require.ErrorContains(t, collector.Add(network, 1, renamed), "signature of matcher 1 is invalid")
	renamed.Status = escrow.SubkeysOverloaded
	require.EqualError(t, collector.Add(network, 1, renamed), "matcher 1 refused the subkey request: overloaded")
	renamed.Matcher = 7
	require.ErrorContains(t, collector.Add(network, 1, renamed), "matcher is 7")

	for matcher := range network.Quorum() {
		require.NoError(t, collector.Add(network, 1, grantSubkeys(network, matcher, testEpoch, &collector.Request)))
	}
	require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, 1, collector.Request.Key), collector.GetSubkeys())
}

func TestSmallOrderRecipientIsRefused(t *testing.T) {
	require.Equal(t, escrow.SubkeysInvalidRequest, grantSubkeys(protocoltest.NewFixtureNetwork(), 0, testEpoch, &escrow.SubkeyRequest{Epoch: testEpoch}).Status)
}
