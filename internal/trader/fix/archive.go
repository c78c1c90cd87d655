package fix

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/big"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/trader/fixsession"
)

// archive holds the closed orders since the last sequence reset, which only duplicate checks and rejections read. It
// has no pointer per order, so the garbage collector's work does not grow with the session. It is never stored.
type archive struct {
	// receipts has the ClOrdID of each archived version, and clOrdIDs their encodings in order.
	receipts map[clOrdIDDigest]receipt
	clOrdIDs chunkList
	// chains locates, by OrderID, the last version of each closed chain in orders.
	chains map[uint64]chunkPosition
	orders chunkList
}

type clOrdIDDigest [16]byte

func hashClOrdID(clOrdID string) clOrdIDDigest {
	digest := sha256.Sum256([]byte(clOrdID))
	return clOrdIDDigest(digest[:])
}

// chunkList is a sequence of records that grows without copying.
type chunkList [][]byte

type chunkPosition struct{ index, offset uint32 }

func (l *chunkList) addRecord(appendRecord func([]byte) []byte) chunkPosition {
	const chunkBytes, usualRecordBytes = 64 << 10, 256
	if len(*l) == 0 || len((*l)[len(*l)-1]) > chunkBytes-usualRecordBytes {
		*l = append(*l, make([]byte, 0, chunkBytes))
	}
	index := len(*l) - 1
	position := chunkPosition{uint32(index), uint32(len((*l)[index]))}
	(*l)[index] = appendRecord((*l)[index])
	return position
}

func readText(decoder *codec.Decoder) string { return string(decoder.Bytes(math.MaxInt32)) }

func (a *archive) addReceipt(clOrdID string, r receipt) {
	if a.receipts == nil {
		a.receipts = map[clOrdIDDigest]receipt{}
	}
	a.receipts[hashClOrdID(clOrdID)] = r
	a.clOrdIDs.addRecord(func(encoded []byte) []byte { return codec.AppendBytes(encoded, clOrdID) })
}

func (a *archive) findReceipt(clOrdID string) (r receipt, isArchived bool) {
	r, isArchived = a.receipts[hashClOrdID(clOrdID)]
	return r, isArchived
}

// listReceipts yields the receipts in the order of their addition.
func (a *archive) listReceipts() iter.Seq2[string, receipt] {
	return func(yield func(string, receipt) bool) {
		for _, chunk := range a.clOrdIDs {
			for decoder := codec.NewDecoder(chunk); decoder.Remaining() > 0; {
				clOrdID := readText(decoder)
				if !yield(clOrdID, a.receipts[hashClOrdID(clOrdID)]) {
					return
				}
			}
		}
	}
}

func (a *archive) addChain(o *order) {
	if a.chains == nil {
		a.chains = map[uint64]chunkPosition{}
	}
	a.chains[o.OrderID] = a.orders.addRecord(o.appendClosed)
}

// findChain returns a copy of the chain's last version, or nil.
func (a *archive) findChain(orderID uint64) *order {
	position, isArchived := a.chains[orderID]
	if !isArchived {
		return nil
	}
	return readClosedOrder(codec.NewDecoder(a.orders[position.index][position.offset:]), orderID)
}

func (o *order) appendClosed(encoded []byte) []byte {
	for _, value := range []uint64{
		o.ClientOrderID, uint64(o.Account), uint64(o.Instrument), uint64(o.Side), uint64(o.TimeInForce), uint64(o.Price), uint64(o.Quantity),
		uint64(o.ExpiryMS), uint64(o.TotalLots), uint64(o.FilledLots), uint64(len(o.Route)),
	} {
		encoded = binary.AppendUvarint(encoded, value)
	}
	for _, field := range o.Route {
		encoded = codec.AppendBytes(binary.AppendUvarint(encoded, uint64(field.Tag)), field.Value)
	}
	for _, text := range []string{o.ClOrdID, o.QuoteEntryID, string(o.Status), string(o.FilledValue.Bytes())} {
		encoded = codec.AppendBytes(encoded, text)
	}
	return codec.AppendBool(encoded, o.IsDayOrder)
}

func readClosedOrder(decoder *codec.Decoder, orderID uint64) *order {
	read := decoder.Uvarint
	o := &order{
		Order: client.Order{
			ClientOrderID: read(), Account: client.AccountID(read()), Instrument: client.InstrumentID(read()), Side: client.Side(read()),
			TimeInForce: client.TimeInForce(read()), Price: int64(read()), Quantity: int64(read()), ExpiryMS: int64(read()),
		},
		OrderID: orderID, TotalLots: int64(read()), FilledLots: int64(read()),
	}
	for range read() {
		o.Route = append(o.Route, fixsession.Field{Tag: quickfix.Tag(read()), Value: readText(decoder)})
	}
	o.ClOrdID, o.QuoteEntryID, o.Status = readText(decoder), readText(decoder), enum.OrdStatus(readText(decoder))
	o.FilledValue, o.IsDayOrder = new(big.Int).SetBytes([]byte(readText(decoder))), decoder.Bool()
	return o
}
