// Package model is a second implementation of docs/market-rules.md, which the
// checker uses to compute what clients should have seen. It shares only type
// definitions and encodings with the production code, and none of its clearing.
package model

import (
	"crypto/sha256"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// Model is the state of the exchange after some batch.
type Model struct {
	genesis *protocol.Genesis
	network *protocol.Network

	batch       uint64
	timeMS      int64
	rules       protocol.RulesVersion
	inputDigest protocol.Hash

	traders []*trader
	// registeredTraders has those that rules 2 created, by their first key.
	registeredTraders map[protocol.PublicKey]*trader
	// owners is indexed by account.
	owners      []protocol.TraderID
	assets      []asset
	allocations allocationIndex
	books       []*book
	calendars   [256]calendar
	// newestBook is that of the batch's latest listing, or nil.
	newestBook *book
	// endedCalls has the instruments whose call orders the latest batch closes.
	endedCalls []protocol.InstrumentID
	// hasDelisted is set once any instrument has been delisted.
	hasDelisted bool
	// balanceCount is the number of non-zero balances. It changes only at the end of a batch.
	balanceCount int
	// freeStateSteps is the number of whole 24ths of the state limit that are free at the start of the batch.
	freeStateSteps int64
	// roles is indexed by protocol.Role.
	roles         [protocol.LastRole + 1]role
	proposals     map[protocol.Hash]*proposal
	accounts      accountControls
	controlsBatch controlsBatch
	// haltAllCount is for the latest batch.
	haltAllCount int
}

// trader is accessed by one goroutine at a time, together with its orders and balances.
type trader struct {
	id           protocol.TraderID
	firstAccount protocol.AccountID
	accountCount int
	keys         []protocol.TraderKey
	status       protocol.TraderStatus

	orders    map[uint64]*order
	positions map[positionKey]*position
	// balances holds the balances that have been used. The others are as in the genesis.
	balances map[balanceKey]*balance
	// balanceCount is the trader's part of Model.balanceCount.
	balanceCount int
	// nextExpiryMS is at most the earliest expiry of an open order. It and
	// deadManDeadlineMS are 0 if there is none.
	nextExpiryMS, deadManDeadlineMS int64
	withholding                     withholding
	limits                          limits
	movementIDs                     movementIDs
	uniqueOrders                    uniqueOrders
	sessions                        sessions
	// withdrawnOrders is in client order ID order.
	withdrawnOrders []*order

	traderBatch
}

// traderBatch is the part of a trader that concerns the latest batch only.
type traderBatch struct {
	// active is true if any other field is in use.
	active    bool
	envelopes []protocol.BatchEnvelope
	outcomes  []protocol.Outcome
	records   []byte
	// recordOffsets has the start of each record.
	recordOffsets []int
	// changedOrders holds the orders whose book entries must be updated.
	changedOrders   []orderChange
	fills           []fill
	credits         []credit
	registrations   []registration
	changedBalances []*balance
	// closures holds the trader's part of the previous batch's controlsBatch.closures.
	closures []balanceKey
	// nextBlocked has the trader's blocked accounts after its operations so far, or is nil.
	nextBlocked map[protocol.AccountID]bool
	// isSerial is set if the trader sends a movement, which reads the balances of another trader.
	isSerial bool

	// keyChangeSigners has the index of the key that signed each key change.
	keyChangeSigners []int

	massCloseCount, nonOrderCount, restingAllowance, sponsoringCreditCount int
}

// orderChange repeats the order's instrument, so that passing it to its book does not read the order.
type orderChange struct {
	order      *order
	instrument protocol.InstrumentID
}

// New returns the state at batch 0.
func New(genesis *protocol.Genesis, network *protocol.Network) *Model {
	m := &Model{genesis: genesis, network: network, rules: network.RulesAt(0), registeredTraders: map[protocol.PublicKey]*trader{}}
	for _, definition := range genesis.Assets {
		m.assets = append(m.assets, asset{Asset: definition})
	}
	m.allocations = newAllocationIndex(genesis)
	for _, allocation := range genesis.Allocations {
		for offset := range protocol.AssetID(allocation.AssetCount) {
			funded := &m.assets[allocation.FirstAsset+offset]
			funded.allocations = append(funded.allocations, allocation)
		}
	}
	for _, instrument := range genesis.Instruments {
		m.addBook(instrument, genesis.BandPPM)
	}
	for _, definition := range genesis.Traders {
		t := m.addTrader(definition.Key, int(definition.AccountCount))
		t.limits.values[protocol.LimitQuotaSlots], t.limits.values[protocol.LimitOpenOrders] = int(definition.QuotaSlots), int(definition.OpenOrders)
		if definition.QuotaSlots != 0 {
			m.updateQuota(t)
		}
	}
	m.countGenesisBalances()
	m.initializeRoles()
	m.accounts = accountControls{map[protocol.AccountID]bool{}, map[protocol.AccountID]bool{}, map[balanceKey]bool{}}
	return m
}

func (m *Model) addBook(instrument protocol.Instrument, bandPPM int64) {
	m.books = append(m.books, &book{id: protocol.InstrumentID(len(m.books)), Instrument: instrument})
	if m.hasRules2() {
		m.books[len(m.books)-1].settings[protocol.SettingBandPPM] = bandPPM
	}
}

func (m *Model) addTrader(key protocol.PublicKey, accountCount int) *trader {
	t := &trader{
		id:           protocol.TraderID(len(m.traders)),
		firstAccount: protocol.AccountID(len(m.owners)),
		accountCount: accountCount,
		keys:         []protocol.TraderKey{{Key: key}},
		orders:       map[uint64]*order{},
		positions:    map[positionKey]*position{},
		balances:     map[balanceKey]*balance{},
	}
	m.traders = append(m.traders, t)
	m.owners = append(m.owners, slices.Repeat([]protocol.TraderID{t.id}, accountCount)...)
	return t
}

// TraderCount returns the number of registered traders.
func (m *Model) TraderCount() int { return len(m.traders) }

// Records returns a trader's encoded records of the latest batch, in the order
// in which they happened and without RecordAccountCreated, whose count depends on
// sharding. Like Outcomes, it is valid until the next ApplyBatch.
func (m *Model) Records(trader protocol.TraderID) []byte { return m.traders[trader].records }

// RecordOffsets returns the start of each record in Records.
func (m *Model) RecordOffsets(trader protocol.TraderID) []int { return m.traders[trader].recordOffsets }

// Outcomes returns the outcome of each of a trader's envelopes in the latest batch.
func (m *Model) Outcomes(trader protocol.TraderID) []protocol.Outcome {
	return m.traders[trader].outcomes
}

// ApplyBatch clears one batch, whose envelopes must all be of registered
// traders. It returns an error if the result violates an accounting invariant.
func (m *Model) ApplyBatch(input *protocol.BatchInput) error {
	m.beginBatch(input)
	senders := m.listActiveTraders()
	forEachTrader(senders, m.applyEnvelopes)
	for _, t := range senders {
		if t.isSerial {
			m.applyEnvelopes(t)
		}
	}

	for _, t := range senders {
		for _, change := range t.changedOrders {
			b := m.books[change.instrument]
			b.changedOrders = append(b.changedOrders, change.order)
		}
	}
	m.runAuctions()

	for _, b := range m.books {
		m.countMakerLots(b)
		for _, f := range b.fills {
			owner := m.traders[f.owner]
			owner.active, owner.fills = true, append(owner.fills, f)
		}
	}
	participants := m.listActiveTraders()
	forEachTrader(participants, m.postFills)

	for _, t := range participants {
		m.postCredits(t, t.credits)
	}
	m.revokeExpiredKeys()
	for _, t := range senders {
		m.applyRegistrations(t)
	}
	for _, b := range m.books {
		m.updatePhase(b)
	}
	m.applyKeyReplacements()
	m.applyDefaultQuota()
	m.updateApproverQuotas()
	affected := m.listActiveTraders()
	forEachTrader(affected, (*trader).emitOutcomesAndPostings)
	m.countChangedBalances(affected)
	return m.checkAccounting(affected)
}

func (m *Model) runAuctions() {
	parallel.ForEach(len(m.books), func(index int) { m.books[index].startAuction(m) })
	sweepCount := 0
	for _, b := range m.books {
		if b.isSweep {
			sweepCount++
		}
	}
	parallel.ForEach(len(m.books), func(index int) { m.books[index].finishAuction(m, sweepCount) })
}

func (m *Model) beginBatch(input *protocol.BatchInput) {
	previousRules := m.rules
	m.haltAllCount = 0
	m.batch, m.timeMS, m.rules = input.Batch, input.TimeMS, m.network.RulesAt(input.Batch)
	if m.hasRules3() {
		limitBytes := m.getStateLimitBytes()
		m.freeStateSteps = max(0, 24*(limitBytes-m.measureState())/limitBytes)
	}
	for _, t := range m.traders {
		if m.rules != previousRules {
			for _, o := range t.orders {
				m.updateReservation(o)
			}
		}
		if t.active {
			t.traderBatch = traderBatch{
				records: t.records[:0], recordOffsets: t.recordOffsets[:0], changedOrders: t.changedOrders[:0], fills: t.fills[:0],
				credits: t.credits[:0], changedBalances: t.changedBalances[:0], outcomes: t.outcomes[:0],
			}
		}
		t.active = m.isDue(t.nextExpiryMS) || m.isDue(t.deadManDeadlineMS) || len(t.withdrawnOrders) > 0 || t.status.Suspended || m.hasDelisted
	}
	m.startPhases()
	m.activateCallOrderOwners()
	m.beginControls()
	tag := m.network.Tag(protocol.DomainInput)
	hasher := sha256.New()
	hasher.Write(tag[:])
	for index := range input.Envelopes {
		envelope := &input.Envelopes[index]
		if envelope.Verdict == protocol.VerdictAdmitted {
			hasher.Write(envelope.ID[:])
		}
		t := m.traders[envelope.Trader]
		t.active, t.envelopes = true, input.Envelopes[index-len(t.envelopes):index+1]
	}
	hasher.Sum(m.inputDigest[:0])
}

func (m *Model) isDue(deadlineMS int64) bool { return deadlineMS != 0 && deadlineMS <= m.timeMS }

func (m *Model) listActiveTraders() []*trader {
	var active []*trader
	for _, t := range m.traders {
		if t.active {
			active = append(active, t)
		}
	}
	return active
}

func (m *Model) ownsAccount(t *trader, account protocol.AccountID) bool {
	return uint64(account) < uint64(len(m.owners)) && m.owners[account] == t.id
}

// beginRecord returns t.records with the kind byte of a new record appended.
func (t *trader) beginRecord(kind protocol.RecordKind) []byte {
	t.recordOffsets = append(t.recordOffsets, len(t.records))
	return append(t.records, byte(kind))
}

func (t *trader) emitOutcomesAndPostings() {
	for index := range t.outcomes {
		t.records = t.outcomes[index].Append(t.beginRecord(protocol.RecordOutcome))
	}
	for _, b := range t.changedBalances {
		if posting := b.computePosting(); posting.Delta != 0 {
			t.records = posting.Append(t.beginRecord(protocol.RecordPosting))
		}
	}
}
