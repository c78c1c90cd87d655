package clientcore

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// amendMember returns testNetwork under rules 3, in which id is member from effectiveBatch.
func amendMember(id internode.ID, member protocol.Member, effectiveBatch uint64) *protocol.Network {
	network := testNetwork.Clone()
	protocoltest.Amend(network, effectiveBatch-1, protocol.SetParameters("rules_version", "3"))
	protocoltest.Amend(network, effectiveBatch, network.ProposeMemberChange(id, member))
	return network
}

func TestGatewayKeepsItsAddressUntilTheEffectiveBatch(t *testing.T) {
	moved := testNetwork.Gateways[0]
	moved.ClientAddress = "moved.example:7000"
	h := newHarness(t, Config{Network: amendMember(internode.Gateway(0), moved, startBatch+1)})
	require.Equal(t, []string{testNetwork.Gateways[0].ClientAddress, moved.ClientAddress}, h.core.ListGatewayAddresses(0))
	h = newHarness(t, Config{Network: amendMember(internode.Gateway(0), moved, startBatch)})
	require.Equal(t, []string{moved.ClientAddress}, h.core.ListGatewayAddresses(0))
}

func TestAddedGatewayCountsOnceItsEffectiveBatchMayHavePassed(t *testing.T) {
	const leadBatches = 1000
	added := protocol.Member{Name: "added", Key: protocoltest.DeriveKey("gateway", 9).PublicKey(), ClientAddress: "added.example:7000"}
	network := amendMember(internode.Gateway(2), added, startBatch+leadBatches)
	h := newHarness(t, Config{Network: network, Gateways: []int{0, 2}})
	require.Equal(t, []int{0, 1}, h.core.ListServingGateways())
	require.False(t, h.core.failover.hasSecondGateway())

	// The gateway reports no later batch.
	h.now = h.now.Add(leadBatches * network.Parameters.BatchInterval())
	require.Equal(t, []int{0, 1, 2}, h.core.ListServingGateways())
	require.True(t, h.core.failover.hasSecondGateway())
}

func TestStoredAmendmentOfAReplacedKeyIsRefused(t *testing.T) {
	replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", 0).PublicKey(), Address: "new.example:7000"}
	network := amendMember(internode.Matcher(0), replacement, startBatch)
	replacement.Key = protocoltest.DeriveKey("replacement", 1).PublicKey()
	encoded, err := json.Marshal(protocoltest.SignAmendment(network, internode.Matcher(5), replacement, 1))
	require.NoError(t, err)
	view := chainView{network: network, proofs: &ProofCache{}}
	require.ErrorContains(t, view.adoptAmendments([][]byte{encoded}), "replaces the key of its signer matcher:0")
}
