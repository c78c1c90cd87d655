package sequencer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// A faulty matcher can supply chunks with a stolen key, although that gateway has no link.
func TestCutOmitsTheChunksOfARevokedGateway(t *testing.T) {
	const effectiveBatch = 50
	network := protocoltest.NewFixtureNetwork()
	member := network.GetGateway(0)
	member.ClientAddress = protocol.RevokedAddress
	protocoltest.Amend(network, effectiveBatch-1, protocol.SetParameters("rules_version", "5"))
	protocoltest.Amend(network, effectiveBatch, network.ProposeMemberChange(node.Gateway(0), member))
	revoked, other := newChain(0, 1, 5), newChain(1, 1, 5)
	listed := slices.Concat(revoked, other)
	for batch, expected := range map[uint64][]Reference{effectiveBatch - 1: listed, effectiveBatch: other} {
		marker := newMarker(CutOf(batch), listed, listed, listed, listed, listed)
		_, decisions, err := State{CutBatch: batch - 1}.Apply(network, []Marker{marker})
		require.NoError(t, err)
		require.Equal(t, expected, decisions[0].Chunks)
	}
}
