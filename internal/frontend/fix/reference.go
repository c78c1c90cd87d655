package fix

import (
	"encoding/binary"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// maxReferencedIDBytes lets the reference of a replace fit client.MaxSessionReferenceBytes.
	maxReferencedIDBytes = 64
	// dayOrderFlag is added to the message type, which is one ASCII character.
	dayOrderFlag = 0x80
)

// reference is what the exchange records of a FIX message, beside the records of its operations.
type reference struct {
	messageType enum.MsgType
	// hasDayOrder is set if an order of the message has TimeInForce 0.
	hasDayOrder bool
	// firstID is the ID of the first operation. Each further one has the next ID.
	firstID uint64
	// orderID is the OrderID of a replace.
	orderID uint64
	// clOrdID is the QuoteID of a MassQuote. A decoded one is empty if it exceeded maxReferencedIDBytes.
	clOrdID string
}

func (r reference) encode() string {
	encoded := binary.BigEndian.AppendUint64(append(make([]byte, 0, client.MaxSessionReferenceBytes), r.messageType...), r.firstID)
	if r.hasDayOrder {
		encoded[0] |= dayOrderFlag
	}
	if r.messageType == enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST {
		encoded = binary.BigEndian.AppendUint64(encoded, r.orderID)
	}
	if len(r.clOrdID) <= maxReferencedIDBytes {
		encoded = append(encoded, r.clOrdID...)
	}
	return string(encoded)
}

// decodeReference fails for the bytes of a program that is no bridge, and has used the session's generation.
func decodeReference(encoded string) (r reference, isValid bool) {
	decoder := codec.NewDecoder([]byte(encoded))
	first := decoder.Uint8()
	r = reference{messageType: enum.MsgType(rune(first &^ dayOrderFlag)), hasDayOrder: first&dayOrderFlag != 0, firstID: decoder.Uint64()}
	if r.messageType == enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST {
		r.orderID = decoder.Uint64()
	}
	r.clOrdID = encoded[min(decoder.Offset(), len(encoded)):]
	return r, decoder.Err() == nil && schemas[r.messageType] != nil && r.firstID != 0
}
