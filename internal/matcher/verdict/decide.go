package verdict

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// taskEnvelopes is the usual size of one parallel task. It is a power of two,
// so that a task's leaves form a subtree.
const taskEnvelopes = 1024

// workerEnvelopes is the number of envelopes that pays for a further worker.
const workerEnvelopes = 4 * taskEnvelopes

// Terms are the properties of a batch that its cut marker fixes.
type Terms struct {
	TimeMS     int64
	SaltSecret protocol.Hash
	Voters     *protocol.Voters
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
	}
	if s.admitsEpoch = terms.AdmitsEpoch; s.admitsEpoch == nil {
		s.admitsEpoch = func(epoch uint32) bool { return epoch == terms.Epoch }
	}
	cut := newCut(protocol.BatchInput{Batch: s.batch, TimeMS: terms.TimeMS, SaltSecret: terms.SaltSecret, Voters: terms.Voters}, gateways)
	cut.Header = protocol.CutHeader{Batch: s.batch, TimeMS: terms.TimeMS, Epoch: terms.Epoch}
	s.uncommitted = cut
	s.authenticate()
	s.scratch.sortTraders(len(s.traders))
	cut.Sources = s.decideCandidates()
	cut.buildTree(s.network)
	return cut
}

// Commit makes the verdicts of the last Decide final.
func (s *State) Commit() {
	s.recordVerdicts(s.scratch.sorted)
	s.uncommitted = nil
	if s.batch%s.network.Parameters.SnapshotIntervalBatches == 0 || s.isCheckpointBatch != nil && s.isCheckpointBatch(s.batch) {
		s.pendingSnapshots = append(s.pendingSnapshots, &Snapshot{
			rules: s.network.RulesAt(s.batch), batch: s.batch, traders: s.traders, runs: slices.Clone(s.nonces.runs), clients: s.clients.copyUnexpiredRecords(s.batch),
		})
		s.sharedTraderCount = len(s.traders)
	}
}

// recordVerdicts adds the decided candidates that got their first verdict to the nonce table. The last of a client's consecutive
// admitted ones gives its record, which lasts MaxExpiryBatches, so that it outlasts every envelope that the client sealed before.
func (s *State) recordVerdicts(candidates []candidate) {
	cut, recordLifetime := s.uncommitted, s.network.Parameters.MaxExpiryBatches
	run := nonceRun{batch: s.batch, entries: make([]nonceEntry, 0, len(cut.Sources))}
	if s.network.RulesAt(s.batch) < protocol.Rules5 {
		run.extensions = make([]entryExtension, 0, len(cut.Sources))
	}
	for i := range candidates {
		decided := &candidates[i]
		if decided.Verdict == 0 {
			continue
		}
		decided.code = decided.Verdict
		run.entries = append(run.entries, decided.nonceEntry)
		var extension entryExtension
		isSuperseded := i+1 < len(candidates) && candidates[i+1].Verdict == protocol.VerdictAdmitted &&
			candidates[i+1].trader == decided.trader && candidates[i+1].clientID == decided.clientID
		if decided.clientID != 0 && decided.Verdict == protocol.VerdictAdmitted && !isSuperseded {
			s.clients.addRecord(clientRecord{clientKey{decided.trader, decided.clientID}, decided.nonce, s.batch + recordLifetime}, s.batch)
			extension.clientID, extension.clientLifetime = decided.clientID, uint16(recordLifetime)
		}
		if run.extensions != nil {
			copy(extension.idSuffix[:], cut.getID(decided.Source)[idPrefixBytes:])
			run.extensions = append(run.extensions, extension)
		}
	}
	s.nonces.addRun(run)
	s.clients.removeExpired(s.batch, recordLifetime)
}

// authenticate sets the verdict and the candidate of each copy. Those without a
// defect are admitted unless decideCandidates says otherwise.
func (s *State) authenticate() {
	copyCount := s.uncommitted.countCopies()
	remainingCandidates, remainingTraders := s.scratch.allocate(copyCount)
	var tasks []func()
	for chunkIndex, chunk := range s.uncommitted.Chunks {
		candidates, traders := remainingCandidates[:len(chunk.Envelopes)], remainingTraders[:len(chunk.Envelopes)]
		tasks = append(tasks, func() { s.authenticateChunk(chunkIndex, candidates, traders) })
		remainingCandidates, remainingTraders = remainingCandidates[len(candidates):], remainingTraders[len(traders):]
	}
	runTasks(tasks, copyCount)
}

func (s *State) authenticateChunk(chunkIndex int, candidates []candidate, traders []protocol.TraderID) {
	chunk, verdicts := s.uncommitted.Chunks[chunkIndex], s.uncommitted.chunkVerdicts[chunkIndex]
	s.prefetchKeys(chunk.Envelopes)
	for i := range chunk.Envelopes {
		envelope := &chunk.Envelopes[i]
		if code := s.findDefect(envelope, chunk.validSignatures[i]); code != 0 {
			verdicts[i], traders[i] = protocol.Verdict{Code: code, Batch: s.batch}, protocol.TraderID(len(s.traders))
			continue
		}
		source := Source{
			ChunkIndex: uint32(chunkIndex), EnvelopeIndex: uint16(i), QuotaSlots: uint16(envelope.QuotaSlots()), Verdict: protocol.VerdictAdmitted, Gateway: uint8(chunk.Gateway),
		}
		verdicts[i], traders[i] = protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: s.batch}, envelope.Trader
		candidates[i] = candidate{source, envelope.ClientID, nonceEntry{
			nonce: envelope.Nonce, idPrefix: protocol.EnvelopeIDPrefix(chunk.Digests[i][:]), trader: envelope.Trader, lifetime: uint16(envelope.ExpiryBatch - s.batch),
		}}
	}
}

// runTasks runs tasks that cover envelopeCount envelopes, in parallel if those are many.
func runTasks(tasks []func(), envelopeCount int) {
	parallel.Run(len(tasks), parallel.CountWorkersFor(envelopeCount, workerEnvelopes), func(index int) { tasks[index]() })
}

// prefetchKeys makes one pass for each level of indirection, so that the misses of a level overlap.
func (s *State) prefetchKeys(envelopes []protocol.Envelope) {
	for i := range envelopes {
		memory.PrefetchValue(&envelopes[min(i+prefetchDistance, len(envelopes)-1)])
		if trader := int(envelopes[i].Trader); trader < len(s.traders) {
			memory.Prefetch(&s.traders[trader])
		}
	}
	for i := range envelopes {
		if trader := int(envelopes[i].Trader); trader < len(s.traders) {
			memory.PrefetchSlice(s.traders[trader].keys)
		}
	}
}

// prefetchTrader prefetches what deciding a candidate of id reads.
func (s *State) prefetchTrader(id protocol.TraderID) {
	memory.Prefetch(&s.traders[id])
	if int(id) < len(s.clients.latest) {
		memory.Prefetch(&s.clients.latest[id])
	}
	for i := range s.nonces.index.generations {
		if highestNonces := s.nonces.index.generations[i].highestNonces; int(id) < len(highestNonces) {
			memory.Prefetch(&highestNonces[id])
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

// decideCandidates decides the candidates in the order of sortTraders, and returns Cut.Sources.
func (s *State) decideCandidates() []Source {
	sources := make([]Source, len(s.scratch.sorted))
	// Each task fills a prefix of its own range of sources.
	var parts [][]Source
	var tasks []func()
	for next := 0; next < len(sources); {
		start, end, index := next, s.scratch.findTaskEnd(next), len(parts)
		parts = append(parts, sources[start:start:end])
		tasks = append(tasks, func() {
			candidates := s.scratch.fillSorted(start, end)
			s.decideTraders(candidates)
			parts[index] = appendSources(parts[index], candidates)
		})
		next = end
	}
	runTasks(tasks, len(sources))
	sources = sources[:0]
	for _, part := range parts {
		sources = append(sources, part...)
	}
	return sources
}

// decideTraders sorts and decides all candidates of some traders. It reads no
// chunk for a candidate that is admitted with a new nonce.
func (s *State) decideTraders(candidates []candidate) {
	cut := s.uncommitted
	sortEachTrader(cut, candidates)
	rules := s.network.RulesAt(s.batch)
	search := s.nonces.newSearch(s.batch, rules)
	quota := traderQuota{cut: cut, rules: rules}
	var traderStart int
	// first is the first copy of the previous envelope, and claimant that of the last one that was not overtaken.
	var first, claimant *candidate
	for i := range candidates {
		current := &candidates[i]
		sameTrader := first != nil && first.trader == current.trader
		sameNonce := sameTrader && first.nonce == current.nonce
		if !sameTrader {
			traderStart = i
			s.prefetchTrader(candidates[min(i+prefetchDistance, len(candidates)-1)].trader)
			quota.startTrader(s.traders[current.trader].quotaSlots)
		}
		if sameNonce && *cut.getID(first.Source) == *cut.getID(current.Source) {
			*cut.getVerdict(current.Source), current.Verdict = *cut.getVerdict(first.Source), 0
			if first.Gateway != current.Gateway {
				first.Gateway, first.HasSeveralGateways = min(first.Gateway, current.Gateway), true
			}
			continue
		}
		first = current
		earlier, nonceUsed := search.findVerdict(current.trader, current.nonce, cut.getID(current.Source))
		switch {
		case earlier.Code != 0:
			*cut.getVerdict(current.Source), current.Verdict = earlier, 0
		case s.clients.isOvertaken(current, s.batch):
			cut.getVerdict(current.Source).Code, current.Verdict = protocol.VerdictExpired, 0
			continue
		case nonceUsed || claimant != nil && claimant.trader == current.trader && claimant.nonce == current.nonce:
			cut.getVerdict(current.Source).Code, current.Verdict = protocol.VerdictNonceReused, protocol.VerdictNonceReused
		case !quota.tryAdmit(current, candidates[traderStart:i]):
			cut.getVerdict(current.Source).Code, current.Verdict = protocol.VerdictOverQuota, protocol.VerdictOverQuota
		}
		claimant = current
	}
}
