package archive

import (
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// A seal starts a segment. It is the index of the ledger node that has decoded the segment to its verified history, and
// that node's signature of the header. Other ledger nodes trust it as they trust that node's replies. An audit does not.
const sealBytes = 2 + len(signature.Signature{})

// digestHeader requires that segment includes its header.
func digestHeader(network *protocol.Network, id segmentID, segment []byte) protocol.Hash {
	frames := segment[sealBytes:]
	return network.Digest(protocol.DomainArchiveSegment, []byte(id.formatName()), frames[:objectstore.MeasureFrame(frames)])
}

// writeSeal modifies segment and returns it.
func (c *Config) writeSeal(id segmentID, segment []byte) []byte {
	signed := c.Key.Sign(digestHeader(c.Network, id, segment))
	binary.BigEndian.PutUint16(segment, uint16(c.Index))
	copy(segment[2:], signed[:])
	return segment
}

// hasValidSeal is false also if the signer's key has been replaced or revoked.
func hasValidSeal(network *protocol.Network, id segmentID, segment []byte) bool {
	signer := node.Ledger(int(binary.BigEndian.Uint16(segment)))
	return slices.Contains(network.ListNodes(), signer) &&
		signature.Verify(network.GetMember(signer).Key, digestHeader(network, id, segment), signature.Signature(segment[2:sealBytes]))
}
