package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// holdingKey packs an account, which is below protocol.MaxAccounts, and an asset. Keys sort by (account, asset).
type holdingKey uint64

func newHoldingKey(account protocol.AccountID, asset protocol.AssetID) holdingKey {
	return holdingKey(account)<<32 | holdingKey(asset)
}

func (k holdingKey) account() protocol.AccountID { return protocol.AccountID(k >> 32) }
func (k holdingKey) asset() protocol.AssetID     { return protocol.AssetID(k) }

// holding is one account's balance of one asset.
type holding struct {
	key      holdingKey
	balance  int64
	reserved int64
	// delta is the net change of balance in the running batch, and 0 between batches.
	delta int64
}

func (h *holding) available() int64 { return h.balance - h.reserved }

// balanceStore holds the balances of one trader's accounts.
type balanceStore struct {
	// holdings is in creation order. holdings[0] stays zero, so an absent holding reads as empty.
	holdings []holding
	byKey    indexTable
	// changed lists every holding whose delta is not 0. It may list others, and may list one twice.
	changed []uint32
}

func newBalanceStore() balanceStore { return balanceStore{holdings: make([]holding, 1)} }

func (s *balanceStore) reserveCapacity(holdingCount int) {
	s.holdings = slices.Grow(s.holdings, holdingCount)
	s.byKey.reserveCapacity(holdingCount)
}

// find returns the index of a holding, or 0.
func (s *balanceStore) find(account protocol.AccountID, asset protocol.AssetID) uint32 {
	return s.byKey.get(uint64(newHoldingKey(account, asset)))
}

// findOrCreate returns the index of a holding. It may reallocate s.holdings.
func (s *balanceStore) findOrCreate(account protocol.AccountID, asset protocol.AssetID) uint32 {
	index := s.find(account, asset)
	if index == 0 {
		key := newHoldingKey(account, asset)
		index = uint32(len(s.holdings))
		s.holdings = append(s.holdings, holding{key: key})
		s.byKey.set(uint64(key), index)
	}
	return index
}

// post adds amount to the balance at index, which must not be 0.
func (s *balanceStore) post(index uint32, amount int64) {
	holding := &s.holdings[index]
	if holding.delta == 0 {
		s.changed = append(s.changed, index)
	}
	holding.balance += amount
	holding.delta += amount
}
