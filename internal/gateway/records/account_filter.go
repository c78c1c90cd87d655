package records

import "kiwara.example/kiwara/internal/protocol"

// Restrict limits the records of trader to the scope of restriction, unless that is nil.
func (s *Selection) Restrict(trader protocol.TraderID, restriction *protocol.TraderKey) {
	if restriction == nil {
		return
	}
	if s.Restrictions == nil {
		s.Restrictions = map[protocol.TraderID]*protocol.TraderKey{}
	}
	s.Restrictions[trader] = restriction
}

// selectsAccount takes the element of s.Restrictions for the record's trader, or nil.
func (s *Selection) selectsAccount(record *protocol.Record, restriction *protocol.TraderKey) bool {
	if s.Account == nil && restriction == nil {
		return true
	}
	account, hasAccount := findAccount(record)
	switch {
	case s.Account != nil && (!hasAccount || account != *s.Account):
		return false
	case restriction == nil:
		return true
	case hasAccount:
		return restriction.Scope.HasAccount(account)
	case record.Kind == protocol.RecordAccountCreated:
		return restriction.Scope.HasAccount(record.Account)
	}
	return record.Kind == protocol.RecordStatusChanged || (!restriction.ReadOnly && answersEnvelope(record.Kind))
}

func findAccount(record *protocol.Record) (account protocol.AccountID, hasAccount bool) {
	switch record.Kind {
	case protocol.RecordOrderOpened:
		return record.Order.Account, true
	case protocol.RecordFill:
		return record.Fill.Account, true
	case protocol.RecordFeeRefund:
		return record.Refund.Account, true
	case protocol.RecordMovement:
		return record.Movement.Account, true
	case protocol.RecordAccountStatusChanged:
		return record.AccountStatus.Account, true
	case protocol.RecordHolderChanged:
		return record.Holder.Account, true
	case protocol.RecordPosting:
		return record.Posting.Account, true
	}
	return 0, false
}

// answersEnvelope reports whether a key that trades needs the records of kind, which name no account.
func answersEnvelope(kind protocol.RecordKind) bool {
	switch kind {
	case protocol.RecordOutcome, protocol.RecordOrderRejected, protocol.RecordOrderClosed, protocol.RecordOrderIDUsed,
		protocol.RecordWithholdingCharge, protocol.RecordExcusedMiss, protocol.RecordLimitChanged:
		return true
	}
	return false
}
