package query

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Each check and filter takes a result of session.Session.GetReadAccess, and restricts nothing if that is nil.

// restrictTrader returns the part of trader that restriction may read. It copies only the fields that name no other account.
func restrictTrader(trader ledgerrpc.Trader, restriction *protocol.TraderKey) ledgerrpc.Trader {
	if restriction == nil {
		return trader
	}
	restricted := ledgerrpc.Trader{Keys: []protocol.TraderKey{*restriction}, Status: trader.Status, Limits: trader.Limits}
	for _, accounts := range trader.Accounts {
		first, end := max(accounts.First, restriction.Scope.FirstAccount), min(accounts.First+protocol.AccountID(accounts.Count), restriction.Scope.LastAccount+1)
		if first < end {
			restricted.Accounts = append(restricted.Accounts, ledgerrpc.AccountRange{First: first, Count: uint32(end - first)})
		}
	}
	return restricted
}

func restrictOrders(orders []ledgerrpc.OpenOrder, restriction *protocol.TraderKey) []ledgerrpc.OpenOrder {
	if restriction == nil {
		return orders
	}
	return slices.DeleteFunc(slices.Clone(orders), func(order ledgerrpc.OpenOrder) bool { return !restriction.Scope.HasAccount(order.Account) })
}

func checkAccounts(accounts []uint64, restriction *protocol.TraderKey) *kiwarav1.Error {
	for _, account := range accounts {
		if restriction != nil && !restriction.Scope.HasAccount(protocol.AccountID(account)) {
			return session.NewScopeError(restriction, fmt.Sprint("account ", account))
		}
	}
	return nil
}

// checkHistory refuses the replies that no filter can apply to. A page of only outcomes denies those that it lacks, and
// a read-only key's filter would drop all of them.
func checkHistory(request *kiwarav1.GetHistory, restriction *protocol.TraderKey) *kiwarav1.Error {
	hasOtherKind := slices.ContainsFunc(request.Kinds, func(kind kiwarav1.RecordKind) bool { return kind != kiwarav1.RecordKind_RECORD_KIND_OUTCOME })
	switch {
	case restriction == nil:
		return nil
	case request.Proofs || (request.SignedOutcomes && restriction.ReadOnly):
		return session.NewScopeError(restriction, "a proof")
	case restriction.ReadOnly && len(request.Kinds) > 0 && !hasOtherKind:
		return session.NewScopeError(restriction, "an envelope's outcome")
	}
	return nil
}

func newOrderScopeError(id uint64, restriction *protocol.TraderKey) *kiwarav1.Error {
	return session.NewScopeError(restriction, fmt.Sprint("the status of order ", id))
}
