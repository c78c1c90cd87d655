package verdict

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// taskEnvelopes is the usual size of one parallel task. It is a power of two,
	// so that a task's leaves form a subtree.
	taskEnvelopes = 1024
	// prefetchDistance is the number of candidates whose cache misses overlap.
	prefetchDistance = 12
)

// Terms are the properties of a batch that its cut marker fixes.
type Terms struct {
	TimeMS     int64
	SaltSecret protocol.Hash
	// Epoch is that of the cut header.
	Epoch uint32
	// AdmitsEpoch reports whether the batch admits an Envelope.Epoch. If it is nil, only Epoch is admitted.
	AdmitsEpoch func(epoch uint32) bool
}

// Decide returns the cut of the next batch, N. gateways is indexed by gateway. It may be
// called again with other arguments until Commit. RecordResult must have been
// called for batch N - MaxUnsettledBatches.
func (s *State) Decide(terms Terms, gateways []GatewayChunks) *Cut {
	if s.uncommitted == nil {
		s.advanceBatch()
	} else {
		s.scratch.reset()
	}
	if s.admitsEpoch = terms.AdmitsEpoch; s.admitsEpoch == nil {
		s.admitsEpoch = func(epoch uint32) bool { return epoch == terms.Epoch }
	}
	verdicts := s.authenticate(gateways)
	s.decideCandidates(s.scratch.groupByTrader(len(s.traders)))
	s.uncommitted = newCut(s.network, protocol.BatchInput{Batch: s.batch, TimeMS: terms.TimeMS, SaltSecret: terms.SaltSecret}, gateways, verdicts)
	s.uncommitted.Header.Epoch, s.uncommittedEntries = terms.Epoch, nil
	return s.uncommitted
}

// BuildInput completes the Input and Sources of the last Decide, which acknowledgments need not wait for.
func (s *State) BuildInput() {
	if s.uncommittedEntries == nil {
		s.recordFirstVerdicts(slices.DeleteFunc(s.scratch.sorted, func(decided candidate) bool { return decided.firstCode == 0 }))
		s.scratch.reset()
	}
}

// Commit makes the verdicts of the last Decide final. It implies BuildInput.
func (s *State) Commit() {
	s.BuildInput()
	s.nonces.add(s.batch, s.uncommittedEntries)
	s.uncommitted, s.uncommittedEntries = nil, nil
	if s.batch%s.network.Parameters.SnapshotIntervalBatches == 0 || s.isCheckpointBatch != nil && s.isCheckpointBatch(s.batch) {
		snapshot := &Snapshot{rules: s.network.RulesAt(s.batch), batch: s.batch, traders: slices.Clone(s.traders), runs: slices.Clone(s.nonces.runs)}
		s.pendingSnapshots = append(s.pendingSnapshots, snapshot)
	}
}

// authenticate returns the verdicts of each gateway's copies. The authenticated
// copies, which it adds to the sorter, are admitted unless decideCandidates says otherwise.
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
			chunkIndex, chunkVerdicts, candidates := uint32(len(tasks)), freeVerdicts, freeCandidates
			tasks = append(tasks, func() { s.authenticateChunk(chunk, chunkIndex, chunkVerdicts, candidates) })
			freeVerdicts, freeCandidates = freeVerdicts[len(chunk.Envelopes):], freeCandidates[len(chunk.Envelopes):]
		}
	}
	runTasks(tasks, totalCount)
	return verdicts
}

// authenticateChunk sets the verdict at each copy's index, and the candidate if it has no defect.
func (s *State) authenticateChunk(chunk *CheckedChunk, chunkIndex uint32, verdicts []protocol.Verdict, candidates []candidate) {
	s.prefetchKeys(chunk.Envelopes)
	for i := range chunk.Envelopes {
		envelope := &chunk.Envelopes[i]
		if code := s.findDefect(envelope, chunk.validSignatures[i]); code != 0 {
			verdicts[i] = protocol.Verdict{Code: code, Batch: s.batch}
		} else {
			verdicts[i] = protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: s.batch}
			candidates[i] = candidate{envelope.Trader, Source{chunkIndex, uint16(i), uint8(chunk.Gateway), false}, uint16(envelope.QuotaSlots()), 0, envelope.Nonce, envelope, &chunk.Digests[i], &verdicts[i]}
		}
	}
}

// runTasks runs tasks that cover envelopeCount envelopes, in parallel if those are many.
func runTasks(tasks []func(), envelopeCount int) {
	parallel.Run(len(tasks), min(parallel.CountWorkers(), envelopeCount/taskEnvelopes), func(index int) { tasks[index]() })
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
	case !s.hasKey(envelope.Trader, envelope.Key):
		return protocol.VerdictUnknownKey
	case envelope.ExpiryBatch < s.batch:
		return protocol.VerdictExpired
	case envelope.ExpiryBatch-s.batch > s.network.Parameters.MaxExpiryBatches:
		return protocol.VerdictExpiryTooFar
	case !s.admitsEpoch(envelope.Epoch):
		return protocol.VerdictWrongEpoch
	}
	return 0
}

// decideCandidates decides candidates, which are sorted by trader.
func (s *State) decideCandidates(candidates []candidate) {
	var tasks []func()
	for next := 0; next < len(candidates); {
		start, end := next, findTraderEnd(candidates, min(next+taskEnvelopes, len(candidates))-1)
		tasks = append(tasks, func() { s.decideTraders(candidates[start:end]) })
		next = end
	}
	runTasks(tasks, len(candidates))
}

// decideTraders sorts and decides all candidates of some traders. It follows no
// pointer of a candidate that is admitted with a new highest nonce.
func (s *State) decideTraders(candidates []candidate) {
	sortEachTrader(candidates)
	search := s.nonces.newSearch(s.network.RulesAt(s.batch))
	var freeSlots, firstCopyIndex int
	for i, candidate := range candidates {
		sameTrader := i > 0 && candidates[i-1].trader == candidate.trader
		sameNonce := sameTrader && candidates[i-1].nonce == candidate.nonce
		if !sameTrader {
			freeSlots = int(s.traders[candidate.trader].quotaSlots)
		}
		if sameNonce && *candidates[i-1].id == *candidate.id {
			*candidate.verdict = *candidates[i-1].verdict
			if first := &candidates[firstCopyIndex].source; first.Gateway != candidate.source.Gateway {
				first.Gateway, first.HasSeveralGateways = min(first.Gateway, candidate.source.Gateway), true
			}
			continue
		}
		firstCopyIndex = i
		earlier, nonceUsed := search.find(candidate.trader, candidate.nonce, candidate.id, s.batch)
		switch slots := int(candidate.quotaSlots); {
		case earlier.Code != 0:
			*candidate.verdict = earlier
		case nonceUsed || sameNonce:
			candidates[i].reject(protocol.VerdictNonceReused)
		case slots > freeSlots:
			candidates[i].reject(protocol.VerdictOverQuota)
		default:
			candidates[i].firstCode, freeSlots = protocol.VerdictAdmitted, freeSlots-slots
		}
	}
}

// recordFirstVerdicts copies the sorted candidates into uncommittedEntries and the uncommitted cut.
func (s *State) recordFirstVerdicts(candidates []candidate) {
	count := len(candidates)
	envelopes, entries, sources := make([]protocol.BatchEnvelope, count), make([]nonceEntry, count), make([]Source, count)
	var tasks []func()
	for start := 0; start < count; start += taskEnvelopes {
		tasks = append(tasks, func() {
			for i := start; i < min(start+taskEnvelopes, count); i++ {
				candidates[min(i+prefetchDistance, count-1)].prefetch()
				envelope, code, id := candidates[i].envelope, candidates[i].firstCode, *candidates[i].id
				sources[i] = candidates[i].source
				entries[i] = nonceEntry{envelope.Trader, code, uint16(envelope.ExpiryBatch - s.batch), envelope.Nonce, id}
				envelopes[i] = protocol.BatchEnvelope{
					Trader: envelope.Trader, SizeClass: envelope.SizeClass, CancelOnly: envelope.CancelOnly, Verdict: code,
					QuotaSlots: candidates[i].quotaSlots, Nonce: envelope.Nonce, ID: id, Key: envelope.Key, Commitment: envelope.Commitment,
				}
			}
		})
	}
	runTasks(tasks, count)
	s.uncommittedEntries = entries
	s.uncommitted.Input.Envelopes, s.uncommitted.Sources = envelopes, sources
}
