package state

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// extractShard returns a copy of one shard as of a readable batch.
func (s *State) extractShard(shard int, batch uint64) *State {
	extracted := &State{
		shards: []int{shard}, batch: batch, accounts: make([][]account, len(s.accounts)),
		assets: s.readAssets(batch), listings: s.copyListings(shard, batch), traders: maps.Clone(s.traders),
		orders: map[protocol.TraderID]*orderTable{},
	}
	for _, account := range s.accounts[shard] {
		if account.createdBatch <= batch {
			account.holdings = slices.Clone(account.holdings)
			extracted.accounts[shard] = append(extracted.accounts[shard], account)
		}
	}
	for balance := range iterateUndone(s, batch, (*undoLog).getBalances) {
		if account := extracted.findAccount(balance.Account); account != nil {
			account.getHolding(balance.Asset).amount = balance.Amount
		}
	}
	for entry := range iterateUndone(s, batch, (*undoLog).getTraders) {
		extracted.traders[entry.key] = entry.value
	}
	maps.DeleteFunc(extracted.traders, func(id protocol.TraderID, trader ledgerrpc.Trader) bool {
		return len(trader.Accounts)+len(trader.Keys) == 0 || s.getShard(uint64(id)) != shard
	})
	s.copyOrders(extracted)
	return extracted
}

// copyOrders copies the orders of destination's traders as of its batch.
func (s *State) copyOrders(destination *State) {
	for trader := range destination.traders {
		for order := range s.orders[trader].iterateOrders {
			if order.Batch <= destination.batch {
				destination.getOrders(trader).putOrder(order)
			}
		}
	}
	for entry := range iterateUndone(s, destination.batch, (*undoLog).getOrders) {
		if _, exists := destination.traders[entry.key]; exists && entry.value.Batch <= destination.batch {
			destination.getOrders(entry.key).putOrder(&entry.value)
		}
	}
}

// Combine returns the state of shards at batch, given each one's ledgerrpc.Reply.Snapshot.
func Combine(parameters *protocol.Parameters, shards []int, batch uint64, snapshots [][]byte) (*State, error) {
	combined := newEmptyState(parameters, shards)
	combined.batch = batch
	for i, shard := range shards {
		part, err := Restore(parameters, []int{shard}, snapshots[i])
		if err == nil && part.batch != batch {
			err = fmt.Errorf("batch is %d, expected %d", part.batch, batch)
		}
		if err != nil {
			return nil, fmt.Errorf("snapshot of shard %d: %w", shard, err)
		}
		combined.assets, combined.accounts[shard] = part.assets, part.accounts[shard]
		maps.Copy(combined.traders, part.traders)
		maps.Copy(combined.listings, part.listings)
		maps.Copy(combined.orders, part.orders)
	}
	return combined, nil
}
