// Package exchange holds the accounts and order books, and implements the clearing function that
// docs/market-rules.md defines.
//
// [Exchange.ApplyBatch] is deterministic: it uses no clock, I/O or floating point, and its result and the later
// snapshots do not depend on the number of cores. It works in phases. Traders run in parallel because an account
// belongs to one trader, and instruments run in parallel because a book belongs to one instrument. Between phases,
// book changes are routed to their instruments and executions to their traders, in an order that does not depend on
// how the work was divided.
//
// A trader's operations must be applied in order, so that part is kept short. Decoding them and reading the state of
// earlier batches is a separate stage, which all cores share for a trader that dominates a batch. A new order joins its
// trader's state only if it is still open after its auction, and the auctions encode the fills.
//
// A matcher splits ApplyBatch to shorten the time to a batch's result. [Exchange.SpeculateTraders] and
// [Exchange.SpeculateResult] run the phases while reveals arrive, [Exchange.ComputeResult] rolls back and repeats the
// traders and the books that the final reveals affect, and [Exchange.Commit] updates the orders and the balances afterwards.
//
// Orders, balances and book entries are in pointer-free slices that are addressed by 32-bit indexes. Index 0 is
// never used and means "none".
package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// noDeadlineMS is later than every batch time.
const noDeadlineMS = math.MaxInt64

// Exchange is the state after some batch. It is not safe for concurrent use.
type Exchange struct {
	network             *protocol.Network
	administrator       protocol.TraderID
	feeAccount          protocol.AccountID
	withholdingFeeAsset protocol.AssetID
	hashSeed            uint32
	thresholds          thresholds

	// header is that of the last committed batch.
	header            protocol.ResultHeader
	assets            []protocol.Asset
	instruments       []instrument
	assetSymbols      map[string]bool
	instrumentSymbols map[string]bool
	// books, marketData and bands are indexed by instrument.
	books      []book
	marketData []marketRecords
	bands      []protocol.BandState
	traders    []trader
	// dueTimesMS holds, for each trader, a time before which none of its orders expires. It is separate from traders
	// so that a batch scans it cheaply.
	dueTimesMS []int64
	// owners is indexed by account. It is append-only, so snapshots share it.
	owners []protocol.TraderID
	// balanceCount is the number of non-zero balances.
	balanceCount int
	movementLogs movementLogs
	// tradersByRegistrationKey has the traders that were registered under rules 2 or later.
	tradersByRegistrationKey map[protocol.PublicKey]protocol.TraderID
	// keyReplacementTimesMS has the traders with a pending key replacement.
	keyReplacementTimesMS map[protocol.TraderID]int64
	// reservesFullFee is set if reservations ignore the orders' fee credits, as rules 2 require.
	reservesFullFee bool
	// pendingSnapshots have not yet copied every trader.
	pendingSnapshots []*Snapshot

	batch   runningBatch
	scratch batchScratch
}

// thresholds holds constants that only tests lower, so that small batches reach every path.
type thresholds struct {
	massCloseOrders, sharedFillLimit, unsplitEventBytes, sharedPreparationWeight int
}

// instrument fills one cache line.
type instrument struct {
	protocol.Instrument
	// settings is never nil. It is replaced and not modified, so snapshots share it.
	settings *protocol.MarketSettings
	isHalted bool
	// isCrossed is set if a sweep has left the book crossed. It has no meaning during a pause.
	isCrossed bool
	// reservesFullFee is a copy of Exchange.reservesFullFee.
	reservesFullFee bool
}

// New returns the state at batch 0. network must be the result of genesis.NewNetwork, which validates genesis.
// hashSeed affects no output. If traders cannot guess it, they cannot choose keys that collide in a hash table.
func New(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *Exchange {
	e := newEmptyExchange(genesis, network, hashSeed)
	for _, asset := range genesis.Assets {
		e.addAsset(asset)
	}
	settings := genesis.GetMarketSettings()
	for id, definition := range genesis.Instruments {
		e.addInstrument(definition)
		e.instruments[id].settings = settings
	}
	e.traders = make([]trader, 0, len(genesis.Traders))
	for _, entry := range genesis.Traders {
		id := e.addTrader([]protocol.TraderKey{{Key: entry.Key}})
		if limits := entry.GetLimits(); limits != (protocol.Limits{}) {
			e.traders[id].replaceLimitState().limits = limits
		}
		for range entry.AccountCount {
			e.addAccount(id)
		}
	}
	e.allocateBalances(genesis)
	e.balanceCount = e.countBalances()
	return e
}

func newEmptyExchange(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *Exchange {
	return &Exchange{
		network:             network,
		administrator:       genesis.Administrator,
		feeAccount:          genesis.FeeAccount,
		withholdingFeeAsset: genesis.WithholdingFeeAsset,
		assetSymbols:        map[string]bool{},
		instrumentSymbols:   map[string]bool{},
		scratch:             batchScratch{instrumentSections: make([][]byte, network.Parameters.ShardCount)},
		hashSeed:            uint32(hashSeed ^ hashSeed>>32),
		thresholds:          thresholds{maxMassCloseOrders, sharedFillLimit, protocol.MaxUnsplitEventBytes, 2 * minTaskWeight},

		tradersByRegistrationKey: map[protocol.PublicKey]protocol.TraderID{},
		keyReplacementTimesMS:    map[protocol.TraderID]int64{},
	}
}

func (e *Exchange) allocateBalances(genesis *protocol.Genesis) {
	postingCounts := make([]int, len(e.traders))
	for posting := range genesis.Postings() {
		postingCounts[e.owners[posting.Account]]++
	}
	for id, count := range postingCounts {
		e.traders[id].balances.reserveCapacity(count)
	}
	for posting := range genesis.Postings() {
		balances := &e.traders[e.owners[posting.Account]].balances
		index, _ := balances.findOrCreate(newHoldingKey(posting.Account, posting.Asset))
		balances.addBalance(index, posting.Amount)
	}
}

// Header returns the header of the last committed batch. It is zero before the first batch.
func (e *Exchange) Header() protocol.ResultHeader { return e.header }

func (e *Exchange) addAsset(asset protocol.Asset) protocol.AssetID {
	e.assets = append(e.assets, asset)
	e.assetSymbols[asset.Symbol] = true
	return protocol.AssetID(len(e.assets) - 1)
}

func (e *Exchange) addInstrument(definition protocol.Instrument) protocol.InstrumentID {
	e.instruments = append(e.instruments, instrument{Instrument: definition, settings: &emptySettings, reservesFullFee: e.reservesFullFee})
	e.books, e.marketData, e.bands = append(e.books, newBook()), append(e.marketData, marketRecords{}), append(e.bands, protocol.BandState{})
	e.instrumentSymbols[definition.Symbol] = true
	return protocol.InstrumentID(len(e.instruments) - 1)
}

// addTrader adds a trader without accounts, and retains keys.
func (e *Exchange) addTrader(keys []protocol.TraderKey) protocol.TraderID {
	e.traders = append(e.traders, trader{
		traderSettings: traderSettings{
			keys: keys, deadManDeadlineMS: noDeadlineMS, limitState: &defaultLimitState,
		},
		balances: newBalanceStore(e.hashSeed),
		orders:   orderStore{orderSet: newOrderSet(e.hashSeed)},
	})
	e.dueTimesMS = append(e.dueTimesMS, noDeadlineMS)
	return protocol.TraderID(len(e.traders) - 1)
}

func (e *Exchange) addAccount(owner protocol.TraderID) protocol.AccountID {
	account := protocol.AccountID(len(e.owners))
	e.owners = append(e.owners, owner)
	if e.traders[owner].accountCount++; e.traders[owner].accountCount == 1 {
		e.traders[owner].firstAccount = account
	}
	return account
}

func (e *Exchange) hasAccount(account protocol.AccountID) bool {
	return account < protocol.AccountID(len(e.owners))
}

func (e *Exchange) isOwner(id protocol.TraderID, account protocol.AccountID) bool {
	return e.hasAccount(account) && e.owners[account] == id
}

func (e *Exchange) hasInstrument(id protocol.InstrumentID) bool {
	return uint64(id) < uint64(len(e.instruments))
}

// trader is the state that only its own operations, and the credits of a batch, change.
type trader struct {
	// balances fills the first cache line, which a nil check reads.
	balances balanceStore
	// orders holds the open orders of earlier batches.
	orders orderStore
	traderSettings
	firstAccount protocol.AccountID
	accountCount int
	// movementIDs is nil until the trader uses one.
	movementIDs *movementLog
	// sponsoringCount is the number of other traders' balances that it sponsors.
	sponsoringCount int
	// registrationKey is nil unless the trader was registered under rules 2 or later.
	registrationKey *protocol.PublicKey
}

// traderSettings is the small part of a trader's state. Its lists and its limitState are replaced and never modified in place, so
// snapshots share them.
type traderSettings struct {
	keys              []protocol.TraderKey
	deadManDeadlineMS int64
	*limitState
	// orderBaseline is the number of open orders that did not reduce the resting allowance of baselineBatch.
	orderBaseline, baselineBatch uint64
	// reducedQuotaSlots is 0 unless the withholding rule has reduced the quota.
	reducedQuotaSlots uint32
	// isIncidentCharged says whether the last of incidentStarts is outside the free incidents.
	isIncidentCharged bool
	quotaReducedBatch uint64
	// incidentStarts holds the first batches of the latest withholding incidents, oldest first.
	incidentStarts []uint64
}

// findKey returns the index of key in s.keys, or -1.
func (s *traderSettings) findKey(key protocol.PublicKey) int {
	return slices.IndexFunc(s.keys, func(registered protocol.TraderKey) bool { return registered.Key == key })
}
