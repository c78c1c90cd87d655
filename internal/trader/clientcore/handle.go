package clientcore

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	handleVersion           = 1
	handleVersionWithRanges = 2
	// maxEnvelopeVersions bounds how often one envelope is sealed.
	maxEnvelopeVersions = 4
)

// OperationRange selects the operations of one submission in its envelope.
type OperationRange struct {
	FirstIndex, EndIndex int
}

// Handle locates the outcome of a sent envelope in its trader's history. It holds no secret.
//
// Its text is the unpadded URL-safe Base64 of: version u8, trader u32, nonce u64, first batch u64,
// expiry batch u64, first index u16, end index u16, count u8, each ID prefix [16], and the first four
// bytes of the SHA-256 of the network ID and those bytes. In version 2, a first and an end index for each prefix precede that checksum.
// Without the checksum, a mistyped handle or one of another network would resolve to "expired".
type Handle struct {
	Trader protocol.TraderID
	Nonce  uint64
	// Only these batches and those between them can admit the envelope.
	FirstBatch, ExpiryBatch uint64
	Operations              OperationRange
	// IDPrefixes has one entry for each time that the envelope was sealed.
	IDPrefixes []protocol.EnvelopeIDPrefix
	// VersionOperations replaces Operations for each of IDPrefixes. It is nil if they are all equal.
	VersionOperations []OperationRange
}

// buildHandle takes the indexes that Submit returned, and omits the versions that lack those operations.
func (e *Envelope) buildHandle(submitted OperationRange) *Handle {
	handle := &Handle{Trader: e.Trader, Nonce: e.Nonce, FirstBatch: e.outcome.firstBatch, ExpiryBatch: e.ExpiryBatch}
	var ranges []OperationRange
	for _, version := range append([]envelopeVersion{e.getVersion()}, e.otherVersions...) {
		if located := version.withdrawals.locateRange(submitted); located.count() > 0 || submitted.count() == 0 {
			handle.IDPrefixes, ranges = append(handle.IDPrefixes, protocol.EnvelopeIDPrefix(version.id[:])), append(ranges, located)
		}
	}
	if handle.Operations = ranges[0]; slices.ContainsFunc(ranges, func(located OperationRange) bool { return located != ranges[0] }) {
		handle.VersionOperations = ranges
	}
	return handle
}

// FormatHandle returns the text of the Handle of e, which must be sealed. submitted has indexes that Submit returned, and was not refused.
func (e *Envelope) FormatHandle(network *protocol.Network, submitted OperationRange) string {
	return e.buildHandle(submitted).Format(network)
}

// Format returns the text that ParseHandle reads.
func (h *Handle) Format(network *protocol.Network) string {
	version := byte(handleVersion)
	if h.VersionOperations != nil {
		version = handleVersionWithRanges
	}
	encoded := binary.BigEndian.AppendUint32([]byte{version}, uint32(h.Trader))
	for _, value := range []uint64{h.Nonce, h.FirstBatch, h.ExpiryBatch} {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	encoded = h.Operations.appendEncoded(encoded)
	encoded = append(encoded, byte(len(h.IDPrefixes)))
	for _, prefix := range h.IDPrefixes {
		encoded = append(encoded, prefix[:]...)
	}
	for _, operations := range h.VersionOperations {
		encoded = operations.appendEncoded(encoded)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, computeHandleChecksum(network, encoded)))
}

func (r OperationRange) appendEncoded(encoded []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, uint16(r.FirstIndex)), uint16(r.EndIndex))
}

func readOperationRange(decoder *codec.Decoder) OperationRange {
	return OperationRange{int(decoder.Uint16()), int(decoder.Uint16())}
}

func computeHandleChecksum(network *protocol.Network, fields []byte) uint32 {
	digest := sha256.Sum256(slices.Concat(network.ID[:], fields))
	return binary.BigEndian.Uint32(digest[:])
}

// ParseHandle reads what FormatHandle wrote for the same network.
func ParseHandle(network *protocol.Network, text string) (*Handle, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("handle %.160q: %w", text, err)
	}
	decoder := codec.NewDecoder(encoded)
	hasRanges := len(encoded) > 0 && encoded[0] == handleVersionWithRanges
	if hasRanges {
		decoder.Version(handleVersionWithRanges)
	} else {
		decoder.Version(handleVersion)
	}
	handle := &Handle{Trader: protocol.TraderID(decoder.Uint32()), Nonce: decoder.Uint64(), FirstBatch: decoder.Uint64(), ExpiryBatch: decoder.Uint64()}
	handle.Operations = readOperationRange(decoder)
	handle.IDPrefixes = make([]protocol.EnvelopeIDPrefix, decoder.Uint8())
	for i := range handle.IDPrefixes {
		decoder.Fill(handle.IDPrefixes[i][:])
	}
	if hasRanges {
		for range handle.IDPrefixes {
			handle.VersionOperations = append(handle.VersionOperations, readOperationRange(decoder))
		}
	}
	checksum := decoder.Uint32()
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("handle %.160q: %w", text, err)
	}
	if checksum != computeHandleChecksum(network, encoded[:len(encoded)-binary.Size(checksum)]) {
		return nil, fmt.Errorf("handle %.160q is mistyped or does not belong to network %s", text, network.ID)
	}
	return handle, nil
}

// MatchesOutcome reports whether outcome, a record of h.Trader, is the final answer to the envelope.
func (h *Handle) MatchesOutcome(outcome *protocol.Outcome) bool {
	return outcome.Nonce == h.Nonce && slices.Contains(h.IDPrefixes, outcome.IDPrefix) && isDecisive(outcome, len(h.IDPrefixes))
}

// GetOperations returns the indexes of the handle's operations in outcome, which MatchesOutcome has accepted.
func (h *Handle) GetOperations(outcome *protocol.Outcome) OperationRange {
	if h.VersionOperations == nil {
		return h.Operations
	}
	return h.VersionOperations[slices.Index(h.IDPrefixes, outcome.IDPrefix)]
}
