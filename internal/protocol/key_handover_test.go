package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newRules3Network() *protocol.Network {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules3
	return protocoltest.NewNetwork(genesis)
}

func TestOverlappingKeyReplacementIsRefusedButValidInABlock(t *testing.T) {
	network := newRules3Network()
	protocoltest.Amend(network, 100, network.ProposeMemberChange(internode.Matcher(0), newReplacement(0)))
	previous := network.LiveAmendments()
	propose := func(id internode.ID, effectiveBatch uint64) *protocol.LiveAmendment {
		return network.ProposeLiveAmendment(previous, 1, network.ProposeMemberChange(id, newReplacement(1)), effectiveBatch)
	}
	require.ErrorContains(t, propose(internode.Matcher(1), 119).ValidateProposal(network, previous, 1), "effective_batch is 119, expected at least 120")
	require.NoError(t, propose(internode.Matcher(1), 119).Validate(network, previous, 1))
	require.NoError(t, propose(internode.Matcher(1), 120).ValidateProposal(network, previous, 1))
	require.NoError(t, propose(internode.Ledger(1), 101).ValidateProposal(network, previous, 1))
}

// Release 0.4.0 has finalized replacements in consecutive batches.
func TestAQuorumOfKeysCanCertifyEachBatchOfOverlappingHandovers(t *testing.T) {
	network := newRules3Network()
	for matcher := range 4 {
		protocoltest.Amend(network, 100+uint64(matcher), network.ProposeMemberChange(internode.Matcher(matcher), newReplacement(matcher)))
	}
	for batch := uint64(90); batch < 120; batch++ {
		signerCount := 0
		for matcher := range network.Matchers {
			if network.MatcherAt(matcher, network.GetVoterBatch(matcher, batch, protocol.KeyHandoverBatches)) == network.MatcherAt(matcher, batch+1) {
				signerCount++
			}
		}
		require.GreaterOrEqual(t, signerCount, network.Quorum(), batch)
	}
	for batch, expected := range map[uint64]bool{98: false, 99: true, 118: true, 119: false} {
		require.Equal(t, expected, network.HasOverlappingHandovers(batch), batch)
	}
	require.EqualValues(t, 102, network.GetVoterBatch(3, 102+protocol.KeyHandoverBatches, protocol.KeyHandoverBatches))
	require.EqualValues(t, 103+protocol.KeyHandoverBatches, network.GetVoterBatch(3, 103+protocol.KeyHandoverBatches, protocol.KeyHandoverBatches))
}
