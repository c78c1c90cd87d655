package protocol

import (
	"crypto/sha256"

	"kiwara.example/kiwara/internal/crypto/batchhash"
)

// Domain is the type of a hashed or signed message.
type Domain uint8

// The domains. Their names, not their numbers, are hashed.
const (
	DomainEnvelope Domain = iota
	DomainCommitment
	DomainChunk
	DomainReport
	DomainCutLeaf
	DomainCutGateway
	DomainCut
	DomainInput
	DomainState
	DomainSlice
	DomainResult
	DomainSnapshot
	DomainAuthentication
	DomainAmendment
	DomainLiveAmendment
	DomainEscrowKey
	DomainEscrowDealing
	DomainEscrowFetch
	DomainEscrowSubkey
	DomainEscrowRequest
	DomainEscrowResponse
	DomainShardState
	DomainArchiveSegment
	DomainGatewayBinding
	DomainOutcomeList
	domainCount
)

var domainNames = [domainCount]string{
	DomainEnvelope:       "envelope",
	DomainCommitment:     "commitment",
	DomainChunk:          "chunk",
	DomainReport:         "report",
	DomainCutLeaf:        "cut-leaf",
	DomainCutGateway:     "cut-gateway",
	DomainCut:            "cut",
	DomainInput:          "input",
	DomainState:          "state",
	DomainShardState:     "shard-state",
	DomainArchiveSegment: "archive-segment",
	DomainSlice:          "slice",
	DomainResult:         "result",
	DomainSnapshot:       "snapshot",
	DomainAuthentication: "authentication",
	DomainAmendment:      "amendment",
	DomainEscrowKey:      "escrow-key",
	DomainEscrowDealing:  "escrow-dealing",
	DomainEscrowFetch:    "escrow-fetch",
	DomainEscrowSubkey:   "escrow-subkey",
	DomainEscrowRequest:  "escrow-request",
	DomainEscrowResponse: "escrow-response",
	DomainLiveAmendment:  "live-amendment",
	DomainGatewayBinding: "gateway-binding",
	DomainOutcomeList:    "outcome-list",
}

func (d Domain) String() string { return domainNames[d] }

// computeTag returns SHA-256("kiwara", tagVersion, networkID, name).
func computeTag(networkID Hash, name string) Hash {
	preimage := append([]byte("kiwara"), tagVersion)
	return sha256.Sum256(append(append(preimage, networkID[:]...), name...))
}

// Hasher separates hashes by network and Domain. It is immutable.
type Hasher struct {
	tags [domainCount]Hash
}

func newHasher(networkID Hash) (hasher Hasher) {
	for domain, name := range domainNames {
		hasher.tags[domain] = computeTag(networkID, name)
	}
	return hasher
}

// Tag returns the 32 bytes that start every preimage of domain on this network.
func (h *Hasher) Tag(domain Domain) Hash { return h.tags[domain] }

// Digest returns SHA-256(Tag(domain), parts...). The concatenation of parts
// must be unambiguous within domain. It does not allocate.
func (h *Hasher) Digest(domain Domain, parts ...[]byte) (digest Hash) {
	hasher := sha256.New()
	hasher.Write(h.tags[domain][:])
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(digest[:0])
	return digest
}

// DigestEach sets each of digests to the Digest of the message at its index, as batchhash.Sum does.
func (h *Hasher) DigestEach(domain Domain, digests []Hash, appendMessage batchhash.AppendMessage) {
	batchhash.Sum(digests, func(buffer []byte, i int) []byte { return appendMessage(h.tags[domain].Append(buffer), i) })
}
