package exchange

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/parallel"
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
	// AccountCount and BookedOrderCount indicate the size of the state.
	AccountCount, BookedOrderCount int
	// StateBytes is what counted against Parameters.StateLimitMiB at the start of the batch. It is 0 before rules 3.
	StateBytes int64
}

// runningBatch is the batch between its first speculation or ComputeResult and its Commit. It is zero between batches.
type runningBatch struct {
	input         *protocol.BatchInput
	header        protocol.ResultHeader
	parameters    *protocol.Parameters
	rules         protocol.RulesVersion
	defaultLimits protocol.Limits
	stateBytes    int64
	// saltSecret gives the salt keys of the slices.
	saltSecret protocol.Hash
	// result is the last one built. It is out of date if a trader task has hasNewOutput set.
	result *Result
	// isFinal is set by ComputeResult, after which nothing is rolled back.
	isFinal        bool
	hasRunAuctions bool
	// delistings has, for each trader, the delisted instruments in whose books it still has orders.
	delistings map[protocol.TraderID][]protocol.InstrumentID

	// assetSections is copied to every slice. Step 4 sets it and the following fields.
	assetSections []byte
	registrations map[protocol.TraderID]*traderRegistrations
	// registeredTraders has the keys of registrations in ascending order.
	registeredTraders []protocol.TraderID
	limitQuotaUpdates []protocol.AdmissionUpdate
}

// batchScratch holds the buffers that batches reuse. Nothing in it carries state from one batch to the next.
type batchScratch struct {
	summaries []envelopeSummary
	// revealStates holds the state of each envelope when step 1 last ran for its trader.
	revealStates []revealState
	traderRanges []idRange
	// taskStarts has the first trader of each task.
	taskStarts []int

	// traderTasks is indexed by idRange.index. The other two lists have the heaviest task first, so that a large trader or
	// book finds large buffers in each batch.
	traderTasks, tasksByWeight []*traderTask
	bookTasks                  []*bookTask
	// workerScratches holds *workerScratch.
	workerScratches sync.Pool
	changes         router[bookChange]
	withdrawals     router[uint32]
	// executions and movements are addressed to trader tasks.
	executions        router[execution]
	movements         router[movement]
	executionOutboxes []outbox[execution]

	// These lists are indexed by instrument. instrumentRecords has the records of step 4.
	auctions          []auctionOutput
	instrumentRecords [][]byte
	// isBookStale marks the instruments whose changes differ from those of their last auction.
	isBookStale []bool
	// instrumentSections is indexed by shard.
	instrumentSections [][]byte
}

// ApplyBatch is ComputeResult followed by Commit. It does not retain input.
func (e *Exchange) ApplyBatch(input *protocol.BatchInput) (*Result, error) {
	result, err := e.ComputeResult(input)
	if err != nil {
		return nil, err
	}
	if err := e.Commit(); err != nil {
		return nil, err
	}
	return result, nil
}

// ComputeResult clears the batch that follows the last one, and reuses whatever speculation has done for the same
// reveals. It omits the state changes that the result does not need, so the next call must be Commit.
//
// Nothing that a trader sends causes an error. An error means that input is out of order, in which case e is
// unchanged, or that an invariant is violated, in which case e must be discarded.
func (e *Exchange) ComputeResult(input *protocol.BatchInput) (*Result, error) {
	if err := e.startBatch(input); err != nil {
		return nil, err
	}
	e.batch.isFinal = true
	e.applyEnvelopes(selectEveryTrader)
	if e.batch.result != nil && !slices.ContainsFunc(e.getTraderTasks(), func(task *traderTask) bool { return task.hasNewOutput }) {
		return e.batch.result, nil
	}
	e.runAuctions()
	// Step 4 touches no balance or order. Running it before step 3 lets a task encode a trader as soon as it has posted.
	effects := e.collectEffects()
	admissionUpdates := e.applyRegistryOperations(effects)
	if err := e.buildResult(effects, admissionUpdates); err != nil {
		return nil, err
	}
	return e.batch.result, nil
}

// Commit completes the batch of the last ComputeResult. After an error, e must be discarded.
func (e *Exchange) Commit() error {
	if !e.batch.isFinal {
		return errors.New("no computed result to commit")
	}
	e.runTraderTasksWith(e.commitMarketData, (*traderTask).commit)
	for _, task := range e.getTraderTasks() {
		e.balanceCount += task.addedBalanceCount
		for _, change := range task.sponsorshipChanges {
			e.traders[change.sponsor-1].sponsoringCount += change.delta
		}
		for _, effects := range task.effects {
			e.trackMovementLog(effects.sender)
		}
	}
	err := e.joinViolations(nil)
	e.header, e.batch = e.batch.header, runningBatch{}
	return err
}

// getTraderTasks returns the running batch's tasks in trader order.
func (e *Exchange) getTraderTasks() []*traderTask {
	return e.scratch.traderTasks
}

func (e *Exchange) runTraderTasks(run func(*traderTask)) {
	ranges := e.scratch.traderRanges
	parallel.Run(len(ranges), countWorkersFor(ranges), func(i int) { run(e.scratch.traderTasks[ranges[i].index]) })
}

// runTraderTasksWith is runTraderTasks, in which the task of median weight also calls extra.
func (e *Exchange) runTraderTasksWith(extra func(), run func(*traderTask)) {
	medianIndex := e.scratch.traderRanges[len(e.scratch.traderRanges)/2].index
	e.runTraderTasks(func(task *traderTask) {
		if task.ids.index == medianIndex {
			extra()
		}
		run(task)
	})
}

func selectEveryTrader(protocol.TraderID) bool { return true }

// applyEnvelopes runs step 1 for the selected participants, unless it has run for their current reveals. Every rollback
// precedes every run, so a transfer may read the balances of another task.
func (e *Exchange) applyEnvelopes(isSelected func(protocol.TraderID) bool) {
	if e.batch.header.InputDigest != (protocol.Hash{}) {
		e.runTraderTasks(func(task *traderTask) { task.selectParticipants(isSelected) })
		for _, task := range e.listHeavyTasks() {
			task.bodies.prepareAll(e)
		}
		e.runTraderTasks((*traderTask).applyParticipants)
		return
	}
	// The first call has no rollback, which saves a phase.
	heavyTasks := e.listHeavyTasks()
	for _, task := range heavyTasks {
		task.listParticipants()
		task.selectParticipants(isSelected)
		task.bodies.prepareAll(e)
	}
	e.runTraderTasksWith(e.hashInput, func(task *traderTask) {
		if !slices.Contains(heavyTasks, task) {
			task.listParticipants()
			task.selectParticipants(isSelected)
		}
		task.applyParticipants()
	})
}

// listHeavyTasks returns the tasks that would finish last unless all workers prepared their operations.
func (e *Exchange) listHeavyTasks() []*traderTask {
	ranges, count := e.scratch.traderRanges, 0
	for maxWeight := max(e.thresholds.sharedPreparationWeight, sumWeights(ranges)/countWorkers()); count < len(ranges) && ranges[count].weight > maxWeight; {
		count++
	}
	return e.scratch.tasksByWeight[:count]
}

// runAuctions routes the book changes, and runs step 2 for each instrument whose changes are new.
func (e *Exchange) runAuctions() {
	const outboxMessages = 1024
	scratch := &e.scratch
	scratch.isBookStale = resizeZeroed(scratch.isBookStale, len(e.instruments))
	for id := range scratch.isBookStale {
		// A sweep depends on the other books.
		scratch.isBookStale[id] = !e.batch.hasRunAuctions || scratch.auctions[id].isSweep
	}
	var outboxes []outbox[bookChange]
	var withdrawals []outbox[uint32]
	for _, task := range e.getTraderTasks() {
		task.markStaleBooks(scratch.isBookStale)
		withdrawals = append(withdrawals, task.withdrawals)
		for start, count := 0, len(task.bookChanges.messages); start < count; start += outboxMessages {
			outboxes = append(outboxes, task.bookChanges.getSpan(newSpan(start, min(start+outboxMessages, count))))
		}
	}
	e.batch.hasRunAuctions = true
	scratch.withdrawals.route(len(e.instruments), withdrawals, nil)
	scratch.changes.route(len(e.instruments), outboxes, scratch.isBookStale)
	weights := slices.Clone(scratch.changes.counts)
	for id, count := range scratch.withdrawals.counts {
		weights[id] += count
	}
	ranges := partitionIDs(weights)
	for len(scratch.bookTasks) < len(ranges) {
		scratch.bookTasks = append(scratch.bookTasks, &bookTask{exchange: e, index: uint16(len(scratch.bookTasks))})
	}
	parallel.Run(len(ranges), countWorkersFor(ranges), func(i int) { scratch.bookTasks[i].clearBooks(ranges[i]) })
	e.finishSweeps(scratch.bookTasks[:len(ranges)])
}

// buildResult computes step 3 and sets e.batch.result. admissionUpdates holds step 4's changes of keys.
func (e *Exchange) buildResult(effects []*traderEffects, admissionUpdates []protocol.AdmissionUpdate) error {
	e.routeExecutions()
	e.routeMovements(effects)
	e.encodeSections()
	if err := e.joinViolations(e.checkAssetSums()); err != nil {
		return err
	}
	result, header := &Result{AdmissionUpdates: admissionUpdates, AccountCount: len(e.owners), StateBytes: e.batch.stateBytes}, &e.batch.header
	e.assembleSlices(result)
	header.SliceRoot = result.SliceTree.Root()
	// The slices record every change of a balance or an order, so a chain over them commits to the state.
	header.StateDigest = e.network.Digest(protocol.DomainState, e.header.StateDigest[:], header.InputDigest[:], header.SliceRoot[:])
	result.Header = *header
	for _, effect := range effects {
		result.AdmissionUpdates = append(result.AdmissionUpdates, effect.quotaUpdates...)
	}
	result.AdmissionUpdates = append(result.AdmissionUpdates, e.batch.limitQuotaUpdates...)
	for _, task := range e.getTraderTasks() {
		result.OperationCount += task.operationCount
		task.hasNewOutput = false
	}
	for id := range e.scratch.auctions {
		result.FillCount += e.scratch.auctions[id].fillCount
		result.BookedOrderCount += e.books[id].countOrders()
	}
	e.batch.result = result
	return nil
}

// encodeSections runs step 3. Only the owner of the fee account, which has a task to itself, waits for the others' fills.
func (e *Exchange) encodeSections() {
	feeOwner, tasks := e.owners[e.feeAccount], e.getTraderTasks()
	feeTask := tasks[e.findTaskIndex(feeOwner)]
	e.runTraderTasks(func(task *traderTask) {
		if task.startPosting(); task == feeTask {
			task.postTrader(feeOwner)
		} else {
			task.postAndEncodeTraders()
		}
	})
	for _, task := range tasks {
		for _, fee := range task.fees {
			feeTask.post(fee.key, fee.amount)
		}
	}
	feeTask.encodeTrader(feeOwner, feeTask.takeParticipant(feeOwner))
}

// checkAssetSums returns an error unless each asset's postings sum to zero.
func (e *Exchange) checkAssetSums() error {
	checksum := int64(0)
	for _, task := range e.getTraderTasks() {
		checksum += task.postingChecksum
	}
	if checksum == 0 {
		return nil
	}
	sums := make([]int64, len(e.assets))
	for _, task := range e.getTraderTasks() {
		for _, posted := range task.postings {
			sums[e.traders[posted.trader].balances.holdings[posted.holding].key.asset()] += posted.delta
		}
	}
	if asset := slices.IndexFunc(sums, func(sum int64) bool { return sum != 0 }); asset >= 0 {
		return fmt.Errorf("the postings of asset %d sum to %d, expected 0", asset, sums[asset])
	}
	return nil
}

// joinViolations returns an error if violation or that of any task is not nil.
func (e *Exchange) joinViolations(violation error) error {
	for _, task := range e.getTraderTasks() {
		violation = errors.Join(violation, task.violation)
	}
	if violation != nil {
		return fmt.Errorf("batch %d violates an invariant: %w", e.batch.header.Batch, violation)
	}
	return nil
}
