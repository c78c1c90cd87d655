package trading

import "kiwara.example/kiwara/internal/protocol"

// blockUsage holds what the current trader's earlier operations of the batch have done to its blocked accounts.
type blockUsage struct {
	changedFlags map[protocol.AccountID]bool
	blockedCount int
}

// isSafetyControl reports whether operation is exempt from the limit per batch: a block, or a role holder's use of a role.
func (t *traderRun) isSafetyControl(operation *preparedOperation, body []byte) bool {
	if t.step.Version < protocol.Rules6 || operation.kind <= protocol.OperationRevokeKey {
		return false
	}
	decoded := operation.decode(body)
	if decoded.Flag == protocol.AccountBlocked {
		return decoded.Enabled
	}
	return (decoded.Kind == protocol.OperationApprove || decoded.GetRole() != 0) && t.step.Roles.HasAnyRole(t.id)
}

// decideBlock gives a change of the flag blocked its result, and closes the orders of a blocked account. Step 4 sets the flag.
func (t *traderRun) decideBlock(account protocol.AccountID, isBlocked bool) protocol.ResultCode {
	if !t.step.IsOwner(t.id, account) {
		return protocol.ResultUnknownAccount
	}
	if t.usage.blocks == nil {
		t.usage.blocks = &blockUsage{changedFlags: map[protocol.AccountID]bool{}, blockedCount: t.trader.Controls.CountBlocked()}
	}
	usage := t.usage.blocks
	wasBlocked, hasChanged := usage.changedFlags[account]
	if !hasChanged {
		wasBlocked = t.trader.Controls.GetStatus(account).Blocked
	}
	switch {
	case isBlocked == wasBlocked:
	case !isBlocked:
		usage.blockedCount--
	case usage.blockedCount >= protocol.MaxBlockedAccounts:
		return protocol.ResultLimitExceeded
	default:
		usage.blockedCount++
	}
	usage.changedFlags[account] = isBlocked
	if !isBlocked {
		return protocol.ResultOK
	}
	return t.cancelAllOrders(&protocol.Operation{FilterByAccount: true, Account: account})
}
