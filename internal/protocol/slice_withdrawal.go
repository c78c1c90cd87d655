package protocol

import "kiwara.example/kiwara/internal/protocol/codec"

// Withdrawal selects the orders that a mass close has taken out of their books, and that later batches will close:
// the trader's orders of earlier batches that are still open and pass every filter.
type Withdrawal struct {
	FilterByAccount, FilterByInstrument bool
	// Account and Instrument are 0 without their filter.
	Account    AccountID
	Instrument InstrumentID
	// IsExpiry filters by an expiry at or before the batch time. With FilterByInstrument, it selects the call orders instead.
	IsExpiry bool
}

// Append appends the canonical bytes of w.
func (w *Withdrawal) Append(buffer []byte) []byte {
	buffer = appendUvarint(codec.AppendBool(buffer, w.FilterByAccount), w.Account)
	buffer = appendUvarint(codec.AppendBool(buffer, w.FilterByInstrument), w.Instrument)
	return codec.AppendBool(buffer, w.IsExpiry)
}

func readWithdrawal(decoder *codec.Decoder) Withdrawal {
	return Withdrawal{
		FilterByAccount: decoder.Bool(), Account: AccountID(decoder.Uvarint()),
		FilterByInstrument: decoder.Bool(), Instrument: InstrumentID(decoder.Uvarint32()),
		IsExpiry: decoder.Bool(),
	}
}
