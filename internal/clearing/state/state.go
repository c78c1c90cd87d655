// Package state holds all traders and instruments after some batch.
package state

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// State is the exchange after some batch.
type State struct {
	Network             *protocol.Network
	Administrator       protocol.TraderID
	FeeAccount          protocol.AccountID
	WithholdingFeeAsset protocol.AssetID
	HashSeed            uint32

	// LastHeader is that of the last committed batch.
	LastHeader protocol.ResultHeader
	// LastClearedRules is 0 unless a recovery has skipped the first batch of later rules since the last cleared batch. See GetLastRules.
	LastClearedRules  protocol.RulesVersion
	Assets            []protocol.Asset
	Instruments       []market.Instrument
	AssetSymbols      map[string]bool
	InstrumentSymbols map[string]bool
	// Books, MarketData and bands are indexed by instrument.
	Books      []book.Book
	MarketData []market.Records
	Bands      []protocol.BandState
	Calendars  market.Calendars
	Traders    []portfolio.Trader
	DueTimes   DueTimes
	// Owners is indexed by account. It is append-only, so snapshots share it.
	Owners []protocol.TraderID
	// BalanceCount is the number of non-zero balances.
	BalanceCount int
	IDLogs       [portfolio.IDKindCount]IDLogTracker
	// TradersByRegistrationKey has the traders that were registered under rules 2 or later.
	TradersByRegistrationKey map[protocol.PublicKey]protocol.TraderID
	// KeyReplacementTimesMS has the traders with a pending key replacement.
	KeyReplacementTimesMS map[protocol.TraderID]int64
	KeyExpiries           KeyExpiries
	// feeTiers is indexed by trader, and may lack the last ones.
	feeTiers []FeeTier
	// rescopedTraders lists those whose self-trade scope was set after the last ApplySelfTradeScopes.
	rescopedTraders []protocol.TraderID
	// ProvisionedTraders has the administrator, and the traders with any limit other than the default. Each batch visits
	// them, so a fee tier or a self-trade scope does not count.
	ProvisionedTraders map[protocol.TraderID]struct{}
	Roles              *protocol.RoleTable
	Proposals          Proposals
	// ControlsByTrader repeats the traders' Controls for the tasks of other traders, since step 1 replaces the LimitState.
	ControlsByTrader map[protocol.TraderID]*protocol.AccountControls
	// HolderCounts has each issuer's number of allowlist entries.
	HolderCounts map[protocol.TraderID]int
	// BarredAccounts has the accounts whose orders the next batch closes, each with the base asset of those markets or AnyAsset.
	// It is in the order of protocol.CompareHolders, and is replaced instead of modified.
	BarredAccounts []protocol.Holder
	// EndedCalls has, from rules 6, the instruments whose call the last batch ended. The next one closes their call orders.
	// It is increasing, and is replaced instead of modified.
	EndedCalls []protocol.InstrumentID
	// PreviousCallEndsMS has, from rules 6, the end of each running call before its latest move, which orders in flight may name.
	PreviousCallEndsMS map[protocol.InstrumentID]int64
	// ReservesFullFee is set if reservations ignore the orders' fee credits, as rules 2 require.
	ReservesFullFee bool
	// PendingCopies preserve earlier states. The traders point to this field, so a State must not be copied.
	PendingCopies []portfolio.Copier
}

// New returns the state at batch 0. network must be the result of genesis.NewNetwork, which validates genesis.
// HashSeed affects no output. If traders cannot guess it, they cannot choose keys that collide in a hash table.
func New(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *State {
	s := NewEmpty(genesis, network, hashSeed)
	for _, asset := range genesis.Assets {
		s.AddAsset(asset)
	}
	settings := genesis.GetMarketSettings()
	for id, definition := range genesis.Instruments {
		s.AddInstrument(definition)
		s.Instruments[id].Settings = settings
	}
	s.Traders = make([]portfolio.Trader, 0, len(genesis.Traders))
	for _, entry := range genesis.Traders {
		id := s.AddTrader([]protocol.TraderKey{{Key: entry.Key}})
		limits := entry.GetLimits()
		for _, limit := range limits.ListSet() {
			s.SetLimit(id, limit)
		}
		for range entry.AccountCount {
			s.AddAccount(id)
		}
	}
	s.allocateBalances(genesis)
	s.BalanceCount = s.CountBalances()
	return s
}

// NewEmpty returns a state without assets, instruments or traders.
func NewEmpty(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *State {
	return &State{
		Network:             network,
		Administrator:       genesis.Administrator,
		FeeAccount:          genesis.FeeAccount,
		WithholdingFeeAsset: genesis.WithholdingFeeAsset,
		AssetSymbols:        map[string]bool{},
		InstrumentSymbols:   map[string]bool{},
		HashSeed:            uint32(hashSeed ^ hashSeed>>32),

		TradersByRegistrationKey: map[protocol.PublicKey]protocol.TraderID{},
		KeyReplacementTimesMS:    map[protocol.TraderID]int64{},
		PreviousCallEndsMS:       map[protocol.InstrumentID]int64{},
		ProvisionedTraders:       map[protocol.TraderID]struct{}{genesis.Administrator: {}},

		Roles:     protocol.NewRoleTable(genesis.Administrator),
		Proposals: Proposals{},

		ControlsByTrader: map[protocol.TraderID]*protocol.AccountControls{},
		HolderCounts:     map[protocol.TraderID]int{},
	}
}

func (s *State) allocateBalances(genesis *protocol.Genesis) {
	postingCounts := make([]int, len(s.Traders))
	for posting := range genesis.Postings() {
		postingCounts[s.Owners[posting.Account]]++
	}
	for id, count := range postingCounts {
		s.Traders[id].Balances.ReserveCapacity(count)
	}
	for posting := range genesis.Postings() {
		balances := &s.Traders[s.Owners[posting.Account]].Balances
		index, _ := balances.FindOrCreate(portfolio.NewHoldingKey(posting.Account, posting.Asset))
		balances.AddBalance(index, posting.Amount)
	}
}

// AddAsset appends asset and returns its ID.
func (s *State) AddAsset(asset protocol.Asset) protocol.AssetID {
	s.Assets = append(s.Assets, asset)
	s.AssetSymbols[asset.Symbol] = true
	return protocol.AssetID(len(s.Assets) - 1)
}

// AddInstrument appends an instrument with an empty book and no settings.
func (s *State) AddInstrument(definition protocol.Instrument) protocol.InstrumentID {
	isRestricted := uint64(definition.Base) < uint64(len(s.Assets)) && s.Assets[definition.Base].Restricted
	s.Instruments = append(s.Instruments, market.Instrument{Instrument: definition, Settings: &market.EmptySettings, ReservesFullFee: s.ReservesFullFee, IsRestricted: isRestricted})
	s.Books, s.MarketData, s.Bands = append(s.Books, book.New()), append(s.MarketData, market.Records{}), append(s.Bands, protocol.BandState{})
	s.InstrumentSymbols[definition.Symbol] = true
	return protocol.InstrumentID(len(s.Instruments) - 1)
}

// AddTrader adds a trader without accounts, and retains keys.
func (s *State) AddTrader(keys []protocol.TraderKey) protocol.TraderID {
	s.KeyExpiries.TrackKeys(protocol.TraderID(len(s.Traders)), keys...)
	s.Traders = append(s.Traders, portfolio.NewTrader(keys, s.HashSeed))
	s.Traders[len(s.Traders)-1].Orders.SetCopiers(protocol.TraderID(len(s.Traders)-1), &s.PendingCopies)
	s.DueTimes.addTrader()
	return protocol.TraderID(len(s.Traders) - 1)
}

// AddAccount appends an account of owner and returns its ID.
func (s *State) AddAccount(owner protocol.TraderID) protocol.AccountID {
	account := protocol.AccountID(len(s.Owners))
	s.Owners = append(s.Owners, owner)
	if s.Traders[owner].AccountCount++; s.Traders[owner].AccountCount == 1 {
		s.Traders[owner].FirstAccount = account
	}
	return account
}

// HasAccount reports whether account exists.
func (s *State) HasAccount(account protocol.AccountID) bool {
	return account < protocol.AccountID(len(s.Owners))
}

// IsOwner reports whether account exists and belongs to id.
func (s *State) IsOwner(id protocol.TraderID, account protocol.AccountID) bool {
	return s.HasAccount(account) && s.Owners[account] == id
}

// HasInstrument reports whether the instrument id exists.
func (s *State) HasInstrument(id protocol.InstrumentID) bool {
	return uint64(id) < uint64(len(s.Instruments))
}

// HasTrader reports whether the trader id exists.
func (s *State) HasTrader(id protocol.TraderID) bool { return uint64(id) < uint64(len(s.Traders)) }

// CountBalances recomputes BalanceCount, in time linear in the traders.
func (s *State) CountBalances() (count int) {
	for id := range s.Traders {
		count += s.Traders[id].Balances.CountBalances()
	}
	return count
}

// SetStatus replaces the status of id, and schedules its key replacement.
func (s *State) SetStatus(id protocol.TraderID, status protocol.TraderStatus) {
	s.GetWritableTrader(id).ReplaceLimitState().Status = status
	if delete(s.KeyReplacementTimesMS, id); status.ReplacementTimeMS != 0 {
		s.KeyReplacementTimesMS[id] = status.ReplacementTimeMS
	}
}

// SetLimit replaces a limit of id. It must not be called in step 1.
func (s *State) SetLimit(id protocol.TraderID, limit protocol.Limit) {
	trader := s.GetWritableTrader(id)
	trader.ReplaceLimitState().Limits[limit.Kind] = limit.Value
	trader.BalanceLimit = trader.Limits[protocol.LimitBalances]
	s.updateFeeTier(id)
	if limit.Kind == protocol.LimitSelfTradeScope {
		s.rescopedTraders = append(s.rescopedTraders, id)
	}
	if slices.Max(trader.Limits[:protocol.LimitSelfTradeScope]) == 0 && id != s.Administrator {
		delete(s.ProvisionedTraders, id)
	} else {
		s.ProvisionedTraders[id] = struct{}{}
	}
}

// ApplySelfTradeScopes must precede step 1. It indexes a trader's orders again at most once, however often its scope was set.
func (s *State) ApplySelfTradeScopes() {
	for _, id := range s.rescopedTraders {
		trader := s.GetWritableTrader(id)
		trader.Orders.SetSelfTradeScope(trader.Limits[protocol.LimitSelfTradeScope] != 0)
	}
	s.rescopedTraders = nil
}

// SetRegistrationKey records that id was registered with key.
func (s *State) SetRegistrationKey(id protocol.TraderID, key protocol.PublicKey) {
	s.Traders[id].RegistrationKey, s.TradersByRegistrationKey[key] = &key, id
}

// UpdateDueTime must follow a change of the deadlines, the withdrawn orders or the status of id.
func (s *State) UpdateDueTime(id protocol.TraderID) {
	trader := &s.Traders[id]
	switch {
	case len(trader.Orders.Withdrawn) > 0 || (trader.Status.Suspended && trader.Orders.CountOrders() > 0):
		s.DueTimes.SetTime(id, 0)
	case len(trader.Orders.Expiries) > 0:
		s.DueTimes.SetTime(id, min(trader.DeadManDeadlineMS, int64(trader.Orders.Expiries[0].Key)))
	default:
		s.DueTimes.SetTime(id, trader.DeadManDeadlineMS)
	}
}

// ReserveFullFees switches to the reservations of rules 2, which a reader of the ledger can compute from an order's
// remainder. It runs once, in the first batch of those rules after New or Restore.
func (s *State) ReserveFullFees() {
	for id := range s.Traders {
		owner := &s.Traders[id]
		for slot := range uint32(owner.Orders.Slots.GetLength()) {
			if o := owner.Orders.Slots.At(slot); o.Remaining > 0 && o.FeeCredit != 0 {
				i := &s.Instruments[o.Instrument]
				owner.Balances.Holdings[o.Holding].Reserved += i.ComputeReservation(o.Side, o.Price, o.Remaining, 0, o.Batch) - o.ComputeReservation(i)
			}
		}
	}
	for id := range s.Instruments {
		s.Instruments[id].ReservesFullFee = true
	}
	s.ReservesFullFee = true
}

// CountBookedOrders returns the number of orders in all books.
func (s *State) CountBookedOrders() (count int) {
	for id := range s.Books {
		count += s.Books[id].CountOrders()
	}
	return count
}

// GetLastRules returns the rules version under which the results so far describe s. The first batch of later rules
// publishes what those add.
func (s *State) GetLastRules() protocol.RulesVersion {
	if s.LastClearedRules != 0 {
		return s.LastClearedRules
	}
	return s.Network.RulesAt(s.LastHeader.Batch)
}
