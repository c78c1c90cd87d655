package trading

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// RegistryOperation is an operation that waits for step 4. Its result belongs at outcome.Results[index].
type RegistryOperation struct {
	protocol.Operation
	Sender  protocol.TraderID
	Outcome *protocol.Outcome
	Index   int
}

// SetResult writes the result of o to its outcome.
func (o *RegistryOperation) SetResult(code protocol.ResultCode) { o.Outcome.Results[o.Index] = code }

// ReportCreation adds the assigned IDs to the outcome of o.
func (o *RegistryOperation) ReportCreation(id uint64, account protocol.AccountID) {
	o.Outcome.Creations = append(o.Outcome.Creations, protocol.Creation{Index: o.Index, ID: id, Account: account})
}

// Effects holds what step 1 did for one trader apart from its orders. Most participants have none.
type Effects struct {
	Sender protocol.TraderID
	// Movements has a debit and a credit for each movement. IssuedAssets is in the order of their first issuance.
	Movements          []Movement
	IssuedAssets       []protocol.AssetID
	UsedIDs            [portfolio.IDKindCount][]portfolio.UsedID
	QuotaUpdates       []protocol.AdmissionUpdate
	RegistryOperations []RegistryOperation
	// WithdrawalRecords holds the encoded records of kind protocol.RecordOrdersWithdrawn.
	WithdrawalRecords []byte
	// Outcomes is set if there are RegistryOperations, whose results step 4 writes to it.
	Outcomes []protocol.Outcome

	// These fields serve a rollback.
	previousSettings portfolio.TraderSettings
	isRolledBack     bool
}

// useEffects returns the effects of the current trader. It must be called before step 1 changes the trader's settings.
func (t *traderRun) useEffects() *Effects {
	p := t.participant
	if p.Effects == nil {
		p.Effects = &Effects{Sender: p.ID, previousSettings: t.trader.TraderSettings}
		t.Effects = append(t.Effects, p.Effects)
	}
	return p.Effects
}
