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

var (
	replacementKey    = protocoltest.DeriveKey("replacement", 0)
	replacementMember = protocol.Member{Name: "replacement", Key: replacementKey.PublicKey(), Address: "new.example:7000"}
)

func TestAmendmentReplacesAMatcherKeyAtItsBatch(t *testing.T) {
	original := protocoltest.NewFixtureNetwork()
	amendment := protocoltest.SignAmendment(original, internode.Matcher(3), replacementMember, 100)
	fixture.CheckBytes(t, "amendment", amendment.Signatures.Append(amendment.Append(nil)))
	network, err := original.Amend(amendment)
	require.NoError(t, err)
	require.Equal(t, protocoltest.NewFixtureNetwork().NetworkFile, original.NetworkFile)
	require.EqualValues(t, 1, network.MatcherAt(3, 100).Epoch)
	require.Len(t, network.ListMembersSince(internode.Matcher(3), 99), 2)
	require.Len(t, network.ListMembersSince(internode.Matcher(3), 100), 1)

	digest, previousKey := protocol.Hash{1}, protocoltest.DeriveKey("matcher", 3)
	require.NoError(t, network.VerifySignatures(99, digest, network.SignAsMatcher(previousKey, 3, 99, digest)))
	require.Error(t, network.VerifySignatures(100, digest, network.SignAsMatcher(previousKey, 3, 100, digest)))
	require.Error(t, network.VerifySignatures(99, digest, network.SignAsMatcher(replacementKey, 3, 99, digest)))
	require.NoError(t, network.VerifySignatures(100, digest, network.SignAsMatcher(replacementKey, 3, 100, digest)))

	_, err = network.Amend(amendment)
	require.ErrorContains(t, err, "sequence is 1, expected 2")
	_, err = network.Amend(protocoltest.SignAmendment(network, internode.Ledger(0), network.Ledgers[0], 99))
	require.ErrorContains(t, err, "effective_batch is 99")
	next := protocoltest.SignAmendment(network, internode.Ledger(0), network.Ledgers[0], 200)
	_, err = network.Amend(next)
	require.ErrorContains(t, err, "the key of matcher 3 does not verify")
	require.ErrorContains(t, next.Signatures.Sign(network, previousKey, 199, next.Digest(network)), "belongs to no matcher as of batch 199")
	require.NoError(t, next.Signatures.Sign(network, replacementKey, 199, next.Digest(network)))
	require.Len(t, next.Signatures, network.Quorum())
	_, err = network.Amend(next)
	require.NoError(t, err)
}

func TestAmendmentAddsAGatewayAtItsBatch(t *testing.T) {
	original, id := protocoltest.NewFixtureNetwork(), internode.Gateway(protocoltest.GatewayCount)
	network, err := original.Amend(protocoltest.SignAmendment(original, id, replacementMember, 100))
	require.NoError(t, err)
	require.Equal(t, protocoltest.GatewayCount, network.GatewayCountAt(99))
	require.Equal(t, protocoltest.GatewayCount+1, network.GatewayCountAt(100))
	require.Equal(t, []protocol.Member{replacementMember}, network.ListMembersSince(id, 0))
}

func TestAmendRefusesInvalidAmendments(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for _, test := range []struct {
		expected string
		mutate   func(*protocol.Amendment)
	}{
		{"signature count is 4", func(a *protocol.Amendment) { a.Signatures = a.Signatures[:4] }},
		{"distinct increasing", func(a *protocol.Amendment) { a.Signatures[4] = a.Signatures[3] }},
		{"is invalid", func(a *protocol.Amendment) { a.EffectiveBatch++ }},
		{"is invalid", func(a *protocol.Amendment) { a.Member.Address = "other.example:7000" }},
		{"epoch is 0", func(a *protocol.Amendment) { a.Member.Epoch = 0 }},
		{"belongs to another node", func(a *protocol.Amendment) { a.Member.Key = network.Ledgers[0].Key }},
		{"previous is", func(a *protocol.Amendment) { a.Node = internode.Matcher(2) }},
		{"expected an existing node", func(a *protocol.Amendment) { a.Node = internode.Matcher(7) }},
		{"cannot change", func(a *protocol.Amendment) { a.Node, a.Previous = internode.Gateway(0), network.Gateways[0] }},
	} {
		amendment := protocoltest.SignAmendment(network, internode.Matcher(3), replacementMember, 100)
		test.mutate(amendment)
		_, err := network.Amend(amendment)
		require.ErrorContains(t, err, test.expected)
	}

	otherNetwork := protocoltest.NewNetwork(protocoltest.NewGenesis())
	_, err := otherNetwork.Amend(protocoltest.SignAmendment(network, internode.Matcher(3), replacementMember, 100))
	require.ErrorContains(t, err, "is invalid")
}

func TestDescriptorSignatureCoversEveryField(t *testing.T) {
	descriptor, err := protocol.NewDescriptor(internode.RoleMatcher, replacementMember, "", replacementKey)
	require.NoError(t, err)
	text, err := json.MarshalIndent(descriptor, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "descriptor.json", string(text)+"\n")
	for _, mutate := range []func(*protocol.Descriptor){
		func(d *protocol.Descriptor) { d.Role = internode.RoleLedger },
		func(d *protocol.Descriptor) { d.Name = "other" },
		func(d *protocol.Descriptor) { d.Epoch = 1 },
		func(d *protocol.Descriptor) { d.Site = "other" },
		func(d *protocol.Descriptor) { d.Address = "other.example:7000" },
	} {
		changed := *descriptor
		mutate(&changed)
		require.ErrorContains(t, changed.Verify(), "signature is invalid")
	}
}

func TestDescriptorNeedsAReachableAddress(t *testing.T) {
	for _, address := range []string{"", "host", ":7000", "0.0.0.0:7000", "host:0", "host:70000", "https://host:7000"} {
		_, err := protocol.NewDescriptor(internode.RoleLedger, protocol.Member{Name: "a", Address: address}, "", replacementKey)
		require.ErrorContains(t, err, "expected the host:port", address)
	}
}
