package protocol

import (
	"fmt"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// RecordAdminAction has Action, and is the administrator's whoever sent the operation. It exists from rules 5 on.
const RecordAdminAction RecordKind = 31

// AmendmentSender is the AdminAction.Sender of the changes that an amendment of the administrator's key makes.
const AmendmentSender TraderID = math.MaxUint32

// AdminAction is an entry of the log of the role holders' operations.
type AdminAction struct {
	Sender TraderID
	Role   Role
	Result ResultCode
	// ProposalID is zero unless the operation is part of a proposal. ApprovalCount is then the number of its approvers.
	ProposalID    Hash
	ApprovalCount int
	// Operation is nil only in the zero value.
	Operation *Operation
}

// ChangesRoles reports whether RoleTable.ApplyChange must follow a.
func (a *AdminAction) ChangesRoles() bool {
	return a.Result == ResultOK && (a.Operation.Kind == OperationSetRole || a.Operation.Kind == OperationSetThreshold)
}

// Append appends the canonical bytes of a.
func (a *AdminAction) Append(buffer []byte) []byte {
	isProposed := a.ProposalID != Hash{}
	buffer = codec.AppendBool(append(appendUvarint(buffer, a.Sender), byte(a.Role), byte(a.Result)), isProposed)
	if isProposed {
		buffer = codec.AppendCount(append(buffer, a.ProposalID[:]...), a.ApprovalCount)
	}
	return codec.AppendBytes(buffer, a.Operation.Append(nil))
}

func readAdminAction(decoder *codec.Decoder) AdminAction {
	action := AdminAction{Sender: TraderID(decoder.Uvarint32()), Role: readRole(decoder), Result: readEnum[ResultCode](decoder, "result code", resultCodeNames)}
	if decoder.Bool() {
		action.ProposalID, action.ApprovalCount = decoder.Hash(), decoder.Int(MaxRoleHolders)
		if action.ProposalID == (Hash{}) {
			decoder.Failf("the proposal ID of an admin_action is zero")
		}
	}
	operationDecoder := codec.NewDecoder(decoder.Bytes(MaxBodyBytesPerSlot))
	action.Operation = new(ReadOperation(operationDecoder))
	if err := operationDecoder.Finish(); err != nil {
		decoder.Failf("the operation of an admin_action: %w", err)
	}
	return action
}

func (a *AdminAction) String() string {
	return fmt.Sprintf("{Sender:%d Role:%s Result:%s ProposalID:%s ApprovalCount:%d Operation:%s}",
		a.Sender, a.Role, a.Result, a.ProposalID, a.ApprovalCount, a.Operation.Describe())
}

// Describe returns the kind of an administrative operation and every field, in IDs and units. Text is quoted.
func (o *Operation) Describe() string { return o.Kind.String() + " " + o.describeFields() }

func (o *Operation) describeFields() string {
	switch o.Kind {
	case OperationRegisterTrader:
		return fmt.Sprintf("key=%s", o.Key)
	case OperationRegisterAsset:
		asset := o.NewAsset
		return fmt.Sprintf("symbol=%q decimals=%d issuer_account=%d restricted=%t", asset.Symbol, asset.Decimals, asset.IssuerAccount, asset.Restricted)
	case OperationSetAccountStatus:
		return fmt.Sprintf("account=%d %s=%t", o.Account, o.Flag, o.Enabled)
	case OperationForceTransfer:
		return fmt.Sprintf("from_account=%d to_account=%d asset=%d units=%d reference=%q", o.Account, o.Destination, o.Asset, o.Amount, o.Reference)
	case OperationListInstrument:
		listed := o.NewInstrument
		return fmt.Sprintf("symbol=%q base=%d quote=%d lot_units=%d tick_units=%d fee_rate_ppm=%d",
			listed.Symbol, listed.Base, listed.Quote, listed.LotUnits, listed.TickUnits, listed.FeeRatePPM)
	case OperationSetHalt:
		return fmt.Sprintf("instrument=%d halted=%t", o.Instrument, o.Halted)
	case OperationSetLimit:
		return fmt.Sprintf("trader=%d limit=%s value=%d", o.Trader, o.Limit.Kind, o.Limit.Value)
	case OperationSetMarket:
		if o.Instrument == NewestInstrument {
			return fmt.Sprintf("instrument=newest setting=%s value=%d", o.Setting, o.Amount)
		}
		return fmt.Sprintf("instrument=%d setting=%s value=%d", o.Instrument, o.Setting, o.Amount)
	case OperationSetHaltAll:
		return fmt.Sprintf("halted=%t", o.Halted)
	case OperationSetSuspension:
		return fmt.Sprintf("trader=%d suspended=%t", o.Trader, o.Suspended)
	case OperationSchedulePhase:
		return fmt.Sprintf("calendar=%d time=%s phase=%s", o.Transition.Calendar, formatTimeMS(o.Transition.TimeMS), o.Transition.Phase)
	case OperationSetRole:
		return fmt.Sprintf("trader=%d role=%s held=%t", o.Trader, o.Role, o.Enabled)
	case OperationSetThreshold:
		return fmt.Sprintf("role=%s threshold=%d", o.Role, o.Amount)
	case OperationApprove:
		return fmt.Sprintf("deadline=%s operation_count=%d", formatTimeMS(o.DeadlineMS), o.GuardedCount)
	}
	return fmt.Sprintf("bytes=%x", o.Append(nil))
}

func formatTimeMS(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339Nano) }
