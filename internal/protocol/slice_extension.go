package protocol

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// The bytes of a released record kind never change, because a client decodes every record of its trader. A new field or
// value is an extension: bytes with a kind of their own, which a gateway omits above a request's last_record_kind.
// RecordReader merges an extension into the Record, so Record.Kind is never one of these.
const (
	// ExtensionKeyScope follows the RecordKeyAdded or RecordKeyRevoked of a key with a scope.
	ExtensionKeyScope RecordKind = iota + 33
	// ExtensionLaterLimit replaces the RecordLimitChanged of a limit of rules 5.
	ExtensionLaterLimit
	// ExtensionResultCodes follows a RecordOutcome or RecordOrderRejected that has a base code in place of a code of rules 5.
	ExtensionResultCodes

	// LastUnprefixedKind is the highest kind whose payload has no length. Each later one is followed by `bytes`, so a client can skip it.
	LastUnprefixedKind = ExtensionResultCodes
	// ExtensionKindMask has bit k set for each extension of kind k.
	ExtensionKindMask uint64 = 1<<ExtensionKeyScope | 1<<ExtensionLaterLimit | 1<<ExtensionResultCodes
)

// baseCodeNames names the codes that the records themselves can have.
var baseCodeNames = resultCodeNames[:ResultWouldCross]

// getBaseCode returns the code of rules 4 that c refines, or else c.
func (c ResultCode) getBaseCode() ResultCode {
	switch c {
	case ResultWouldCross:
		return ResultInvalidPrice
	case ResultApprovalPending:
		return ResultNotAuthorized
	}
	return c
}

func (c ResultCode) needsExtension() bool { return c != c.getBaseCode() }

// appendResultCodes appends an ExtensionResultCodes if one of codes needs it.
func appendResultCodes(buffer []byte, codes ...ResultCode) []byte {
	if !slices.ContainsFunc(codes, ResultCode.needsExtension) {
		return buffer
	}
	buffer = append(buffer, byte(ExtensionResultCodes))
	for _, code := range codes {
		buffer = append(buffer, byte(code))
	}
	return buffer
}

// appendKeyRecord appends a RecordKeyAdded or RecordKeyRevoked, as kind says, with its extension.
func appendKeyRecord(buffer []byte, kind RecordKind, key *TraderKey) []byte {
	if key.Scope == nil {
		return key.Append(append(buffer, byte(kind)))
	}
	base := TraderKey{Key: key.Key, TradeOnly: !key.ReadOnly, ReadOnly: key.ReadOnly}
	buffer = base.Append(append(buffer, byte(kind)))
	return key.Scope.appendFields(append(buffer, byte(ExtensionKeyScope)))
}

// GetEncodedKind returns the first byte of the RecordLimitChanged of k.
func (k LimitKind) GetEncodedKind() RecordKind {
	if k >= LimitUniqueOrderIDs {
		return ExtensionLaterLimit
	}
	return RecordLimitChanged
}

// startExtension reports whether an extension of kind is next, and if so consumes the kind.
func (r *RecordReader) startExtension(kind RecordKind) bool {
	if !r.decoder.SkipByte(byte(kind)) {
		return false
	}
	r.ExtensionKind, r.ExtensionOffset = kind, r.decoder.Offset()-1
	return true
}

// readResultCodes replaces the base codes in codes with those of an extension, if one follows.
func (r *RecordReader) readResultCodes(codes []ResultCode) {
	if !r.startExtension(ExtensionResultCodes) {
		return
	}
	for index, baseCode := range codes {
		codes[index] = readEnum[ResultCode](&r.decoder, "result code", resultCodeNames)
		if codes[index].getBaseCode() != baseCode {
			r.decoder.Failf("result code %s extends %s, expected %s", codes[index], baseCode, codes[index].getBaseCode())
		}
	}
	if !slices.ContainsFunc(codes, ResultCode.needsExtension) {
		r.decoder.Failf("the extension of the result codes changes none")
	}
}

func (r *RecordReader) readRejectionRecord() {
	r.Rejection = readOrderRejection(&r.decoder)
	codes := [...]ResultCode{r.Rejection.Code}
	r.readResultCodes(codes[:])
	r.Rejection.Code = codes[0]
}

func (r *RecordReader) readKeyRecord() {
	r.Key = ReadTraderKey(&r.decoder)
	if r.Key.Scope != nil {
		r.decoder.Failf("the key has a scope, expected it in an extension")
	}
	if (r.Key.TradeOnly || r.Key.ReadOnly) && r.startExtension(ExtensionKeyScope) {
		r.Key.Scope = readKeyScope(&r.decoder)
	}
}

// readLimitRecord takes the kind that preceded the payload.
func (r *RecordReader) readLimitRecord(encodedKind RecordKind) {
	r.Limit = readLimit(&r.decoder)
	if expected := r.Limit.Kind.GetEncodedKind(); encodedKind != expected {
		r.decoder.Failf("limit %s has the record kind %d, expected %d", r.Limit.Kind, encodedKind, expected)
	}
}

// skipUnknownKinds consumes the records and extensions of a later release, each of which is its kind and `bytes`.
func skipUnknownKinds(decoder *codec.Decoder, records []byte) {
	for decoder.Err() == nil && decoder.Remaining() > 0 && RecordKind(records[decoder.Offset()]) > GetLastRecordKind() {
		decoder.Uint8()
		decoder.Bytes(decoder.Remaining())
	}
}
