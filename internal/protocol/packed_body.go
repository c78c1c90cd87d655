package protocol

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A packed body is the form in which a compact envelope encrypts a body. The length of each entry depends on its
// operation's kind alone, and on the reference of a session request, since the fields of trading operations have fixed widths. docs/formats.md has the bytes.

// The first byte of an entry. One up to maxLiteralBytes is the length of the canonical bytes that follow, so 0 is padding.
const (
	maxLiteralBytes = MaxBodyBytesPerSlot - 1
	packedCancel    = maxLiteralBytes + 1
	// The entry of an order or a replacement adds the index of its quantity's highest bit.
	packedOrder       = 0x80
	packedReplacement = 0xc0
	quantityWidthMask = 0x3f
)

// The widths of packed fields.
const (
	accountBits         = 30
	instrumentBits      = 24
	sizeBits            = 62
	maxQuantityWidth    = 32
	targetQuantityBytes = 5
	sideShift           = 63
	// postOnlyShift moves postOnlyFlag to the bit between the size and the side.
	postOnlyShift = sizeBits - 1

	packedCancelBytes = 1 + 8
	packedOrderBytes  = 1 + 8 + 4 + instrumentBits/8 + 8
	packedExpiryBytes = 8
	packedTargetBytes = 8 + targetQuantityBytes
)

// The lengths of the literal entries of rules 5, which every valid operation fits. A tag of their own would change
// what a body with that tag means under earlier rules.
const (
	uniqueOrderEntryBytes    = 33
	literalExpiryBytes       = 9
	amendOrderEntryBytes     = 40
	sessionRequestEntryBytes = 11
)

// PackBody appends the packed form of body, and reports whether body is well-formed.
func PackBody(buffer, body []byte) (packed []byte, isValid bool) {
	var reader BodyReader
	reader.Reset(body)
	for start := reader.Offset(); reader.Next(); start = reader.Offset() {
		end := len(buffer) + reader.getPackedBytes()
		buffer = reader.appendPacked(buffer, body[start:reader.Offset()])
		buffer = append(buffer, make([]byte, max(0, end-len(buffer)))...)
	}
	return buffer, reader.Finish() == nil
}

// getPackedBytes returns a length that the entry of every valid operation of o's kind fits.
func (o *Operation) getPackedBytes() int {
	switch o.Kind {
	case OperationPlaceOrder:
		return o.Order.getPackedBytes()
	case OperationReplaceOrder:
		return o.Order.getPackedBytes() + packedTargetBytes
	case OperationCancelOrder:
		return packedCancelBytes
	case OperationPlaceUniqueOrder:
		if o.Order.TimeInForce == GoodTillTime {
			return uniqueOrderEntryBytes + literalExpiryBytes
		}
		return uniqueOrderEntryBytes
	case OperationAmendOrder:
		return amendOrderEntryBytes
	case OperationSessionRequest:
		return sessionRequestEntryBytes + len(o.Reference)
	}
	if o.HasLongKind() {
		return MaxBodyBytesPerSlot
	}
	return packedOrderBytes
}

func (o *Order) getPackedBytes() int {
	if o.TimeInForce == GoodTillTime {
		return packedOrderBytes + packedExpiryBytes
	}
	return packedOrderBytes
}

// HasLongKind reports whether some valid values make an operation of o's kind longer than ShortSlotBytes.
// A good-till-time order and an annotated movement count as kinds.
func (o *Operation) HasLongKind() bool {
	switch o.Kind {
	case OperationPlaceOrder:
		return o.Order.TimeInForce == GoodTillTime
	case OperationCancelOrder, OperationCancelAll, OperationSetDeadManSwitch, OperationCreateAccount:
		return false
	}
	return !o.Kind.isMovement() || o.isAnnotated()
}

// appendPacked appends the unpadded entry of o, whose canonical bytes are literal.
func (o *Operation) appendPacked(buffer, literal []byte) []byte {
	switch {
	case o.Kind == OperationCancelOrder:
		return binary.BigEndian.AppendUint64(append(buffer, packedCancel), o.TargetOrderID)
	case o.Kind == OperationPlaceOrder && o.Order.isPackable():
		return o.Order.appendPacked(buffer, packedOrder)
	case o.Kind == OperationReplaceOrder && o.Order.isPackable() && uint64(o.TargetQuantity) <= MaxOrderLots:
		buffer = binary.BigEndian.AppendUint64(o.Order.appendPacked(buffer, packedReplacement), o.TargetOrderID)
		return binary.BigEndian.AppendUint32(append(buffer, byte(o.TargetQuantity>>32)), uint32(o.TargetQuantity))
	}
	return append(append(buffer, byte(len(literal))), literal...)
}

// isPackable holds for every valid order.
func (o *Order) isPackable() bool {
	return o.Account < 1<<accountBits && o.Instrument < 1<<instrumentBits &&
		o.Quantity >= 1 && o.Quantity <= MaxOrderLots && o.Price >= 1 && !exceedsOrderUnits(o.Quantity, o.Price)
}

// appendPacked gives the price the bits that the quantity leaves, because their product is at most 2^sizeBits.
func (o *Order) appendPacked(buffer []byte, tag byte) []byte {
	width := bits.Len64(uint64(o.Quantity)) - 1
	buffer = binary.BigEndian.AppendUint64(append(buffer, tag|byte(width)), o.ClientOrderID)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(o.TimeInForce)<<accountBits|uint32(o.Account))
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(o.Instrument>>16)), uint16(o.Instrument))
	flags := uint64(o.Side)<<sideShift | uint64(o.getPostOnlyFlag())<<postOnlyShift
	buffer = binary.BigEndian.AppendUint64(buffer, flags|uint64(o.Price-1)<<width|uint64(o.Quantity)&^(1<<width))
	if o.TimeInForce == GoodTillTime {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(o.ExpiryMS))
	}
	return buffer
}

// GetMaxUnpackedBytes bounds the body that packedBytes give. No entry grows by half.
func GetMaxUnpackedBytes(packedBytes int) int { return 1 + packedBytes + packedBytes/2 }

// UnpackBody appends the body of a packed one, and reports whether that consists of whole entries.
// The body may still be malformed.
func UnpackBody(buffer, packed []byte) (body []byte, isValid bool) {
	start, hasPostOnlyEntry := len(buffer), false
	buffer = append(slices.Grow(buffer, GetMaxUnpackedBytes(len(packed))), BodyVersion)
	for len(packed) > 0 {
		if packed[0] == 0 {
			packed = skipPadding(packed)
			continue
		}
		var entryBytes int
		buffer, entryBytes = unpackEntry(buffer, packed)
		if entryBytes == 0 {
			return buffer, false
		}
		hasPostOnlyEntry = hasPostOnlyEntry || isPostOnlyEntry(packed)
		packed = packed[entryBytes:]
	}
	return buffer, !hasPostOnlyEntry || hasPostOnlyOrder(buffer[start:])
}

// isPostOnlyEntry takes the start of a valid entry.
func isPostOnlyEntry(packed []byte) bool {
	const sizeOffset, lowerBits = 16, 56
	return packed[0] >= packedOrder && packed[sizeOffset]>>(sizeBits-lowerBits)&1 != 0
}

// hasPostOnlyOrder keeps a body with a post-only entry malformed before rules 5, where that entry was invalid. A literal
// entry with an incomplete operation could otherwise take the order's bytes as its fields.
func hasPostOnlyOrder(body []byte) bool {
	var reader BodyReader
	for reader.Reset(body); reader.Next(); {
		if reader.Order.PostOnly {
			return true
		}
	}
	return false
}

// skipPadding returns packed without its leading zeros.
func skipPadding(packed []byte) []byte {
	const wordBytes = 8
	for len(packed) >= wordBytes {
		if word := binary.LittleEndian.Uint64(packed); word != 0 {
			return packed[bits.TrailingZeros64(word)/8:]
		}
		packed = packed[wordBytes:]
	}
	return bytes.TrimLeft(packed, "\x00")
}

// unpackEntry appends the operation of the first entry of packed, and returns the entry's length, or 0 if it is invalid.
func unpackEntry(buffer, packed []byte) (body []byte, entryBytes int) {
	switch tag := int(packed[0]); {
	case tag >= packedOrder:
		return unpackOrderEntry(buffer, packed)
	case tag == packedCancel && len(packed) >= packedCancelBytes:
		return binary.AppendUvarint(append(buffer, byte(OperationCancelOrder)), binary.BigEndian.Uint64(packed[1:])), packedCancelBytes
	case tag <= maxLiteralBytes && tag < len(packed):
		return append(buffer, packed[1:1+tag]...), 1 + tag
	}
	return buffer, 0
}

func unpackOrderEntry(buffer, packed []byte) (body []byte, entryBytes int) {
	var order Order
	entryBytes = order.unpack(packed)
	switch {
	case entryBytes == 0:
		return buffer, 0
	case packed[0] < packedReplacement:
		return order.Append(append(buffer, byte(OperationPlaceOrder))), entryBytes
	case len(packed) < entryBytes+packedTargetBytes:
		return buffer, 0
	}
	target := packed[entryBytes:]
	buffer = binary.AppendUvarint(append(buffer, byte(OperationReplaceOrder)), binary.BigEndian.Uint64(target))
	buffer = binary.AppendUvarint(buffer, uint64(target[8])<<32|uint64(binary.BigEndian.Uint32(target[9:])))
	return order.Append(buffer), entryBytes + packedTargetBytes
}

// unpack reads what appendPacked wrote, and returns its length, or 0 if it is invalid.
func (o *Order) unpack(packed []byte) (byteCount int) {
	const idOffset, accountOffset, instrumentOffset, sizeOffset = 1, 9, 13, 16
	width := packed[0] & quantityWidthMask
	if len(packed) < packedOrderBytes || width > maxQuantityWidth {
		return 0
	}
	account, size := binary.BigEndian.Uint32(packed[accountOffset:]), binary.BigEndian.Uint64(packed[sizeOffset:])
	o.ClientOrderID = binary.BigEndian.Uint64(packed[idOffset:])
	o.TimeInForce, o.Account = TimeInForce(account>>accountBits), AccountID(account&(1<<accountBits-1))
	o.Instrument = InstrumentID(binary.BigEndian.Uint32(packed[instrumentOffset:]) >> (32 - instrumentBits))
	o.Side, o.PostOnly = Side(size>>sideShift), size>>sizeBits&1 != 0
	o.Price, o.Quantity = int64(size&(1<<sizeBits-1)>>width)+1, int64(size&(1<<width-1)|1<<width)
	if byteCount = o.getPackedBytes(); len(packed) < byteCount {
		return 0
	}
	if o.TimeInForce == GoodTillTime {
		o.ExpiryMS = int64(binary.BigEndian.Uint64(packed[packedOrderBytes:]))
	}
	return byteCount
}
