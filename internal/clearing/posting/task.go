package posting

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/matching"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/registry"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// task posts to the traders of one task of the trading step.
type task struct {
	step    *Step
	source  *trading.Task
	encoder sectionEncoder
	// id and trader are the current trader.
	id     protocol.TraderID
	trader *portfolio.Trader

	// These are what remains of the task's input.
	unencodedParticipants []trading.Participant
	registeredTraders     []protocol.TraderID
	executions            routing.Inbox[matching.Execution]
	movements             routing.Inbox[trading.Movement]

	// movementRecords has those of the current trader from movementStart on.
	movementRecords trading.RecordBuffer
	movementStart   int
	// These serve one trader at a time. executionRecords belongs to the last executions taken, and has executionBytes.
	executionRecords [][]byte
	executionBytes   int
	traderPostings   []traderPosting

	postings []netPosting
	fees     []feeSum
	// postingChecksum sums each posting times an odd, pseudorandom factor of its asset.
	postingChecksum int64
	violation       error

	// Commit sets these changes of the number of non-zero balances and of other tasks' sponsorships.
	addedBalanceCount  int
	sponsorshipChanges []portfolio.SponsorshipChange
}

func (t *task) selectTrader(id protocol.TraderID) {
	t.id, t.trader = id, t.step.GetWritableTrader(id)
}

// traderPosting sums the postings to one of the current trader's holdings.
type traderPosting struct {
	key     portfolio.HoldingKey
	delta   int64
	holding uint32
	// sponsor is that of the first credit that has one, and sponsoredAmount is the sum of those credits.
	sponsor         portfolio.SponsorID
	sponsoredAmount int64
}

type netPosting struct {
	delta   int64
	trader  protocol.TraderID
	holding uint32
	asset   protocol.AssetID
	sponsor portfolio.SponsorID
}

type feeSum struct {
	key    portfolio.HoldingKey
	amount int64
}

// startPosting discards the outputs of any earlier run of step 3.
func (t *task) startPosting() {
	step := t.step
	t.source.RemoveCreatedHoldings()
	firstRegistered, _ := slices.BinarySearch(step.changes.RegisteredTraders, protocol.TraderID(t.source.IDs.Start))
	t.unencodedParticipants, t.registeredTraders = t.source.Participants, step.changes.RegisteredTraders[firstRegistered:]
	t.executions.Reset(step.executions.GetMessages(t.source.IDs.Index), t.source.IDs, func(x *matching.Execution) protocol.TraderID { return x.Trader })
	t.movements.Reset(step.movements.GetMessages(t.source.IDs.Index), t.source.IDs, func(m *trading.Movement) protocol.TraderID { return m.Owner })
	t.postings, t.fees, t.postingChecksum = t.postings[:0], t.fees[:0], 0
	t.encoder.reset()
	t.movementRecords.Reset()
	t.movementStart = 0
	// The order of creation reaches the snapshot, in which an issuer's holdings precede those of the other postings.
	for _, effects := range t.source.Effects {
		for _, asset := range effects.IssuedAssets {
			t.selectTrader(effects.Sender)
			t.source.FindOrCreateHolding(t.id, &t.trader.Balances, portfolio.NewHoldingKey(step.Assets[asset].IssuerAccount, asset))
		}
	}
}

func (t *task) postAndEncodeTraders() {
	for {
		postedID := min(t.executions.PeekTrader(), t.movements.PeekTrader())
		id := postedID
		if len(t.unencodedParticipants) > 0 {
			id = min(id, t.unencodedParticipants[0].ID)
		}
		if len(t.registeredTraders) > 0 {
			id = min(id, t.registeredTraders[0])
		}
		if int(id) >= t.source.IDs.End {
			return
		}
		if id == postedID {
			t.postTrader(id)
		}
		t.encodeTrader(id, t.takeParticipant(id))
	}
}

// takeParticipant returns the participant of id, or nil. Calls must be in ascending order of id.
func (t *task) takeParticipant(id protocol.TraderID) (p *trading.Participant) {
	if len(t.unencodedParticipants) > 0 && t.unencodedParticipants[0].ID == id {
		p, t.unencodedParticipants = &t.unencodedParticipants[0], t.unencodedParticipants[1:]
		t.prefetchParticipants()
	}
	return p
}

// prefetchParticipants prefetches a later participant, and the records of one that is half as far.
func (t *task) prefetchParticipants() {
	const distance = 16
	if len(t.unencodedParticipants) > distance {
		container.PrefetchElement(t.unencodedParticipants, distance)
		p := &t.unencodedParticipants[distance/2]
		memory.PrefetchSlice(t.source.Records.Data[p.OperationRecords.Start:][:min(p.OutcomeRecords.End-p.OperationRecords.Start, trading.BoundaryIntervalBytes)])
	}
}

// takeRegistrations is takeParticipant for the changes of step 4.
func (t *task) takeRegistrations(id protocol.TraderID) *registry.Registrations {
	if len(t.registeredTraders) == 0 || t.registeredTraders[0] != id {
		return nil
	}
	t.registeredTraders = t.registeredTraders[1:]
	return t.step.changes.Registrations[id]
}

// postTrader makes id the current trader, and posts and records its movements and executions.
func (t *task) postTrader(id protocol.TraderID) {
	t.selectTrader(id)
	firstMovement := t.movements.TakenCount
	for t.movements.PeekTrader() == id {
		moved := t.movements.TakeNext()
		posted := t.post(portfolio.NewHoldingKey(moved.Account, moved.Asset), moved.Amount)
		if moved.Sponsor != 0 {
			posted.sponsor = cmp.Or(posted.sponsor, moved.Sponsor)
			posted.sponsoredAmount += moved.Amount
		}
	}
	for executions := &t.executions; executions.PeekTrader() == id; {
		if start := executions.TakenCount; start%container.PrefetchGroupSize == 0 {
			t.prefetchExecutions(executions.Keys[start:min(start+container.PrefetchGroupSize, len(executions.Keys))])
		}
		t.postExecution(executions.TakeNext())
	}
	if t.step.Version >= protocol.Rules2 {
		for _, key := range t.movements.Keys[firstMovement:t.movements.TakenCount] {
			t.movementRecords.Data = t.movements.GetMessage(key).Append(t.movementRecords.StartRecord(protocol.RecordMovement))
			t.movementRecords.MarkBoundary()
		}
	}
}

func (t *task) postExecution(x *matching.Execution) {
	if x.Paid > 0 {
		t.post(x.GetPaidKey(), -x.Paid)
		t.post(x.GetReceivedKey(), x.Received)
		t.addFee(portfolio.NewHoldingKey(t.step.FeeAccount, x.FeeAsset), x.Fee)
	}
	records := t.step.auctionStep.GetExecutionRecords(x)
	t.executionRecords, t.executionBytes = append(t.executionRecords, records), t.executionBytes+len(records)
}

// addFee merges consecutive fees of one asset, so that a task's fees usually take one entry.
func (t *task) addFee(key portfolio.HoldingKey, fee int64) {
	if last := len(t.fees) - 1; last >= 0 && t.fees[last].key == key {
		t.fees[last].amount += fee
	} else if fee > 0 {
		t.fees = append(t.fees, feeSum{key, fee})
	}
}

// post adds amount to the current trader's posting under key, and returns that.
func (t *task) post(key portfolio.HoldingKey, amount int64) *traderPosting {
	index := t.source.FindOrCreateHolding(t.id, &t.trader.Balances, key)
	h := &t.trader.Balances.Holdings[index]
	if h.PostingNumber == 0 {
		t.traderPostings = append(t.traderPostings, traderPosting{key: key, holding: index})
		h.PostingNumber = uint32(len(t.traderPostings))
	}
	posted := &t.traderPostings[h.PostingNumber-1]
	posted.delta += amount
	return posted
}

// prefetchExecutions prefetches what posting the executions under keys touches.
func (t *task) prefetchExecutions(keys []uint64) {
	step := t.step
	for _, key := range keys {
		executed := t.executions.GetMessage(key)
		memory.PrefetchValue(&step.Traders[executed.Trader].Balances)
		// The records of a trader with parts are first read by the tasks of the shards.
		if t.executionBytes <= step.Thresholds.UnsplitEventBytes {
			memory.PrefetchSlice(step.auctionStep.GetExecutionRecords(executed))
		}
	}
	for depth := range 2 {
		for _, key := range keys {
			executed := t.executions.GetMessage(key)
			if executed.Paid == 0 {
				continue
			}
			balances := &step.Traders[executed.Trader].Balances
			for _, held := range [...]portfolio.HoldingKey{executed.GetPaidKey(), executed.GetReceivedKey()} {
				if depth == 0 {
					balances.ByKey.Prefetch(uint64(held))
				} else {
					memory.Prefetch(&balances.Holdings[balances.ByKey.Guess(uint64(held))])
				}
			}
		}
	}
}
