package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// retainedEmptyHoldings is the number of empty holdings that any trader may keep. Snapshots list empty holdings, so
// every matcher must use the same value.
const retainedEmptyHoldings = 1 << 16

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
	// postingNumber is one more than the index in traderTask.traderPostings while step 3 posts to the holding's trader,
	// and 0 otherwise.
	postingNumber uint32
	sponsor       sponsorID
}

// sponsorID is one more than the ID of the trader whose limit a balance counts against, or 0 for its owner.
type sponsorID uint32

// available is negative for an issuer account, and may be after the partial fill of a buy.
func (h *holding) available() int64 { return h.balance - h.reserved }

// balanceStore holds the balances of one trader's accounts.
type balanceStore struct {
	// holdings is in creation order. holdings[0] stays zero, so an absent holding reads as empty.
	holdings []holding
	byKey    indexTable
	// emptyCount counts the holdings, other than holdings[0], whose balance is 0.
	emptyCount int32
	// sponsoredCount counts the holdings that have a sponsor.
	sponsoredCount int32
}

func newBalanceStore(hashSeed uint32) balanceStore {
	return balanceStore{holdings: make([]holding, 1), byKey: indexTable{seed: hashSeed}}
}

// countBalances returns the number of non-zero balances.
func (s *balanceStore) countBalances() int { return len(s.holdings) - 1 - int(s.emptyCount) }

func (e *Exchange) countBalances() (count int) {
	for id := range e.traders {
		count += e.traders[id].balances.countBalances()
	}
	return count
}

func (s *balanceStore) reserveCapacity(holdingCount int) {
	s.holdings = slices.Grow(s.holdings, holdingCount)
	s.byKey.reserveCapacity(holdingCount, s.readKey)
}

func (s *balanceStore) readKey(index uint32) uint64 { return uint64(s.holdings[index].key) }

// find returns the index of a holding, or 0.
func (s *balanceStore) find(account protocol.AccountID, asset protocol.AssetID) uint32 {
	return s.byKey.get(uint64(newHoldingKey(account, asset)), s.readKey)
}

func (s *balanceStore) getBalance(account protocol.AccountID, asset protocol.AssetID) int64 {
	return s.holdings[s.find(account, asset)].balance
}

// findOrCreate returns the index of a holding. It may reallocate s.holdings.
func (s *balanceStore) findOrCreate(key holdingKey) (index uint32, isNew bool) {
	if index = s.byKey.get(uint64(key), s.readKey); index != 0 {
		return index, false
	}
	index = uint32(len(s.holdings))
	s.holdings = slices.Grow(s.holdings, 1)[:index+1]
	s.holdings[index] = holding{}
	s.holdings[index].key = key
	s.byKey.insert(uint64(key), index, s.readKey)
	s.emptyCount++
	return index, true
}

// truncate removes the holdings from index length on, which must be empty.
func (s *balanceStore) truncate(length int) {
	for index := length; index < len(s.holdings); index++ {
		s.byKey.remove(uint64(s.holdings[index].key), uint32(index))
		s.emptyCount--
	}
	s.holdings = s.holdings[:length]
}

// addBalance adds amount to the balance at index, which must not be 0.
func (s *balanceStore) addBalance(index uint32, amount int64) {
	h := &s.holdings[index]
	if h.balance == 0 {
		s.emptyCount--
	}
	if h.balance += amount; h.balance == 0 {
		s.emptyCount++
	}
}

// freeEmptyHoldings removes the trader's empty holdings once they exceed both retainedEmptyHoldings and the others.
// Otherwise one unit that is passed from account to account would leave a holding in each. No order reserves an empty one.
func (t *trader) freeEmptyHoldings() {
	previous := t.balances.holdings
	if int(t.balances.emptyCount) <= max(retainedEmptyHoldings, len(previous)/2) {
		return
	}
	t.balances.holdings, t.balances.byKey = make([]holding, 1), indexTable{seed: t.balances.byKey.seed}
	newIndexes := make([]uint32, len(previous))
	for index, h := range previous {
		if h.balance != 0 {
			newIndexes[index], _ = t.balances.findOrCreate(h.key)
			t.balances.holdings[newIndexes[index]] = h
		}
	}
	t.balances.emptyCount = 0
	for _, slot := range t.orders.listOpenSlots() {
		t.orders.slots.at(slot).holding = newIndexes[t.orders.slots.at(slot).holding]
	}
}
