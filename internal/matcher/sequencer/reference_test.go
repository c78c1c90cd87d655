package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestLongEnvelopesCountByTheirBytes(t *testing.T) {
	network, key := protocoltest.NewFixtureNetwork(), protocoltest.DeriveKey("gateway", 0)
	getSize := func(envelope protocol.Envelope) int {
		return NewReference(protocol.NewCommitChunk(network, key, protocol.ChunkHeader{}, []protocol.Envelope{envelope})).Size
	}
	long := protocol.Envelope{Epoch: 1, SizeClass: protocol.MaxSizeClass, SlotBytes: protocol.MaxBodyBytesPerSlot}
	long.Ciphertext = make([]byte, long.CiphertextBytes())
	require.Equal(t, []int{1, 192}, []int{getSize(protocol.Envelope{}), getSize(long)})
}
