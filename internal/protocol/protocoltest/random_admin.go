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
	{{Kind: protocol.OperationSetAccountStatus, Flag: protocol.AccountFrozen, Account: 2}},
	{{Kind: protocol.OperationRegisterTrader, Key: DeriveKey("spare", 0).PublicKey()}},
	{{Kind: protocol.OperationSetThreshold, Role: protocol.RoleGovernance, Amount: 1}, {Kind: protocol.OperationSetRole, Role: protocol.RoleOperations, Trader: 1}},
}

// The asset and the instrument that ListRestrictedAsset adds to NewGenesis. Trader 0 is the issuer.
const (
	RestrictedAsset      protocol.AssetID      = 3
	RestrictedInstrument protocol.InstrumentID = 2
)

// ListRestrictedAsset returns the administrator's operations that create RestrictedAsset and RestrictedInstrument, unless others took those IDs.
func ListRestrictedAsset() []protocol.Operation {
	return []protocol.Operation{
		{Kind: protocol.OperationRegisterAsset, NewAsset: &protocol.Asset{Symbol: "SHARE", Restricted: true}},
		{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "SHARE-USD", Base: RestrictedAsset, LotUnits: 1, TickUnits: 1}},
		{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "USD-SHARE", Quote: RestrictedAsset, LotUnits: 1, TickUnits: 1}},
	}
}

// DrawAccountControl returns an operation of trader that flags an account, or that concerns RestrictedAsset. It names the accounts of the first four traders.
func (s OperationSource) DrawAccountControl(trader protocol.TraderID, timeMS int64) protocol.Operation {
	const accountCount, assetCount = 4 * AccountsPerTrader, int(RestrictedAsset) + 1
	random := s.Random
	drawAccount := func() protocol.AccountID {
		if random.IntN(32) == 0 {
			return protocol.MaxAccounts
		}
		return protocol.AccountID(random.IntN(accountCount))
	}
	operation := protocol.Operation{Account: drawAccount(), Destination: drawAccount(), Asset: RestrictedAsset, Amount: s.drawValue(1, 20)}
	if random.IntN(8) == 0 {
		operation.Asset = protocol.AssetID(random.IntN(assetCount) * assetCount / 2)
	}
	share := random.IntN(12)
	if trader != 0 && random.IntN(16) > 0 {
		share = 8 + random.IntN(4)
	}
	switch share {
	case 0, 1:
		operation.Kind, operation.Enabled = protocol.OperationSetHolder, random.IntN(4) > 0
	case 2, 3:
		operation.Kind, operation.Flag, operation.Enabled = protocol.OperationSetAccountStatus, protocol.AccountFrozen, random.IntN(3) == 0
	case 4, 5:
		operation.Kind, operation.Reference = protocol.OperationForceTransfer, "court order"
	case 6, 7:
		operation.Kind = protocol.OperationIssue
	case 8:
		operation.Kind, operation.Account = protocol.OperationTransfer+2*protocol.OperationKind(random.IntN(2)), s.drawAccount(trader)
	case 9:
		operation.Kind, operation.Flag, operation.Enabled = protocol.OperationSetAccountStatus, protocol.AccountBlocked, random.IntN(5) == 0
		operation.Account = s.drawAccount(trader)
	default:
		operation.Kind, operation.Order = protocol.OperationPlaceOrder, s.DrawOperation(trader, timeMS).Order
		operation.Order.Instrument = RestrictedInstrument
	}
	return operation
}
