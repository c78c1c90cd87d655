package protocol

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// CutHeader fixes a batch's membership.
//
// Root is the Merkle root over one GatewayLeaf per gateway. Each commits to the
// tree over that gateway's included envelopes, in chain order, as CutLeaf hashes.
type CutHeader struct {
	Batch uint64 `json:"batch"`
	// TimeMS is the batch time in Unix milliseconds.
	TimeMS int64 `json:"time_ms"`
	Root   Hash  `json:"root"`
	// Epoch is the batch's escrow epoch, and 0 if its traders reveal.
	Epoch uint32 `json:"epoch,omitempty"`
}

// escrowCutVersion replaces CutVersion in a header that has an epoch.
const escrowCutVersion = 2

// Append appends the canonical bytes of h.
func (h *CutHeader) Append(buffer []byte) []byte {
	if h.Epoch == 0 {
		return h.appendCommonFields(append(buffer, CutVersion))
	}
	return binary.BigEndian.AppendUint32(h.appendCommonFields(append(buffer, escrowCutVersion)), h.Epoch)
}

func (h *CutHeader) appendCommonFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, h.Batch)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(h.TimeMS)), h.Root[:]...)
}

// ReadCutHeader reads what CutHeader.Append wrote.
func ReadCutHeader(decoder *codec.Decoder) CutHeader {
	version := decoder.VersionUpTo(escrowCutVersion)
	header := CutHeader{Batch: decoder.Uint64(), TimeMS: int64(decoder.Uint64()), Root: decoder.Hash()}
	if version == escrowCutVersion {
		header.Epoch = ReadEpoch(decoder)
	}
	return header
}

// Digest returns the digest that matchers sign.
func (h *CutHeader) Digest(network *Network) Hash { return network.Digest(DomainCut, h.Append(nil)) }

// CutCertificate is a quorum's signatures of one CutHeader.
type CutCertificate struct {
	Header     CutHeader  `json:"header"`
	Signatures Signatures `json:"signatures"`
}

// Append appends the canonical bytes of c.
func (c *CutCertificate) Append(buffer []byte) []byte {
	return c.Signatures.Append(c.Header.Append(buffer))
}

// ReadCutCertificate reads what CutCertificate.Append wrote.
func ReadCutCertificate(decoder *codec.Decoder) CutCertificate {
	return CutCertificate{ReadCutHeader(decoder), ReadSignatures(decoder)}
}

// Verify checks that a quorum of network's matchers signed c.Header.
func (c *CutCertificate) Verify(network *Network) error {
	return network.VerifyQuorum(c.Header.Batch, c.Header.Digest(network), c.Signatures)
}

// CutLeaf returns the leaf hash of one included copy of an envelope.
func CutLeaf(network *Network, envelopeID Hash, verdict Verdict) Hash {
	var buffer [codec.HashBytes + 1 + 8]byte
	return network.Digest(DomainCutLeaf, appendCutLeaf(buffer[:0], &envelopeID, verdict))
}

// ReplaceWithCutLeaves replaces each of envelopeIDs with its CutLeaf under the verdict at its index.
func ReplaceWithCutLeaves(network *Network, envelopeIDs []Hash, verdicts []Verdict) {
	network.DigestEach(DomainCutLeaf, envelopeIDs, func(buffer []byte, i int) []byte { return appendCutLeaf(buffer, &envelopeIDs[i], verdicts[i]) })
}

func appendCutLeaf(buffer []byte, envelopeID *Hash, verdict Verdict) []byte {
	return binary.BigEndian.AppendUint64(append(envelopeID.Append(buffer), byte(verdict.Code)), verdict.Batch)
}

// ChainHead is the position of a gateway's chain after a cut: its chunks of
// Incarnation below NextSequence are included. Both are 0 before the first chunk.
type ChainHead struct {
	Incarnation  uint64 `json:"incarnation,string"`
	NextSequence uint64 `json:"next_sequence"`
}

// GatewayCut is one gateway's part of a batch: the ChunkCount chunks before Head.
type GatewayCut struct {
	Gateway       uint16    `json:"gateway"`
	Head          ChainHead `json:"head"`
	ChunkCount    uint32    `json:"chunk_count"`
	EnvelopeCount uint32    `json:"envelope_count"`
	// Root is the Merkle root over the EnvelopeCount CutLeaf hashes.
	Root Hash `json:"root"`
}

func (g *GatewayCut) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, g.Gateway)
	buffer = binary.BigEndian.AppendUint64(buffer, g.Head.Incarnation)
	buffer = binary.BigEndian.AppendUint64(buffer, g.Head.NextSequence)
	buffer = binary.BigEndian.AppendUint32(buffer, g.ChunkCount)
	return append(binary.BigEndian.AppendUint32(buffer, g.EnvelopeCount), g.Root[:]...)
}

// GatewayLeaf returns the leaf hash of g in the tree under CutHeader.Root.
func (g *GatewayCut) GatewayLeaf(network *Network) Hash {
	return network.Digest(DomainCutGateway, g.append(nil))
}

// GatewayProof proves a GatewayCut to anyone who knows the Network. With an
// envelope's Merkle path to Cut.Root, it is that envelope's acknowledgment.
type GatewayProof struct {
	Certificate CutCertificate `json:"certificate"`
	Cut         GatewayCut     `json:"cut"`
	// GatewayCount is the number of leaves under Certificate.Header.Root.
	GatewayCount uint16 `json:"gateway_count"`
	// Path leads from the leaf at index Cut.Gateway to Certificate.Header.Root.
	Path []Hash `json:"path"`
}

// Append appends the canonical bytes of p.
func (p *GatewayProof) Append(buffer []byte) []byte {
	buffer = p.Cut.append(p.Certificate.Append(buffer))
	return codec.AppendHashes(binary.BigEndian.AppendUint16(buffer, p.GatewayCount), p.Path)
}

// ReadGatewayProof reads what GatewayProof.Append wrote.
func ReadGatewayProof(decoder *codec.Decoder) GatewayProof {
	return GatewayProof{
		Certificate: ReadCutCertificate(decoder),
		Cut: GatewayCut{
			Gateway:    decoder.Uint16(),
			Head:       ChainHead{Incarnation: decoder.Uint64(), NextSequence: decoder.Uint64()},
			ChunkCount: decoder.Uint32(), EnvelopeCount: decoder.Uint32(), Root: decoder.Hash(),
		},
		GatewayCount: decoder.Uint16(),
		Path:         decoder.Hashes(),
	}
}

// DecodeGatewayProof decodes exactly one GatewayProof.
func DecodeGatewayProof(data []byte) (GatewayProof, error) {
	decoder := codec.NewDecoder(data)
	proof := ReadGatewayProof(decoder)
	return proof, finishDecoding("gateway proof", decoder)
}

// Verify checks that a quorum of network's matchers certified p.Cut.
func (p *GatewayProof) Verify(network *Network) error {
	leaf := merkle.Leaf{Index: int(p.Cut.Gateway), Hash: p.Cut.GatewayLeaf(network)}
	if err := merkle.Verify(p.Certificate.Header.Root, int(p.GatewayCount), []merkle.Leaf{leaf}, p.Path); err != nil {
		return fmt.Errorf("path of gateway %d: %w", p.Cut.Gateway, err)
	}
	return p.Certificate.Verify(network)
}

// CutNotice tells one gateway its part of a batch. Every matcher sends one to
// every gateway for every batch, also when that part is empty.
type CutNotice struct {
	GatewayProof
	// Verdicts has one entry per included envelope, in chain order. The gateway
	// authenticates them by rebuilding the tree under Cut.Root.
	Verdicts []Verdict
}

// Append appends the canonical bytes of n.
func (n *CutNotice) Append(buffer []byte) []byte {
	buffer = n.GatewayProof.Append(buffer)
	for _, verdict := range n.Verdicts {
		buffer = verdict.Append(buffer, n.Certificate.Header.Batch)
	}
	return buffer
}

// DecodeCutNotice decodes exactly one CutNotice.
func DecodeCutNotice(data []byte) (*CutNotice, error) {
	decoder := codec.NewDecoder(data)
	notice := &CutNotice{GatewayProof: ReadGatewayProof(decoder)}
	if count := int(notice.Cut.EnvelopeCount); count > min(decoder.Remaining(), MaxGatewayBatchEnvelopes) {
		decoder.Failf("envelope_count %d exceeds the input or the limit %d", count, MaxGatewayBatchEnvelopes)
	} else {
		notice.Verdicts = make([]Verdict, count)
	}
	for i := range notice.Verdicts {
		notice.Verdicts[i] = ReadVerdict(decoder, notice.Certificate.Header.Batch)
	}
	return notice, finishDecoding("cut notice", decoder)
}
