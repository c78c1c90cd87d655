package exchange

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const commitGroupSize = 2 * prefetchGroupSize

type sponsorshipChange struct {
	sponsor sponsorID
	delta   int
}

// commit applies the new orders, the executions and the postings of the final result to the task's traders.
func (t *traderTask) commit() {
	t.insertOrders(t.restingOrders)
	for keys := range slices.Chunk(t.executions.keys, commitGroupSize) {
		t.commitExecutions(keys)
	}
	t.commitPostings()
	for _, effects := range t.effects {
		t.selectTrader(effects.sender)
		t.trader.movementIDs.removeExpired(t.exchange.batch.header.TimeMS, 2*len(effects.usedMovementIDs))
		for _, used := range effects.usedMovementIDs {
			t.trader.addMovementID(used)
		}
	}
}

// insertOrders adds those of orders that are open to their traders, which step 1 has made writable. A withdrawn order
// has no book entry after a restore.
func (t *traderTask) insertOrders(orders []ownedOrder) {
	e := t.exchange
	for group := range slices.Chunk(orders, prefetchGroupSize) {
		e.prefetchInsertions(group)
		for i := range group {
			if o := &group[i]; o.bookEntry != 0 || o.withdrawalReason != 0 {
				e.traders[o.trader].insertOrder(&o.order, &e.instruments[o.instrument])
				if o.expiryMS != noDeadlineMS {
					e.dueTimesMS[o.trader] = min(e.dueTimesMS[o.trader], o.expiryMS)
				}
			}
		}
	}
}

// commitExecutions applies the fills of the lasting executions under keys.
func (t *traderTask) commitExecutions(keys []uint64) {
	e := t.exchange
	var fills [commitGroupSize]protocol.Fill
	var owners [commitGroupSize]*trader
	targets := make([]orderTarget, 0, commitGroupSize)
	for _, key := range keys {
		if x, i := t.executions.getMessage(key), len(targets); x.isLasting {
			fills[i], owners[i] = protocol.ReadFill(codec.NewDecoder(e.getExecutionRecords(x)[1:])), &e.traders[x.trader]
			targets = append(targets, orderTarget{owner: owners[i], clientOrderID: fills[i].ClientOrderID})
		}
	}
	e.prefetchTargets(targets)
	for i := range targets {
		owners[i].commitFill(&fills[i], &e.instruments[fills[i].Instrument])
	}
}

func (t *trader) commitFill(fill *protocol.Fill, instrument *instrument) {
	slot := t.orders.find(fill.ClientOrderID)
	if fill.Remaining == 0 {
		t.removeOrder(slot, instrument)
		return
	}
	o := t.orders.slots.at(slot)
	previousReservation := o.computeReservation(instrument)
	_, o.feeCredit = computeFee(fill.Quantity*fill.Price*instrument.TickUnits, instrument.getFeeRate(o.batch), o.feeCredit)
	o.remaining = fill.Remaining
	t.balances.holdings[o.holding].reserved += o.computeReservation(instrument) - previousReservation
}

// commitPostings must follow every change of a reservation, because it checks that each balance covers its own.
func (t *traderTask) commitPostings() {
	e := t.exchange
	t.addedBalanceCount, t.sponsorshipChanges = 0, t.sponsorshipChanges[:0]
	for i, posted := range t.postings {
		if i%prefetchGroupSize == 0 {
			e.prefetchPostings(t.postings[i:min(i+prefetchGroupSize, len(t.postings))])
		}
		owner := &e.traders[posted.trader]
		previousCount := owner.balances.countBalances()
		owner.balances.addBalance(posted.holding, posted.delta)
		t.addedBalanceCount += owner.balances.countBalances() - previousCount
		h := &owner.balances.holdings[posted.holding]
		t.sponsorshipChanges = owner.balances.updateSponsor(h, posted.sponsor, t.sponsorshipChanges)
		// A partly filled buy may reserve one unit more than it can still cost.
		if h.reserved < 0 || h.reserved-max(0, h.balance) > int64(owner.orders.countOrders()) {
			t.violation = fmt.Errorf("account %d has balance %d and reservation %d of asset %d", h.key.account(), h.balance, h.reserved, h.key.asset())
		}
		if i+1 == len(t.postings) || t.postings[i+1].trader != posted.trader {
			owner.freeEmptyHoldings()
		}
	}
}

// updateSponsor starts or ends the sponsorship of h, whose balance has just changed, and appends that to changes.
func (s *balanceStore) updateSponsor(h *holding, newSponsor sponsorID, changes []sponsorshipChange) []sponsorshipChange {
	if newSponsor != 0 {
		h.sponsor, changes = newSponsor, append(changes, sponsorshipChange{newSponsor, 1})
		s.sponsoredCount++
	} else if h.sponsor != 0 && h.balance == 0 {
		h.sponsor, changes = 0, append(changes, sponsorshipChange{h.sponsor, -1})
		s.sponsoredCount--
	}
	return changes
}

func (e *Exchange) commitMarketData() {
	if e.batch.rules == protocol.Rules1 {
		return
	}
	for id := range e.scratch.auctions {
		output, records := &e.scratch.auctions[id], &e.marketData[id]
		if e.bands[id] = output.band; output.marketData != nil {
			records.latest = marketRecord{e.batch.header.Batch, slices.Clone(output.marketData)}
			if output.isSweep || e.instruments[id].isCrossed {
				e.instruments[id].isCrossed = records.latest.isCrossed()
			}
		}
		if output.fillCount > 0 {
			records.auction = records.latest
		}
	}
}
