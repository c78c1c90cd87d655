package protocol

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on one order.
const (
	MaxOrderLots = 1 << 32
	// MaxOrderUnits bounds both the notional and the base units of an order.
	MaxOrderUnits = 1 << 62
)

// Side is the direction of an order.
type Side uint8

// The sides. Their values are hashed into the allocation seed.
const (
	SideBuy Side = iota
	SideSell
)

var sideNames = []string{SideBuy: "buy", SideSell: "sell"}

func (s Side) String() string { return formatEnum(s, sideNames) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Side) UnmarshalText(text []byte) error {
	index := slices.Index(sideNames, string(text))
	if index < 0 {
		return fmt.Errorf("side is %.64q, expected one of %q", text, sideNames)
	}
	*s = Side(index)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Side) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Opposite returns the other side.
func (s Side) Opposite() Side { return s ^ 1 }

// TimeInForce says how long an unfilled order stays open.
type TimeInForce uint8

// The times in force.
const (
	// OneBatch orders take part in the auction of their own batch only.
	OneBatch TimeInForce = iota
	GoodTillCancelled
	// GoodTillTime orders expire in the first batch whose time is at least Order.ExpiryMS.
	GoodTillTime
)

var timeInForceNames = []string{OneBatch: "one_batch", GoodTillCancelled: "good_till_cancelled", GoodTillTime: "good_till_time"}

func (t TimeInForce) String() string { return formatEnum(t, timeInForceNames) }

// Order is a limit order: the argument of an operation, and the record of an accepted one.
type Order struct {
	// ClientOrderID is unique among the trader's open orders.
	ClientOrderID uint64
	Account       AccountID
	Instrument    InstrumentID
	Side          Side
	TimeInForce   TimeInForce
	// PostOnly refuses the order if it reaches the best published opposite limit. It exists from rules 5 on, and only in an
	// operation: no record or state has it.
	PostOnly bool
	// Price is the limit in ticks.
	Price int64
	// Quantity is in lots.
	Quantity int64
	// ExpiryMS is in Unix milliseconds. It is encoded for GoodTillTime only.
	ExpiryMS int64
}

// postOnlyFlag is added to the side of a post-only order.
const postOnlyFlag = 2

func (o *Order) getPostOnlyFlag() byte {
	if o.PostOnly {
		return postOnlyFlag
	}
	return 0
}

// GetOpened returns the order that the RecordOrderOpened of o has.
func (o *Order) GetOpened() Order {
	opened := *o
	opened.PostOnly = false
	return opened
}

// Append appends the canonical bytes of o.
func (o *Order) Append(buffer []byte) []byte {
	buffer = codec.AppendUvarints(buffer, o.ClientOrderID, uint64(o.Account), uint64(o.Instrument),
		uint64(byte(o.Side)|o.getPostOnlyFlag()), uint64(o.TimeInForce), uint64(o.Price), uint64(o.Quantity))
	if o.TimeInForce == GoodTillTime {
		buffer = appendUvarint(buffer, o.ExpiryMS)
	}
	return buffer
}

// ReadOrder reads what Order.Append wrote for an opened order.
func ReadOrder(decoder *codec.Decoder) (order Order) {
	order.read(decoder, 0)
	return order
}

// read decodes in place, because copying a struct right after storing its narrow fields stalls the processor.
// allowedFlags is 0 or postOnlyFlag.
func (o *Order) read(decoder *codec.Decoder, allowedFlags uint64) {
	var fields [7]uint64
	decoder.Uvarints(fields[:])
	o.ClientOrderID = fields[0]
	o.Account = AccountID(fields[1])
	o.Instrument = InstrumentID(decoder.CheckMaximum(fields[2], math.MaxUint32))
	o.Side = checkEnum[Side](decoder, fields[3]&^allowedFlags, "side", sideNames)
	o.PostOnly = fields[3]&allowedFlags != 0
	o.TimeInForce = checkEnum[TimeInForce](decoder, fields[4], "time_in_force", timeInForceNames)
	o.Price = int64(fields[5])
	o.Quantity = int64(fields[6])
	if o.ExpiryMS = 0; o.TimeInForce == GoodTillTime {
		o.ExpiryMS = int64(decoder.Uvarint())
	}
}

// CheckOrderSize returns ResultOK if an order of quantity lots at price ticks is within the limits.
func (i *Instrument) CheckOrderSize(price, quantity int64) ResultCode {
	switch {
	case quantity < 1 || quantity > MaxOrderLots || exceedsOrderUnits(quantity, i.LotUnits):
		return ResultInvalidQuantity
	case price < 1:
		return ResultInvalidPrice
	case exceedsOrderUnits(quantity, price) || exceedsOrderUnits(quantity*price, i.TickUnits):
		return ResultNotionalTooLarge
	}
	return ResultOK
}

func exceedsOrderUnits(a, b int64) bool {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return high != 0 || low > MaxOrderUnits
}

// appendUvarint encodes a negative value as its two's complement.
func appendUvarint[T ~uint32 | ~uint64 | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}
