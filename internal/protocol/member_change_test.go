package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newReplacement(index int) protocol.Member {
	return protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", index).PublicKey(), Address: "new.example:7000"}
}

func TestLiveChangeOfAMatcherFollowsAStoredAmendment(t *testing.T) {
	genesis, id := protocoltest.NewGenesis(), internode.Matcher(6)
	genesis.Parameters.RulesVersion, genesis.Parameters.RevealMode = protocol.Rules3, protocol.RevealEscrow
	network := protocoltest.NewNetwork(genesis)
	network, err := network.Amend(protocoltest.SignAmendment(network, id, newReplacement(0), 100))
	require.NoError(t, err)
	protocoltest.Amend(network, 200, network.ProposeMemberChange(id, newReplacement(1)))
	moved := newReplacement(1)
	moved.Address = "moved.example:7000"
	protocoltest.Amend(network, 300, network.ProposeMemberChange(id, moved))

	for batch, expectedEpoch := range map[uint64]uint32{99: 0, 100: 1, 199: 1, 200: 2, 300: 2} {
		require.Equal(t, expectedEpoch, network.MatcherAt(id.Index, batch).Epoch, batch)
		require.Equal(t, network.MatcherAt(id.Index, batch), network.ListMembersSince(id, batch)[0], batch)
		escrowEpoch, _ := network.EscrowSetupAt(batch)
		require.Equal(t, 1+expectedEpoch, escrowEpoch, batch)
	}
	require.Len(t, network.ListMembersSince(id, 0), 4)
	require.Equal(t, moved.Address, network.GetMember(id).Address)
	_, err = network.Amend(protocoltest.SignAmendment(network, id, newReplacement(2), 400))
	require.ErrorContains(t, err, "only another live amendment can")
}

var addedGateway = protocol.Member{Name: "added", Key: protocoltest.DeriveKey("gateway", 9).PublicKey(), ClientAddress: "added.example:7000"}

func TestLiveChangesAddAGatewayAndReplaceALedgerKey(t *testing.T) {
	genesis, added, ledger := protocoltest.NewGenesis(), internode.Gateway(protocoltest.GatewayCount), internode.Ledger(1)
	genesis.Parameters.RulesVersion, genesis.Parameters.RevealMode = protocol.Rules3, protocol.RevealEscrow
	original := protocoltest.NewNetwork(genesis)
	protocoltest.Amend(original, 50, protocol.SetParameters("reveal_window_ms", "100"))
	require.Empty(t, original.BuildFile().Confirmed)
	protocoltest.Amend(original, 100, original.ProposeMemberChange(added, addedGateway))
	protocoltest.Amend(original, 200, original.ProposeMemberChange(ledger, newReplacement(0)))
	reloaded, err := protocol.NewNetwork(original.BuildFile())
	require.NoError(t, err)

	for _, network := range []*protocol.Network{original, reloaded} {
		require.Equal(t, protocoltest.GatewayCount, network.GatewayCountAt(99))
		require.Equal(t, protocoltest.GatewayCount+1, network.GatewayCountAt(100))
		require.Contains(t, network.ListNodes(), added)
		require.Equal(t, []protocol.Member{addedGateway}, network.ListMembersSince(added, 0))
		require.Equal(t, []protocol.Member{genesis.Ledgers[1], newReplacement(0)}, network.ListMembersSince(ledger, 199))
		require.Equal(t, []protocol.Member{newReplacement(0)}, network.ListMembersSince(ledger, 200))
		escrowEpoch, _ := network.EscrowSetupAt(200)
		require.EqualValues(t, 1, escrowEpoch)
	}
}

func TestInvalidChangeOfAMemberIsRefused(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	for expected, edit := range map[string]func(arguments map[string]string){
		"requires rules_version 3": func(map[string]string) { genesis.Parameters.RulesVersion = protocol.Rules2 },
		"node is matcher:7":        func(arguments map[string]string) { arguments["node"] = "matcher:7" },
		"or gateway:2":             func(arguments map[string]string) { arguments["node"] = "gateway:3" },
		"cannot change":            func(arguments map[string]string) { arguments["node"] = "gateway:0" },
		"epoch is 1, expected 0":   func(arguments map[string]string) { arguments["node"] = "ledger:0" },
		"with decimal numbers":     func(arguments map[string]string) { arguments["epoch"] = "01" },
		"epoch is 0, expected 1":   func(arguments map[string]string) { arguments["epoch"] = "0" },
		"expected the host:port":   func(arguments map[string]string) { arguments["address"] = "new.example" },
		"belongs or belonged":      func(arguments map[string]string) { arguments["key"] = genesis.Gateways[0].Key.String() },
	} {
		genesis.Parameters.RulesVersion = protocol.Rules3
		change := protocoltest.NewNetwork(genesis).ProposeMemberChange(internode.Matcher(6), newReplacement(0))
		edit(change.Arguments)
		network := protocoltest.NewNetwork(genesis)
		require.ErrorContains(t, network.ProposeLiveAmendment(nil, 0, change, 100).Validate(network, nil, 0), expected)
	}
}

func TestReplacedKeyIsNotUsedAgain(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules3
	network := protocoltest.NewNetwork(genesis)
	protocoltest.Amend(network, 100, network.ProposeMemberChange(internode.Ledger(0), newReplacement(0)))
	protocoltest.Amend(network, 200, network.ProposeMemberChange(internode.Ledger(0), newReplacement(1)))
	for _, id := range []internode.ID{internode.Ledger(0), internode.Matcher(0)} {
		earlier := network.LiveAmendments()
		amendment := network.ProposeLiveAmendment(earlier, 200, network.ProposeMemberChange(id, newReplacement(0)), 300)
		require.ErrorContains(t, amendment.Validate(network, earlier, 200), "belongs or belonged")
	}
}

func TestKeyThatAStoredAmendmentReplacedIsNotUsedAgain(t *testing.T) {
	genesis, id := protocoltest.NewGenesis(), internode.Matcher(6)
	genesis.Parameters.RulesVersion = protocol.Rules3
	original := protocoltest.NewNetwork(genesis)
	network, err := original.Amend(protocoltest.SignAmendment(original, id, newReplacement(0), 100))
	require.NoError(t, err)
	reverted := newReplacement(0)
	reverted.Key = original.GetMember(id).Key
	amendment := network.ProposeLiveAmendment(nil, 200, network.ProposeMemberChange(id, reverted), 300)
	require.ErrorContains(t, amendment.Validate(network, nil, 200), "belongs or belonged")
	require.NoError(t, network.AdoptFinalized(amendment))
	require.ErrorContains(t, network.CheckSupported(300), "belongs or belonged")
}

// TestMemberChangeFixture also gives the TypeScript SDK a certificate that needs the change.
func TestMemberChangeFixture(t *testing.T) {
	const effectiveBatch = 600
	network, digest := protocoltest.NewFixtureNetwork(), protocol.Hash{1}
	protocoltest.Amend(network, effectiveBatch-1, protocol.SetParameters("rules_version", "3"))
	protocoltest.Amend(network, effectiveBatch, network.ProposeMemberChange(internode.Matcher(0), newReplacement(0)))
	signatures := protocoltest.SignQuorum(network, effectiveBatch, digest)
	require.ErrorContains(t, network.VerifyQuorum(effectiveBatch, digest, signatures), "the key of matcher 0 does not verify")
	require.NoError(t, signatures.Sign(network, protocoltest.DeriveKey("replacement", 0), effectiveBatch, digest))
	require.NoError(t, network.VerifyQuorum(effectiveBatch, digest, signatures))
	moved := network.Gateways[0]
	moved.ClientAddress = "moved.example:7000"
	protocoltest.Amend(network, effectiveBatch+1, network.ProposeMemberChange(internode.Gateway(0), moved))
	protocoltest.Amend(network, effectiveBatch+2, network.ProposeMemberChange(internode.Gateway(protocoltest.GatewayCount), addedGateway))
	text, err := json.Marshal(map[string]any{"amendments": network.LiveAmendments(), "digest": digest, "signatures": signatures})
	require.NoError(t, err)
	fixture.CheckText(t, "member_change.json", string(text)+"\n")
}

func TestRecoveryMovesAPendingKeyInTheFileAndInLaterAmendments(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(network, 100_000, network.ProposeMemberChange(internode.Matcher(6), newReplacement(0)))
	protocoltest.Amend(network, 500, protocol.Recovery{LastBatch: 10}.Change())
	published, err := protocol.NewNetwork(network.BuildFile())
	require.NoError(t, err)
	require.NotNil(t, published.FindRecovery(11), "the file shows which proofs are void")
	require.Equal(t, newReplacement(0).Key, published.MatcherAt(6, 500).Key)

	change := protocol.SetParameters("batch_interval_ms", "100")
	require.Zero(t, published.ProposeLiveAmendment(published.LiveAmendments(), 499, change, 600).KeyBatch)
	require.NoError(t, published.ProposeLiveAmendment(published.LiveAmendments(), 500, change, 600).Sign(published, protocoltest.DeriveKey("replacement", 0)))
}
