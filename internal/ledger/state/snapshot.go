package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

const snapshotVersion = 1

// Snapshot is the encoded state of some shards at one batch.
type Snapshot struct {
	// Shards is increasing.
	Shards []int
	Data   []byte
}

// TakeSnapshot encodes the latest version of s into buffer.
func (s *State) TakeSnapshot(buffer []byte) Snapshot {
	return Snapshot{s.shards, s.AppendSnapshot(buffer[:0])}
}

// AppendSnapshot appends the canonical bytes of the latest version of s.
func (s *State) AppendSnapshot(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, snapshotVersion), s.batch)
	for _, shard := range s.shards {
		buffer = appendAccounts(codec.AppendCount(buffer, shard), s.accounts[shard])
	}
	buffer = codec.AppendList(buffer, s.assets, (*protocol.Asset).Append)
	buffer = appendMap(buffer, s.listings, func(buffer []byte, id protocol.InstrumentID, listed *listing) []byte {
		return new(listed.decode(id)).Append(buffer)
	})
	return appendMap(buffer, s.traders, func(buffer []byte, id protocol.TraderID, trader ledgerrpc.Trader) []byte {
		buffer = codec.AppendCount(trader.Append(binary.AppendUvarint(buffer, uint64(id))), s.orders.findSet(id).countOrders())
		for order := range s.orders.findSet(id).iterateFrom(0) {
			buffer = order.Append(buffer)
		}
		return buffer
	})
}

// appendMap appends the length of entries and then each entry, in key order.
func appendMap[Key cmp.Ordered, Value any](buffer []byte, entries map[Key]Value, appendEntry func([]byte, Key, Value) []byte) []byte {
	buffer = codec.AppendCount(buffer, len(entries))
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		buffer = appendEntry(buffer, key, entries[key])
	}
	return buffer
}

func appendAccounts(buffer []byte, accounts []account) []byte {
	const prefetchDistance = 32
	buffer = codec.AppendCount(buffer, len(accounts))
	for i := range accounts {
		memory.PrefetchSlice(accounts[min(i+prefetchDistance, len(accounts)-1)].holdings)
		buffer = (&shardstate.Account{Owner: accounts[i].owner, Holdings: accounts[i].holdings}).AppendContent(buffer)
	}
	return buffer
}

// Batch returns the batch that s names, or 0 if it is malformed.
func (s Snapshot) Batch() uint64 {
	decoder := codec.NewDecoder(s.Data)
	decoder.Version(snapshotVersion)
	return decoder.Uvarint()
}

// Scan passes each row of s to visitor. It accepts untrusted bytes.
func (s Snapshot) Scan(shardCount int, visitor shardstate.Visitor) error {
	decoder := codec.NewDecoder(s.Data)
	decoder.Version(snapshotVersion)
	decoder.Uvarint()
	for _, shard := range s.Shards {
		if stored := decoder.Int(shardCount - 1); stored != shard {
			decoder.Failf("snapshot holds shard %d, expected shard %d", stored, shard)
		}
		scanAccounts(decoder, shard, shardCount, visitor)
	}
	visitor.VisitAssets(codec.ReadList(decoder, protocol.ReadAsset))
	for range decoder.Count(8) {
		visitor.VisitListing(new(ledgerrpc.ReadListing(decoder)))
	}
	var trader ledgerrpc.Trader
	var order ledgerrpc.OpenOrder
	for range decoder.Count(4) {
		id := protocol.TraderID(decoder.Uvarint32())
		trader = ledgerrpc.ReadTrader(decoder)
		visitor.VisitTrader(id, &trader)
		for range decoder.Count(9) {
			order = ledgerrpc.ReadOpenOrder(decoder)
			visitor.VisitOrder(id, &order)
		}
	}
	return decoder.Finish()
}

func scanAccounts(decoder *codec.Decoder, shard, shardCount int, visitor shardstate.Visitor) {
	var row shardstate.Account
	for i := range decoder.Count(2) {
		row.ID, row.Owner, row.Holdings = protocol.AccountID(shard+i*shardCount), protocol.TraderID(decoder.Uvarint32()), row.Holdings[:0]
		for range decoder.Count(2) {
			row.Holdings = append(row.Holdings, holding{Asset: protocol.AssetID(decoder.Uvarint32()), Amount: decoder.Varint()})
		}
		visitor.VisitAccount(&row)
	}
}

// Restore takes each of config.Shards from the first of snapshots that holds it. They must be of one batch.
func Restore(config Config, snapshots ...Snapshot) (*State, error) {
	restored, missing := newEmptyState(config), slices.Clone(config.Shards)
	for _, snapshot := range snapshots {
		visitor := restorer{restored, make([]bool, len(restored.accounts))}
		missing = slices.DeleteFunc(missing, func(shard int) bool {
			visitor.isSelected[shard] = slices.Contains(snapshot.Shards, shard)
			return visitor.isSelected[shard]
		})
		if err := snapshot.Scan(len(restored.accounts), visitor); err != nil {
			return nil, err
		}
		restored.batch = snapshot.Batch()
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("snapshot lacks the shards %v", missing)
	}
	return restored, nil
}

// restorer is the shardstate.Visitor that stores the rows of the selected shards.
type restorer struct {
	*State
	isSelected []bool
}

func (r restorer) VisitAccount(row *shardstate.Account) {
	if shard := r.getShard(uint64(row.ID)); r.isSelected[shard] {
		r.accounts[shard] = append(r.accounts[shard], account{owner: row.Owner, holdings: append(r.allocateHoldings(len(row.Holdings)), row.Holdings...)})
	}
}

func (r restorer) VisitAssets(assets []protocol.Asset) { r.assets = assets }

func (r restorer) VisitListing(row *ledgerrpc.Listing) {
	encode := func(market *ledgerrpc.MarketState) encodedMarket {
		return encodedMarket{market.Batch, market.Append(nil)}
	}
	if r.isSelected[r.getShard(uint64(row.ID))] {
		r.listings[row.ID] = &listing{row.Instrument, row.Halted, encode(&row.Latest), encode(&row.Auction), new(row.Settings), row.Band}
	}
}

func (r restorer) VisitTrader(id protocol.TraderID, trader *ledgerrpc.Trader) {
	if r.isSelected[r.getShard(uint64(id))] {
		r.traders[id] = *trader
	}
}

func (r restorer) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	if r.isSelected[r.getShard(uint64(trader))] {
		r.getOrders(trader).putOrder(order)
		if isInBook(order) {
			r.getBookSide(trader, order).addQuantity(ledgerrpc.ComputeRank(order.Side, order.Price), order.Remaining)
		}
	}
}

// Import returns the state at batch whose rows, those of every shard, scan passes to its visitor.
func Import(config Config, batch uint64, scan func(shardstate.Visitor)) *State {
	visitor := restorer{newEmptyState(config), make([]bool, config.Genesis.Parameters.ShardCount)}
	for _, shard := range config.Shards {
		visitor.isSelected[shard] = true
	}
	scan(visitor)
	visitor.batch = batch
	return visitor.State
}
