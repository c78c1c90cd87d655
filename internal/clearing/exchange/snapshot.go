package exchange

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const snapshotVersion = 1

// Snapshot is an immutable copy of an Exchange. Replicas that applied the same batches encode identical bytes,
// whether or not they were restored in between. Books and reservations are not stored; Restore derives them from
// the orders.
type Snapshot struct {
	// markets is the encoded header, assets and instruments.
	markets []byte
	owners  []protocol.TraderID
	traders []traderSnapshot
}

type traderSnapshot struct {
	settings traderSettings
	// balances is encoded, which is as fast as copying because it touches less new memory.
	balances []byte
	orders   []order
}

// Snapshot copies the state. Sorting and most of the encoding are left to Snapshot.Encode, which may run
// concurrently with later batches. It panics while a batch is running, whose changes may be speculative.
func (e *Exchange) Snapshot() *Snapshot {
	if e.batch.input != nil {
		panic(fmt.Sprintf("snapshot requested before batch %d is committed", e.batch.header.Batch))
	}
	snapshot := &Snapshot{markets: e.encodeMarkets(), owners: e.owners, traders: make([]traderSnapshot, len(e.traders))}
	weights := make([]int32, len(e.traders))
	for id := range e.traders {
		weights[id] = int32(len(e.traders[id].balances.holdings) + len(e.traders[id].orders.slots))
	}
	ranges := partitionIDs(weights)
	parallel.Run(len(ranges), countWorkers(), func(i int) {
		var buffer []byte
		for id := ranges[i].start; id < ranges[i].end; id++ {
			trader := &e.traders[id]
			buffer = appendBalances(buffer[:0], trader.balances.holdings[1:])
			snapshot.traders[id] = traderSnapshot{trader.traderSettings, slices.Clone(buffer), slices.Clone(trader.orders.slots[1:])}
		}
	})
	return snapshot
}

func (e *Exchange) encodeMarkets() []byte {
	buffer := codec.AppendCount(e.header.Append(nil), len(e.assets))
	for id := range e.assets {
		buffer = e.assets[id].Append(buffer)
	}
	buffer = codec.AppendCount(buffer, len(e.instruments))
	for id := range e.instruments {
		buffer = codec.AppendBool(e.instruments[id].Append(buffer), e.instruments[id].isHalted)
		buffer = binary.AppendVarint(buffer, e.books[id].referencePrice)
	}
	return buffer
}

// Append appends the canonical bytes of s.
func (s *Snapshot) Append(buffer []byte) []byte {
	s.Encode(func(piece []byte) { buffer = append(buffer, piece...) })
	return buffer
}

// Encode passes the canonical bytes of s to write, in pieces that are valid only during the call.
func (s *Snapshot) Encode(write func(piece []byte)) {
	buffer := codec.AppendCount(append([]byte{snapshotVersion}, s.markets...), len(s.traders))
	write(buffer)
	for i := range s.traders {
		write(s.traders[i].settings.append(buffer[:0]))
	}
	write(appendOwners(slices.Grow(buffer[:0], 2*len(s.owners)), s.owners))
	for i := range s.traders {
		write(s.traders[i].balances)
		buffer = appendOrders(buffer[:0], s.traders[i].orders)
		write(buffer)
	}
}

func (s *traderSettings) append(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(s.keys))
	for i := range s.keys {
		buffer = s.keys[i].Append(buffer)
	}
	buffer = binary.AppendUvarint(appendDeadline(buffer, s.deadManDeadlineMS), uint64(s.quotaSlots))
	buffer = binary.AppendUvarint(codec.AppendBool(buffer, s.isIncidentCharged), s.quotaReducedBatch)
	buffer = codec.AppendCount(buffer, len(s.incidentStarts))
	for _, batch := range s.incidentStarts {
		buffer = binary.AppendUvarint(buffer, batch)
	}
	return buffer
}

// appendDeadline writes noDeadlineMS as 0. A real deadline is after some batch time, so it is positive.
func appendDeadline(buffer []byte, deadlineMS int64) []byte {
	if deadlineMS == noDeadlineMS {
		deadlineMS = 0
	}
	return binary.AppendVarint(buffer, deadlineMS)
}

// appendOwners writes each owner as the difference from the previous one.
func appendOwners(buffer []byte, owners []protocol.TraderID) []byte {
	buffer = codec.AppendCount(buffer, len(owners))
	var previous protocol.TraderID
	for _, owner := range owners {
		buffer, previous = binary.AppendVarint(buffer, int64(owner)-int64(previous)), owner
	}
	return buffer
}

// appendBalances writes each account as the difference from the previous one.
func appendBalances(buffer []byte, holdings []holding) []byte {
	buffer = codec.AppendCount(buffer, len(holdings))
	var previous protocol.AccountID
	for i := range holdings {
		key := holdings[i].key
		buffer, previous = binary.AppendVarint(buffer, int64(key.account()-previous)), key.account()
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(key.asset())), holdings[i].balance)
	}
	return buffer
}

// appendOrders writes the open orders among slots, oldest first.
func appendOrders(buffer []byte, slots []order) []byte {
	type sortKey struct {
		batch          uint64
		sequence, slot uint32
	}
	keys := make([]sortKey, 0, len(slots))
	for slot := range slots {
		if o := &slots[slot]; o.remaining > 0 {
			keys = append(keys, sortKey{o.batch, o.sequence, uint32(slot)})
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.batch != b.batch {
			return cmp.Compare(a.batch, b.batch)
		}
		return cmp.Compare(a.sequence, b.sequence)
	})
	buffer = codec.AppendCount(buffer, len(keys))
	for _, key := range keys {
		o := &slots[key.slot]
		for _, value := range [...]uint64{
			o.clientOrderID, uint64(o.price), uint64(o.remaining), o.batch,
			uint64(o.account), uint64(o.instrument), uint64(o.feeCredit), uint64(o.side),
		} {
			buffer = binary.AppendUvarint(buffer, value)
		}
		buffer = appendDeadline(buffer, o.expiryMS)
	}
	return buffer
}
