package sequencer

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// reportOverheadBytes bounds what a report adds to a payload besides its references and its definition.
const reportOverheadBytes = 128

// The versions of a report without and with a Definition.
const (
	reportVersion           = 1
	definitionReportVersion = 2
)

// Phase is the step of a batch that a marker ends.
type Phase uint8

// The phases.
const (
	// PhaseCut fixes a batch's commit chunks.
	PhaseCut Phase = iota + 1
	// PhaseClose fixes a batch's reveal chunks.
	PhaseClose
)

// MarkerID names the cut or the close of one batch.
type MarkerID struct {
	Phase Phase
	Batch uint64
}

// CutOf returns the ID of the cut of batch.
func CutOf(batch uint64) MarkerID { return MarkerID{PhaseCut, batch} }

// CloseOf returns the ID of the close of batch.
func CloseOf(batch uint64) MarkerID { return MarkerID{PhaseClose, batch} }

func (id MarkerID) String() string {
	if id.Phase == PhaseCut {
		return fmt.Sprintf("cut %d", id.Batch)
	}
	return fmt.Sprintf("close %d", id.Batch)
}

// Report is one matcher's signed statement that a marker is due and that it
// holds Chunks. A matcher may sign several reports for one marker, and any of
// them may be used. A Report is immutable.
type Report struct {
	MarkerID
	// ClockMS is the signer's wall clock in Unix milliseconds.
	ClockMS int64
	// Chunks is strictly increasing in gateway, chain position and digest.
	Chunks []Reference
	// Definition is set in the cut reports of a matcher that holds enough certified dealings for
	// a requested escrow epoch. Every marker has a correct report, so no leader can omit them all.
	Definition escrow.Definition
	protocol.MatcherSignature
	// Encoded is the canonical form, signature included.
	Encoded []byte
	// unsignedBytes is the length of the prefix of Encoded that is signed.
	unsignedBytes int
}

// NewReport signs a report as the matcher at index signer, and retains chunks and definition.
func NewReport(network *protocol.Network, key *signature.PrivateKey, signer int, id MarkerID, clockMS int64, chunks []Reference, definition ...escrow.Dealing) *Report {
	unsigned := binary.BigEndian.AppendUint64([]byte{reportVersion, byte(id.Phase)}, id.Batch)
	unsigned = appendReferences(binary.BigEndian.AppendUint64(unsigned, uint64(clockMS)), chunks)
	if definition != nil {
		unsigned[0] = definitionReportVersion
		unsigned = escrow.Definition(definition).Append(unsigned)
	}
	signed := network.SignAsMatcher(key, signer, id.Batch, network.Digest(protocol.DomainReport, unsigned))
	return &Report{
		MarkerID: id, ClockMS: clockMS, Chunks: chunks, Definition: definition, MatcherSignature: signed,
		Encoded: signed.Append(unsigned), unsignedBytes: len(unsigned),
	}
}

// DecodeReport decodes and retains data. It verifies no signature.
func DecodeReport(network *protocol.Network, data []byte) (*Report, error) {
	if err := protocol.CheckRange("report length", len(data), 0, getMaxReportBytes(network)); err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(data)
	version := decoder.VersionUpTo(definitionReportVersion)
	report := &Report{MarkerID: MarkerID{Phase(decoder.Uint8()), decoder.Uint64()}, ClockMS: int64(decoder.Uint64()), Encoded: data}
	if report.Phase != PhaseCut && report.Phase != PhaseClose {
		decoder.Failf("phase is %d, expected %d or %d", report.Phase, PhaseCut, PhaseClose)
	}
	report.Chunks = readReferences(decoder, report.MarkerID)
	if version == definitionReportVersion {
		report.Definition = escrow.ReadDefinition(network, decoder)
	}
	report.unsignedBytes = decoder.Offset()
	report.MatcherSignature = protocol.ReadMatcherSignature(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode report: %w", err)
	}
	return report, nil
}

// Verify checks the signature of r and the certificates of its definition.
func (r *Report) Verify(network *protocol.Network) error {
	digest := network.Digest(protocol.DomainReport, r.Encoded[:r.unsignedBytes])
	if err := network.VerifySignatures(r.Batch, digest, r.MatcherSignature); err != nil {
		return err
	}
	return r.Definition.Verify(network)
}

// getMaxReportBytes returns the length at which any quorum of reports, with
// their length prefixes, fits in one payload.
func getMaxReportBytes(network *protocol.Network) int {
	return MaxPayloadBytes/network.Quorum() - binary.MaxVarintLen32
}

// getMaxListedChunks returns the number of chunks of each gateway that fit in one report.
func getMaxListedChunks(network *protocol.Network) int {
	gatewayBytes := (getMaxReportBytes(network) - reportOverheadBytes - escrow.GetMaxDefinitionBytes(network)) / network.CountGateways()
	return min(maxQuotaChunks, (gatewayBytes-maxPositionBytes)/maxShortReferenceBytes)
}
