package epoch

import (
	"fmt"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const messageVersion = 1

func decodeMessage[T any](name string, data []byte, read func(*codec.Decoder) T) (*T, error) {
	decoder := codec.NewDecoder(data)
	message := read(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode %s: %w", name, err)
	}
	return &message, nil
}

// DecodeDealing decodes the payload of peers.KindDealing. It verifies no signature.
func DecodeDealing(network *protocol.Network, data []byte) (*escrow.Dealing, error) {
	return decodeMessage("dealing", data, func(decoder *codec.Decoder) escrow.Dealing { return escrow.ReadDealing(network, decoder) })
}

// DealingSignature is a peer's signature of the dealing with Digest.
type DealingSignature struct {
	Digest protocol.Hash
	protocol.MatcherSignature
}

// Append appends the canonical bytes of s.
func (s *DealingSignature) Append(buffer []byte) []byte {
	return s.MatcherSignature.Append(append(append(buffer, messageVersion), s.Digest[:]...))
}

func decodeDealingSignature(data []byte) (*DealingSignature, error) {
	return decodeMessage("dealing signature", data, func(decoder *codec.Decoder) DealingSignature {
		decoder.Version(messageVersion)
		return DealingSignature{decoder.Hash(), protocol.ReadMatcherSignature(decoder)}
	})
}

// KeyRequest asks for master keys by their hashes. A link names only a matcher's index, which
// a replaced key can still claim, so the request is signed and its answer is encrypted.
type KeyRequest struct {
	Hashes    []protocol.Hash
	Recipient escrow.RecipientKey
	// Signature is the sender's node key's signature of Digest.
	Signature signature.Signature
}

func (r *KeyRequest) appendUnsigned(buffer []byte) []byte {
	return append(codec.AppendHashes(append(buffer, messageVersion), r.Hashes), r.Recipient[:]...)
}

// Digest returns the digest of every field but Signature.
func (r *KeyRequest) Digest(network *protocol.Network) protocol.Hash {
	return network.Digest(protocol.DomainEscrowFetch, r.appendUnsigned(nil))
}

// Append appends the canonical bytes of r.
func (r *KeyRequest) Append(buffer []byte) []byte {
	return append(r.appendUnsigned(buffer), r.Signature[:]...)
}

// DecodeKeyRequest decodes the payload of peers.KindMasterKeyRequest. It verifies no signature.
func DecodeKeyRequest(network *protocol.Network, data []byte) (*KeyRequest, error) {
	return decodeMessage("master key request", data, func(decoder *codec.Decoder) KeyRequest {
		request := KeyRequest{Hashes: readVersionAndHashes(network, decoder)}
		decoder.Fill(request.Recipient[:])
		decoder.Fill(request.Signature[:])
		return request
	})
}

func readVersionAndHashes(network *protocol.Network, decoder *codec.Decoder) []protocol.Hash {
	decoder.Version(messageVersion)
	return codec.ReadBoundedList(decoder, len(escrow.ListSets(network)), (*codec.Decoder).Hash)
}

// KeyResponse holds the requested keys that its sender has.
type KeyResponse struct {
	// Hashes has the hash of each of EncryptedKeys.
	Hashes        []protocol.Hash
	RequestDigest protocol.Hash
	EncryptedKeys []byte
}

// Append appends the canonical bytes of r.
func (r *KeyResponse) Append(buffer []byte) []byte {
	return codec.AppendBytes(append(codec.AppendHashes(append(buffer, messageVersion), r.Hashes), r.RequestDigest[:]...), r.EncryptedKeys)
}

func decodeKeyResponse(network *protocol.Network, data []byte) (*KeyResponse, error) {
	return decodeMessage("master keys", data, func(decoder *codec.Decoder) KeyResponse {
		return KeyResponse{readVersionAndHashes(network, decoder), decoder.Hash(), decoder.Bytes(escrow.MaxEncryptedKeysBytes)}
	})
}
