// Package state holds the balances, open orders, keys and listings of the
// shards that one ledger node hosts, and reads them as of any recent batch.
//
// Only the latest state is stored. Applying a batch records the values that it
// replaces in an undo log, and a read of an older batch overlays the undo logs
// of the later ones. A State is not safe for concurrent use.
package state

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/idtable"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// Config selects the shards of a State.
type Config struct {
	Genesis *protocol.Genesis
	// Shards is increasing.
	Shards []int
	// HashSeed keeps traders from choosing client order IDs that collide. It reaches no output.
	HashSeed uint64
}

// CheckStoredShards returns an error unless shards, which a file holds, are among c.Shards.
func (c Config) CheckStoredShards(shards []int) error {
	if slices.ContainsFunc(shards, func(shard int) bool { return !slices.Contains(c.Shards, shard) }) {
		return fmt.Errorf("stored shards are %v, expected only %v", shards, c.Shards)
	}
	return nil
}

// State is the state of a set of shards after one batch.
type State struct {
	shards                           []int
	minVersionCount, maxVersionCount int
	leaseBatches                     uint64
	hashSeed                         uint64

	batch uint64
	// accounts[shard][i] is account shard + i * len(accounts). It is nil for a
	// shard that is not hosted.
	accounts [][]account
	assets   []protocol.Asset
	// terms is indexed by instrument. It is empty before rules 3.
	terms []protocol.Terms
	// A batch copies a Trader's lists before changing them: undo logs and replies share them.
	traders  map[protocol.TraderID]ledgerrpc.Trader
	listings map[protocol.InstrumentID]*listing
	orders   orderSets
	// books is indexed by shard. It is empty before firstBookBatch.
	books          []bookTable
	firstBookBatch uint64
	// undoLogs holds the logs of the last batches, oldest first.
	undoLogs []*undoLog
	// opened serves the section that is being applied.
	opened newOrders
	// capture is nil unless a snapshot is being encoded.
	capture *Capture
	// spareHoldings is the unused part of the last block of allocateHoldings.
	spareHoldings []holding
}

type account struct {
	// holdings is increasing in asset.
	holdings []holding
	// createdBatch is 0 for an account that is older than every readable version.
	createdBatch uint64
	owner        protocol.TraderID
	// isSaved is set while State.capture holds an earlier content.
	isSaved bool
}

type holding = shardstate.Holding

// listing is immutable. Its market data stays encoded until it is read.
type listing struct {
	instrument      protocol.Instrument
	halted          bool
	latest, auction encodedMarket
	settings        *protocol.MarketSettings
	band            protocol.BandState
}

type encodedMarket struct {
	batch uint64
	data  []byte
}

func newEmptyState(config Config) *State {
	parameters, shards := &config.Genesis.Parameters, config.Shards
	state := &State{
		shards:          shards,
		hashSeed:        config.HashSeed,
		opened:          newOrders{hashSeed: config.HashSeed},
		minVersionCount: int(parameters.MaxUnsettledBatches + parameters.ScaleBatchCount(settledVersionCount)),
		maxVersionCount: int(parameters.ScaleBatchCount(maxLeasedVersionCount)),
		leaseBatches:    parameters.ScaleBatchCount(settledVersionCount),
		accounts:        make([][]account, parameters.ShardCount),
		orders:          make(orderSets, parameters.ShardCount),
		books:           make([]bookTable, parameters.ShardCount),
		traders:         map[protocol.TraderID]ledgerrpc.Trader{},
		listings:        map[protocol.InstrumentID]*listing{},
	}
	accountCount := 0
	for i := range config.Genesis.Traders {
		accountCount += int(config.Genesis.Traders[i].AccountCount)
	}
	for _, shard := range shards {
		state.accounts[shard] = make([]account, 0, accountCount/parameters.ShardCount+1)
	}
	return state
}

// New returns the state at batch 0.
func New(config Config) *State {
	const usualHoldingCount = 2
	state, genesis := newEmptyState(config), config.Genesis
	state.assets = slices.Clone(genesis.Assets)
	for id, instrument := range genesis.Instruments {
		if genesis.Parameters.RulesVersion >= protocol.Rules3 {
			state.terms = append(state.terms, protocol.Terms{Instrument: instrument, FeeChanges: genesis.GetMarketSettings().FeeChanges})
		}
		if state.isHosted(uint64(id)) {
			state.listings[protocol.InstrumentID(id)] = &listing{instrument: instrument, settings: genesis.GetMarketSettings()}
		}
	}
	firstAccounts := genesis.FirstAccounts()
	for id, trader := range genesis.Traders {
		for account := firstAccounts[id]; account < firstAccounts[id+1]; account++ {
			if state.isHosted(uint64(account)) {
				state.createAccount(account, protocol.TraderID(id))
			}
		}
		if state.isHosted(uint64(id)) {
			state.traders[protocol.TraderID(id)] = ledgerrpc.Trader{
				Keys:     []protocol.TraderKey{{Key: trader.Key}},
				Accounts: []ledgerrpc.AccountRange{{First: firstAccounts[id], Count: trader.AccountCount}},
				Limits:   trader.GetLimits(),
			}
		}
	}
	for posting := range genesis.Postings() {
		if account := state.findAccount(posting.Account); account != nil {
			if account.holdings == nil {
				account.holdings = state.allocateHoldings(usualHoldingCount)
			}
			held := account.getHolding(posting.Asset)
			if held.Amount += posting.Amount; held.Amount == 0 {
				account.removeHolding(posting.Asset)
			}
		}
	}
	return state
}

// allocateHoldings returns an empty list for an account that is being loaded. Many share one allocation, for a quick start.
func (s *State) allocateHoldings(capacity int) (holdings []holding) {
	const blockHoldingCount = 1024
	if capacity > len(s.spareHoldings) {
		s.spareHoldings = make([]holding, max(capacity, blockHoldingCount))
	}
	holdings, s.spareHoldings = s.spareHoldings[:0:capacity], s.spareHoldings[capacity:]
	return holdings
}

// Batch returns the last applied batch.
func (s *State) Batch() uint64 { return s.batch }

// Shards returns the hosted shards, which are read-only.
func (s *State) Shards() []int { return s.shards }

// KeepShards frees the shards that are not among shards.
func (s *State) KeepShards(shards []int) {
	for _, shard := range s.shards {
		if !slices.Contains(shards, shard) {
			s.removeShard(shard)
		}
	}
}

func (s *State) removeShard(shard int) {
	s.finishCapture()
	s.shards, s.accounts[shard] = slices.DeleteFunc(slices.Clone(s.shards), func(other int) bool { return other == shard }), nil
	s.books[shard] = bookTable{}
	maps.DeleteFunc(s.traders, func(id protocol.TraderID, _ ledgerrpc.Trader) bool { return !s.isHosted(uint64(id)) })
	s.orders[shard] = idtable.Table[protocol.TraderID, orderSet]{}
	maps.DeleteFunc(s.listings, func(id protocol.InstrumentID, _ *listing) bool { return !s.isHosted(uint64(id)) })
}

func (s *State) getShard(id uint64) int {
	return protocol.ShardOf(protocol.AccountID(id), len(s.accounts))
}

func (s *State) isHosted(id uint64) bool { return s.accounts[s.getShard(id)] != nil }

func (s *State) hasTrader(id protocol.TraderID) bool {
	if !s.isHosted(uint64(id)) {
		return false
	}
	_, isFound := s.traders[id]
	return isFound
}

// findAccount returns nil if the account does not exist or is not hosted.
func (s *State) findAccount(id protocol.AccountID) *account {
	accounts, index := s.accounts[s.getShard(uint64(id))], uint64(id)/uint64(len(s.accounts))
	if index >= uint64(len(accounts)) {
		return nil
	}
	return &accounts[index]
}

// createAccount accepts the accounts of one batch in any order.
func (s *State) createAccount(id protocol.AccountID, owner protocol.TraderID) {
	for shard := s.getShard(uint64(id)); s.findAccount(id) == nil; {
		s.accounts[shard] = append(s.accounts[shard], account{createdBatch: s.batch})
	}
	s.findAccount(id).owner = owner
}

// getLastCandidate returns the highest index that a holding of asset can have, or -1. It is the index itself in an
// account that holds every asset, as a market maker's does.
func (a *account) getLastCandidate(asset protocol.AssetID) int {
	return min(int(asset), len(a.holdings)-1)
}

// findHolding returns the index at which asset is or belongs.
func (a *account) findHolding(asset protocol.AssetID) (index int, found bool) {
	last := a.getLastCandidate(asset)
	if last < 0 || a.holdings[last].Asset < asset {
		return last + 1, false
	}
	// Assets are distinct, so each step down lowers the asset by at least one.
	index = max(0, last-int(a.holdings[last].Asset-asset))
	for count := last - index; count > 0; count /= 2 {
		if a.holdings[index+count/2].Asset < asset {
			index += count - count/2
		}
	}
	return index, a.holdings[index].Asset == asset
}

// removeHolding frees an existing holding, so that units which pass through many accounts leave nothing behind.
func (a *account) removeHolding(asset protocol.AssetID) {
	index, _ := a.findHolding(asset)
	if a.holdings = slices.Delete(a.holdings, index, index+1); 4*len(a.holdings) < cap(a.holdings) {
		a.holdings = append([]holding(nil), a.holdings...)
	}
}

// getHolding inserts a zero holding if a has none of asset.
func (a *account) getHolding(asset protocol.AssetID) *holding {
	index, found := a.findHolding(asset)
	if !found {
		a.holdings = slices.Insert(a.holdings, index, holding{Asset: asset})
	}
	return &a.holdings[index]
}
