package byzantine

import (
	"fmt"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// decodeMessage decodes a message of the core, or returns nil for a kind that no behavior reads.
func (m *Matcher) decodeMessage(message node.Message) any {
	switch message.Kind {
	case peers.KindConsensus:
		return mustDecode(consensus.DecodeMessage(m.network.ID, message.Payload))
	case peers.KindReport:
		return mustDecode(sequencer.DecodeReport(m.network, message.Payload))
	case peers.KindAttestation, peers.KindAttestationRetry:
		return mustDecode(certify.DecodeAttestation(message.Payload))
	case node.KindCutNotice:
		return mustDecode(protocol.DecodeCutNotice(message.Payload))
	case ledgerrpc.KindEntry:
		return mustDecode(ledgerrpc.DecodeEntry(message.Payload))
	}
	return nil
}

func mustDecode[T any](decoded T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("the core sent a malformed %T: %v", decoded, err))
	}
	return decoded
}

func encodeConsensus(message consensus.Message) node.Message {
	return node.Message{Kind: peers.KindConsensus, Payload: consensus.EncodeMessage(message)}
}

func encodeReport(report *sequencer.Report) node.Message {
	return node.Message{Kind: peers.KindReport, Payload: report.Encoded}
}

func (m *Matcher) signVote(kind consensus.VoteKind, subject consensus.BlockID) node.Message {
	vote := &consensus.Vote{Kind: kind, Subject: subject}
	vote.Voter = m.config.Index
	vote.Signature = ordering.NewConsensusSigner(m.network, m.config.Key).Sign(vote.SigningDigest(m.network.ID))
	return encodeConsensus(vote)
}

func (m *Matcher) signReport(id sequencer.MarkerID, clockMS int64, chunks []sequencer.Reference) *sequencer.Report {
	return sequencer.NewReport(m.network, m.config.Key, m.config.Index, id, clockMS, chunks)
}

func (m *Matcher) signAttestation(subject certify.Subject, header []byte) []byte {
	return certify.NewAttestation(m.network, m.config.Key, m.config.Index, subject, header).Append(nil)
}

// forgeBlock returns block with each marker rewritten, up to the first for which
// rewriteMarker returns nil, and without its amendment. Every peer gets the same forgery.
func (m *Matcher) forgeBlock(block *consensus.Block, rewriteMarker func(sequencer.Marker) sequencer.Marker) *consensus.Block {
	if block.BlockID == m.replacedBlock {
		return m.forgedBlock
	}
	var markers []sequencer.Marker
	_, encoded, err := sequencer.SplitPayload(block.Payload)
	for _, marker := range mustDecode(sequencer.DecodePayload(m.network, mustDecode(encoded, err))) {
		if marker = rewriteMarker(marker); marker == nil {
			break
		}
		markers = append(markers, marker)
	}
	var payload []byte
	if len(markers) > 0 {
		payload = sequencer.EncodePayload(markers)
	}
	m.replacedBlock, m.forgedBlock = block.BlockID, consensus.NewBlock(m.network.ID, block.View, block.Parent(), payload)
	return m.forgedBlock
}
