package exchange

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// participant is a trader that has an envelope in the running batch, or a deadline that may be due.
type participant struct {
	id        protocol.TraderID
	envelopes span
	revealProgress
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
	if e.header.Batch > 0 {
		e.batch.header.Previous = e.header.Digest(e.network)
	}
	e.listParticipants(input)
	e.planTraderTasks()

	scratch := &e.scratch
	scratch.isRevealed = resizeZeroed(scratch.isRevealed, len(input.Envelopes))
	scratch.instrumentRecords = resizeZeroed(scratch.instrumentRecords, len(e.instruments))
	scratch.instrumentExecutions = resizeZeroed(scratch.instrumentExecutions, len(e.instruments))
	scratch.bookRollbacks = resizeZeroed(scratch.bookRollbacks, len(e.instruments))
	for _, task := range scratch.bookTasks {
		task.reset()
	}
	return nil
}

func (e *Exchange) validateInput(input *protocol.BatchInput) error {
	for i := range input.Envelopes {
		envelope := &input.Envelopes[i]
		if uint64(envelope.Trader) >= uint64(len(e.traders)) || !envelope.Verdict.IsFinal() {
			return fmt.Errorf("envelope %d has trader %d and verdict %s, expected a registered trader and a final verdict",
				i, envelope.Trader, envelope.Verdict)
		}
		if i > 0 && compareEnvelopes(&input.Envelopes[i-1], envelope) >= 0 {
			return fmt.Errorf("envelope %d does not follow its predecessor in (trader, nonce, ID) order", i)
		}
	}
	return errors.Join(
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

// listParticipants sets the participants and the traders' weights.
func (e *Exchange) listParticipants(input *protocol.BatchInput) {
	participants, weights := e.scratch.participants[:0], resizeZeroed(e.scratch.traderWeights, len(e.traders))
	end := 0
	for id, dueTimeMS := range e.dueTimesMS {
		start := end
		for ; end < len(input.Envelopes) && int(input.Envelopes[end].Trader) == id; end++ {
			weights[id] += estimateWeight(&input.Envelopes[end])
		}
		if end > start || dueTimeMS <= input.TimeMS {
			participants = append(participants, participant{
				id: protocol.TraderID(id), envelopes: newSpan(start, end), revealProgress: newRevealProgress(e.burstAverages[id]),
			})
		}
	}
	e.scratch.participants, e.scratch.traderWeights = participants, weights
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
	scratch.traderRanges = partitionIDsAround(scratch.traderWeights, int(e.owners[e.feeAccount]))
	for len(scratch.traderTasks) < len(scratch.traderRanges) {
		scratch.traderTasks = append(scratch.traderTasks, newTraderTask(e))
	}
	findFirst := func(id int) int {
		return sort.Search(len(scratch.participants), func(i int) bool { return int(scratch.participants[i].id) >= id })
	}
	for _, ids := range scratch.traderRanges {
		scratch.traderTasks[ids.index].reset(ids, scratch.participants[findFirst(ids.start):findFirst(ids.end)])
	}
}

func computeInputDigest(network *protocol.Network, envelopes []protocol.BatchEnvelope) protocol.Hash {
	tag := network.Tag(protocol.DomainInput)
	hasher := sha256.New()
	hasher.Write(tag[:])
	for i := range envelopes {
		if envelopes[i].Verdict == protocol.VerdictAdmitted {
			hasher.Write(envelopes[i].ID[:])
		}
	}
	return protocol.Hash(hasher.Sum(nil))
}
