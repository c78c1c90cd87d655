package byzantine

import (
	"encoding/binary"
	"time"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Each peer gets at most 8,000 small and 200 large messages per second.
const (
	floodInterval    = 5 * time.Millisecond
	floodRepeatCount = 20
	// floodChunkCount nearly fills a report on a network of seven matchers.
	floodChunkCount = 5000
)

// floodMessages holds what a flooding matcher repeats. Each message is derived
// from the core's latest ones, so that peers cannot discard it as old.
type floodMessages struct {
	invalidVote, invalidReport, largeReport, chunkRequest node.Message
	cancelTimer                                           func()
}

func (m *Matcher) sendAndUpdateFlood(to node.ID, message node.Message) {
	m.environment.Send(to, message)
	if to != node.Matcher((m.config.Index+1)%len(m.network.Matchers)) {
		return // One copy of each broadcast is enough.
	}
	switch decoded := m.decodeMessage(message).(type) {
	case *consensus.Vote:
		decoded.Kind, decoded.Subject = consensus.Nullify, consensus.BlockID{View: decoded.Subject.View + 1}
		m.flood.invalidVote = encodeConsensus(decoded)
	case *sequencer.Report:
		futureID := sequencer.CloseOf(decoded.Batch + m.network.Parameters.MaxUnsettledBatches - 1)
		m.flood.invalidReport = encodeReport(m.signReport(futureID, decoded.ClockMS, nil))
		m.flood.invalidReport.Payload = flipLastBit(m.flood.invalidReport.Payload)
		m.flood.largeReport = encodeReport(m.signReport(futureID, decoded.ClockMS, inventChunks(futureID, floodChunkCount)))
		var digests []protocol.Hash
		for _, chunk := range decoded.Chunks {
			digests = append(digests, chunk.Digest)
		}
		m.flood.chunkRequest = node.Message{Kind: peers.KindChunkRequest, Payload: chunks.EncodeRequest(digests)}
	}
}

func inventChunks(id sequencer.MarkerID, count int) []sequencer.Reference {
	chunks := make([]sequencer.Reference, count)
	for i := range chunks {
		chunks[i] = inventChunk(id)
		binary.BigEndian.PutUint32(chunks[i].Digest[codec.HashBytes-4:], uint32(i))
	}
	return chunks
}

// sendFlood repeats itself until flood.cancelTimer is called.
func (m *Matcher) sendFlood() {
	burst := []node.Message{m.flood.largeReport, m.flood.chunkRequest}
	for range floodRepeatCount {
		burst = append(burst, m.flood.invalidVote, m.flood.invalidReport)
	}
	for _, message := range burst {
		for peer := range m.network.Matchers {
			if peer != m.config.Index && message.Payload != nil {
				m.countLie("flood_messages")
				m.environment.Send(node.Matcher(peer), message)
			}
		}
	}
	m.flood.cancelTimer = m.environment.After(floodInterval, m.sendFlood)
}
