package matcher

import (
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// admissionsServer answers node.KindAdmissionsRequest.
type admissionsServer struct {
	// encoders is keyed by the batches whose reveal windows may be open.
	encoders map[uint64]func() []byte
	// requestedBatches is indexed by gateway, and holds its unanswered request or 0. A
	// gateway can learn of a cut from another matcher before this one has it.
	requestedBatches [protocol.MaxGateways]uint64
}

func (s *admissionsServer) addCut(environment node.Environment, network *protocol.Network, cut *verdict.Cut) {
	batch := cut.Header.Batch
	parameters := network.ParametersAt(batch)
	retainedCount := retainedLeavesBatches + uint64(parameters.RevealWindow()/parameters.BatchInterval())
	for retained := range s.encoders {
		if retained+retainedCount <= batch {
			delete(s.encoders, retained)
		}
	}
	if cut.Header.Epoch != 0 {
		return
	}
	if s.encoders == nil {
		s.encoders = map[uint64]func() []byte{}
	}
	// The copy does not retain the input of clearing.
	envelopes := &verdict.Cut{Chunks: cut.Chunks, Sources: cut.Sources}
	s.encoders[batch] = sync.OnceValue(func() []byte { return protocol.Admissions{Batch: batch, Entries: listAdmissions(envelopes)}.Encode() })
	for gateway := range s.requestedBatches {
		s.answerRequest(environment, gateway)
	}
}

func (s *admissionsServer) handleRequest(environment node.Environment, gateway int, payload []byte) error {
	decoder := codec.NewDecoder(payload)
	batch := decoder.Uint64()
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.requestedBatches[gateway] = batch
	s.answerRequest(environment, gateway)
	return nil
}

func (s *admissionsServer) answerRequest(environment node.Environment, gateway int) {
	if encode := s.encoders[s.requestedBatches[gateway]]; encode != nil {
		s.requestedBatches[gateway] = 0
		environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindAdmissions, Payload: encode()})
	}
}

// listAdmissions relies on cut.Sources being ordered by trader.
func listAdmissions(cut *verdict.Cut) (entries []protocol.Admission) {
	traderStart := 0
	for _, source := range cut.Sources {
		if source.Verdict != protocol.VerdictAdmitted {
			continue
		}
		envelope := cut.GetEnvelope(source)
		if len(entries) > 0 && entries[traderStart].Trader != envelope.Trader {
			traderStart = len(entries)
		}
		offset := slices.IndexFunc(entries[traderStart:], func(entry protocol.Admission) bool { return entry.Gateway == source.Gateway })
		if offset < 0 {
			offset = len(entries) - traderStart
			entries = append(entries, protocol.Admission{Trader: envelope.Trader, Gateway: source.Gateway})
		}
		entries[traderStart+offset].RevealBytes += uint32(envelope.MaxRevealBytes())
	}
	return entries
}
