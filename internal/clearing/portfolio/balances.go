package portfolio

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// These constants bound a trader's empty holdings. Snapshots list those, so every matcher must use the same values.
const (
	// From rules 4, a trader keeps retainedEmptyHoldings, or one for each itemsPerEmptyHolding of its balances and orders.
	retainedEmptyHoldings = 32
	itemsPerEmptyHolding  = 4
	// Under earlier rules, it keeps rules3RetainedEmptyHoldings, or half of its holdings.
	rules3RetainedEmptyHoldings = 1 << 16
)

// HoldingKey packs an account, which is below protocol.MaxAccounts, and an asset. Keys sort by (account, asset).
type HoldingKey uint64

// NewHoldingKey packs account and asset.
func NewHoldingKey(account protocol.AccountID, asset protocol.AssetID) HoldingKey {
	return HoldingKey(account)<<32 | HoldingKey(asset)
}

// Account unpacks the account.
func (k HoldingKey) Account() protocol.AccountID { return protocol.AccountID(k >> 32) }

// Asset unpacks the asset.
func (k HoldingKey) Asset() protocol.AssetID { return protocol.AssetID(k) }

// Holding is one account's balance of one asset.
type Holding struct {
	Key      HoldingKey
	Balance  int64
	Reserved int64
	// PostingNumber is one more than the index in the posting task's list while step 3 posts to the holding's trader,
	// and 0 otherwise.
	PostingNumber uint32
	Sponsor       SponsorID
}

// SponsorID is one more than the ID of the trader whose limit a balance counts against, or 0 for its owner.
type SponsorID uint32

// ExemptSponsor marks a balance that counts against no trader: its owner emptied it while a sender that could sponsor no more credited it.
const ExemptSponsor SponsorID = 1<<31 - 1

// Available is negative for an issuer account, and may be after the partial fill of a buy.
func (h *Holding) Available() int64 { return h.Balance - h.Reserved }

// BalanceStore holds the balances of one trader's accounts.
type BalanceStore struct {
	// Holdings is in creation order. Holdings[0] stays zero, so an absent holding reads as empty.
	Holdings []Holding
	ByKey    container.IndexTable
	// EmptyCount counts the holdings, other than Holdings[0], whose balance is 0.
	EmptyCount int32
	// SponsoredCount counts the holdings that have a sponsor, and ExemptCount those of them with ExemptSponsor.
	SponsoredCount, ExemptCount int32
}

func newBalanceStore(hashSeed uint32) BalanceStore {
	return BalanceStore{Holdings: make([]Holding, 1), ByKey: container.NewIndexTable(hashSeed)}
}

// CountBalances returns the number of non-zero balances.
func (s *BalanceStore) CountBalances() int { return len(s.Holdings) - 1 - int(s.EmptyCount) }

// ReserveCapacity makes room for holdingCount holdings in an empty store.
func (s *BalanceStore) ReserveCapacity(holdingCount int) {
	s.Holdings = slices.Grow(s.Holdings, holdingCount)
	s.ByKey.ReserveCapacity(holdingCount, s.ReadKey)
}

// ReadKey is the container.KeyReader of s.ByKey.
func (s *BalanceStore) ReadKey(index uint32) uint64 { return uint64(s.Holdings[index].Key) }

// Find returns the index of a holding, or 0.
func (s *BalanceStore) Find(account protocol.AccountID, asset protocol.AssetID) uint32 {
	return s.ByKey.Get(uint64(NewHoldingKey(account, asset)), s.ReadKey)
}

// GetBalance returns 0 for an absent holding.
func (s *BalanceStore) GetBalance(account protocol.AccountID, asset protocol.AssetID) int64 {
	return s.Holdings[s.Find(account, asset)].Balance
}

// FindOrCreate returns the index of a holding. It may reallocate s.Holdings.
func (s *BalanceStore) FindOrCreate(key HoldingKey) (index uint32, isNew bool) {
	if index = s.ByKey.Get(uint64(key), s.ReadKey); index != 0 {
		return index, false
	}
	index = uint32(len(s.Holdings))
	s.Holdings = slices.Grow(s.Holdings, 1)[:index+1]
	s.Holdings[index] = Holding{}
	s.Holdings[index].Key = key
	s.ByKey.Insert(uint64(key), index, s.ReadKey)
	s.EmptyCount++
	return index, true
}

// Truncate removes the holdings from index length on, which must be empty.
func (s *BalanceStore) Truncate(length int) {
	for index := length; index < len(s.Holdings); index++ {
		s.ByKey.Remove(uint64(s.Holdings[index].Key), uint32(index))
		s.EmptyCount--
	}
	s.Holdings = s.Holdings[:length]
}

// AddBalance adds amount to the balance at index, which must not be 0.
func (s *BalanceStore) AddBalance(index uint32, amount int64) {
	h := &s.Holdings[index]
	if h.Balance == 0 {
		s.EmptyCount--
	}
	if h.Balance += amount; h.Balance == 0 {
		s.EmptyCount++
	}
}

// HasExcessEmptyHoldings reports whether the trader needs FreeEmptyHoldings. Without that, one unit that is passed from
// account to account would leave a holding in each.
func (t *Trader) HasExcessEmptyHoldings(rules protocol.RulesVersion) bool {
	emptyCount := int(t.Balances.EmptyCount)
	if rules < protocol.Rules4 {
		return emptyCount > max(rules3RetainedEmptyHoldings, len(t.Balances.Holdings)/2)
	}
	return emptyCount > retainedEmptyHoldings && emptyCount > (t.Balances.CountBalances()+t.Orders.CountOrders())/itemsPerEmptyHolding
}

// FreeEmptyHoldings removes the trader's empty holdings, in a time linear in its holdings and orders. No order reserves an empty one.
func (t *Trader) FreeEmptyHoldings() {
	previous := t.Balances.Holdings
	t.Balances.Holdings, t.Balances.ByKey = make([]Holding, 1), container.NewIndexTable(t.Orders.Positions.seed)
	newIndexes := make([]uint32, len(previous))
	for index, h := range previous {
		if h.Balance != 0 {
			newIndexes[index], _ = t.Balances.FindOrCreate(h.Key)
			t.Balances.Holdings[newIndexes[index]] = h
		}
	}
	t.Balances.EmptyCount = 0
	for _, slot := range t.Orders.listOpenSlots() {
		t.Orders.Slots.At(slot).Holding = newIndexes[t.Orders.Slots.At(slot).Holding]
	}
}

// SponsorshipChange changes the SponsoringCount of another trader.
type SponsorshipChange struct {
	Sponsor SponsorID
	Delta   int
}

// UpdateSponsor starts or ends the sponsorship of h, whose balance has just changed, and appends that to changes.
func (s *BalanceStore) UpdateSponsor(h *Holding, newSponsor SponsorID, changes []SponsorshipChange) []SponsorshipChange {
	if newSponsor != 0 {
		h.Sponsor, changes = newSponsor, s.countSponsorship(SponsorshipChange{newSponsor, 1}, changes)
	} else if h.Sponsor != 0 && h.Balance == 0 {
		changes = s.countSponsorship(SponsorshipChange{h.Sponsor, -1}, changes)
		h.Sponsor = 0
	}
	return changes
}

func (s *BalanceStore) countSponsorship(change SponsorshipChange, changes []SponsorshipChange) []SponsorshipChange {
	s.SponsoredCount += int32(change.Delta)
	if change.Sponsor == ExemptSponsor {
		s.ExemptCount += int32(change.Delta)
		return changes
	}
	return append(changes, change)
}
