package state

import (
	"cmp"
	"fmt"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// updateGroupSize is the number of updates whose cache misses overlap.
const updateGroupSize = 64

// typicalFillBytes is a low estimate of the length of a fill's record.
const typicalFillBytes = 14

// update is a decoded posting or order event that is not yet applied. These make
// up most of a slice, and each would otherwise wait for one to three cache misses.
type update struct {
	kind   protocol.RecordKind
	trader protocol.TraderID

	posting protocol.Posting
	// account is nil if it is not hosted.
	account *account

	orders *orderSet
	// order has only its ID and Remaining in a fill or closure, which takes removedLots.
	order       ledgerrpc.OpenOrder
	removedLots int64
}

// sliceApplier applies the slices of one batch.
type sliceApplier struct {
	*State
	undo    *undoLog
	timeMS  int64
	records protocol.RecordReader
	updates []update
	// sectionOrders is the table of the current section's trader, once it was needed.
	sectionOrders *orderSet
	// filters holds those of the current section, and is nil without any.
	filters *orderFilters
	// changedSides belongs to the last level changes of undo, which are not yet applied.
	changedSides []*bookSide
}

func (a *sliceApplier) applySlice(slice ledgerrpc.Slice) error {
	sections := protocol.NewSliceReader(slice.Data)
	for sections.Next() {
		if sections.Kind == protocol.SectionTraderPart {
			continue
		}
		if err := a.applySection(slice.Shard, sections.Section); err != nil {
			return err
		}
	}
	defer a.flushLevels()
	return cmp.Or(sections.Err(), a.flushUpdates())
}

func (a *sliceApplier) applySection(shard int, section protocol.Section) error {
	a.sectionOrders = nil
	if section.Kind == protocol.SectionOrderChanges {
		a.undo.reserveOrderChanges(len(section.Records) / typicalFillBytes)
	}
	trader := protocol.TraderID(section.ID)
	a.records.Reset(&section)
	for start := 0; a.records.Next(); start = a.records.Offset() {
		var err error
		switch record := &a.records.Record; record.Kind {
		case protocol.RecordOutcome, protocol.RecordFeeRefund:
		case protocol.RecordPosting:
			a.queuePosting(trader, &record.Posting)
		case protocol.RecordOrderOpened:
			a.opened.addOrder(&record.Order, a.batch, len(section.Records))
		case protocol.RecordFill:
			err = a.queueReduction(trader, record.Kind, record.Fill.ClientOrderID, record.Fill.Quantity, record.Fill.Remaining)
		case protocol.RecordOrderClosed:
			err = a.queueReduction(trader, record.Kind, record.Closure.ClientOrderID, record.Closure.Remaining, 0)
		case protocol.RecordOrdersWithdrawn, protocol.RecordOrdersSwept:
			if a.filters == nil {
				a.filters = newOrderFilters()
			}
			a.filters.addRecord(record)
		case protocol.RecordLimitChanged:
			// Only rules 3 repeat the record there, and earlier rules have no limits in a shard's state.
			if section.Kind == protocol.SectionOrderChanges {
				a.applyRegistration(a.undo, shard, protocol.TraderID(section.ID), record)
			}
		case protocol.RecordMarketData:
			a.updateMarket(a.undo, protocol.InstrumentID(section.ID), section.Records[start+1:a.records.Offset()])
		default:
			a.applyRegistryRecord(a.undo, shard, section.ID, record)
		}
		if err == nil {
			err = a.flushIfFull()
		}
		if err != nil {
			return err
		}
	}
	if err := a.records.Err(); err != nil {
		return fmt.Errorf("%s %d: %w", section.Kind, section.ID, err)
	}
	if err := a.queueOpenOrders(trader); err != nil || a.filters == nil {
		return err
	}
	return a.applyFilters(trader)
}

// addUpdate returns an update whose other fields are stale.
func (a *sliceApplier) addUpdate(trader protocol.TraderID, kind protocol.RecordKind) *update {
	a.updates = a.updates[:len(a.updates)+1]
	queued := &a.updates[len(a.updates)-1]
	queued.kind, queued.trader = kind, trader
	return queued
}

func (a *sliceApplier) queuePosting(trader protocol.TraderID, posting *protocol.Posting) {
	queued := a.addUpdate(trader, protocol.RecordPosting)
	queued.posting = *posting
	memory.Prefetch(a.findAccount(posting.Account))
}

func (a *sliceApplier) addOrderUpdate(trader protocol.TraderID, kind protocol.RecordKind) *update {
	if a.sectionOrders == nil {
		a.capture.saveTrader(trader)
		a.sectionOrders = a.getOrders(trader)
		memory.PrefetchValue(a.sectionOrders)
	}
	queued := a.addUpdate(trader, kind)
	queued.orders = a.sectionOrders
	return queued
}

// queueReduction reduces an order of the current section at once.
func (a *sliceApplier) queueReduction(trader protocol.TraderID, kind protocol.RecordKind, clientOrderID uint64, removedLots, remainingLots int64) error {
	order := a.opened.findOrder(clientOrderID)
	if order == nil {
		queued := a.addOrderUpdate(trader, kind)
		queued.order.ClientOrderID, queued.order.Remaining, queued.removedLots = clientOrderID, remainingLots, removedLots
		return nil
	}
	if err := checkOpenLots(order, clientOrderID, removedLots+remainingLots); err != nil {
		return fmt.Errorf("%s of trader %d: %w", kind, trader, err)
	}
	order.Remaining = remainingLots
	return nil
}

// queueOpenOrders ends a section.
func (a *sliceApplier) queueOpenOrders(trader protocol.TraderID) error {
	defer a.opened.reset()
	for i := range a.opened.orders {
		if order := &a.opened.orders[i]; order.Remaining > 0 {
			a.addOrderUpdate(trader, protocol.RecordOrderOpened).order = *order
			if err := a.flushIfFull(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *sliceApplier) flushIfFull() error {
	if len(a.updates) < updateGroupSize {
		return nil
	}
	return a.flushUpdates()
}

func (a *sliceApplier) flushUpdates() error {
	for i := range a.updates {
		if queued := &a.updates[i]; queued.kind != protocol.RecordPosting {
			queued.orders.prefetchOrder(queued.order.ClientOrderID)
		} else if queued.account = a.findAccount(queued.posting.Account); queued.account != nil && len(queued.account.holdings) > 0 {
			memory.Prefetch(&queued.account.holdings[queued.account.getLastCandidate(queued.posting.Asset)])
		}
	}
	for i := range a.updates {
		if err := a.applyUpdate(&a.updates[i]); err != nil {
			return fmt.Errorf("%s of trader %d: %w", a.updates[i].kind, a.updates[i].trader, err)
		}
	}
	a.updates = a.updates[:0]
	return nil
}

func (a *sliceApplier) applyUpdate(queued *update) error {
	switch queued.kind {
	case protocol.RecordPosting:
		return a.applyPosting(queued)
	case protocol.RecordOrderOpened:
		a.changeReservation(queued.trader, queued.orders, &queued.order, 0, queued.order.Remaining)
		queued.orders.putOrder(&queued.order)
		a.changeLevel(queued.trader, &queued.order, queued.order.Remaining)
		return nil
	default:
		return a.reduceOrder(queued)
	}
}

func (a *sliceApplier) applyPosting(queued *update) error {
	posting := &queued.posting
	if queued.account == nil || queued.account.owner != queued.trader {
		return fmt.Errorf("account %d is not a hosted account of this trader", posting.Account)
	}
	if int(posting.Asset) >= len(a.assets) {
		return fmt.Errorf("asset is %d, expected less than %d", posting.Asset, len(a.assets))
	}
	if posting.Balance < 0 && a.assets[posting.Asset].IssuerAccount != posting.Account {
		return newOverdraftError(posting)
	}
	a.capture.saveAccount(posting.Account, queued.account)
	held := queued.account.getHolding(posting.Asset)
	if held.Amount+posting.Delta != posting.Balance {
		return fmt.Errorf("%+v: previous balance is %d, expected %d", *posting, held.Amount, posting.Balance-posting.Delta)
	}
	a.undo.balances.add(queued.trader, &ledgerrpc.Balance{Account: posting.Account, Asset: posting.Asset, Amount: held.Amount})
	if held.Amount = posting.Balance; held.Amount == 0 {
		queued.account.removeHolding(posting.Asset)
	}
	return nil
}

func (a *sliceApplier) reduceOrder(queued *update) error {
	tableIndex := queued.orders.findTableIndex(queued.order.ClientOrderID)
	table := &queued.orders.tables[tableIndex]
	index, remainingLots := table.findIndex(queued.order.ClientOrderID), queued.order.Remaining
	order := &table.slots[index]
	if err := checkOpenLots(order, queued.order.ClientOrderID, queued.removedLots+remainingLots); err != nil {
		return err
	}
	a.capture.saveOrder(queued.trader, order)
	if order.Batch < a.batch {
		a.undo.orders.add(queued.trader, order)
	}
	a.changeLevel(queued.trader, order, -queued.removedLots)
	a.changeReservation(queued.trader, queued.orders, order, order.Remaining, remainingLots)
	if order.Remaining = remainingLots; remainingLots == 0 {
		queued.orders.removeOrder(tableIndex, index)
	}
	return nil
}

func checkOpenLots(order *ledgerrpc.OpenOrder, clientOrderID uint64, expectedLots int64) error {
	if order.Remaining == 0 || order.Remaining != expectedLots {
		return fmt.Errorf("order %d has %d open lots, expected %d", clientOrderID, order.Remaining, expectedLots)
	}
	return nil
}
