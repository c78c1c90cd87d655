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

const (
	// plainReportVersion is that of a close. Release 0.5.0 and earlier also used it for a cut without a Definition.
	plainReportVersion = 1
	// definitionReportVersion is that of those releases' cuts with a Definition.
	definitionReportVersion = 2
	// readinessReportVersion is that of a cut.
	readinessReportVersion = 3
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

// Content is what a matcher states in a Report.
type Content struct {
	MarkerID
	// ClockMS is the signer's wall clock in Unix milliseconds.
	ClockMS int64
	// Chunks is strictly increasing in gateway, chain position and digest.
	Chunks []Reference
	// ReadyConfiguration is set in a cut report, to the number of the highest protocol.Configuration that can settle batches.
	ReadyConfiguration uint32
	// Definition is set in the cut reports of a matcher that holds enough certified dealings for
	// a requested escrow epoch. Every marker has a correct report, so no leader can omit them all.
	Definition escrow.Definition
}

// Report is one matcher's signed statement that a marker is due and that it
// holds Chunks. A matcher may sign several reports for one marker, and any of
// them may be used. A Report is immutable.
type Report struct {
	Content
	protocol.MatcherSignature
	// Encoded is the canonical form, signature included.
	Encoded []byte
	// unsignedBytes is the length of the prefix of Encoded that is signed.
	unsignedBytes int
	version       uint8
}

// SignReport signs content as the matcher at index signer, and retains its chunks and definition.
func SignReport(network *protocol.Network, key *signature.PrivateKey, signer int, content Content) *Report {
	unsigned := binary.BigEndian.AppendUint64([]byte{plainReportVersion, byte(content.Phase)}, content.Batch)
	unsigned = appendReferences(binary.BigEndian.AppendUint64(unsigned, uint64(content.ClockMS)), content.Chunks)
	if content.Phase == PhaseCut {
		unsigned[0] = readinessReportVersion
		unsigned = codec.AppendBool(binary.AppendUvarint(unsigned, uint64(content.ReadyConfiguration)), content.Definition != nil)
		if content.Definition != nil {
			unsigned = content.Definition.Append(unsigned)
		}
	}
	signed := network.SignAsMatcher(key, signer, content.Batch, network.Digest(protocol.DomainReport, unsigned))
	return &Report{Content: content, MatcherSignature: signed, Encoded: signed.Append(unsigned), unsignedBytes: len(unsigned), version: unsigned[0]}
}

// NewReport is SignReport for a report that names no later configuration.
func NewReport(network *protocol.Network, key *signature.PrivateKey, signer int, id MarkerID, clockMS int64, chunks []Reference, definition ...escrow.Dealing) *Report {
	return SignReport(network, key, signer, Content{MarkerID: id, ClockMS: clockMS, Chunks: chunks, Definition: definition})
}

// DecodeReport decodes and retains data. It verifies no signature.
func DecodeReport(network *protocol.Network, data []byte) (*Report, error) {
	if err := protocol.CheckRange("report length", len(data), 0, getMaxReportBytes(network)); err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(data)
	version := decoder.VersionUpTo(readinessReportVersion)
	report := &Report{Content: Content{MarkerID: MarkerID{Phase(decoder.Uint8()), decoder.Uint64()}, ClockMS: int64(decoder.Uint64())}, Encoded: data, version: version}
	if report.Phase != PhaseCut && report.Phase != PhaseClose {
		decoder.Failf("phase is %d, expected %d or %d", report.Phase, PhaseCut, PhaseClose)
	}
	report.Chunks = readReferences(decoder, report.MarkerID)
	hasDefinition := version == definitionReportVersion
	if version == readinessReportVersion {
		report.ReadyConfiguration, hasDefinition = decoder.Uvarint32(), decoder.Bool()
	}
	if hasDefinition {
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
