package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxBodyOperations bounds the number of operations in a body.
const MaxBodyOperations = 1 << MaxSizeClass

// annotatedKindFlag is added to the kind of a movement that is followed by its ID and reference, and to that of a unique order or a restricted asset.
const annotatedKindFlag = 0x80

func (k OperationKind) isMovement() bool { return k >= OperationTransfer && k <= OperationRedeem }

func (o *Operation) isAnnotated() bool {
	return o.Kind.isMovement() && (o.MovementID != 0 || o.Reference != "")
}

// AppendBody appends a body: BodyVersion, then each operation. There is no count, so Operation.Append extends a body.
func AppendBody(buffer []byte, operations ...Operation) []byte {
	buffer = append(buffer, BodyVersion)
	for i := range operations {
		buffer = operations[i].Append(buffer)
	}
	return buffer
}

// BodyReader iterates over the 1 to MaxBodyOperations operations of a body. It checks the structure only; a value that
// is out of range gets a ResultCode when the operation is applied. The zero value is ready for Reset.
type BodyReader struct {
	// Operation is the operation that the last Next read.
	Operation
	readCount int
	// guardedUntil is the readCount of the last operation that the latest session request guards.
	guardedUntil int
	// proposedUntil is the same for the latest approve, and proposalRole is the role of its first operation.
	proposedUntil int
	proposalRole  Role
	decoder       codec.Decoder
}

// Reset positions r before the first operation of body.
func (r *BodyReader) Reset(body []byte) {
	r.readCount, r.guardedUntil, r.decoder = 0, 0, *codec.NewDecoder(body)
	r.proposedUntil = 0
	r.decoder.Version(BodyVersion)
}

// Next reads the next operation. It returns false at the end of the body and on error.
func (r *BodyReader) Next() bool {
	if r.readCount == MaxBodyOperations || (r.readCount > 0 && r.decoder.Remaining() == 0) {
		return false
	}
	r.readCount++
	r.Operation = Operation{}
	r.read(&r.decoder)
	if r.Kind > OperationSetDeadManSwitch || r.readCount <= r.proposedUntil {
		r.checkGuard()
	}
	return r.decoder.Err() == nil
}

// checkGuard follows each operation that may guard others, that no request can guard, or that an approve guards.
func (r *BodyReader) checkGuard() {
	if r.readCount <= r.guardedUntil && !r.Kind.OpensOrder() {
		r.decoder.Failf("operation %d is %s, but a session_request guards only orders and cancels", r.readCount-1, r.Kind)
	}
	if r.Kind == OperationSessionRequest {
		r.guardedUntil = r.readCount + r.GuardedCount
	}
	if r.readCount <= r.proposedUntil {
		r.checkProposed()
	} else if r.Kind == OperationApprove {
		r.proposedUntil, r.proposalRole = r.readCount+r.GuardedCount, 0
	}
}

// Offset returns the index in the body of the next operation.
func (r *BodyReader) Offset() int { return r.decoder.Offset() }

// Finish returns an error unless the iteration ended with a well-formed body.
func (r *BodyReader) Finish() error {
	if r.readCount < r.guardedUntil {
		r.decoder.Failf("a session_request guards operation %d, but there are %d operations", r.guardedUntil-1, r.readCount)
	}
	if r.readCount < r.proposedUntil {
		r.decoder.Failf("an approve guards operation %d, but there are %d operations", r.proposedUntil-1, r.readCount)
	}
	return finishDecoding("body", &r.decoder)
}

// DecodeBody appends the operations that a BodyReader finds in body.
func DecodeBody(operations []Operation, body []byte) ([]Operation, error) {
	var reader BodyReader
	for reader.Reset(body); reader.Next(); {
		operations = append(operations, reader.Operation)
	}
	return operations, reader.Finish()
}

// ReadOperation reads what Operation.Append wrote.
func ReadOperation(decoder *codec.Decoder) (operation Operation) {
	operation.read(decoder)
	return operation
}

// Append appends the canonical bytes of o, which are fewer than MaxBodyBytesPerSlot.
func (o *Operation) Append(buffer []byte) []byte {
	if o.isAnnotated() {
		buffer = o.appendMovement(append(buffer, byte(o.Kind)+annotatedKindFlag))
		return codec.AppendBytes(appendUvarint(buffer, o.MovementID), o.Reference)
	}
	buffer = append(buffer, byte(o.Kind))
	switch o.Kind {
	case OperationPlaceOrder, OperationPlaceUniqueOrder:
		return o.Order.Append(buffer)
	case OperationCancelOrder:
		return appendUvarint(buffer, o.TargetOrderID)
	case OperationReplaceOrder:
		return o.Order.Append(appendUvarint(appendUvarint(buffer, o.TargetOrderID), o.TargetQuantity))
	case OperationCancelAll:
		if buffer = codec.AppendBool(buffer, o.FilterByAccount); o.FilterByAccount {
			buffer = appendUvarint(buffer, o.Account)
		}
		if buffer = codec.AppendBool(buffer, o.FilterByInstrument); o.FilterByInstrument {
			buffer = appendUvarint(buffer, o.Instrument)
		}
	case OperationSetDeadManSwitch:
		return appendUvarint(buffer, o.TimeoutMS)
	case OperationTransfer, OperationIssue, OperationRedeem:
		return o.appendMovement(buffer)
	case OperationAddKey:
		return new(o.GetTraderKey()).Append(buffer)
	case OperationRevokeKey, OperationRegisterTrader:
		return append(buffer, o.Key[:]...)
	case OperationRegisterAsset:
		if o.NewAsset.Restricted {
			buffer[len(buffer)-1] += annotatedKindFlag
		}
		return o.NewAsset.appendFields(buffer, o.NewAsset.Decimals)
	case OperationListInstrument:
		return o.NewInstrument.Append(buffer)
	case OperationSetHalt:
		return codec.AppendBool(appendUvarint(buffer, o.Instrument), o.Halted)
	case OperationSetLimit:
		return o.Limit.Append(appendUvarint(buffer, o.Trader))
	case OperationSetMarket:
		return appendUvarint(append(appendUvarint(buffer, o.Instrument), byte(o.Setting)), o.Amount)
	case OperationSetHaltAll:
		return codec.AppendBool(buffer, o.Halted)
	case OperationSetSuspension:
		return codec.AppendBool(appendUvarint(buffer, o.Trader), o.Suspended)
	case OperationSetAccountStatus:
		return codec.AppendBool(append(appendUvarint(buffer, o.Account), byte(o.Flag)), o.Enabled)
	case OperationSetHolder:
		return codec.AppendBool(appendUvarint(appendUvarint(buffer, o.Asset), o.Account), o.Enabled)
	case OperationForceTransfer:
		return codec.AppendBytes(o.appendMovement(buffer), o.Reference)
	case OperationSetRole:
		return codec.AppendBool(append(appendUvarint(buffer, o.Trader), byte(o.Role)), o.Enabled)
	case OperationSetThreshold:
		return appendUvarint(append(buffer, byte(o.Role)), o.Amount)
	case OperationApprove:
		return codec.AppendCount(appendUvarint(buffer, o.DeadlineMS), o.GuardedCount)
	case OperationAmendOrder:
		return o.Revision.Append(appendUvarint(buffer, o.TargetOrderID))
	case OperationSchedulePhase:
		return o.Transition.Append(buffer)
	case OperationOpenSession:
		return appendUvarint(binary.BigEndian.AppendUint64(buffer, o.SessionID), o.Generation)
	case OperationSessionRequest:
		return codec.AppendBytes(codec.AppendCount(appendUvarint(buffer, o.Generation), o.GuardedCount), o.Reference)
	}
	return buffer
}

func (o *Operation) appendMovement(buffer []byte) []byte {
	if o.Kind != OperationIssue {
		buffer = appendUvarint(buffer, o.Account)
	}
	if o.Kind != OperationRedeem {
		buffer = appendUvarint(buffer, o.Destination)
	}
	return appendUvarint(appendUvarint(buffer, o.Asset), o.Amount)
}

// read decodes into o, which must be zero.
func (o *Operation) read(decoder *codec.Decoder) {
	switch o.Kind = OperationKind(decoder.Uint8()); o.Kind {
	case OperationPlaceOrder, OperationPlaceUniqueOrder:
		o.Order.read(decoder, postOnlyFlag)
	case OperationCancelOrder:
		o.TargetOrderID = decoder.Uvarint()
	case OperationReplaceOrder:
		o.TargetOrderID, o.TargetQuantity = decoder.Uvarint(), int64(decoder.Uvarint())
		o.Order.read(decoder, postOnlyFlag)
	case OperationCancelAll:
		if o.FilterByAccount = decoder.Bool(); o.FilterByAccount {
			o.Account = AccountID(decoder.Uvarint())
		}
		if o.FilterByInstrument = decoder.Bool(); o.FilterByInstrument {
			o.Instrument = InstrumentID(decoder.Uvarint32())
		}
	case OperationSetDeadManSwitch:
		o.TimeoutMS = int64(decoder.Uvarint())
	case OperationTransfer, OperationIssue, OperationRedeem:
		o.readMovement(decoder)
	case OperationTransfer + annotatedKindFlag, OperationIssue + annotatedKindFlag, OperationRedeem + annotatedKindFlag:
		o.Kind -= annotatedKindFlag
		o.readMovement(decoder)
		if o.MovementID, o.Reference = decoder.Uvarint(), readReference(decoder); !o.isAnnotated() {
			decoder.Failf("annotated %s has neither an ID nor a reference", o.Kind)
		}
	case OperationCreateAccount, OperationCancelKeyReplacement:
	case OperationAddKey:
		key := ReadTraderKey(decoder)
		o.Key, o.TradeOnly, o.ReadOnly, o.Scope = key.Key, key.TradeOnly, key.ReadOnly, key.Scope
	case OperationRevokeKey, OperationRegisterTrader:
		decoder.Fill(o.Key[:])
	case OperationRegisterAsset, OperationRegisterAsset + annotatedKindFlag:
		o.NewAsset = new(readAssetFields(decoder))
		o.Kind, o.NewAsset.Restricted = OperationRegisterAsset, o.Kind != OperationRegisterAsset
	case OperationListInstrument:
		o.NewInstrument = new(ReadInstrument(decoder))
	case OperationSetHalt:
		o.Instrument, o.Halted = InstrumentID(decoder.Uvarint32()), decoder.Bool()
	case OperationSetLimit:
		o.Trader, o.Limit = TraderID(decoder.Uvarint32()), readLimit(decoder)
	case OperationSetMarket:
		o.Instrument, o.Setting, o.Amount = InstrumentID(decoder.Uvarint32()), readEnum[SettingKind](decoder, "setting", settingKindNames), int64(decoder.Uvarint())
	case OperationSetHaltAll:
		o.Halted = decoder.Bool()
	case OperationSetSuspension:
		o.Trader, o.Suspended = TraderID(decoder.Uvarint32()), decoder.Bool()
	case OperationSetAccountStatus:
		o.Account, o.Flag, o.Enabled = AccountID(decoder.Uvarint()), readEnum[AccountFlag](decoder, "account flag", accountFlagNames), decoder.Bool()
	case OperationSetHolder:
		o.Asset, o.Account, o.Enabled = AssetID(decoder.Uvarint32()), AccountID(decoder.Uvarint()), decoder.Bool()
	case OperationForceTransfer:
		o.readMovement(decoder)
		o.Reference = readReference(decoder)
		if o.Reference == "" {
			decoder.Failf("the reference of a force_transfer is empty")
		}
	case OperationSetRole:
		o.Trader, o.Role, o.Enabled = TraderID(decoder.Uvarint32()), readRole(decoder), decoder.Bool()
	case OperationSetThreshold:
		o.Role, o.Amount = readRole(decoder), int64(decoder.Uvarint())
	case OperationApprove:
		o.DeadlineMS, o.GuardedCount = int64(decoder.Uvarint()), readGuardedCount(decoder, "an approve")
	case OperationAmendOrder:
		o.TargetOrderID, o.Revision = decoder.Uvarint(), new(readOrderRevision(decoder))
	case OperationSchedulePhase:
		o.Transition = new(ReadPhaseTransition(decoder))
	case OperationOpenSession:
		o.SessionID, o.Generation = decoder.Uint64(), readGeneration(decoder)
	case OperationSessionRequest:
		o.Generation, o.GuardedCount, o.Reference = readGeneration(decoder), readGuardedCount(decoder, "a session_request"), readSessionReference(decoder)
	default:
		decoder.Failf("operation kind %d is undefined", uint8(o.Kind))
	}
}

func (o *Operation) readMovement(decoder *codec.Decoder) {
	if o.Kind != OperationIssue {
		o.Account = AccountID(decoder.Uvarint())
	}
	if o.Kind != OperationRedeem {
		o.Destination = AccountID(decoder.Uvarint())
	}
	o.Asset, o.Amount = AssetID(decoder.Uvarint32()), int64(decoder.Uvarint())
}
