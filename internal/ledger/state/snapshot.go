package state

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const snapshotVersion = 1

// AppendSnapshot appends the canonical bytes of the latest version of s.
func (s *State) AppendSnapshot(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, snapshotVersion), s.batch)
	for _, shard := range s.shards {
		buffer = appendAccounts(codec.AppendCount(buffer, shard), s.accounts[shard])
	}
	buffer = codec.AppendList(buffer, s.assets, (*protocol.Asset).Append)
	buffer = appendMap(buffer, s.listings, func(buffer []byte, id protocol.InstrumentID, listed *listing) []byte {
		decoded := listed.decode(id)
		return decoded.Append(buffer)
	})
	return appendMap(buffer, s.traders, func(buffer []byte, id protocol.TraderID, trader ledgerrpc.Trader) []byte {
		buffer = codec.AppendCount(trader.Append(binary.AppendUvarint(buffer, uint64(id))), s.orders[id].countOrders())
		for order := range s.orders[id].iterateFrom(0) {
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
		buffer = accounts[i].appendSnapshot(buffer)
	}
	return buffer
}

// appendSnapshot omits zero holdings, so that equal balances give equal bytes.
func (a *account) appendSnapshot(buffer []byte) []byte {
	holdings, isZero := a.holdings, func(held holding) bool { return held.amount == 0 }
	if slices.ContainsFunc(holdings, isZero) {
		holdings = slices.DeleteFunc(slices.Clone(holdings), isZero)
	}
	buffer = codec.AppendCount(binary.AppendUvarint(buffer, uint64(a.owner)), len(holdings))
	for _, held := range holdings {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(held.asset)), held.amount)
	}
	return buffer
}

func readAccount(decoder *codec.Decoder) account {
	restored := account{owner: protocol.TraderID(decoder.Uvarint32()), holdings: make([]holding, decoder.Count(2))}
	for i := range restored.holdings {
		restored.holdings[i] = holding{protocol.AssetID(decoder.Uvarint32()), decoder.Varint()}
	}
	return restored
}

// Restore decodes what AppendSnapshot wrote for the same shards.
func Restore(parameters *protocol.Parameters, shards []int, snapshot []byte) (*State, error) {
	state, decoder := newEmptyState(parameters, shards), codec.NewDecoder(snapshot)
	decoder.Version(snapshotVersion)
	state.batch = decoder.Uvarint()
	for _, shard := range shards {
		if stored := decoder.Uvarint(); stored != uint64(shard) {
			decoder.Failf("snapshot holds shard %d, expected shard %d", stored, shard)
		}
		state.accounts[shard] = make([]account, decoder.Count(2))
		for i := range state.accounts[shard] {
			state.accounts[shard][i] = readAccount(decoder)
		}
	}
	state.assets = codec.ReadList(decoder, protocol.ReadAsset)
	encode := func(market ledgerrpc.MarketState) encodedMarket {
		return encodedMarket{market.Batch, market.Append(nil)}
	}
	for _, listed := range codec.ReadList(decoder, ledgerrpc.ReadListing) {
		state.listings[listed.ID] = &listing{listed.Instrument, listed.Halted, encode(listed.Latest), encode(listed.Auction)}
	}
	for range decoder.Count(4) {
		id := protocol.TraderID(decoder.Uvarint32())
		state.traders[id] = ledgerrpc.ReadTrader(decoder)
		for range decoder.Count(9) {
			state.getOrders(id).putOrder(new(ledgerrpc.ReadOpenOrder(decoder)))
		}
	}
	return state, decoder.Finish()
}
