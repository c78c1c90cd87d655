package simulation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The monitor has its own thresholds, so that a wrong one in production cannot hide.
const (
	matcherQuorum = 5
	replicaQuorum = 2
)

// monitor checks the safety invariants whenever a node sends a message or a
// client receives an answer. It sees every message, including those that are lost.
type monitor struct {
	simulation *simulation
	chain      chainMonitor
	limits     limits.Table
	// lastPayload identifies the repetitions of a broadcast.
	lastPayload *byte

	// headers holds the header that correct matchers signed.
	headers map[headerKey][]byte
	// verdicts holds every verdict that clients verified, by envelope ID.
	verdicts map[protocol.Hash][]protocol.Verdict
	// released is indexed by batch.
	released map[uint64]releasedVector
	// encrypted holds, by block digest, what correct matchers have sent in order to open a block with its finalize votes.
	encrypted map[protocol.Hash]*encryptedBlock

	// durableBatches holds the highest batch that each replica has announced, and promisedBatches the highest since its last wipe.
	durableBatches, promisedBatches map[replicaKey]uint64
	voters                          voterMonitor
	// disks is nil unless the run checks the ledger's disks.
	disks *diskMonitor
	// watermark is the true last settled batch, since settledAt.
	watermark uint64
	settledAt time.Duration
	// maxSettlementGap is the time that slowestBatch settled after its predecessor.
	maxSettlementGap time.Duration
	slowestBatch     uint64
}

type headerKey struct {
	subject certify.Subject
	batch   uint64
}

func newMonitor(s *simulation) *monitor {
	return &monitor{
		simulation: s, limits: limits.NewTable(&s.network.Parameters), chain: newChainMonitor(s), headers: map[headerKey][]byte{}, released: map[uint64]releasedVector{},
		verdicts: map[protocol.Hash][]protocol.Verdict{}, durableBatches: map[replicaKey]uint64{}, promisedBatches: map[replicaKey]uint64{},
		voters: newVoterMonitor(s), encrypted: map[protocol.Hash]*encryptedBlock{},
	}
}

func (m *monitor) observeMessage(from *machine, message node.Message) {
	if len(message.Payload) == 0 || &message.Payload[0] == m.lastPayload {
		return
	}
	m.lastPayload = &message.Payload[0]
	switch {
	case message.Kind == peers.KindConsensus:
		m.chain.observeMessage(from, message.Payload)
	case message.Kind == ledgerrpc.KindProgress:
		m.observeProgress(from, message.Payload)
	case message.Kind == node.KindChunk && from.id.Role == node.RoleGateway:
		m.chain.observeChunk(message.Payload)
	case from.faulty:
	case message.Kind == peers.KindShares, message.Kind == peers.KindShareDigest, message.Kind == peers.KindEnvelopeKeys:
		m.observeRelease(from, message)
	case message.Kind == peers.KindMasks:
		m.observeMasks(from, message.Payload)
	case message.Kind == peers.KindReport:
		m.observeReport(from, message.Payload)
	case message.Kind == peers.KindAttestation:
		m.observeAttestation(from, message.Payload)
	}
}

func (m *monitor) observeReport(from *machine, payload []byte) {
	s := m.simulation
	report, err := sequencer.DecodeReport(s.network, payload)
	s.requireNoError(err)
	if report.Phase == sequencer.PhaseCut && report.Batch > m.watermark+s.network.Parameters.MaxUnsettledBatches {
		s.reportViolation("%v reported %v beyond the backlog limit at watermark %d", from.id, report.MarkerID, m.watermark)
	}
}

func (m *monitor) observeAttestation(from *machine, payload []byte) {
	s := m.simulation
	attestation, err := certify.DecodeAttestation(payload)
	s.requireNoError(err)
	key, finalizedBatch := headerKey{attestation.Subject, attestation.Batch()}, m.chain.finalizedClose
	if key.subject == certify.SubjectCut {
		finalizedBatch = m.chain.finalizedCut
	}
	if key.batch > finalizedBatch {
		s.reportViolation("%v signed the %v of batch %d before %d matchers had voted to finalize it", from.id, key.subject, key.batch, matcherQuorum)
	}
	isOwnSignature := len(attestation.Signatures) == 1
	// The inputs of a settled batch may have been pruned.
	if isOwnSignature && key.subject != certify.SubjectCut && key.batch > m.watermark && m.chain.sampleSignature() {
		m.chain.checkInputDurability(from, key)
	}
	m.recordHeader(key, attestation.Header)
}

func (m *monitor) recordHeader(key headerKey, header []byte) {
	if first, found := m.headers[key]; found && !bytes.Equal(first, header) {
		m.simulation.reportViolation("correct matchers signed different headers for the %v of batch %d", key.subject, key.batch)
	}
	m.headers[key] = header
}

func (m *monitor) observeProgress(from *machine, payload []byte) {
	s := m.simulation
	progress, err := ledgerrpc.DecodeProgress(payload)
	s.requireNoError(err)
	if !m.recordDurableBatch(from, progress) {
		return
	}
	if m.headers[headerKey{certify.SubjectResult, progress.DurableBatch}] == nil && s.network.FindRecovery(progress.DurableBatch) == nil {
		s.reportViolation("%v stored batch %d, which no correct matcher has signed", from.id, progress.DurableBatch)
	}
	if m.disks != nil {
		m.disks.checkAnnouncement(from, progress)
	}
	m.voters.recordBatch(progress.DurableBatch, progress.Voters)
	for m.isSettled(m.watermark + 1) {
		if gap := s.now - m.settledAt; gap > m.maxSettlementGap {
			m.maxSettlementGap, m.slowestBatch = gap, m.watermark+1
		}
		m.watermark, m.settledAt = m.watermark+1, s.now
		m.recordSettlement()
	}
}

// recordSettlement adds the true time of settlement and the signed batch time to
// the history. The checker would otherwise take gateways that are all cut off
// from the ledger for a backlog.
func (m *monitor) recordSettlement() {
	s := m.simulation
	s.logger.Info("settled", "batch", m.watermark)
	header := protocol.ReadResultHeader(codec.NewDecoder(m.headers[headerKey{certify.SubjectResult, m.watermark}]))
	s.history.Settlements = append(s.history.Settlements, history.Settlement{
		Connection: math.MaxUint32, Batch: m.watermark, TimeMS: header.TimeMS, ReceivedAt: s.now,
	})
}

func (m *monitor) observePublishedBatch(batch uint64) {
	if batch > m.watermark {
		m.simulation.reportViolation("a client saw batch %d above the watermark %d", batch, m.watermark)
	}
}

// observeVerdict requires that every copy of an envelope gets the same final verdict.
func (m *monitor) observeVerdict(envelopeID protocol.Hash, verdict protocol.Verdict) {
	contradicts := func(earlier protocol.Verdict) bool { return earlier.Code.IsFinal() && earlier != verdict }
	if verdict.Code.IsFinal() && slices.ContainsFunc(m.verdicts[envelopeID], contradicts) {
		m.simulation.reportViolation("envelope %v got the verdict %v after %v", envelopeID, verdict, m.verdicts[envelopeID])
	}
	m.verdicts[envelopeID] = append(m.verdicts[envelopeID], verdict)
}
