package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestSealIsValidUntilTheReplacementOfItsKeyTakesEffect(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules3
	network := protocoltest.NewNetwork(genesis)
	replacement := protocol.Member{Name: "new", Address: "127.0.0.1:1", Key: protocoltest.DeriveKey("replacement", 0).PublicKey()}
	protocoltest.Amend(network, 1000, network.ProposeMemberChange(node.Ledger(0), replacement))
	id := findSegment(network, 0, 1)
	content := newSealer(network, 0).writeSeal(id, objectstore.AppendFrame(make([]byte, sealBytes), []byte("header")))
	network.SetReachedBatch(999)
	require.True(t, hasValidSeal(network, id, content))
	network.SetReachedBatch(1000)
	require.False(t, hasValidSeal(network, id, content))
}
