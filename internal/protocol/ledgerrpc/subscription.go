package ledgerrpc

import (
	"bytes"
	"math"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// maxIDSetBytes bounds an IDSet.
const maxIDSetBytes = 16 << 10

// IDSet is a bitmap of dense IDs. Large IDs share bits, so it may contain more than was added.
type IDSet []byte

// Add adds id, and reports whether that changed s.
func (s *IDSet) Add(id uint32) bool {
	if s.contains(id) {
		return false
	}
	index := int(id / 8 % maxIDSetBytes)
	*s = append(*s, make([]byte, max(0, index+1-len(*s)))...)
	(*s)[index] |= 1 << (id % 8)
	return true
}

func (s *IDSet) contains(id uint32) bool {
	index := int(id / 8 % maxIDSetBytes)
	return index < len(*s) && (*s)[index]>>(id%8)&1 == 1
}

// ListIDs returns the lowest ID of each bit that is set, in increasing order.
func (s IDSet) ListIDs() (ids []uint32) {
	for id := range uint32(8 * len(s)) {
		if s.contains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Unite returns the IDs of s and other. It modifies neither.
func (s IDSet) Unite(other IDSet) IDSet {
	if len(other) == 0 {
		return s
	}
	united := make(IDSet, max(len(s), len(other)))
	copy(united, s)
	for index, bits := range other {
		united[index] |= bits
	}
	return united
}

// Filter selects at least the sections that a gateway's clients have subscribed to.
type Filter struct {
	Traders, Instruments IDSet
	AllInstruments       bool
}

// Equal reports whether f and other have the same encoding.
func (f *Filter) Equal(other *Filter) bool {
	return bytes.Equal(f.Traders, other.Traders) && bytes.Equal(f.Instruments, other.Instruments) && f.AllInstruments == other.AllInstruments
}

func (f *Filter) selectsSection(kind protocol.SectionKind, id uint32) bool {
	if kind == protocol.SectionInstrument {
		return f.AllInstruments || f.Instruments.contains(id)
	}
	return kind == protocol.SectionAsset || (kind.IsTraderHistory() && f.Traders.contains(id))
}

// Subscription asks a ledger node for the Excerpt of Shards under Filter.
type Subscription struct {
	// Batch, if not 0, asks once for that stored batch. Otherwise the message replaces
	// the gateway's subscription, under which each batch is pushed during its sync.
	Batch  uint64
	Shards []int
	// FilterVersion is repeated in each Excerpt.
	FilterVersion uint64
	Filter        Filter
}

// Message returns s as a message.
func (s *Subscription) Message() internode.Message {
	payload := appendIDs(appendUvarints([]byte{FormatVersion}, s.Batch), s.Shards)
	payload = codec.AppendBytes(codec.AppendBytes(appendUvarints(payload, s.FilterVersion), s.Filter.Traders), s.Filter.Instruments)
	return internode.Message{Kind: KindSubscription, Payload: codec.AppendBool(payload, s.Filter.AllInstruments)}
}

// DecodeSubscription decodes the payload of a KindSubscription message.
func DecodeSubscription(payload []byte) (*Subscription, error) {
	decoder := newDecoder(payload)
	return &Subscription{
		Batch: decoder.Uvarint(), Shards: readIDs[int](decoder, math.MaxUint16), FilterVersion: decoder.Uvarint(),
		Filter: Filter{decoder.Bytes(maxIDSetBytes), decoder.Bytes(maxIDSetBytes), decoder.Bool()},
	}, decoder.Finish()
}
