package state

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// A snapshot of termsSnapshotVersion has the terms after the assets. It exists from rules 3 on.
const (
	snapshotVersion      = 1
	termsSnapshotVersion = 2
)

// readSnapshotHeader reads the version and the batch.
func readSnapshotHeader(decoder *codec.Decoder) (hasTerms bool, batch uint64) {
	hasTerms = decoder.SkipByte(termsSnapshotVersion)
	if !hasTerms {
		decoder.Version(snapshotVersion)
	}
	return hasTerms, decoder.Uvarint()
}

// Snapshot is the encoded state of some shards at one batch.
type Snapshot struct {
	// Shards is increasing.
	Shards []int
	Data   []byte
}

// Batch returns the batch that s names, or 0 if it is malformed.
func (s Snapshot) Batch() uint64 {
	_, batch := readSnapshotHeader(codec.NewDecoder(s.Data))
	return batch
}

// Scan passes each row of s to visitor. It accepts untrusted bytes.
func (s Snapshot) Scan(shardCount int, visitor shardstate.Visitor) error {
	decoder := codec.NewDecoder(s.Data)
	hasTerms, _ := readSnapshotHeader(decoder)
	for _, shard := range s.Shards {
		if stored := decoder.Int(shardCount - 1); stored != shard {
			decoder.Failf("snapshot holds shard %d, expected shard %d", stored, shard)
		}
		scanAccounts(decoder, shard, shardCount, visitor)
	}
	visitor.VisitAssets(codec.ReadList(decoder, protocol.ReadAsset))
	if hasTerms {
		visitor.VisitTerms(codec.ReadList(decoder, protocol.ReadTerms))
	}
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

func (r restorer) VisitTerms(terms []protocol.Terms) { r.terms = terms }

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
		stored := *trader
		stored.Accounts = slices.Clone(trader.Accounts)
		r.traders[id] = stored
	}
}

func (r restorer) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	if r.isSelected[r.getShard(uint64(trader))] {
		r.getOrders(trader).putOrder(order)
		r.addToBook(r.getShard(uint64(trader)), order)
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
