package admission

import (
	"runtime"
	"slices"

	"kiwara.example/kiwara/internal/memory"
	"kiwara.example/kiwara/internal/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// taskEnvelopes is the usual size of one parallel task. It is a power of two,
	// so that a task's leaves form a subtree.
	taskEnvelopes = 1024
	// prefetchDistance is the number of candidates whose cache misses overlap.
	prefetchDistance = 12
)

// Decide returns the cut of the next batch, N. gateways is indexed by gateway. It may be
// called again with other arguments until Commit. RecordResult must have been
// called for batch N - MaxUnsettledBatches.
func (s *State) Decide(timeMS int64, gateways []GatewayChunks) *Cut {
	if !s.isUncommitted {
		s.advanceBatch()
		s.isUncommitted = true
	}
	verdicts := s.authenticate(gateways)
	envelopes, carriers := s.decideCandidates(s.scratch.groupByTrader(len(s.traders)))
	s.scratch.reset()
	input := protocol.BatchInput{Batch: s.batch, TimeMS: timeMS, Envelopes: envelopes}
	return newCut(s.network, reveals{input: input, carriers: carriers, pending: &pendingOpenings{}}, gateways, verdicts)
}

// Commit makes the verdicts of the last Decide final.
func (s *State) Commit() {
	s.nonces.add(s.batch, slices.DeleteFunc(s.decidedEntries, func(entry nonceEntry) bool { return entry.code == 0 }))
	s.isUncommitted, s.decidedEntries = false, nil
	if s.batch%s.network.Parameters.SnapshotIntervalBatches == 0 || s.isExtraSnapshot != nil && s.isExtraSnapshot(s.batch) {
		checkpoint := &Snapshot{batch: s.batch, traders: slices.Clone(s.traders), runs: slices.Clone(s.nonces.runs)}
		s.checkpoints = append(s.checkpoints, checkpoint)
	}
}

// authenticate returns the verdicts of each gateway's copies. Those of the
// authenticated copies, which it adds to the sorter, are filled in by decideCandidates.
func (s *State) authenticate(gateways []GatewayChunks) [][]protocol.Verdict {
	verdicts, totalCount := make([][]protocol.Verdict, len(gateways)), 0
	for i := range gateways {
		verdicts[i] = make([]protocol.Verdict, gateways[i].countEnvelopes())
		totalCount += len(verdicts[i])
	}
	freeCandidates := s.scratch.allocate(totalCount)
	var tasks []func()
	for i := range gateways {
		freeVerdicts := verdicts[i]
		for _, chunk := range gateways[i].Chunks {
			chunkVerdicts, candidates := freeVerdicts, freeCandidates
			tasks = append(tasks, func() { s.authenticateChunk(chunk, chunkVerdicts, candidates) })
			freeVerdicts, freeCandidates = freeVerdicts[len(chunk.Envelopes):], freeCandidates[len(chunk.Envelopes):]
		}
	}
	runTasks(tasks, totalCount)
	return verdicts
}

// authenticateChunk sets either the verdict or the candidate at each copy's index.
func (s *State) authenticateChunk(chunk *CheckedChunk, verdicts []protocol.Verdict, candidates []candidate) {
	s.prefetchKeys(chunk.Envelopes)
	for i := range chunk.Envelopes {
		envelope := &chunk.Envelopes[i]
		if code := s.findDefect(envelope, chunk.validSignatures[i]); code != 0 {
			verdicts[i] = protocol.Verdict{Code: code, Batch: s.batch}
		} else {
			candidates[i] = candidate{envelope.Trader, getCarrier(chunk), envelope.Nonce, envelope, &chunk.digests[i], &verdicts[i]}
		}
	}
}

// runTasks runs tasks that cover envelopeCount envelopes, in parallel if those are many.
func runTasks(tasks []func(), envelopeCount int) {
	parallel.Run(len(tasks), min(runtime.GOMAXPROCS(0), envelopeCount/taskEnvelopes), func(index int) { tasks[index]() })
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

// decideCandidates sets the verdict of each candidate, keeps the first verdicts for
// Commit and returns their envelopes and carriers. candidates is sorted by trader.
func (s *State) decideCandidates(candidates []candidate) ([]protocol.BatchEnvelope, []carrier) {
	carriers := make([]carrier, len(candidates))
	envelopes, entries := make([]protocol.BatchEnvelope, len(candidates)), make([]nonceEntry, len(candidates))
	var tasks []func()
	for next := 0; next < len(candidates); {
		start, end := next, findTraderEnd(candidates, min(next+taskEnvelopes, len(candidates))-1)
		tasks = append(tasks, func() {
			s.decideTraders(candidates[start:end], envelopes[start:end], entries[start:end], carriers[start:end])
		})
		next = end
	}
	runTasks(tasks, len(candidates))
	s.decidedEntries = entries
	envelopes = slices.DeleteFunc(envelopes, func(envelope protocol.BatchEnvelope) bool { return envelope.Verdict == 0 })
	return envelopes, slices.DeleteFunc(carriers, func(gateway carrier) bool { return gateway == 0 })
}

// decideTraders sorts and decides all candidates of some traders. It sets envelopes,
// entries and carriers at the index of each first verdict, and leaves them zero for a retry.
func (s *State) decideTraders(candidates []candidate, envelopes []protocol.BatchEnvelope, entries []nonceEntry, carriers []carrier) {
	sortEachTrader(candidates)
	var freeSlots, firstCopyIndex int
	for i, candidate := range candidates {
		candidates[min(i+prefetchDistance, len(candidates)-1)].prefetch()
		sameTrader := i > 0 && candidates[i-1].trader == candidate.trader
		sameNonce := sameTrader && candidates[i-1].nonce == candidate.nonce
		if !sameTrader {
			freeSlots = int(s.traders[candidate.trader].quotaSlots)
		}
		if sameNonce && *candidates[i-1].id == *candidate.id {
			*candidate.verdict = *candidates[i-1].verdict
			carriers[firstCopyIndex].addCopy(candidate.carrier)
			continue
		}
		firstCopyIndex = i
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
		carriers[i] = candidate.carrier
		entries[i] = nonceEntry{envelope.Trader, code, uint16(envelope.ExpiryBatch - s.batch), envelope.Nonce, *candidate.id}
		envelopes[i] = protocol.BatchEnvelope{
			Trader: envelope.Trader, SizeClass: envelope.SizeClass, CancelOnly: envelope.CancelOnly, Verdict: code,
			Nonce: envelope.Nonce, ID: *candidate.id, Key: envelope.Key, Commitment: envelope.Commitment,
		}
	}
}
