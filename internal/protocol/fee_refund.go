package protocol

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// RecordFeeRefund has Refund, and directly follows its RecordFill. It exists from rules 5 on.
const RecordFeeRefund RecordKind = 27

// FeeRefund is what the fee account returns for one fill, under the fee tier of its trader.
type FeeRefund struct {
	ClientOrderID uint64
	Account       AccountID
	// Asset is the quote asset of the fill.
	Asset AssetID
	// Amount is positive, and can exceed the fill's fee. MakerAmount is its part under LimitMakerDiscountPPM.
	Amount, MakerAmount int64
}

// Append appends the canonical bytes of r.
func (r *FeeRefund) Append(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, r.ClientOrderID, uint64(r.Account), uint64(r.Asset), uint64(r.Amount), uint64(r.MakerAmount))
}

// ReadFeeRefund reads what FeeRefund.Append wrote.
func ReadFeeRefund(decoder *codec.Decoder) FeeRefund {
	var fields [5]uint64
	decoder.Uvarints(fields[:])
	return FeeRefund{fields[0], AccountID(fields[1]), AssetID(decoder.CheckMaximum(fields[2], math.MaxUint32)), int64(fields[3]), int64(fields[4])}
}
