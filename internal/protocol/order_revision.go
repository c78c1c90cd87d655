package protocol

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Decimal is Mantissa / 10^Scale.
type Decimal struct {
	Mantissa uint64
	Scale    uint8
}

// ParseDecimal accepts a positive decimal number whose digits, without the fraction's trailing zeros, fit 64 bits.
func ParseDecimal(text string) (Decimal, error) {
	integer, fraction, _ := strings.Cut(text, ".")
	fraction = strings.TrimRight(fraction, "0")
	mantissa, err := strconv.ParseUint(integer+fraction, 10, 64)
	if err != nil || mantissa == 0 || len(fraction) > math.MaxUint8 {
		return Decimal{}, fmt.Errorf("%.64q is not a positive decimal number whose digits fit 64 bits", text)
	}
	return Decimal{mantissa, uint8(len(fraction))}, nil
}

func (d Decimal) String() string {
	digits := fmt.Sprintf("%0*d", int(d.Scale)+1, d.Mantissa)
	integerLength := len(digits) - int(d.Scale)
	return strings.TrimSuffix(digits[:integerLength]+"."+digits[integerLength:], ".")
}

// OrderRevision is what OperationAmendOrder changes. Its values are decimal, because the sender need not know the
// order's instrument. Clearing converts them to lots and ticks.
type OrderRevision struct {
	// Quantity is the new open quantity, in the base asset.
	Quantity Decimal
	// Price is the new limit, in the quote asset for one whole base asset.
	Price Decimal
	// OpenQuantity, unless its Mantissa is 0, must equal the target's open quantity.
	OpenQuantity Decimal
	// PostOnly is that of the new order, since the target does not store its own.
	PostOnly bool
}

// Append appends the canonical bytes of r. They start with a byte of flags, of which only PostOnly is defined.
func (r *OrderRevision) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(buffer, r.PostOnly)
	for _, value := range [...]Decimal{r.Quantity, r.Price, r.OpenQuantity} {
		buffer = append(binary.BigEndian.AppendUint64(buffer, value.Mantissa), value.Scale)
	}
	return buffer
}

func readOrderRevision(decoder *codec.Decoder) OrderRevision {
	flags := decoder.Uint8()
	if flags > 1 {
		decoder.Failf("the flags of amend_order are %#x, expected 0 or 1", flags)
	}
	return OrderRevision{readDecimal(decoder), readDecimal(decoder), readDecimal(decoder), flags == 1}
}

func readDecimal(decoder *codec.Decoder) Decimal { return Decimal{decoder.Uint64(), decoder.Uint8()} }
