package archive

import (
	"encoding/binary"
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// A seal is the index of a ledger node and its signature of a frame: a summary, or the header of a segment that it has decoded to
// its verified history. Other ledger nodes trust it as they trust that node's replies. An audit does not.
const (
	signerBytes = 2
	sealBytes   = signerBytes + len(signature.Signature{})
)

var errUnsealed = errors.New("no current ledger node has sealed it")

func digestFrame(network *protocol.Network, name string, frame []byte) protocol.Hash {
	return network.Digest(protocol.DomainArchiveSegment, []byte(name), frame)
}

// signFrame returns the seal of a frame of the object name.
func (c *Config) signFrame(name string, frame []byte) []byte {
	signed := c.Key.Sign(digestFrame(c.Network, name, frame))
	return append(binary.BigEndian.AppendUint16(nil, uint16(c.Index)), signed[:]...)
}

// isValidSeal is false also if the signer's key has been replaced or revoked by the batch that this process has reached.
func isValidSeal(network *protocol.Network, name string, frame, seal []byte) bool {
	if len(seal) != sealBytes {
		return false
	}
	signer, batch := node.Ledger(int(binary.BigEndian.Uint16(seal))), network.GetReachedBatch()
	return !network.PlacementAt(batch).IsRevoked(signer) && slices.ContainsFunc(network.ListMembersSince(signer, batch), func(member protocol.Member) bool {
		return signature.Verify(member.Key, digestFrame(network, name, frame), signature.Signature(seal[signerBytes:]))
	})
}

// getHeaderFrame requires that segment includes its header.
func getHeaderFrame(segment []byte) []byte {
	frames := segment[sealBytes:]
	return frames[:objectstore.MeasureFrame(frames)]
}

// writeSeal modifies segment and returns it.
func (c *Config) writeSeal(id segmentID, segment []byte) []byte {
	copy(segment, c.signFrame(id.formatName(), getHeaderFrame(segment)))
	return segment
}

func hasValidSeal(network *protocol.Network, id segmentID, segment []byte) bool {
	return isValidSeal(network, id.formatName(), getHeaderFrame(segment), segment[:sealBytes])
}
