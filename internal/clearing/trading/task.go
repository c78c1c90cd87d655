package trading

import (
	"sort"
	"sync/atomic"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// traderOutput is what step 1 has produced for one trader. Its spans refer to the buffers of the trader's task.
type traderOutput struct {
	// OutcomeRecords is empty if Effects has the outcomes.
	OperationRecords, OutcomeRecords container.Span
	bookChanges, RestingOrders       container.Span
	closedOrders, ClosureRecords     container.Span
	operationCount                   uint32
	hasRun                           bool
	Effects                          *Effects
}

// Participant is a trader that has an envelope in the running batch, or a deadline that may be due.
type Participant struct {
	ID        protocol.TraderID
	envelopes container.Span
	// weight is at least the number of its operations.
	weight int32
	// isDeferred is set if its step 1 cannot be rolled back, and so waits for ComputeResult.
	isDeferred bool
	// traderOutput is zero unless step 1 has run for the trader.
	traderOutput
}

// Task processes a range of traders. During a parallel phase it writes only to those traders and to itself;
// effects on anything else wait in its lists until the phase ends.
type Task struct {
	step *Step
	IDs  routing.IDRange
	// Rank is its index in TasksByWeight.
	Rank         int
	Participants []Participant
	// Selected lists the participants for which step 1 is about to run, and bodies queues their envelopes.
	Selected []*Participant
	bodies   bodyQueue

	// These buffers grow during a batch, and back the traders' outputs.
	Records     RecordBuffer
	BookChanges routing.Outbox[book.Change]
	// Withdrawals has the book entries of withdrawn orders, in a tenth of the space of book changes.
	Withdrawals routing.Outbox[uint32]
	// RestingOrders holds the new orders that may outlast the batch. Step 2 sets the BookEntry of those that do.
	RestingOrders []state.OwnedOrder
	// ClosureRecords locates the closures of earlier batches' orders. closedOrders has those that speculation closed.
	ClosureRecords []container.Span
	closedOrders   []state.OwnedOrder
	Effects        []*Effects

	OperationCount int
	// HasNewOutput is set if step 1 has run for a trader since the last result was built.
	HasNewOutput, hasDeferredParticipant bool
	// routedCount is the length of BookChanges at the last auctions. staleInstruments lists the destinations of the
	// changes that were discarded since.
	routedCount      int
	staleInstruments []uint32
	// createdHoldingOwners has one element for each holding that step 3 created.
	createdHoldingOwners []protocol.TraderID
	// dueTraders is the scratch space of listParticipants.
	dueTraders []protocol.TraderID
}

func (t *Task) reset(ids routing.IDRange) {
	t.IDs = ids
	t.RestingOrders, t.closedOrders, t.ClosureRecords = container.Recycle(t.RestingOrders), container.Recycle(t.closedOrders), t.ClosureRecords[:0]
	t.Effects, t.createdHoldingOwners = nil, t.createdHoldingOwners[:0]
	t.Records.Reset()
	t.BookChanges.Reset()
	t.Withdrawals.Reset()
	t.OperationCount, t.routedCount, t.hasDeferredParticipant = 0, 0, false
}

// listParticipants sets t.Participants.
func (t *Task) listParticipants() {
	step, summaries := t.step, t.step.summaries
	t.Participants = t.Participants[:0]
	end := sort.Search(len(summaries), func(i int) bool { return int(summaries[i].trader) >= t.IDs.Start })
	t.dueTraders = step.DueTimes.AppendDue(t.dueTraders[:0], t.IDs.Start, t.IDs.End, step.Header.TimeMS)
	for due := t.dueTraders; ; {
		id := protocol.TraderID(t.IDs.End)
		if end < len(summaries) {
			id = min(id, summaries[end].trader)
		}
		if len(due) > 0 && due[0] <= id {
			id, due = due[0], due[1:]
		}
		if int(id) == t.IDs.End {
			return
		}
		start, weight := end, int32(0)
		for ; end < len(summaries) && summaries[end].trader == id; end++ {
			weight += summaries[end].weight
		}
		p := container.AppendStale(&t.Participants)
		*p = Participant{}
		p.ID, p.envelopes, p.weight = id, container.NewSpan(start, end), weight
	}
}

// selectParticipants queues the selected participants whose step 1 is out of date, and rolls back any earlier run.
func (t *Task) selectParticipants(isSelected func(protocol.TraderID) bool) {
	isFinal := t.step.IsFinal
	t.Selected = t.Selected[:0]
	t.bodies.reset()
	for i := range t.Participants {
		p := &t.Participants[i]
		isRequired := isFinal && (!p.hasRun || p.isDeferred)
		if isRequired || (!p.isDeferred && isSelected(p.ID) && (t.observeReveals(p) || !p.hasRun)) {
			t.rollBackTrader(p)
			t.Selected = append(t.Selected, p)
			t.bodies.addEnvelopes(p.envelopes, t.step.summaries)
		}
	}
}

// appendSharedJobs divides applyParticipants into jobs that each prepare some envelopes. The one that finishes last
// applies all of them, so the other workers need not wait.
func (t *Task) appendSharedJobs(jobs []func(), workerCount int) []func() {
	const partsPerWorker = 2
	partCount := t.bodies.planPreparation(partsPerWorker * workerCount)
	var preparedCount atomic.Int64
	for part := range partCount {
		jobs = append(jobs, func() {
			t.bodies.preparePart(t.step, part, partCount)
			if preparedCount.Add(1) == int64(partCount) {
				t.applyParticipants()
			}
		})
	}
	return jobs
}

func (t *Task) applyParticipants() {
	run := traderRun{Task: t, workerScratch: t.step.takeWorkerScratch()}
	for _, p := range t.Selected {
		t.bodies.refillIfEmpty(t.step, &run.group)
		run.applyTrader(p)
		t.HasNewOutput = true
	}
	t.step.workerScratches.Put(run.workerScratch)
}

// AppendBookChanges appends BookChanges in the order of their traders, which becomes that of a book's entries.
// The buffer itself is in the order in which the traders ran, and so depends on speculation.
func (t *Task) AppendBookChanges(outboxes []routing.Outbox[book.Change]) []routing.Outbox[book.Change] {
	const maxOutboxMessages = 1024
	var run container.Span
	appendRun := func() {
		for start, end := int(run.Start), int(run.End); start < end; start += maxOutboxMessages {
			outboxes = append(outboxes, t.BookChanges.GetSpan(container.NewSpan(start, min(start+maxOutboxMessages, end))))
		}
	}
	for i := range t.Participants {
		switch changes := t.Participants[i].bookChanges; changes.Start {
		case changes.End: // The trader has no change.
		case run.End:
			run.End = changes.End
		default:
			appendRun()
			run = changes
		}
	}
	appendRun()
	return outboxes
}

// MarkStaleBooks sets isStale for each instrument whose changes from this task differ from those at the last call.
func (t *Task) MarkStaleBooks(isStale []bool, isFirstCall bool) {
	if isFirstCall {
		// Every book is stale.
		t.routedCount = len(t.BookChanges.Destinations)
	}
	for _, instruments := range [][]uint32{t.staleInstruments, t.BookChanges.Destinations[t.routedCount:], t.Withdrawals.Destinations} {
		for _, id := range instruments {
			if id != routing.NoDestination {
				isStale[id] = true
			}
		}
	}
	t.staleInstruments, t.routedCount = t.staleInstruments[:0], len(t.BookChanges.Destinations)
}

type revealState struct{ isRevealed, isExcused bool }

// observeReveals reports whether the reveals of p differ from those at the last call.
func (t *Task) observeReveals(p *Participant) (hasChanged bool) {
	envelopes, observed := t.step.Input.Envelopes, t.step.revealStates
	for index := p.envelopes.Start; index < p.envelopes.End; index++ {
		if state := (revealState{envelopes[index].Revealed, envelopes[index].Excused}); state != observed[index] {
			observed[index], hasChanged = state, true
		}
	}
	return hasChanged
}
