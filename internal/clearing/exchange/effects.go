package exchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// traderEffects holds what step 1 did for one trader apart from its orders. Most participants have none.
type traderEffects struct {
	sender protocol.TraderID
	// movements has a debit and a credit for each movement. issuedAssets is in the order of their first issuance.
	movements          []movement
	issuedAssets       []protocol.AssetID
	usedMovementIDs    []usedMovementID
	quotaUpdates       []protocol.AdmissionUpdate
	registryOperations []registryOperation
	// withdrawalRecords holds the encoded records of kind protocol.RecordOrdersWithdrawn.
	withdrawalRecords []byte
	// outcomes is set if there are registryOperations, whose results step 4 writes to it.
	outcomes []protocol.Outcome

	// These fields serve a rollback.
	previousSettings traderSettings
	isRolledBack     bool
}

// useEffects returns the effects of the current trader. It must be called before step 1 changes the trader's settings.
func (t *traderTask) useEffects() *traderEffects {
	p := t.participant
	if p.effects == nil {
		p.effects = &traderEffects{sender: p.id, previousSettings: t.trader.traderSettings}
		t.effects = append(t.effects, p.effects)
	}
	return p.effects
}

// collectEffects returns the current effects in trader order.
func (e *Exchange) collectEffects() (effects []*traderEffects) {
	for _, task := range e.getTraderTasks() {
		task.effects = slices.DeleteFunc(task.effects, func(effect *traderEffects) bool { return effect.isRolledBack })
		slices.SortFunc(task.effects, func(a, b *traderEffects) int { return cmp.Compare(a.sender, b.sender) })
		effects = append(effects, task.effects...)
	}
	return effects
}
