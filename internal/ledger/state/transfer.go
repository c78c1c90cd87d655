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
	extracted := newEmptyState(&protocol.Parameters{ShardCount: len(s.accounts)}, []int{shard})
	extracted.batch, extracted.assets = batch, s.readAssets(batch)
	r := &read{Query: &ledgerrpc.Query{Batch: batch}, state: s}
	for _, account := range s.accounts[shard] {
		if account.createdBatch <= batch {
			account.holdings = slices.Clone(account.holdings)
			extracted.accounts[shard] = append(extracted.accounts[shard], account)
		}
	}
	for _, undo := range slices.Backward(s.getLaterLogs(batch)) {
		for _, undone := range slices.Backward(undo.balances.entries) {
			if account := extracted.findAccount(undone.value.Account); account != nil {
				account.getHolding(undone.value.Asset).amount = undone.value.Amount
			}
		}
	}
	for id := range s.listings {
		if listed := r.findListing(id); listed != nil && extracted.isHosted(uint64(id)) {
			extracted.listings[id] = listed
		}
	}
	for r.Trader = range s.traders {
		if reply := r.readTrader(); reply.Status == ledgerrpc.StatusOK && extracted.isHosted(uint64(r.Trader)) {
			extracted.traders[r.Trader] = reply.Trader
			for _, order := range slices.AppendSeq(slices.Collect(s.orders[r.Trader].iterateFrom(0)), iterateUndone(r, r.Trader, (*undoLog).getOrders)) {
				if order.Batch <= batch {
					extracted.getOrders(r.Trader).putOrder(order)
				}
			}
		}
	}
	return extracted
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
