package query

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Each function takes a result of session.Session.GetReadAccess, and restricts nothing if that is nil.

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

// checkHistory refuses the replies that no filter can apply to.
func checkHistory(request *kiwarav1.GetHistory, restriction *protocol.TraderKey) *kiwarav1.Error {
	if restriction != nil && (request.Proofs || (request.SignedOutcomes && restriction.ReadOnly)) {
		return session.NewScopeError(restriction, "a proof")
	}
	return nil
}

// checkOrderStatus takes the open order with id, or none. The end of an order names no account, so only keys that trade see it.
func checkOrderStatus(id uint64, orders []ledgerrpc.OpenOrder, restriction *protocol.TraderKey) *kiwarav1.Error {
	if restriction != nil && len(restrictOrders(orders, restriction)) == 0 && (len(orders) > 0 || restriction.ReadOnly) {
		return session.NewScopeError(restriction, fmt.Sprint("the status of order ", id))
	}
	return nil
}
