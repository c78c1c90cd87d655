package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	contentVersion  = 1
	manifestVersion = 1
)

const snapshotPartBytes = 1 << 20

// Capture is an immutable copy of the state after one batch. position is
// that of the batch's cut, so the blocks after it hold every later cut.
type Capture struct {
	Position ordering.Position
	Verdicts *verdict.Snapshot
	Exchange *exchange.Snapshot
	// IsSnapshot and IsCheckpoint say what the state is captured for. Both may be set.
	IsSnapshot, IsCheckpoint bool
	releaseCount             int
}

// Release ends one of the uses that s is captured for. Until the last, each batch must preserve s. Call it on the event loop.
func (s *Capture) Release() {
	s.releaseCount++
	if s.releaseCount == 2 || !s.IsSnapshot || !s.IsCheckpoint {
		s.Exchange.Release()
	}
}

// State is the usable form of a Capture.
type State struct {
	Position ordering.Position
	Verdicts *verdict.State
	Exchange *exchange.Exchange
}

// NewGenesisState returns the state before batch 1.
func NewGenesisState(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *State {
	return &State{Verdicts: verdict.New(network, genesis), Exchange: exchange.New(genesis, network, hashSeed)}
}

func (s *Capture) getBatch() uint64 { return s.Position.State.CutBatch }

// The sections of a snapshot's content. Those of the exchange follow.
const (
	sectionPosition = iota
	sectionAdmission
	firstExchangeSection
)

// encodeSections is a patch.Producer of the snapshot's canonical bytes.
func (s *Capture) encodeSections(write func(section int, piece []byte)) {
	admissionContent := s.Verdicts.Append(nil)
	prefix := s.Position.State.Append(s.Position.BlockID.Append([]byte{contentVersion}))
	write(sectionPosition, binary.BigEndian.AppendUint64(prefix, uint64(len(admissionContent))))
	write(sectionAdmission, admissionContent)
	s.Exchange.Encode(func(section int, piece []byte) { write(firstExchangeSection+section, piece) })
}

// encodeParts yields the snapshot's parts in one reused buffer, so that the whole
// content is never in memory.
func (s *Capture) encodeParts() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		part, isConsumed := make([]byte, 0, snapshotPartBytes), true
		s.encodeSections(func(_ int, piece []byte) {
			for len(piece) > 0 && isConsumed {
				length := min(len(piece), snapshotPartBytes-len(part))
				if part, piece = append(part, piece[:length]...), piece[length:]; len(part) == snapshotPartBytes {
					isConsumed, part = yield(part), part[:0]
				}
			}
		})
		if len(part) > 0 {
			yield(part)
		}
	}
}

// readPosition reads the start of a snapshot's content.
func readPosition(decoder *codec.Decoder) ordering.Position {
	decoder.Version(contentVersion)
	return ordering.Position{BlockID: consensus.ReadBlockID(decoder), State: sequencer.ReadState(decoder)}
}

// ReadAmendments returns the live amendments in a snapshot's content.
func ReadAmendments(content []byte) []protocol.LiveAmendment {
	return readPosition(codec.NewDecoder(content)).State.Amendments
}

// Restore returns the state in a snapshot's verified content. network adopts its live amendments.
func Restore(genesis *protocol.Genesis, network *protocol.Network, content []byte, hashSeed uint64) (*State, error) {
	decoder := codec.NewDecoder(content)
	state := &State{Position: readPosition(decoder)}
	admissionContent := decoder.Raw(int(decoder.Uint64()))
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if err := state.Position.State.AdoptAmendments(network, math.MaxUint64); err != nil {
		return nil, err
	}
	var admissionErr, exchangeErr error
	var restoring sync.WaitGroup
	restoring.Go(func() { state.Verdicts, admissionErr = verdict.Restore(network, admissionContent) })
	state.Exchange, exchangeErr = exchange.Restore(genesis, network, content[decoder.Offset():], hashSeed)
	restoring.Wait()
	return state, errors.Join(admissionErr, exchangeErr)
}

// manifest is the header that matchers sign for a snapshot. It has a hash for
// each part, so a download can take any part from any peer and check it alone.
type manifest struct {
	batch      uint64
	byteCount  int
	partHashes []protocol.Hash
}

func newManifest(batch uint64, content []byte) manifest {
	result := manifest{batch: batch}
	for part := range slices.Chunk(content, snapshotPartBytes) {
		result.addPart(part)
	}
	return result
}

func (m *manifest) addPart(part []byte) {
	m.byteCount, m.partHashes = m.byteCount+len(part), append(m.partHashes, sha256.Sum256(part))
}

// addParts yields each of parts after adding it to m.
func (m *manifest) addParts(parts iter.Seq[[]byte]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for part := range parts {
			m.addPart(part)
			if !yield(part) {
				return
			}
		}
	}
}

func (m manifest) encode() []byte {
	buffer := binary.BigEndian.AppendUint64([]byte{manifestVersion}, m.batch)
	return codec.AppendHashes(codec.AppendCount(buffer, m.byteCount), m.partHashes)
}

func decodeManifest(data []byte) (manifest, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(manifestVersion)
	result := manifest{decoder.Uint64(), decoder.Int(certify.MaxSnapshotParts * snapshotPartBytes), decoder.Hashes()}
	if expected := bulk.CountParts(result.byteCount, snapshotPartBytes); len(result.partHashes) != expected {
		decoder.Failf("manifest has %d part hashes, expected %d", len(result.partHashes), expected)
	}
	return result, decoder.Finish()
}

// certifiedSnapshot describes a snapshot that a quorum has signed.
type certifiedSnapshot struct {
	manifest
	// certificate is the encoded certify.Attestation of the manifest.
	certificate []byte
	// position is known only once the content is.
	Position ordering.Position
}

// verifySnapshotCertificate decodes and verifies an encoded certify.Attestation of a manifest.
func verifySnapshotCertificate(network *protocol.Network, certificate []byte) (certifiedSnapshot, error) {
	attestation, err := certify.DecodeAttestation(certificate)
	if err != nil {
		return certifiedSnapshot{}, err
	}
	if attestation.Subject != certify.SubjectSnapshot {
		return certifiedSnapshot{}, fmt.Errorf("certificate subject is %s, expected %s", attestation.Subject, certify.SubjectSnapshot)
	}
	decoded, err := decodeManifest(attestation.Header)
	return certifiedSnapshot{manifest: decoded, certificate: certificate}, errors.Join(err, attestation.VerifyQuorum(network))
}
