package trading

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// envelopeSummary is what planning needs of an envelope, in a seventeenth of its size.
type envelopeSummary struct {
	trader protocol.TraderID
	weight int32
}

// summarizeEnvelopes validates envelopes[start:end] and sets their summaries.
func (s *Step) summarizeEnvelopes(envelopes []protocol.BatchEnvelope, start, end int) error {
	for i := start; i < end; i++ {
		memory.Prefetch(&envelopes[min(i+container.PrefetchGroupSize, end-1)])
		envelope := &envelopes[i]
		if uint64(envelope.Trader) >= uint64(len(s.Traders)) || !envelope.Verdict.IsFinal() {
			return fmt.Errorf("envelope %d has trader %d and verdict %s, expected a registered trader and a final verdict",
				i, envelope.Trader, envelope.Verdict)
		}
		if i > 0 && CompareEnvelopes(&envelopes[i-1], envelope) >= 0 {
			return fmt.Errorf("envelope %d does not follow its predecessor in (trader, nonce, ID) order", i)
		}
		s.summaries[i] = envelopeSummary{envelope.Trader, estimateWeight(envelope)}
	}
	return nil
}

// ValidateInput also sets the summaries of the envelopes.
func (s *Step) ValidateInput(input *protocol.BatchInput) error {
	const partEnvelopes, workerEnvelopes = 4096, 16_384
	count := len(input.Envelopes)
	s.summaries = slices.Grow(s.summaries[:0], count)[:count]
	partErrors := make([]error, (count+partEnvelopes-1)/partEnvelopes)
	parallel.Run(len(partErrors), parallel.CountWorkersFor(count, workerEnvelopes), func(part int) {
		partErrors[part] = s.summarizeEnvelopes(input.Envelopes, part*partEnvelopes, min((part+1)*partEnvelopes, count))
	})
	return errors.Join(
		cmp.Or(partErrors...),
		protocol.CheckRange("batch", input.Batch, s.LastHeader.Batch+1, s.LastHeader.Batch+1),
		protocol.CheckRange("time_ms", input.TimeMS, s.LastHeader.TimeMS, portfolio.NoDeadlineMS-protocol.MaxDeadManTimeoutMS-1),
	)
}

// CompareEnvelopes gives the order of a batch's input.
func CompareEnvelopes(a, b *protocol.BatchEnvelope) int {
	if a.Trader == b.Trader && a.Nonce == b.Nonce {
		return a.ID.Compare(b.ID)
	}
	return cmp.Or(cmp.Compare(a.Trader, b.Trader), cmp.Compare(a.Nonce, b.Nonce))
}

// estimateWeight returns about one plus the number of operations in envelope, whose body may be unknown yet.
func estimateWeight(envelope *protocol.BatchEnvelope) int32 {
	if envelope.Verdict != protocol.VerdictAdmitted {
		return 1
	}
	return 1 + 1<<envelope.SizeClass
}

// planTraderTasks assigns each trader to one task for the whole batch.
func (s *Step) planTraderTasks() {
	s.Ranges = s.partitionTraders()
	s.taskStarts = container.ResizeZeroed(s.taskStarts, len(s.Ranges))
	s.Tasks = container.ResizeZeroed(s.Tasks, len(s.Ranges))
	for rank, ids := range s.Ranges {
		if rank == len(s.TasksByWeight) {
			s.TasksByWeight = append(s.TasksByWeight, &Task{step: s, Rank: rank})
		}
		s.TasksByWeight[rank].reset(ids)
		s.Tasks[ids.Index], s.taskStarts[ids.Index] = s.TasksByWeight[rank], ids.Start
	}
}

// partitionTraders gives the owner of the fee account a range of its own, which is never the last.
func (s *Step) partitionTraders() []routing.IDRange {
	// envelopeOverheadWeight covers the cache misses on a small trader's state, and its records.
	const envelopeOverheadWeight = 3
	summaries, feeOwner, total := s.summaries, int(s.Owners[s.FeeAccount]), 0
	for _, summary := range summaries {
		total += envelopeOverheadWeight + int(summary.weight)
	}
	p := routing.NewPartitioner(total)
	addTradersBelow := func(end int) {
		for len(summaries) > 0 && int(summaries[0].trader) < end {
			id, weight := summaries[0].trader, 0
			for ; len(summaries) > 0 && summaries[0].trader == id; summaries = summaries[1:] {
				weight += envelopeOverheadWeight + int(summaries[0].weight)
			}
			p.AddID(int(id), weight)
		}
	}
	for _, end := range [...]int{feeOwner, feeOwner + 1} {
		addTradersBelow(end)
		p.EndRange(end)
	}
	addTradersBelow(len(s.Traders))
	return p.Finish(len(s.Traders))
}

// FindTaskIndex returns the index of the task that processes id in the running batch.
func (s *Step) FindTaskIndex(id protocol.TraderID) uint32 {
	starts, index := s.taskStarts, 0
	for length := len(starts); length > 1; length -= length / 2 {
		// The shift gives a mask that replaces an unpredictable branch.
		index += length / 2 &^ ((int(id) - starts[index+length/2]) >> 63)
	}
	return uint32(index)
}

// planDelistings makes participants of the traders with orders in a delisted book.
func (s *Step) planDelistings() {
	s.delistings = nil
	for id := range protocol.InstrumentID(len(s.Instruments)) {
		if s.Instruments[id].Settings.Delisted && s.Books[id].CountOrders() > 0 {
			s.delistings = s.planBookVisit(s.delistings, id)
		}
	}
}

// instrumentsByTrader lists books in which each trader has orders that step 1 must visit.
type instrumentsByTrader map[protocol.TraderID][]protocol.InstrumentID

// planBookVisit makes participants of the traders with orders in the book of id, and adds id to their visits, which may be nil.
func (s *Step) planBookVisit(visits instrumentsByTrader, id protocol.InstrumentID) instrumentsByTrader {
	if visits == nil {
		visits = instrumentsByTrader{}
	}
	entries := &s.Books[id].Entries
	for index := range uint32(entries.GetLength()) {
		entry := entries.At(index)
		if planned := visits[entry.Trader]; entry.Remaining > 0 && (planned == nil || planned[len(planned)-1] != id) {
			visits[entry.Trader] = append(planned, id)
			s.DueTimes.SetTime(entry.Trader, 0)
		}
	}
	return visits
}
