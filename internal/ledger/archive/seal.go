package archive

import (
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// A seal ends a segment. It is the index and the signature of the ledger node that has decoded those bytes
// to its verified history, which saves the other replicas from decoding them.
const sealBytes = 2 + len(signature.Signature{})

func digestSegment(network *protocol.Network, id segmentID, unsealed []byte) protocol.Hash {
	return network.Digest(protocol.DomainArchiveSegment, []byte(id.formatName()), unsealed)
}

func (c *Config) appendSeal(id segmentID, unsealed []byte) []byte {
	signed := c.Key.Sign(digestSegment(c.Network, id, unsealed))
	return append(binary.BigEndian.AppendUint16(unsealed, uint16(c.Index)), signed[:]...)
}

// hasValidSeal is false also if the signer's key has been replaced or revoked.
func hasValidSeal(network *protocol.Network, id segmentID, content []byte) bool {
	length := len(content) - sealBytes
	if length < 0 {
		return false
	}
	signer := node.Ledger(int(binary.BigEndian.Uint16(content[length:])))
	return slices.Contains(network.ListNodes(), signer) &&
		signature.Verify(network.GetMember(signer).Key, digestSegment(network, id, content[:length]), signature.Signature(content[length+2:]))
}
