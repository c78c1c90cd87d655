package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// ResultHeader commits to the outcome of clearing one batch.
type ResultHeader struct {
	Batch uint64 `json:"batch"`
	// TimeMS is the batch time in Unix milliseconds.
	TimeMS int64 `json:"time_ms"`
	// Previous is the digest of the preceding header, and the network ID at batch 1.
	Previous    Hash `json:"previous"`
	InputDigest Hash `json:"input_digest"`
	StateDigest Hash `json:"state_digest"`
	// SliceRoot is the Merkle root over each shard's SliceLeaf. The slices
	// include the market data.
	SliceRoot Hash `json:"slice_root"`
}

// Append appends the canonical bytes of h.
func (h *ResultHeader) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, ResultVersion), h.Batch)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.TimeMS))
	for _, hash := range []*Hash{&h.Previous, &h.InputDigest, &h.StateDigest, &h.SliceRoot} {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// ReadResultHeader reads what ResultHeader.Append wrote.
func ReadResultHeader(decoder *codec.Decoder) ResultHeader {
	decoder.Version(ResultVersion)
	return ResultHeader{
		Batch: decoder.Uint64(), TimeMS: int64(decoder.Uint64()),
		Previous: decoder.Hash(), InputDigest: decoder.Hash(), StateDigest: decoder.Hash(), SliceRoot: decoder.Hash(),
	}
}

// Digest returns the digest that matchers sign and that the next header names. The hash chain
// passes through the placeholders of a Recovery unchanged.
func (h *ResultHeader) Digest(network *Network) Hash {
	if h.InputDigest == (Hash{}) && network.FindRecovery(h.Batch) != nil {
		return h.Previous
	}
	return network.Digest(DomainResult, h.Append(nil))
}

// ResultCertificate is a quorum's signatures of one ResultHeader. It is the
// decision to commit the batch on every shard.
type ResultCertificate struct {
	Header     ResultHeader `json:"header"`
	Signatures Signatures   `json:"signatures"`
}

// Append appends the canonical bytes of c.
func (c *ResultCertificate) Append(buffer []byte) []byte {
	return c.Signatures.Append(c.Header.Append(buffer))
}

// ReadResultCertificate reads what ResultCertificate.Append wrote.
func ReadResultCertificate(decoder *codec.Decoder) ResultCertificate {
	return ResultCertificate{ReadResultHeader(decoder), ReadSignatures(decoder)}
}

// Verify checks that a quorum of network's matchers signed c.Header or, if a Recovery skips its batch, that it is the placeholder.
func (c *ResultCertificate) Verify(network *Network) error {
	if recovery := network.FindRecovery(c.Header.Batch); recovery != nil {
		return recovery.verifyPlaceholder(network, c.Header)
	}
	return network.VerifyQuorum(c.Header.Batch, c.Header.Digest(network), c.Signatures)
}
