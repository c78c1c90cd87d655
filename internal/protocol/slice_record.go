package protocol

import (
	"cmp"
	"fmt"
	"strings"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// RecordKind selects the field of Record that holds the payload.
type RecordKind uint8

// The record kinds. A trader's events are its outcomes, then its order records and withholding charge in the order
// in which they happened, then its movements. Its key, limit and account changes and its postings follow. Records are
// on the trader's shard unless stated otherwise.
// Every opened order ends with a fill whose Remaining is 0 or with a RecordOrderClosed.
const (
	// RecordOutcome has Outcome. Outcomes are in (nonce, envelope ID) order.
	RecordOutcome RecordKind = iota + 1
	// RecordOrderOpened has Order.
	RecordOrderOpened
	// RecordOrderRejected has Rejection.
	RecordOrderRejected
	// RecordOrderClosed has Closure.
	RecordOrderClosed
	// RecordFill has Fill.
	RecordFill
	// RecordWithholdingCharge has Charge.
	RecordWithholdingCharge
	// RecordKeyAdded has Key. The first key of an unknown trader creates that trader.
	RecordKeyAdded
	// RecordKeyRevoked has Key.
	RecordKeyRevoked
	// RecordAccountCreated has Account. It is on both the trader's and the account's shard.
	RecordAccountCreated
	// RecordPosting has Posting. It is on the account's shard, in (account, asset) order.
	RecordPosting
	// RecordAssetRegistered has Asset. It is in the asset's section on every shard.
	RecordAssetRegistered
	// RecordInstrumentListed has Instrument. This kind and the next two are in the instrument's section on
	// the instrument's shard.
	RecordInstrumentListed
	// RecordHaltChanged has Halted.
	RecordHaltChanged
	// RecordMarketData has MarketData.
	RecordMarketData
	// RecordMovement has Movement. This kind and the following ones exist from rules 2 on.
	RecordMovement
	// RecordLimitChanged has Limit.
	RecordLimitChanged
	// RecordExcusedMiss has Miss. It precedes any withholding charge.
	RecordExcusedMiss
	// RecordSettingsChanged has Settings. This kind and the next are an instrument's.
	RecordSettingsChanged
	// RecordBandChanged has Band.
	RecordBandChanged
	// RecordStatusChanged has Status.
	RecordStatusChanged
	// RecordOrdersWithdrawn has Withdrawal. It exists from rules 3 on, and only ends a SectionOrderChanges.
	RecordOrdersWithdrawn
	// RecordOrdersSwept has Sweep. It exists from rules 3 on, and only in a SectionOrderChanges.
	RecordOrdersSwept
	// RecordTermsChanged has Terms, and is the only record of a SectionTerms.
	RecordTermsChanged
	// RecordOrderIDUsed has UsedID. It directly precedes the RecordOrderOpened of a unique order, and is the only record
	// of a repeated one. This kind and the following ones exist from rules 5 on.
	RecordOrderIDUsed
	// RecordSessionOpened has Session.
	RecordSessionOpened
	// RecordSessionRequest has Request. It directly precedes the records of the guarded operations.
	RecordSessionRequest
	// RecordCallEnded has CallEnd, and is an instrument's.
	RecordCallEnded RecordKind = 28
	// RecordPhaseScheduled has Transition, and is the sender's.
	RecordPhaseScheduled RecordKind = 32
)

var recordKindNames = []string{
	RecordOutcome:           "outcome",
	RecordOrderOpened:       "order_opened",
	RecordOrderRejected:     "order_rejected",
	RecordOrderClosed:       "order_closed",
	RecordFill:              "fill",
	RecordWithholdingCharge: "withholding_charge",
	RecordKeyAdded:          "key_added",
	RecordKeyRevoked:        "key_revoked",
	RecordAccountCreated:    "account_created",
	RecordPosting:           "posting",
	RecordAssetRegistered:   "asset_registered",
	RecordInstrumentListed:  "instrument_listed",
	RecordHaltChanged:       "halt_changed",
	RecordMarketData:        "market_data",
	RecordMovement:          "movement",
	RecordLimitChanged:      "limit_changed",
	RecordExcusedMiss:       "excused_miss",
	RecordSettingsChanged:   "settings_changed",
	RecordBandChanged:       "band_changed",
	RecordStatusChanged:     "status_changed",
	RecordOrdersWithdrawn:   "orders_withdrawn",
	RecordOrdersSwept:       "orders_swept",
	RecordTermsChanged:      "terms_changed",
	RecordOrderIDUsed:       "order_id_used",
	RecordSessionOpened:     "session_opened",
	RecordSessionRequest:    "session_request",
	RecordCallEnded:         "call_ended",
	RecordPhaseScheduled:    "phase_scheduled",

	RecordFeeRefund:            "fee_refund",
	RecordAccountStatusChanged: "account_status_changed",
	RecordHolderChanged:        "holder_changed",
	RecordAdminAction:          "admin_action",
}

// GetLastRecordKind returns the highest kind that a client decodes.
func GetLastRecordKind() RecordKind { return ExtensionResultCodes }

func (k RecordKind) String() string { return formatEnum(k, recordKindNames) }

func (k RecordKind) sectionKind() SectionKind {
	switch {
	case k == RecordSettingsChanged || k == RecordBandChanged || k == RecordCallEnded:
		return SectionInstrument
	case k < RecordAssetRegistered || k > RecordMarketData:
		return SectionTrader
	case k == RecordAssetRegistered:
		return SectionAsset
	default:
		return SectionInstrument
	}
}

// Record is one entry of a section. Only the field that Kind names is meaningful.
type Record struct {
	Kind       RecordKind
	Halted     bool
	Key        TraderKey
	Outcome    Outcome
	Order      Order
	Rejection  OrderRejection
	Closure    OrderClosure
	Fill       Fill
	Refund     FeeRefund
	Charge     WithholdingCharge
	Account    AccountID
	Posting    Posting
	Asset      Asset
	Instrument Instrument
	MarketData MarketData
	Movement   Movement
	Limit      Limit
	Miss       ExcusedMiss
	Settings   MarketSettings
	Band       BandState
	Status     TraderStatus
	Withdrawal Withdrawal
	Sweep      Sweep
	Terms      Terms
	UsedID     UsedOrderID
	Session    Session
	Request    SessionRequest
	CallEnd    CallEnd
	Transition PhaseTransition
	Action     AdminAction

	AccountStatus AccountStatus
	Holder        HolderChange
}

// recordPayload is a pointer to one field of a Record.
type recordPayload interface{ Append(buffer []byte) []byte }

// payload returns the field that r.Kind names, or nil if that field is a scalar.
func (r *Record) payload() recordPayload {
	switch r.Kind {
	case RecordOutcome:
		return &r.Outcome
	case RecordOrderOpened:
		return &r.Order
	case RecordOrderRejected:
		return &r.Rejection
	case RecordOrderClosed:
		return &r.Closure
	case RecordFill:
		return &r.Fill
	case RecordFeeRefund:
		return &r.Refund
	case RecordWithholdingCharge:
		return &r.Charge
	case RecordKeyAdded, RecordKeyRevoked:
		return &r.Key
	case RecordPosting:
		return &r.Posting
	case RecordAssetRegistered:
		return &r.Asset
	case RecordInstrumentListed:
		return &r.Instrument
	case RecordMarketData:
		return &r.MarketData
	case RecordMovement:
		return &r.Movement
	case RecordLimitChanged:
		return &r.Limit
	case RecordExcusedMiss:
		return &r.Miss
	case RecordSettingsChanged:
		return &r.Settings
	case RecordBandChanged:
		return &r.Band
	case RecordStatusChanged:
		return &r.Status
	case RecordOrdersWithdrawn:
		return &r.Withdrawal
	case RecordOrdersSwept:
		return &r.Sweep
	case RecordTermsChanged:
		return &r.Terms
	case RecordAccountStatusChanged:
		return &r.AccountStatus
	case RecordHolderChanged:
		return &r.Holder
	case RecordAdminAction:
		return &r.Action
	case RecordOrderIDUsed:
		return &r.UsedID
	case RecordSessionOpened:
		return &r.Session
	case RecordSessionRequest:
		return &r.Request
	case RecordCallEnded:
		return &r.CallEnd
	case RecordPhaseScheduled:
		return &r.Transition
	default:
		return nil
	}
}

// Append appends r.Kind, which must be defined, the payload and any extension.
func (r *Record) Append(buffer []byte) []byte {
	switch r.Kind {
	case RecordKeyAdded, RecordKeyRevoked:
		return appendKeyRecord(buffer, r.Kind, &r.Key)
	case RecordLimitChanged:
		return r.Limit.Append(append(buffer, byte(r.Limit.Kind.GetEncodedKind())))
	case RecordAccountCreated:
		return appendUvarint(append(buffer, byte(r.Kind)), r.Account)
	case RecordHaltChanged:
		return codec.AppendBool(append(buffer, byte(r.Kind)), r.Halted)
	default:
		return r.payload().Append(append(buffer, byte(r.Kind)))
	}
}

// String formats the kind and the payload for diagnostics.
func (r *Record) String() string {
	switch r.Kind {
	case RecordAccountCreated:
		return fmt.Sprintf("%s %d", r.Kind, r.Account)
	case RecordHaltChanged:
		return fmt.Sprintf("%s %t", r.Kind, r.Halted)
	default:
		return r.Kind.String() + " " + strings.TrimPrefix(fmt.Sprintf("%+v", r.payload()), "&")
	}
}

// RecordReader iterates over the records of a section. The zero value is ready for Reset. It reuses the lists in
// Outcome and MarketData, so a caller that retains one must clone it.
type RecordReader struct {
	// Record is the record that the last Next read.
	Record
	// ExtensionKind is 0 unless the record's bytes from ExtensionOffset in Section.Records on are an extension.
	ExtensionKind   RecordKind
	ExtensionOffset int

	sectionKind SectionKind
	records     []byte
	decoder     codec.Decoder
}

// Reset positions r before the first record of section.
func (r *RecordReader) Reset(section *Section) {
	r.sectionKind, r.decoder = min(section.Kind, SectionTrader), *codec.NewDecoder(section.Records)
	r.records = section.Records
}

// NextKnown is Next for a client, which skips the kinds of later releases.
func (r *RecordReader) NextKnown() bool {
	skipUnknownKinds(&r.decoder, r.records)
	return r.decoder.Err() == nil && r.Next()
}

// MeasureOutcomes resets r, and returns the length of the outcomes of section, which precede its other records.
func (r *RecordReader) MeasureOutcomes(section *Section) (length int) {
	for r.Reset(section); length < len(section.Records) && RecordKind(section.Records[length]) == RecordOutcome && r.Next(); {
		length = r.Offset()
	}
	return length
}

// Next reads the next record. It returns false at the end of the section and on error.
func (r *RecordReader) Next() bool {
	decoder := &r.decoder
	if decoder.Remaining() == 0 {
		return false
	}
	r.Kind, r.ExtensionKind = RecordLimitChanged, 0
	if !r.startExtension(ExtensionLaterLimit) {
		r.Kind = readEnum[RecordKind](decoder, "record kind", recordKindNames)
	}
	if r.Kind.sectionKind() != r.sectionKind {
		decoder.Failf("record %s is in a section of kind %s, expected %s", r.Kind, r.sectionKind, r.Kind.sectionKind())
	}
	switch r.Kind {
	case RecordOutcome:
		r.Outcome.read(decoder)
		r.readResultCodes(r.Outcome.Results)
	case RecordOrderOpened:
		r.Order.read(decoder, 0)
	case RecordOrderRejected:
		r.readRejectionRecord()
	case RecordOrderClosed:
		r.Closure = ReadOrderClosure(decoder)
	case RecordFill:
		r.Fill = ReadFill(decoder)
	case RecordFeeRefund:
		r.Refund = ReadFeeRefund(decoder)
	case RecordWithholdingCharge:
		r.Charge = readWithholdingCharge(decoder)
	case RecordKeyAdded, RecordKeyRevoked:
		r.readKeyRecord()
	case RecordAccountCreated:
		r.Account = AccountID(decoder.Uvarint())
	case RecordPosting:
		r.Posting = ReadPosting(decoder)
	case RecordAssetRegistered:
		r.Asset = ReadAsset(decoder)
	case RecordInstrumentListed:
		r.Instrument = ReadInstrument(decoder)
	case RecordHaltChanged:
		r.Halted = decoder.Bool()
	case RecordMarketData:
		r.MarketData.read(decoder)
	case RecordMovement:
		r.Movement = readMovement(decoder)
	case RecordLimitChanged:
		r.readLimitRecord(cmp.Or(r.ExtensionKind, r.Kind))
	case RecordExcusedMiss:
		r.Miss = readExcusedMiss(decoder)
	case RecordSettingsChanged:
		r.Settings = ReadMarketSettings(decoder)
	case RecordBandChanged:
		r.Band = ReadBandState(decoder)
	case RecordStatusChanged:
		r.Status = ReadTraderStatus(decoder)
	case RecordOrdersWithdrawn:
		r.Withdrawal = readWithdrawal(decoder)
	case RecordOrdersSwept:
		r.Sweep = readSweep(decoder)
	case RecordTermsChanged:
		r.Terms = ReadTerms(decoder)
	case RecordAccountStatusChanged:
		r.AccountStatus = readAccountStatus(decoder)
	case RecordHolderChanged:
		r.Holder = readHolderChange(decoder)
	case RecordAdminAction:
		r.Action = readAdminAction(decoder)
	case RecordOrderIDUsed:
		r.UsedID = readUsedOrderID(decoder)
	case RecordSessionOpened:
		r.Session = ReadSession(decoder)
	case RecordSessionRequest:
		r.Request = readSessionRequest(decoder)
	case RecordCallEnded:
		r.CallEnd = readCallEnd(decoder)
	case RecordPhaseScheduled:
		r.Transition = ReadPhaseTransition(decoder)
	}
	return decoder.Err() == nil
}

// Offset returns the index in Section.Records of the next record.
func (r *RecordReader) Offset() int { return r.decoder.Offset() }

// Err returns the error that ended the iteration, if any.
func (r *RecordReader) Err() error { return r.decoder.Err() }
