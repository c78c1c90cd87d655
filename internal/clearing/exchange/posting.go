package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// noTrader is above every trader ID.
const noTrader protocol.TraderID = math.MaxUint32

// inbox orders a task's messages by trader. Each trader's keep their order.
type inbox[T any] struct {
	messages []T
	// keys has the trader and the index of each message, in ascending order. keys[takenCount:] is not yet taken.
	keys       []uint64
	takenCount int
	spareKeys  []uint64
}

// reset takes messages to the traders of ids.
func (b *inbox[T]) reset(messages []T, ids idRange, getTrader func(*T) protocol.TraderID) {
	b.messages, b.keys, b.takenCount = messages, b.keys[:0], 0
	for i := range messages {
		b.keys = append(b.keys, uint64(getTrader(&messages[i]))<<32|uint64(i))
	}
	for shift := 0; len(messages) > 1 && (ids.end-1-ids.start)>>shift > 0; shift += 8 {
		b.keys, b.spareKeys = sortByByte(b.spareKeys, b.keys, uint64(ids.start)<<32, 32+shift), b.keys
	}
}

// sortByByte is one pass of a radix sort of keys minus base. The result reuses buffer.
func sortByByte(buffer, keys []uint64, base uint64, shift int) []uint64 {
	var offsets [256]uint32
	for _, key := range keys {
		offsets[uint8((key-base)>>shift)]++
	}
	total := uint32(0)
	for digit, count := range &offsets {
		offsets[digit], total = total, total+count
	}
	sorted := slices.Grow(buffer[:0], len(keys))[:len(keys)]
	for _, key := range keys {
		offset := &offsets[uint8((key-base)>>shift)]
		sorted[*offset] = key
		*offset++
	}
	return sorted
}

func (b *inbox[T]) getMessage(key uint64) *T { return &b.messages[uint32(key)] }

// peekTrader returns the trader of the next message, or noTrader.
func (b *inbox[T]) peekTrader() protocol.TraderID {
	if b.takenCount == len(b.keys) {
		return noTrader
	}
	return protocol.TraderID(b.keys[b.takenCount] >> 32)
}

func (b *inbox[T]) takeNext() *T {
	b.takenCount++
	return b.getMessage(b.keys[b.takenCount-1])
}

// postingState is a task's part of step 3. That step computes records and postings, and leaves the orders and the
// balances to Commit, so it can be repeated.
type postingState struct {
	// These are what remains of the task's input.
	unencodedParticipants []participant
	registeredTraders     []protocol.TraderID
	executions            inbox[execution]
	movements             inbox[movement]

	// These serve one trader at a time. postedRecords has its executions and movements, and lastingFillRecords repeats
	// the lasting executions.
	postedRecords      recordBuffer
	lastingFillRecords []byte
	traderPostings     []traderPosting

	postings []netPosting
	fees     []feeSum
	// createdHoldingOwners has one element for each holding that the step created.
	createdHoldingOwners []protocol.TraderID
	// postingChecksum sums each posting times an odd, pseudorandom factor of its asset.
	postingChecksum int64
	violation       error

	// Commit sets these changes of the number of non-zero balances and of other tasks' sponsorships.
	addedBalanceCount  int
	sponsorshipChanges []sponsorshipChange
}

// traderPosting sums the postings to one of the current trader's holdings.
type traderPosting struct {
	key     holdingKey
	delta   int64
	holding uint32
	// sponsor is set if the balance was zero and another trader credited it.
	sponsor sponsorID
}

type netPosting struct {
	delta   int64
	trader  protocol.TraderID
	holding uint32
	sponsor sponsorID
}

type feeSum struct {
	key    holdingKey
	amount int64
}

// startPosting discards the outputs of any earlier run of step 3.
func (t *traderTask) startPosting() {
	e := t.exchange
	t.removeCreatedHoldings()
	firstRegistered, _ := slices.BinarySearch(e.batch.registeredTraders, protocol.TraderID(t.ids.start))
	t.unencodedParticipants, t.registeredTraders = t.participants, e.batch.registeredTraders[firstRegistered:]
	t.executions.reset(e.scratch.executions.getMessages(t.ids.index), t.ids, func(x *execution) protocol.TraderID { return x.trader })
	t.movements.reset(e.scratch.movements.getMessages(t.ids.index), t.ids, func(m *movement) protocol.TraderID { return m.owner })
	t.postings, t.fees, t.postingChecksum = t.postings[:0], t.fees[:0], 0
	t.encoder.reset()
	// The order of creation reaches the snapshot, in which an issuer's holdings precede those of the other postings.
	for _, effects := range t.effects {
		for _, asset := range effects.issuedAssets {
			t.selectTrader(effects.sender)
			e.makeBalancesWritable(t.id)
			t.findOrCreateHolding(newHoldingKey(e.assets[asset].IssuerAccount, asset))
		}
	}
}

func (t *traderTask) postAndEncodeTraders() {
	for {
		postedID := min(t.executions.peekTrader(), t.movements.peekTrader())
		id := postedID
		if len(t.unencodedParticipants) > 0 {
			id = min(id, t.unencodedParticipants[0].id)
		}
		if len(t.registeredTraders) > 0 {
			id = min(id, t.registeredTraders[0])
		}
		if int(id) >= t.ids.end {
			return
		}
		if id == postedID {
			t.postTrader(id)
		}
		t.encodeTrader(id, t.takeParticipant(id))
	}
}

// takeParticipant returns the participant of id, or nil. Calls must be in ascending order of id.
func (t *traderTask) takeParticipant(id protocol.TraderID) (p *participant) {
	if len(t.unencodedParticipants) > 0 && t.unencodedParticipants[0].id == id {
		p, t.unencodedParticipants = &t.unencodedParticipants[0], t.unencodedParticipants[1:]
	}
	return p
}

// takeRegistrations is takeParticipant for the changes of step 4.
func (t *traderTask) takeRegistrations(id protocol.TraderID) *traderRegistrations {
	if len(t.registeredTraders) == 0 || t.registeredTraders[0] != id {
		return nil
	}
	t.registeredTraders = t.registeredTraders[1:]
	return t.exchange.batch.registrations[id]
}

// postTrader makes id the current trader, and posts and records its movements and executions.
func (t *traderTask) postTrader(id protocol.TraderID) {
	t.selectTrader(id)
	t.exchange.makeBalancesWritable(id)
	firstMovement := t.movements.takenCount
	for t.movements.peekTrader() == id {
		moved := t.movements.takeNext()
		if posted := t.post(newHoldingKey(moved.Account, moved.Asset), moved.Amount); posted.sponsor == 0 {
			posted.sponsor = moved.sponsor
		}
	}
	for executions := &t.executions; executions.peekTrader() == id; {
		if start := executions.takenCount; start%prefetchGroupSize == 0 {
			t.prefetchExecutions(executions.keys[start:min(start+prefetchGroupSize, len(executions.keys))])
		}
		t.postExecution(executions.takeNext())
	}
	if t.exchange.batch.rules >= protocol.Rules2 {
		for _, key := range t.movements.keys[firstMovement:t.movements.takenCount] {
			t.postedRecords.data = t.movements.getMessage(key).Append(t.postedRecords.startRecord(protocol.RecordMovement))
			t.postedRecords.markBoundary()
		}
	}
}

func (t *traderTask) postExecution(x *execution) {
	if x.paid > 0 {
		t.post(x.getPaidKey(), -x.paid)
		t.post(x.getReceivedKey(), x.received)
		t.addFee(newHoldingKey(t.exchange.feeAccount, x.feeAsset), x.fee)
	}
	records := t.exchange.getExecutionRecords(x)
	t.postedRecords.data = append(t.postedRecords.data, records...)
	if t.postedRecords.markBoundary(); x.isLasting {
		t.lastingFillRecords = append(t.lastingFillRecords, records...)
	}
}

// addFee merges consecutive fees of one asset, so that a task's fees usually take one entry.
func (t *traderTask) addFee(key holdingKey, fee int64) {
	if last := len(t.fees) - 1; last >= 0 && t.fees[last].key == key {
		t.fees[last].amount += fee
	} else if fee > 0 {
		t.fees = append(t.fees, feeSum{key, fee})
	}
}

func (t *traderTask) findOrCreateHolding(key holdingKey) uint32 {
	index, isNew := t.trader.balances.findOrCreate(key)
	if isNew {
		t.createdHoldingOwners = append(t.createdHoldingOwners, t.id)
	}
	return index
}

// post adds amount to the current trader's posting under key, and returns that.
func (t *traderTask) post(key holdingKey, amount int64) *traderPosting {
	index := t.findOrCreateHolding(key)
	h := &t.trader.balances.holdings[index]
	if h.postingNumber == 0 {
		t.traderPostings = append(t.traderPostings, traderPosting{key: key, holding: index})
		h.postingNumber = uint32(len(t.traderPostings))
	}
	posted := &t.traderPostings[h.postingNumber-1]
	posted.delta += amount
	return posted
}
