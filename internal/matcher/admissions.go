package matcher

import (
	"maps"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// maxWaitingAdmissionsRequests bounds one gateway's unanswered requests. The oldest is dropped.
const maxWaitingAdmissionsRequests = 64

// admissionsServer answers node.KindAdmissionsRequest.
type admissionsServer struct {
	// encoders is keyed by the batches whose reveal windows may be open.
	encoders map[uint64]func() []byte
	// requestedBatches is indexed by gateway, and holds its unanswered requests. A gateway
	// can learn of several cuts from another matcher before this one has them, and asks only once.
	requestedBatches [protocol.MaxGateways][]uint64
}

// addCut also forgets the batches through closedBatch, for which no reveal counts any more.
func (s *admissionsServer) addCut(environment node.Environment, cut *verdict.Cut, closedBatch uint64) {
	batch := cut.Header.Batch
	maps.DeleteFunc(s.encoders, func(retained uint64, _ func() []byte) bool { return retained <= closedBatch })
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
		s.answerRequests(environment, gateway)
	}
}

func (s *admissionsServer) handleRequest(environment node.Environment, gateway int, payload []byte) error {
	decoder := codec.NewDecoder(payload)
	batch := decoder.Uint64()
	if err := decoder.Finish(); err != nil {
		return err
	}
	if waiting := s.requestedBatches[gateway]; !slices.Contains(waiting, batch) {
		s.requestedBatches[gateway] = append(slices.Delete(waiting, 0, len(waiting)/maxWaitingAdmissionsRequests), batch)
	}
	s.answerRequests(environment, gateway)
	return nil
}

func (s *admissionsServer) answerRequests(environment node.Environment, gateway int) {
	s.requestedBatches[gateway] = slices.DeleteFunc(s.requestedBatches[gateway], func(batch uint64) bool {
		encode := s.encoders[batch]
		if encode != nil {
			environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindAdmissions, Payload: encode()})
		}
		return encode != nil
	})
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
