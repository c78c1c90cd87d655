package admission

import (
	"slices"

	"kiwara.example/kiwara/internal/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// prefetchDistance is the number of candidates whose cache misses overlap.
const prefetchDistance = 12

// Admit decides the next batch, N. gateways is indexed by gateway. RecordResult
// must have been called for batch N - MaxUnsettledBatches.
func (s *State) Admit(timeMS int64, gateways []GatewayChunks) *Cut {
	s.advanceBatch()
	verdicts := make([][]protocol.Verdict, len(gateways))
	for i := range gateways {
		verdicts[i] = s.authenticate(&gateways[i])
	}
	envelopes := s.decide(s.scratch.sort(len(s.traders)))
	s.scratch.reset()
	if s.batch%s.network.Parameters.SnapshotIntervalBatches == 0 {
		checkpoint := &Snapshot{batch: s.batch, traders: slices.Clone(s.traders), runs: slices.Clone(s.nonces.runs)}
		s.checkpoints = append(s.checkpoints, checkpoint)
	}
	return newCut(s.network, protocol.BatchInput{Batch: s.batch, TimeMS: timeMS, Envelopes: envelopes}, gateways, verdicts)
}

// authenticate returns the verdicts of one gateway's copies. Those of the
// authenticated copies, which it adds to the sorter, are filled in by decide.
func (s *State) authenticate(gateway *GatewayChunks) []protocol.Verdict {
	verdicts := make([]protocol.Verdict, gateway.countEnvelopes())
	remaining := verdicts
	for _, chunk := range gateway.Chunks {
		s.prefetchKeys(chunk.Envelopes)
		for i := range chunk.Envelopes {
			envelope := &chunk.Envelopes[i]
			if code := s.findDefect(envelope, chunk.validSignatures[i]); code != 0 {
				remaining[i] = protocol.Verdict{Code: code, Batch: s.batch}
				continue
			}
			s.scratch.unsorted = append(s.scratch.unsorted, candidate{envelope.Trader, envelope.Nonce, envelope, &chunk.digests[i], &remaining[i]})
		}
		remaining = remaining[len(chunk.Envelopes):]
	}
	return verdicts
}

func (s *State) prefetchKeys(envelopes []protocol.Envelope) {
	memory.PrefetchSlice(envelopes)
	for i := range envelopes {
		if trader := int(envelopes[i].Trader); trader < len(s.traders) {
			memory.PrefetchSlice(s.traders[trader].keys)
		}
	}
}

// findDefect returns the reason to discard a copy, or 0 if there is none.
func (s *State) findDefect(envelope *protocol.Envelope, validSignature bool) protocol.VerdictCode {
	switch {
	case !validSignature:
		return protocol.VerdictBadSignature
	case int(envelope.Trader) >= len(s.traders) || !slices.Contains(s.traders[envelope.Trader].keys, envelope.Key):
		return protocol.VerdictUnknownKey
	case envelope.ExpiryBatch < s.batch:
		return protocol.VerdictExpired
	case envelope.ExpiryBatch-s.batch > s.network.Parameters.MaxExpiryBatches:
		return protocol.VerdictExpiryTooFar
	}
	return 0
}

// decide sets the verdict of each sorted candidate, records the first verdicts
// in the nonce table and returns their envelopes.
func (s *State) decide(candidates []candidate) []protocol.BatchEnvelope {
	envelopes := make([]protocol.BatchEnvelope, 0, len(candidates))
	entries := make([]nonceEntry, 0, len(candidates))
	var freeSlots int
	for i, candidate := range candidates {
		candidates[min(i+prefetchDistance, len(candidates)-1)].prefetch()
		sameTrader := i > 0 && candidates[i-1].trader == candidate.trader
		sameNonce := sameTrader && candidates[i-1].nonce == candidate.nonce
		if !sameTrader {
			freeSlots = int(s.traders[candidate.trader].quotaSlots)
		}
		if sameNonce && *candidates[i-1].id == *candidate.id {
			*candidate.verdict = *candidates[i-1].verdict
			continue
		}
		envelope := candidate.envelope
		earlier, nonceUsed := s.nonces.find(envelope, candidate.id, s.batch)
		code := protocol.VerdictAdmitted
		switch {
		case earlier.Code != 0:
			*candidate.verdict = earlier
			continue
		case nonceUsed || sameNonce:
			code = protocol.VerdictNonceReused
		case envelope.Slots() > freeSlots:
			code = protocol.VerdictOverQuota
		default:
			freeSlots -= envelope.Slots()
		}
		*candidate.verdict = protocol.Verdict{Code: code, Batch: s.batch}
		entries = append(entries, nonceEntry{envelope.Trader, code, uint16(envelope.ExpiryBatch - s.batch), envelope.Nonce, *candidate.id})
		envelopes = append(envelopes, protocol.BatchEnvelope{
			Trader: envelope.Trader, SizeClass: envelope.SizeClass, CancelOnly: envelope.CancelOnly, Verdict: code,
			Nonce: envelope.Nonce, ID: *candidate.id, Key: envelope.Key, Commitment: envelope.Commitment,
		})
	}
	s.nonces.add(s.batch, entries)
	return envelopes
}
