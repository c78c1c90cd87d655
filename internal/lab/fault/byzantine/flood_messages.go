package byzantine

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"kiwara.example/kiwara/internal/consensus"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/epoch"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// floodChunkCount nearly fills a report on a network of seven matchers.
	floodChunkCount = 5000
	// maxRequestedChunks fills a chunk request.
	maxRequestedChunks = 512
	// maxVectorParts covers the vector of the largest batch.
	maxVectorParts = 64
	// futureBatch is one that the receiver cannot tell from a batch of a correct matcher that is far ahead.
	futureBatch = math.MaxInt32
	// floodSnapshotParts is the number of different parts that are requested.
	floodSnapshotParts = 4
	// headerBytes is left for the fields around a message's content.
	headerBytes = 1 << 10
	// requestPause leaves a request queue to the core after it has used it. The core would otherwise
	// fall behind, and the flood would become stale.
	requestPause = 500 * time.Millisecond
	// firstVersion is the version byte of the formats whose encoders are not exported.
	firstVersion = 1
)

// emptyAmendments is an update without any amendment.
var emptyAmendments = []byte{firstVersion, 0, 0}

// floodMessages has a builder for each kind that a matcher sends. It returns a payload that a
// correct matcher could send and that is as expensive as possible, or nil if there is none yet.
var floodMessages = map[node.Kind]func(matcherTurn) []byte{
	peers.KindConsensus:        buildConsensus,
	peers.KindReport:           buildReport,
	peers.KindProbe:            func(matcherTurn) []byte { return ordering.Probe{}.Append(nil) },
	peers.KindBacklog:          func(matcherTurn) []byte { return []byte{firstVersion} },
	peers.KindAttestation:      buildAttestation,
	peers.KindAttestationRetry: buildAttestation,
	peers.KindSignatureCheck:   buildSignatureCheck,
	peers.KindShares:           buildVectorPart,
	peers.KindShareDigest: func(matcherTurn) []byte {
		return escrow.VectorPart{Batch: futureBatch, Data: protocol.Hash{}.Append(nil)}.Encode()
	},
	peers.KindMasks: func(t matcherTurn) []byte {
		return escrow.Masks{Batch: t.observed.cutBatch, ByMatcher: make([]crypto.Key, len(t.network.Matchers))}.Encode()
	},
	peers.KindEnvelopeKeys:         buildVectorPart,
	peers.KindVectorRequest:        buildVectorRequest,
	peers.KindChunkRequest:         buildChunkRequest,
	node.KindChunk:                 func(t matcherTurn) []byte { return t.observed.chunk },
	peers.KindSnapshotOffer:        replayLatest,
	peers.KindSnapshotRequest:      buildSnapshotRequest,
	peers.KindSnapshotPart:         buildPart,
	peers.KindDealing:              replayLatest,
	peers.KindDealingSignature:     func(matcherTurn) []byte { return new(epoch.DealingSignature).Append(nil) },
	peers.KindMasterKeyRequest:     func(matcherTurn) []byte { return new(epoch.KeyRequest).Append(nil) },
	peers.KindMasterKeys:           func(matcherTurn) []byte { return new(epoch.KeyResponse).Append(nil) },
	node.KindAmendments:            func(matcherTurn) []byte { return emptyAmendments },
	node.KindAmendmentProposal:     func(matcherTurn) []byte { return buildAmendmentProposal() },
	ledgerrpc.KindEntry:            buildEntry,
	ledgerrpc.KindFetch:            func(matcherTurn) []byte { return ledgerrpc.Fetch{}.Message().Payload },
	ledgerrpc.KindStateCertificate: replayLatest,
	ledgerrpc.KindTransferOffer:    func(t matcherTurn) []byte { return buildTransferOffer(t.floodTurn) },
	ledgerrpc.KindFragment:         buildPart,
	node.KindCutNotice:             replayLatest,
	node.KindLoad:                  func(matcherTurn) []byte { return flow.Load{WorkDelay: time.Hour}.Encode() },
	node.KindDispute:               func(matcherTurn) []byte { return protocol.Dispute{Dissenters: []uint8{0}}.Encode() },
	node.KindCutLeaves:             buildCutLeaves,
	node.KindAdmissions:            buildAdmissions,
	node.KindSubkeyResponses:       buildSubkeyResponses,
}

// observations holds what a flood's messages are derived from, so that peers cannot discard them as old.
type observations struct {
	latest map[addressedKind][]byte
	// chunk is the last one from a gateway, and digests names the last reported ones.
	chunk   []byte
	digests []protocol.Hash
	// largePayloads caches the payloads that depend on nothing.
	largePayloads map[node.Kind][]byte

	// requestedAt holds the times of the core's last requests.
	requestedAt map[addressedKind]time.Duration

	vote      []byte
	cutBatch  uint64
	finalized consensus.BlockID
}

type addressedKind struct {
	to   node.ID
	kind node.Kind
}

func (m *Matcher) sendAndObserve(to node.ID, message node.Message) {
	m.environment.Send(to, message)
	if message.Kind != peers.KindConsensus || consensus.IsBlockRequest(message.Payload) {
		m.observed.requestedAt[addressedKind{to, message.Kind}] = m.environment.Now()
	}
	if to != node.Matcher((m.config.Index+1)%len(m.network.Matchers)) {
		return // One copy of each broadcast is enough.
	}
	switch decoded := m.decodeMessage(message).(type) {
	case *consensus.Vote:
		m.observed.vote = message.Payload
		if decoded.Kind == consensus.Finalize {
			m.observed.finalized = decoded.Subject
		}
	case *sequencer.Report:
		m.observed.cutBatch = max(m.observed.cutBatch, decoded.Batch)
		for _, chunk := range decoded.Chunks {
			m.observed.digests = append(m.observed.digests, chunk.Digest)
		}
		m.observed.digests = m.observed.digests[max(0, len(m.observed.digests)-maxRequestedChunks):]
	}
}

// matcherTurn is a floodTurn of a Matcher.
type matcherTurn struct {
	*Matcher
	floodTurn
}

// buildFloodPayload implements floodSource.buildPayload.
func (m *Matcher) buildFloodPayload(turn floodTurn) []byte {
	requestedAt, hasRequested := m.observed.requestedAt[addressedKind{turn.to, turn.row.Kind}]
	if turn.row.Service != nil && hasRequested && m.environment.Now()-requestedAt < requestPause {
		return nil
	}
	return floodMessages[turn.row.Kind](matcherTurn{m, turn})
}

// getLargePayload returns the result of build, which it calls once, for content that nearly fills a message.
func (t matcherTurn) getLargePayload(build func(content []byte) []byte) []byte {
	if t.observed.largePayloads[t.row.Kind] == nil {
		t.observed.largePayloads[t.row.Kind] = build(make([]byte, (t.row.MaxBytes/headerBytes-1)*headerBytes))
	}
	return t.observed.largePayloads[t.row.Kind]
}

// expectResponses keeps this node reading the peer. Its core would otherwise fall behind, and the flood would become stale.
func (t matcherTurn) expectResponses(kind node.Kind, messageCount int) {
	t.environment.PeerLimits().ExpectMessages(t.to, kind, messageCount, messageCount*protocol.MaxChunkBytes)
}

// replayLatest repeats the core's last message of the kind to the same node.
func replayLatest(t matcherTurn) []byte { return t.observed.latest[addressedKind{t.to, t.row.Kind}] }

func buildConsensus(t matcherTurn) []byte {
	switch {
	case t.isLarge:
		return t.getLargePayload(func(content []byte) []byte {
			return consensus.EncodeBlockResponse(consensus.NewBlock(t.network.ID, 1, consensus.BlockID{}, content[:consensus.MaxPayloadBytes]))
		})
	case t.round%2 == 0:
		return consensus.EncodeBlockRequest(t.observed.finalized)
	}
	return t.observed.vote
}

// buildReport lists chunks that no other matcher has, for each future cut in turn.
func buildReport(t matcherTurn) []byte {
	id := sequencer.CutOf(t.observed.cutBatch + 1 + uint64(t.round)%(t.network.Parameters.MaxUnsettledBatches-1))
	var invented []sequencer.Reference
	if !t.isLarge {
		id.Phase = sequencer.PhaseClose
	}
	for header := (protocol.ChunkHeader{Kind: protocol.ChunkCommit, Incarnation: math.MaxInt64}); t.isLarge && len(invented) < floodChunkCount; header.Sequence++ {
		var digest protocol.Hash
		binary.BigEndian.PutUint64(digest[:], uint64(t.round*floodChunkCount+len(invented)))
		invented, header.Previous = append(invented, sequencer.Reference{ChunkHeader: header, Size: 1, Digest: digest}), digest
	}
	return t.signReport(id, t.environment.WallClock().UnixMilli(), invented).Encoded
}

func buildAttestation(t matcherTurn) []byte {
	if !t.isLarge {
		return t.observed.latest[addressedKind{t.to, peers.KindAttestation}]
	}
	return t.getLargePayload(func(content []byte) []byte {
		binary.BigEndian.PutUint64(content[1:], futureBatch)
		return t.signAttestation(certify.SubjectSnapshot, content[:certify.MaxSnapshotParts*codec.HashBytes])
	})
}

func buildSignatureCheck(t matcherTurn) []byte {
	var check chunks.SignatureCheck
	binary.BigEndian.PutUint64(check.Chunk[:], uint64(t.round))
	for index := uint16(0); t.isLarge && index < protocol.MaxChunkEnvelopes; index++ {
		check.InvalidIndexes = append(check.InvalidIndexes, index)
	}
	return check.Encode()
}

func buildVectorPart(t matcherTurn) []byte {
	if !t.isLarge {
		return escrow.VectorPart{Batch: futureBatch, Data: make([]byte, crypto.KeyBytes)}.Encode()
	}
	return t.getLargePayload(func(content []byte) []byte { return escrow.VectorPart{Batch: futureBatch, Data: content}.Encode() })
}

// buildVectorRequest asks for both vectors of the last opened batch.
func buildVectorRequest(t matcherTurn) []byte {
	t.expectResponses(peers.KindShares, maxVectorParts)
	t.expectResponses(peers.KindEnvelopeKeys, maxVectorParts)
	return append(binary.BigEndian.AppendUint64([]byte{firstVersion}, max(t.observed.cutBatch, 1)-1), 1, 1)
}

func buildChunkRequest(t matcherTurn) []byte {
	if len(t.observed.digests) == 0 {
		return nil
	}
	t.expectResponses(node.KindChunk, len(t.observed.digests))
	return chunks.EncodeRequest(t.observed.digests)
}

func buildSnapshotRequest(t matcherTurn) []byte {
	request := bulk.Part{Index: t.round % floodSnapshotParts}
	if offer, err := certify.DecodeAttestation(t.observed.latest[addressedKind{t.to, peers.KindSnapshotOffer}]); err == nil {
		request.ContentID = offer.Batch()
	}
	return request.Encode()
}

func buildPart(t matcherTurn) []byte {
	if !t.isLarge {
		return bulk.Part{Data: []byte{0}}.Encode()
	}
	return t.getLargePayload(func(content []byte) []byte { return bulk.Part{Data: content}.Encode() })
}

func buildAmendmentProposal() []byte {
	return (&protocol.LiveAmendment{Change: protocol.Change{Kind: protocol.ChangeEscrowEpoch}}).Append(nil)
}

func buildEntry(t matcherTurn) []byte {
	if !t.isLarge {
		return replayLatest(t)
	}
	return t.getLargePayload(func(content []byte) []byte {
		entry := ledgerrpc.Entry{Slices: []ledgerrpc.Slice{{Data: content}}}
		entry.Certificate.Header.Batch = futureBatch
		return entry.Append(nil)
	})
}

// buildTransferOffer offers an entry of 1 GiB.
func buildTransferOffer(t floodTurn) []byte {
	offer := append(binary.BigEndian.AppendUint64([]byte{ledgerrpc.FormatVersion}, uint64(t.round)), byte(ledgerrpc.KindEntry))
	return codec.AppendCount(offer, 1<<30)
}

func buildCutLeaves(t matcherTurn) []byte {
	return t.getLargePayload(func(content []byte) []byte {
		return protocol.EncodeCutLeaves(protocol.CutLeavesKey{Batch: futureBatch}, make([]protocol.Hash, len(content)/codec.HashBytes), nil)
	})
}

func buildAdmissions(t matcherTurn) []byte {
	return t.getLargePayload(func(content []byte) []byte {
		return protocol.Admissions{Batch: futureBatch, Entries: make([]protocol.Admission, len(content)/binary.Size(protocol.Admission{}))}.Encode()
	})
}

func buildSubkeyResponses(t matcherTurn) []byte {
	refusal := (&crypto.SubkeyResponse{Matcher: uint8(t.config.Index), Status: crypto.SubkeysOverloaded}).Append(nil)
	if !t.isLarge {
		return refusal
	}
	return bytes.Repeat(refusal, t.row.MaxBytes/len(refusal))
}
