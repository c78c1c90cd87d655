package escrow

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Sizes and limits of subkey messages.
const (
	// SubkeyRequestBytes is the length of an encoded SubkeyRequest.
	SubkeyRequestBytes = 1 + 4 + 4 + len(protocol.PublicKey{}) + len(RecipientKey{}) + len(signature.Signature{})
	// MaxSubkeyRequests bounds the requests of one message.
	MaxSubkeyRequests = 256

	subkeyMessageVersion = 1
	// encryptionsPerWorker take about half a millisecond.
	encryptionsPerWorker = 4
)

// SubkeyRequest asks the matchers for the subkeys of one trader key.
type SubkeyRequest struct {
	Epoch     uint32
	Trader    protocol.TraderID
	Key       protocol.PublicKey
	Recipient RecipientKey
	// Signature is Key's signature of Digest.
	Signature signature.Signature
}

func (r *SubkeyRequest) appendFields(buffer []byte) []byte {
	return append(appendSubkeyInput(buffer, r.Epoch, r.Trader, &r.Key), r.Recipient[:]...)
}

// Digest returns the digest that the trader signs, and by which responses name r.
func (r *SubkeyRequest) Digest(network *protocol.Network) protocol.Hash {
	return network.Digest(protocol.DomainEscrowRequest, r.appendFields(make([]byte, 0, SubkeyRequestBytes)))
}

// Append appends the canonical bytes of r.
func (r *SubkeyRequest) Append(buffer []byte) []byte {
	return append(r.appendFields(append(buffer, subkeyMessageVersion)), r.Signature[:]...)
}

// DecodeSubkeyRequests decodes 1 to MaxSubkeyRequests concatenated requests. It verifies no signature.
func DecodeSubkeyRequests(data []byte) ([]SubkeyRequest, error) {
	if err := protocol.CheckRange("subkey request count", len(data)/SubkeyRequestBytes, 1, MaxSubkeyRequests); err != nil {
		return nil, err
	}
	decoder, requests := codec.NewDecoder(data), make([]SubkeyRequest, len(data)/SubkeyRequestBytes)
	for i := range requests {
		request := &requests[i]
		decoder.Version(subkeyMessageVersion)
		request.Epoch, request.Trader = protocol.ReadEpoch(decoder), protocol.TraderID(decoder.Uint32())
		decoder.Fill(request.Key[:])
		decoder.Fill(request.Recipient[:])
		decoder.Fill(request.Signature[:])
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode subkey requests: %w", err)
	}
	return requests, nil
}

// SubkeyStatus is a matcher's decision on a SubkeyRequest.
type SubkeyStatus uint8

// The statuses. All but SubkeysGranted are unsigned, so they only explain a delay.
const (
	SubkeysGranted SubkeyStatus = iota
	// SubkeysInvalidRequest: the signature or the recipient key is invalid.
	SubkeysInvalidRequest
	// SubkeysUnknownKey: the key is not, or not yet, registered for the trader.
	SubkeysUnknownKey
	// SubkeysUnknownEpoch: the matcher does not hold, or no longer admits, the epoch.
	SubkeysUnknownEpoch
	// SubkeysOverloaded: a rate limit was exceeded.
	SubkeysOverloaded
)

var subkeyStatusNames = [...]string{"granted", "invalid_request", "unknown_key", "unknown_epoch", "overloaded"}

func (s SubkeyStatus) String() string { return subkeyStatusNames[s] }

// SubkeyResponse is one matcher's answer to a SubkeyRequest.
type SubkeyResponse struct {
	// Trader and RequestDigest identify the request.
	Trader        protocol.TraderID
	RequestDigest protocol.Hash
	Matcher       uint8
	Status        SubkeyStatus

	// The other fields are present only with SubkeysGranted.

	// EncryptedKeys holds the subkeys of the sets that Matcher holds.
	EncryptedKeys []byte
	Signature     signature.Signature
}

func (r *SubkeyResponse) computeDigest(network *protocol.Network) protocol.Hash {
	return network.Digest(protocol.DomainEscrowResponse, r.RequestDigest[:], []byte{r.Matcher}, r.EncryptedKeys)
}

func (r *SubkeyResponse) getSignature() protocol.MatcherSignature {
	return protocol.MatcherSignature{Signer: r.Matcher, Signature: r.Signature}
}

// Append appends the canonical bytes of r.
func (r *SubkeyResponse) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, subkeyMessageVersion), uint32(r.Trader))
	buffer = append(append(buffer, r.RequestDigest[:]...), r.Matcher, byte(r.Status))
	if r.Status != SubkeysGranted {
		return buffer
	}
	return append(codec.AppendBytes(buffer, r.EncryptedKeys), r.Signature[:]...)
}

// DecodeSubkeyResponses decodes concatenated responses, which alias data. It verifies no signature.
func DecodeSubkeyResponses(data []byte) ([]SubkeyResponse, error) {
	decoder := codec.NewDecoder(data)
	var responses []SubkeyResponse
	for decoder.Remaining() > 0 {
		decoder.Version(subkeyMessageVersion)
		response := SubkeyResponse{
			Trader: protocol.TraderID(decoder.Uint32()), RequestDigest: decoder.Hash(), Matcher: decoder.Uint8(),
			Status: SubkeyStatus(decoder.Int(len(subkeyStatusNames) - 1)),
		}
		if response.Status == SubkeysGranted {
			response.EncryptedKeys = decoder.Bytes(MaxEncryptedKeysBytes)
			decoder.Fill(response.Signature[:])
		}
		responses = append(responses, response)
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode subkey responses: %w", err)
	}
	return responses, nil
}

// GrantSubkeys answers requests, whose epoch, signature and registration the caller has checked. nodeKey is the
// matcher's key as of batch. It encrypts on at most half of the workers, and signs the responses in one batch.
func (k *Keyring) GrantSubkeys(network *protocol.Network, nodeKey *signature.PrivateKey, batch uint64, requests ...SubkeyRequest) []SubkeyResponse {
	responses, signed := make([]SubkeyResponse, len(requests)), make([]signature.Request, len(requests))
	workerCount := min(parallel.CountWorkersFor(len(requests), encryptionsPerWorker), parallel.CountWorkers()/2)
	parallel.Run(len(requests), workerCount, func(i int) {
		request, response := &requests[i], &responses[i]
		*response = SubkeyResponse{Trader: request.Trader, RequestDigest: request.Digest(network), Matcher: uint8(k.matcher)}
		subkeys := DeriveSubkeys(network, k.epoch, k.masterKeys, request.Trader, request.Key)
		var err error
		response.EncryptedKeys, err = EncryptKeys(request.Recipient, response.RequestDigest, subkeys)
		if err != nil {
			response.Status = SubkeysInvalidRequest
		}
		signed[i] = signature.Request{Key: nodeKey, Digest: network.DescribeSignature(batch, response.computeDigest(network), response.getSignature()).Digest}
	})
	for i, created := range signature.SignBatch(signed) {
		if responses[i].Status == SubkeysGranted {
			responses[i].Signature = created
		}
	}
	return responses
}
