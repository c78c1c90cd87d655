package protocoltest

import "kiwara.example/kiwara/internal/protocol"

// roleHolderCount is the number of traders, from 0 on, to which DrawAdministration gives roles.
const roleHolderCount = 3

// DrawAdministration returns a change of a role, a control, or a proposal that other calls at about timeMS often repeat.
// It should mostly be sent by a trader below 3.
func (s OperationSource) DrawAdministration(timeMS int64) []protocol.Operation {
	random := s.Random
	switch random.IntN(8) {
	case 0, 1, 2:
		role := protocol.Role(1 + random.IntN(int(protocol.LastRole)))
		holder := protocol.TraderID(random.IntN(roleHolderCount))
		if random.IntN(16) == 0 {
			holder = 2 * TraderCount
		}
		return []protocol.Operation{
			{Kind: protocol.OperationSetRole, Role: role, Trader: holder, Enabled: random.IntN(5) > 0},
			{Kind: protocol.OperationSetThreshold, Role: role, Amount: s.drawValue(1, 2)},
		}
	case 3:
		return []protocol.Operation{s.DrawControl()}
	}
	const deadlineStepMS = 4000
	deadlineMS := timeMS - timeMS%deadlineStepMS + deadlineStepMS
	if random.IntN(16) == 0 {
		deadlineMS += []int64{-deadlineStepMS, protocol.MaxProposalLifetimeMS - deadlineStepMS/2}[random.IntN(2)]
	}
	proposed := proposals[random.IntN(len(proposals))]
	return append([]protocol.Operation{{Kind: protocol.OperationApprove, DeadlineMS: deadlineMS, GuardedCount: len(proposed)}}, proposed...)
}

var proposals = [][]protocol.Operation{
	{{Kind: protocol.OperationSetHaltAll}, {Kind: protocol.OperationSetHalt, Instrument: 9}},
	{{Kind: protocol.OperationSetSuspension, Trader: 1}, {Kind: protocol.OperationSetSuspension, Trader: 2}},
	{{Kind: protocol.OperationRegisterTrader, Key: DeriveKey("spare", 0).PublicKey()}},
	{{Kind: protocol.OperationSetThreshold, Role: protocol.RoleGovernance, Amount: 1}, {Kind: protocol.OperationSetRole, Role: protocol.RoleOperations, Trader: 1}},
}
