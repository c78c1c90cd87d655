package records

import (
	"bytes"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ConvertRoles returns the API form of table.
func ConvertRoles(batch uint64, administrator protocol.TraderID, table *protocol.RoleTable) *kiwarav1.Roles {
	message := &kiwarav1.Roles{Batch: batch, Administrator: uint32(administrator)}
	for role := protocol.RoleOperations; role <= protocol.LastRole; role++ {
		message.Roles = append(message.Roles, &kiwarav1.RoleHolders{
			Role: kiwarav1.Role(role), Threshold: uint32(table[role].Threshold),
			Traders: ConvertEach(table[role].Traders, func(trader *protocol.TraderID) uint32 { return uint32(*trader) }),
		})
	}
	return message
}

func convertAdminAction(action *protocol.AdminAction) *kiwarav1.AdminAction {
	message := &kiwarav1.AdminAction{
		Sender: uint32(action.Sender), Role: kiwarav1.Role(action.Role), Result: kiwarav1.ResultCode(action.Result),
		ApprovalCount: uint32(action.ApprovalCount), Operation: action.Operation.Append(nil),
	}
	if action.ProposalID != (protocol.Hash{}) {
		message.ProposalId = bytes.Clone(action.ProposalID[:])
	}
	return message
}
