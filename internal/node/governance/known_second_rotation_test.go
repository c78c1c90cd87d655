package governance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// A quorum of keys that last until the entry batch suffices, even if a key that is replaced earlier has signed too.
func TestSecondRotationIsAcceptedWithTheSignatureOfAKeyThatTheFirstReplaces(t *testing.T) {
	const firstIndex, secondIndex = 3, 4
	c := startClusterWithWindow(t, 0)
	relay := c.relays[node.Matcher(0)]
	network := relay.config.Network
	proposeRotation := func(index int) protocol.Change {
		member := network.GetMember(node.Matcher(index))
		member.Key = protocoltest.DeriveKey("replacement", index).PublicKey()
		member.Address = fmt.Sprint("replacement.example:", 7000+index)
		return network.ProposeMemberChange(node.Matcher(index), member)
	}
	c.submitChange(node.Matcher(0), 900, protocol.SetParameters("rules_version", "3"))
	c.submitChange(node.Matcher(0), 1000, proposeRotation(firstIndex))

	second := protocoltest.SignLiveAmendment(network, 100_000, proposeRotation(secondIndex))
	for index := network.Quorum(); index < protocoltest.MatcherCount; index++ {
		require.NoError(t, second.Sign(network, protocoltest.DeriveKey("matcher", index)))
	}
	err := relay.Submit(*second)
	knownissue.ExpectFailure(t, 3007, func(t testing.TB) { require.NoError(t, err) })

	second.Signatures = slices.Delete(slices.Clone(second.Signatures), firstIndex, firstIndex+1)
	require.NoError(t, relay.Submit(*second), "without the signature of matcher %d", firstIndex)
}
