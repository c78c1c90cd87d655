package fix

import (
	"encoding/binary"
	"iter"
	"math"
	"math/big"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// closedOrders holds the closed orders since the last sequence reset, which only duplicate checks and rejections read.
// Its memory is bounded. A replay of the journal rebuilds it.
type closedOrders struct {
	space *scratchSpace
	// receipts has the ClOrdID of each spilled version, and excessReceipts those for which state.Receipts has no room.
	receipts, excessReceipts receiptMap
	// chains has, by OrderID, the last version of each closed chain.
	chains scratchMap
}

func newClosedOrders(space *scratchSpace) closedOrders {
	empty := scratchMap{records: scratchLog{space: space}}
	return closedOrders{space: space, receipts: receiptMap{empty}, excessReceipts: receiptMap{empty}, chains: empty}
}

// receiptMap is keyed by ClOrdID.
type receiptMap struct{ scratchMap }

func (m *receiptMap) addReceipt(clOrdID string, r receipt) {
	encoded := binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(make([]byte, 0, usualRecordBytes), r.TimeMS), r.OrderID), r.Terms)
	m.setValue(clOrdID, codec.AppendBool(binary.AppendVarint(encoded, r.SentMS), r.IsSuperseded))
}

func decodeReceipt(encoded []byte) receipt {
	decoder := codec.NewDecoder(encoded)
	return receipt{TimeMS: decoder.Varint(), OrderID: decoder.Uvarint(), Terms: decoder.Uvarint(), SentMS: decoder.Varint(), IsSuperseded: decoder.Bool()}
}

func (m *receiptMap) findReceipt(clOrdID string) (r receipt, isSpilled bool) {
	encoded := m.findValue(clOrdID)
	if encoded == nil {
		return receipt{}, false
	}
	return decodeReceipt(encoded), true
}

// listReceipts yields the receipts in the order of their addition.
func (m *receiptMap) listReceipts() iter.Seq2[string, receipt] {
	return func(yield func(string, receipt) bool) {
		for clOrdID, encoded := range m.listRecords() {
			if !yield(clOrdID, decodeReceipt(encoded)) {
				return
			}
		}
	}
}

func formatChainKey(orderID uint64) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), orderID))
}

func (c *closedOrders) addChain(o *order) {
	c.chains.setValue(formatChainKey(o.OrderID), o.appendClosed(make([]byte, 0, usualRecordBytes)))
}

// findChain returns a copy of the chain's last version, or nil.
func (c *closedOrders) findChain(orderID uint64) *order {
	encoded := c.chains.findValue(formatChainKey(orderID))
	if encoded == nil {
		return nil
	}
	return readClosedOrder(codec.NewDecoder(encoded), orderID)
}

func readText(decoder *codec.Decoder) string { return string(decoder.Bytes(math.MaxInt32)) }

func (o *order) appendClosed(encoded []byte) []byte {
	for _, value := range []uint64{
		o.ClientOrderID, uint64(o.Account), uint64(o.Instrument), uint64(o.Side), uint64(o.TimeInForce), uint64(o.Price), uint64(o.Quantity),
		uint64(o.ExpiryMS), uint64(o.TotalLots), uint64(o.FilledLots), o.RequestID, uint64(len(o.Route)),
	} {
		encoded = binary.AppendUvarint(encoded, value)
	}
	for _, field := range o.Route {
		encoded = codec.AppendBytes(binary.AppendUvarint(encoded, uint64(field.Tag)), field.Value)
	}
	for _, text := range []string{o.ClOrdID, o.QuoteEntryID, string(o.Status), string(o.FilledValue.Bytes())} {
		encoded = codec.AppendBytes(encoded, text)
	}
	for _, flag := range [...]bool{o.IsDayOrder, o.IsMarket, o.IsRebuiltQuote, o.LacksTerms} {
		encoded = codec.AppendBool(encoded, flag)
	}
	return encoded
}

func readClosedOrder(decoder *codec.Decoder, orderID uint64) *order {
	read := decoder.Uvarint
	o := &order{
		Order: client.Order{
			ClientOrderID: read(), Account: client.AccountID(read()), Instrument: client.InstrumentID(read()), Side: client.Side(read()),
			TimeInForce: client.TimeInForce(read()), Price: int64(read()), Quantity: int64(read()), ExpiryMS: int64(read()),
		},
		OrderID: orderID, TotalLots: int64(read()), FilledLots: int64(read()), RequestID: read(),
	}
	for range read() {
		o.Route = append(o.Route, fixsession.Field{Tag: quickfix.Tag(read()), Value: readText(decoder)})
	}
	o.ClOrdID, o.QuoteEntryID, o.Status = readText(decoder), readText(decoder), enum.OrdStatus(readText(decoder))
	o.FilledValue, o.IsDayOrder, o.IsMarket = new(big.Int).SetBytes([]byte(readText(decoder))), decoder.Bool(), decoder.Bool()
	o.IsRebuiltQuote, o.LacksTerms = decoder.Bool(), decoder.Bool()
	return o
}
