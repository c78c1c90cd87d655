package registry

import "kiwara.example/kiwara/internal/protocol"

// updateHolderQuotas follows a change of previous, the role table, that may give or take the minimum quota of an approver.
func (r *registry) updateHolderQuotas(previous *protocol.RoleTable, role protocol.Role) {
	if r.Version < protocol.Rules6 {
		return
	}
	holders := previous[role].Traders
	if len(r.Roles[role].Traders) > len(holders) {
		holders = r.Roles[role].Traders
	}
	for _, id := range holders {
		if previous.IsApprover(id) != r.Roles.IsApprover(id) {
			r.updateQuota(id)
		}
	}
}

// startApproverQuotas gives the approvers their minimum quota in the first batch of rules 6 or later.
func (r *registry) startApproverQuotas() {
	if r.GetLastRules() >= protocol.Rules6 {
		return
	}
	withoutApprovers := protocol.NewRoleTable(r.Administrator)
	for role := protocol.RoleOperations; role <= protocol.LastRole; role++ {
		r.updateHolderQuotas(withoutApprovers, role)
	}
}
