package exchange

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/merkle"
	"kiwara.example/kiwara/internal/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// Result is the outcome of one batch. The caller owns it.
type Result struct {
	Header protocol.ResultHeader
	// Slices is indexed by shard.
	Slices [][]byte
	// SliceTree has each shard's protocol.SliceLeaf, under Header.SliceRoot.
	SliceTree        *merkle.Tree
	AdmissionUpdates []protocol.AdmissionUpdate
	// OperationCount counts the operations of applied envelopes, failed ones included.
	OperationCount int
	FillCount      int
}

// batchScratch holds the buffers that batches reuse. Nothing in it carries state from one batch to the next.
type batchScratch struct {
	traderWeights []int32
	traderRanges  []idRange
	// isActive marks the traders that may have records in the running batch.
	isActive []bool

	// Tasks and their outboxes are indexed by idRange.index. Those that a batch does not need stay empty.
	traderTasks       []*traderTask
	changeOutboxes    []*outbox[bookChange]
	bookTasks         []*bookTask
	executionOutboxes []*outbox[execution]
	changes           router[bookChange]
	executions        router[execution]

	// assetSections is copied to every slice. instrumentRecords is indexed by instrument.
	assetSections     []byte
	instrumentRecords [][]byte
}

// ApplyBatch clears the batch that follows the last one. It does not retain input.
//
// Nothing that a trader sends causes an error. An error means that input is out of order, in which case e is
// unchanged, or that an invariant is violated, in which case e must be discarded.
func (e *Exchange) ApplyBatch(input *protocol.BatchInput) (*Result, error) {
	if err := e.validateInput(input); err != nil {
		return nil, fmt.Errorf("input of batch %d: %w", input.Batch, err)
	}
	previous := e.header
	e.header = protocol.ResultHeader{Batch: input.Batch, TimeMS: input.TimeMS, Previous: e.network.ID}
	if previous.Batch > 0 {
		e.header.Previous = previous.Digest(e.network)
	}
	result := &Result{}

	e.planTraderTasks(input.Envelopes)
	e.applyEnvelopes(input.Envelopes)
	e.postCredits()
	e.runAuctions()
	// Step 4 touches no balance or order. Running it before step 3 lets a task encode as soon as it has posted.
	e.applyRegistryOperations(result)
	e.postFillsAndEncodeSections()
	if err := e.checkInvariants(); err != nil {
		return nil, fmt.Errorf("batch %d violates an invariant: %w", input.Batch, err)
	}
	e.assembleSlices(result)

	e.header.SliceRoot = result.SliceTree.Root()
	// The slices record every change of a balance or an order, so a chain over them commits to the state.
	e.header.StateDigest = e.network.Digest(protocol.DomainState, previous.StateDigest[:], e.header.InputDigest[:], e.header.SliceRoot[:])
	result.Header = e.header
	for _, task := range e.getTraderTasks() {
		result.FillCount += task.fillCount
		result.OperationCount += len(task.results)
	}
	return result, nil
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

// planTraderTasks assigns each trader to one task for the whole batch.
func (e *Exchange) planTraderTasks(envelopes []protocol.BatchEnvelope) {
	scratch := &e.scratch
	scratch.isActive = resizeZeroed(scratch.isActive, len(e.traders))
	scratch.traderWeights = resizeZeroed(scratch.traderWeights, len(e.traders))
	for i := range envelopes {
		scratch.traderWeights[envelopes[i].Trader] += int32(estimateWeight(&envelopes[i]))
	}
	scratch.traderRanges = partitionIDs(scratch.traderWeights)
	for len(scratch.traderTasks) < len(scratch.traderRanges) {
		task := newTraderTask(e)
		scratch.traderTasks = append(scratch.traderTasks, task)
		scratch.changeOutboxes = append(scratch.changeOutboxes, &task.bookChanges)
	}
	for _, ids := range scratch.traderRanges {
		scratch.traderTasks[ids.index].reset(ids)
	}
}

// getTraderTasks returns the running batch's tasks in trader order.
func (e *Exchange) getTraderTasks() []*traderTask {
	return e.scratch.traderTasks[:len(e.scratch.traderRanges)]
}

func (e *Exchange) runTraderTasks(run func(*traderTask)) {
	ranges := e.scratch.traderRanges
	parallel.Run(len(ranges), countWorkers(), func(i int) { run(e.scratch.traderTasks[ranges[i].index]) })
}

// applyEnvelopes runs step 1. The task of median weight also hashes the input, which only the auctions need.
func (e *Exchange) applyEnvelopes(envelopes []protocol.BatchEnvelope) {
	hashingTask := e.scratch.traderRanges[len(e.scratch.traderRanges)/2]
	e.runTraderTasks(func(task *traderTask) {
		if task.ids == hashingTask {
			e.header.InputDigest = computeInputDigest(e.network, envelopes)
		}
		task.applyEnvelopes(envelopes)
	})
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

// runAuctions routes the book changes, and runs step 2 for each instrument that has any.
func (e *Exchange) runAuctions() {
	scratch := &e.scratch
	scratch.instrumentRecords = resizeZeroed(scratch.instrumentRecords, len(e.instruments))
	scratch.changes.route(len(e.instruments), scratch.changeOutboxes)
	ranges := partitionIDs(scratch.changes.counts)
	for len(scratch.bookTasks) < len(ranges) {
		task := &bookTask{exchange: e}
		scratch.bookTasks = append(scratch.bookTasks, task)
		scratch.executionOutboxes = append(scratch.executionOutboxes, &task.executions)
	}
	parallel.Run(len(ranges), countWorkers(), func(i int) { scratch.bookTasks[ranges[i].index].clearBooks(ranges[i]) })
}

// postFillsAndEncodeSections runs step 3. Only the task of the fee account has to wait for the others' fills.
func (e *Exchange) postFillsAndEncodeSections() {
	e.scratch.executions.route(len(e.traders), e.scratch.executionOutboxes)
	tasks := e.getTraderTasks()
	feeTask := tasks[slices.IndexFunc(tasks, func(task *traderTask) bool { return int(e.owners[e.feeAccount]) < task.ids.end })]
	e.runTraderTasks(func(task *traderTask) {
		task.postFills()
		if task != feeTask {
			task.encodeSections()
		}
	})
	e.postCredits()
	feeTask.encodeSections()
}
