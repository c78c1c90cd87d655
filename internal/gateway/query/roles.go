package query

import (
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// requireRole fails q unless the administrator or a holder of any role has authenticated on its session. It reads the roles
// of the latest batch, so it must precede selectBatch.
func (q *query) requireRole(onAuthorized func(roles *protocol.RoleTable)) {
	administrator := q.service.Administrator
	q.cost += shardCost
	q.service.ledger.ReadTrader(q.batch, administrator, onRead(q, func(row ledgerrpc.Trader) {
		roles := row.GetRoles(administrator)
		isAuthorized := q.session.CheckTrader(uint32(administrator)) == nil
		for _, holders := range roles {
			for _, holder := range holders.Traders {
				isAuthorized = isAuthorized || q.session.CheckTrader(uint32(holder)) == nil
			}
		}
		if !isAuthorized {
			q.fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "only the administrator and the holders of a role may send this query"))
			return
		}
		onAuthorized(roles)
	}))
}

func (q *query) planRoles() plan {
	return plan{run: func() {
		q.requireRole(func(roles *protocol.RoleTable) {
			q.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Roles{Roles: records.ConvertRoles(q.batch, q.service.Administrator, roles)}})
		})
	}}
}

// planAdminLog reads the administrator's records of kind RecordAdminAction, and no other.
func (q *query) planAdminLog(request *kiwarav1.GetHistory) plan {
	if request.Proofs || request.SignedOutcomes || len(request.Kinds) > 0 || request.ClientOrderId != nil || request.Account != nil {
		return plan{failure: session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "admin_actions excludes kinds, client_order_id, account, proofs and signed_outcomes")}
	}
	planned := q.planAuthorizedHistory(&kiwarav1.GetHistory{
		Trader: uint32(q.service.Administrator), Kinds: []kiwarav1.RecordKind{kiwarav1.RecordKind_RECORD_KIND_ADMIN_ACTION},
		FirstBatch: request.FirstBatch, LastBatch: request.LastBatch, NewestFirst: request.NewestFirst,
		Canonical: request.Canonical, Fragments: request.Fragments, Offset: request.Offset,
	}, nil)
	readLog := planned.run
	planned.run = func() { q.requireRole(func(*protocol.RoleTable) { readLog() }) }
	return planned
}
