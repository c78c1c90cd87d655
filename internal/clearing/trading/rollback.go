package trading

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// A rollback restores the logical state. Slot numbers, heap shapes and table layouts may differ afterwards, and reach
// no output.

// rollBackTrader reverts step 1 for p, if it has run. The books that p changed are reverted before their next auction.
func (t *Task) rollBackTrader(p *Participant) {
	if !p.hasRun {
		return
	}
	t.RemoveCreatedHoldings()
	t.step.InsertOrders(container.GetSpan(t.closedOrders, p.closedOrders))
	clear(container.GetSpan(t.RestingOrders, p.RestingOrders))
	changes := t.BookChanges.GetSpan(p.bookChanges)
	t.staleInstruments = append(t.staleInstruments, changes.Destinations...)
	changes.DiscardAll()
	if effects := p.Effects; effects != nil {
		t.step.Traders[p.ID].TraderSettings, effects.isRolledBack = effects.previousSettings, true
	}
	t.step.UpdateDueTime(p.ID)
	t.OperationCount -= int(p.operationCount)
	p.traderOutput = traderOutput{}
}

// FindOrCreateHolding returns the index of a holding of id, which must be writable. A rollback removes a new one.
func (t *Task) FindOrCreateHolding(id protocol.TraderID, balances *portfolio.BalanceStore, key portfolio.HoldingKey) uint32 {
	index, isNew := balances.FindOrCreate(key)
	if isNew {
		t.createdHoldingOwners = append(t.createdHoldingOwners, id)
	}
	return index
}

// RemoveCreatedHoldings reverts the only state change of step 3. The order of creation reaches the snapshot.
func (t *Task) RemoveCreatedHoldings() {
	for _, id := range t.createdHoldingOwners {
		balances := &t.step.Traders[id].Balances
		balances.Truncate(len(balances.Holdings) - 1)
	}
	t.createdHoldingOwners = t.createdHoldingOwners[:0]
}
