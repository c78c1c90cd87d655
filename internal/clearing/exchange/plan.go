package exchange

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// participant is a trader that has an envelope in the running batch, or a deadline that may be due.
type participant struct {
	id        protocol.TraderID
	envelopes span
	// weight is at least the number of its operations.
	weight int32
	// isDeferred is set if its step 1 cannot be rolled back, and so waits for ComputeResult.
	isDeferred bool
	// traderOutput is zero unless step 1 has run for the trader.
	traderOutput
}

// startBatch makes input the running batch, unless it is already.
func (e *Exchange) startBatch(input *protocol.BatchInput) error {
	switch {
	case e.batch.input == input && !e.batch.isFinal:
		return nil
	case e.batch.input != nil:
		return fmt.Errorf("input of batch %d: batch %d is not committed", input.Batch, e.batch.header.Batch)
	}
	if err := e.validateInput(input); err != nil {
		return fmt.Errorf("input of batch %d: %w", input.Batch, err)
	}
	e.batch = runningBatch{input: input, header: protocol.ResultHeader{Batch: input.Batch, TimeMS: input.TimeMS, Previous: e.network.ID}}
	e.batch.parameters = e.network.ParametersAt(input.Batch)
	e.batch.rules, e.batch.defaultLimits = e.batch.parameters.RulesVersion, e.computeDefaultLimits()
	if e.header.Batch > 0 {
		e.batch.header.Previous = e.header.Digest(e.network)
	}
	if e.batch.rules >= protocol.Rules2 && !e.reservesFullFee {
		e.reserveFullFees()
	}
	e.releaseCopiedSnapshots()
	if e.batch.rules >= protocol.Rules3 {
		e.expireMovementIDs()
		e.applyStateLimit()
	}
	e.planTraderTasks()

	scratch := &e.scratch
	scratch.revealStates = resizeZeroed(scratch.revealStates, len(input.Envelopes))
	scratch.instrumentRecords = resizeZeroed(scratch.instrumentRecords, len(e.instruments))
	scratch.auctions = resizeZeroed(scratch.auctions, len(e.instruments))
	e.planMarkets()
	for _, task := range scratch.bookTasks {
		task.reset()
	}
	return nil
}

// envelopeSummary is what planning needs of an envelope, in a seventeenth of its size.
type envelopeSummary struct {
	trader protocol.TraderID
	weight int32
}

// summarizeEnvelopes validates envelopes[start:end] and sets their summaries.
func (e *Exchange) summarizeEnvelopes(envelopes []protocol.BatchEnvelope, start, end int) error {
	for i := start; i < end; i++ {
		memory.Prefetch(&envelopes[min(i+prefetchGroupSize, end-1)])
		envelope := &envelopes[i]
		if uint64(envelope.Trader) >= uint64(len(e.traders)) || !envelope.Verdict.IsFinal() {
			return fmt.Errorf("envelope %d has trader %d and verdict %s, expected a registered trader and a final verdict",
				i, envelope.Trader, envelope.Verdict)
		}
		if i > 0 && compareEnvelopes(&envelopes[i-1], envelope) >= 0 {
			return fmt.Errorf("envelope %d does not follow its predecessor in (trader, nonce, ID) order", i)
		}
		e.scratch.summaries[i] = envelopeSummary{envelope.Trader, estimateWeight(envelope)}
	}
	return nil
}

// validateInput also sets the summaries of the envelopes.
func (e *Exchange) validateInput(input *protocol.BatchInput) error {
	const partEnvelopes = 4096
	count := len(input.Envelopes)
	e.scratch.summaries = slices.Grow(e.scratch.summaries[:0], count)[:count]
	partErrors := make([]error, (count+partEnvelopes-1)/partEnvelopes)
	parallel.Run(len(partErrors), countWorkers(), func(part int) {
		partErrors[part] = e.summarizeEnvelopes(input.Envelopes, part*partEnvelopes, min((part+1)*partEnvelopes, count))
	})
	return errors.Join(
		cmp.Or(partErrors...),
		protocol.CheckRange("batch", input.Batch, e.header.Batch+1, e.header.Batch+1),
		protocol.CheckRange("time_ms", input.TimeMS, e.header.TimeMS, noDeadlineMS-protocol.MaxDeadManTimeoutMS-1),
	)
}

func compareEnvelopes(a, b *protocol.BatchEnvelope) int {
	if a.Trader == b.Trader && a.Nonce == b.Nonce {
		return a.ID.Compare(b.ID)
	}
	return cmp.Or(cmp.Compare(a.Trader, b.Trader), cmp.Compare(a.Nonce, b.Nonce))
}

// listParticipants sets t.participants.
func (t *traderTask) listParticipants() {
	e, summaries := t.exchange, t.exchange.scratch.summaries
	t.participants = t.participants[:0]
	end := sort.Search(len(summaries), func(i int) bool { return int(summaries[i].trader) >= t.ids.start })
	for id := protocol.TraderID(t.ids.start); int(id) < t.ids.end; id++ {
		start, weight := end, int32(0)
		for ; end < len(summaries) && summaries[end].trader == id; end++ {
			weight += summaries[end].weight
		}
		if end > start || e.dueTimesMS[id] <= e.batch.header.TimeMS {
			p := appendStale(&t.participants)
			*p = participant{}
			p.id, p.envelopes, p.weight = id, newSpan(start, end), weight
		}
	}
}

// estimateWeight returns about one plus the number of operations in envelope, whose body may be unknown yet.
func estimateWeight(envelope *protocol.BatchEnvelope) int32 {
	if envelope.Verdict != protocol.VerdictAdmitted {
		return 1
	}
	return 1 + 1<<envelope.SizeClass
}

// planTraderTasks assigns each trader to one task for the whole batch.
func (e *Exchange) planTraderTasks() {
	scratch := &e.scratch
	scratch.traderRanges = e.partitionTraders()
	scratch.taskStarts = resizeZeroed(scratch.taskStarts, len(scratch.traderRanges))
	scratch.traderTasks = resizeZeroed(scratch.traderTasks, len(scratch.traderRanges))
	for rank, ids := range scratch.traderRanges {
		if rank == len(scratch.tasksByWeight) {
			scratch.tasksByWeight = append(scratch.tasksByWeight, &traderTask{exchange: e, encoder: newSectionEncoder(e.network.Parameters.ShardCount)})
		}
		scratch.tasksByWeight[rank].reset(ids)
		scratch.traderTasks[ids.index], scratch.taskStarts[ids.index] = scratch.tasksByWeight[rank], ids.start
	}
}

// partitionTraders gives the owner of the fee account a range of its own, which is never the last.
func (e *Exchange) partitionTraders() []idRange {
	summaries, feeOwner, total := e.scratch.summaries, int(e.owners[e.feeAccount]), 0
	for _, summary := range summaries {
		total += int(summary.weight)
	}
	p := newPartitioner(total)
	addTradersBelow := func(end int) {
		for len(summaries) > 0 && int(summaries[0].trader) < end {
			id, weight := summaries[0].trader, 0
			for ; len(summaries) > 0 && summaries[0].trader == id; summaries = summaries[1:] {
				weight += int(summaries[0].weight)
			}
			p.addID(int(id), weight)
		}
	}
	for _, end := range [...]int{feeOwner, feeOwner + 1} {
		addTradersBelow(end)
		p.endRange(end)
	}
	addTradersBelow(len(e.traders))
	return p.finish(len(e.traders))
}

// findTaskIndex returns the index of the task that processes id in the running batch.
func (e *Exchange) findTaskIndex(id protocol.TraderID) uint32 {
	starts, index := e.scratch.taskStarts, 0
	for length := len(starts); length > 1; length -= length / 2 {
		// The shift gives a mask that replaces an unpredictable branch.
		index += length / 2 &^ ((int(id) - starts[index+length/2]) >> 63)
	}
	return uint32(index)
}

// hashInput sets the input digest, and the salt secret. Under rules 2, whoever knows every envelope ID can compute that.
func (e *Exchange) hashInput() {
	const bufferBytes = 4096
	tag, hasher, envelopes := e.network.Tag(protocol.DomainInput), sha256.New(), e.batch.input.Envelopes
	buffer := append(make([]byte, 0, bufferBytes), tag[:]...)
	for i := range envelopes {
		if len(buffer) == bufferBytes {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
		if envelopes[i].Verdict == protocol.VerdictAdmitted {
			buffer = append(buffer, envelopes[i].ID[:]...)
		}
	}
	hasher.Write(buffer)
	hasher.Sum(e.batch.header.InputDigest[:0])
	hasher.Write([]byte{protocol.ProvableSliceVersion})
	if e.batch.rules >= protocol.Rules3 {
		hasher.Write(e.batch.input.SaltSecret[:])
	}
	hasher.Sum(e.batch.saltSecret[:0])
}
