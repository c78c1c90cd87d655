package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Lower bounds on the encoded length of list elements, which bound what Restore allocates.
const (
	minAssetBytes      = 3
	minInstrumentBytes = 8
	minSettingsBytes   = 38
	minKeyBytes        = 33
	minBalanceBytes    = 3
	minOrderBytes      = 9
	minMovementIDBytes = 10
)

// Restore returns the Exchange whose Snapshot encoded to data, and does not retain data. It checks the structure and
// every reference. That the state is the network's is for the caller to check, against a certificate.
// hashSeed is as for New.
func Restore(genesis *protocol.Genesis, network *protocol.Network, data []byte, hashSeed uint64) (*Exchange, error) {
	r := restorer{Exchange: newEmptyExchange(genesis, network, hashSeed), decoder: codec.NewDecoder(data)}
	if r.hasRules2State = len(data) == 0 || data[0] != rules1SnapshotVersion; r.hasRules2State {
		r.decoder.Version(snapshotVersion)
	} else {
		r.decoder.Version(rules1SnapshotVersion)
	}
	r.readMarkets()
	for range r.decoder.Count(minSettingsBytes) {
		r.readSettings()
	}
	r.readOwners()
	r.checkReferences()
	orders, err := r.readPortfolios(data)
	if err != nil {
		return nil, fmt.Errorf("decode exchange snapshot: %w", err)
	}
	r.rebuildBooks(orders)
	r.balanceCount = r.countBalances()
	return r.Exchange, nil
}

type restorer struct {
	*Exchange
	decoder        *codec.Decoder
	hasRules2State bool
	// orders is addressed to instruments, in (trader, age) order.
	orders outbox[orderReference]
	// sponsors holds the sponsor of each sponsored balance.
	sponsors []int
}

type orderReference struct {
	batch  uint64
	trader protocol.TraderID
	slot   uint32
}

func (r *restorer) readMarkets() {
	decoder, settings := r.decoder, &emptySettings
	r.header = protocol.ReadResultHeader(decoder)
	for range decoder.Count(minAssetBytes) {
		r.addAsset(protocol.ReadAsset(decoder))
	}
	for range decoder.Count(minInstrumentBytes) {
		id := r.addInstrument(protocol.ReadInstrument(decoder))
		r.instruments[id].isHalted, r.books[id].referencePrice = decoder.Bool(), decoder.Varint()
		if r.hasRules2State {
			// Every order reads its instrument's settings, so sharing equal ones saves a cache miss.
			if next := protocol.ReadMarketSettings(decoder); !slices.Equal(next.Append(nil), settings.Append(nil)) {
				settings = &next
			}
			r.instruments[id].settings, r.bands[id] = settings, protocol.ReadBandState(decoder)
			r.marketData[id] = marketRecords{r.readMarketRecord(), r.readMarketRecord()}
			r.instruments[id].isCrossed = r.marketData[id].latest.isCrossed()
		}
	}
}

func (r *restorer) readMarketRecord() marketRecord {
	return marketRecord{r.decoder.Uvarint(), slices.Clone(r.decoder.Bytes(math.MaxInt))}
}

func (r *restorer) readDeadline() int64 { return cmp.Or(r.decoder.Varint(), noDeadlineMS) }

func (r *restorer) readSettings() {
	decoder := r.decoder
	keys := make([]protocol.TraderKey, decoder.Count(minKeyBytes))
	for i := range keys {
		keys[i] = protocol.ReadTraderKey(decoder)
	}
	id := r.addTrader(keys)
	trader := &r.traders[id]
	trader.deadManDeadlineMS, trader.reducedQuotaSlots = r.readDeadline(), decoder.Uvarint32()
	trader.isIncidentCharged, trader.quotaReducedBatch = decoder.Bool(), decoder.Uvarint()
	for range decoder.Count(1) {
		trader.incidentStarts = append(trader.incidentStarts, decoder.Uvarint())
	}
	if r.hasRules2State {
		r.readRules2State(id)
	} else if trader.reducedQuotaSlots == r.network.Parameters.TraderQuotaSlots {
		trader.reducedQuotaSlots = 0
	}
}

func (r *restorer) readRules2State(id protocol.TraderID) {
	decoder, trader := r.decoder, &r.traders[id]
	state := limitState{limits: protocol.ReadLimits(decoder)}
	if state.historyDebt, state.historyBatch, state.isThrottled = decoder.Uvarint(), decoder.Uvarint(), decoder.Bool(); state != defaultLimitState {
		*trader.replaceLimitState() = state
	}
	trader.orderBaseline, trader.baselineBatch = decoder.Uvarint(), decoder.Uvarint()
	if status := protocol.ReadTraderStatus(decoder); status != (protocol.TraderStatus{}) {
		r.setStatus(id, status)
	}
	if decoder.Bool() {
		r.setRegistrationKey(id, protocol.PublicKey(decoder.Hash()))
	}
	for range decoder.Count(minMovementIDBytes) {
		trader.addMovementID(usedMovementID{id: decoder.Uvarint(), timeMS: int64(decoder.Uvarint()), fingerprint: decoder.Uint64()})
	}
	r.trackMovementLog(id)
}

func (r *restorer) readOwners() {
	count := r.decoder.Count(1)
	r.owners = make([]protocol.TraderID, 0, count)
	var owner int64
	for range count {
		if owner += r.decoder.Varint(); owner < 0 || owner >= int64(len(r.traders)) {
			r.decoder.Failf("account %d belongs to unknown trader %d", len(r.owners), owner)
			return
		}
		r.addAccount(protocol.TraderID(owner))
	}
}

func (r *restorer) checkReferences() {
	err := errors.Join(
		protocol.CheckRange("the account count", len(r.owners), int(r.feeAccount)+1, protocol.MaxAccounts),
		protocol.CheckRange("withholding_fee_asset", int(r.withholdingFeeAsset), 0, len(r.assets)-1),
	)
	for id := 0; id < len(r.assets) && err == nil; id++ {
		err = r.assets[id].Validate(protocol.AccountID(len(r.owners)))
	}
	for id := 0; id < len(r.instruments) && err == nil; id++ {
		err = r.instruments[id].Validate(len(r.assets))
	}
	if err != nil {
		r.decoder.Failf("%w", err)
	}
}

// readPortfolios reads the balances and orders of every trader, which end data, in parallel.
func (r *restorer) readPortfolios(data []byte) (orders []outbox[orderReference], err error) {
	offsets, weights := []int{r.decoder.Offset()}, make([]int32, len(r.traders))
	for id := range r.traders {
		weights[id] = int32(1 + r.skipPortfolio())
		offsets = append(offsets, r.decoder.Offset())
	}
	if err := r.decoder.Finish(); err != nil {
		return nil, err
	}
	ranges := partitionIDs(weights)
	tasks := make([]restorer, len(ranges))
	parallel.Run(len(ranges), countWorkers(), func(i int) {
		decoder := codec.NewDecoder(data[offsets[ranges[i].start]:offsets[ranges[i].end]])
		task := restorer{Exchange: r.Exchange, decoder: decoder, hasRules2State: r.hasRules2State}
		for id := ranges[i].start; id < ranges[i].end && decoder.Err() == nil; id++ {
			task.readBalances(protocol.TraderID(id))
			task.readOrders(protocol.TraderID(id))
		}
		tasks[i] = task
	})
	for _, task := range tasks {
		for _, sponsor := range task.sponsors {
			r.traders[sponsor].sponsoringCount++
		}
		orders, err = append(orders, task.orders), cmp.Or(err, task.decoder.Finish())
	}
	return orders, err
}

// skipPortfolio skips what readBalances and readOrders read, and returns the number of list elements.
func (r *restorer) skipPortfolio() (elementCount int) {
	// Each list's elements consist of this many varints: balances, under rules 2 sponsors, and orders.
	varintCounts := []int{3, 9}
	if r.hasRules2State {
		varintCounts = []int{3, 2, 11}
	}
	for _, varintCount := range varintCounts {
		count := r.decoder.Count(varintCount)
		r.decoder.SkipVarints(count * varintCount)
		elementCount += count
	}
	return elementCount
}

func (r *restorer) readBalances(id protocol.TraderID) {
	decoder, balances := r.decoder, &r.traders[id].balances
	count := decoder.Count(minBalanceBytes)
	balances.reserveCapacity(count)
	var account protocol.AccountID
	for range count {
		account += protocol.AccountID(decoder.Varint())
		asset := protocol.AssetID(decoder.Int(len(r.assets) - 1))
		index, isNew := balances.findOrCreate(newHoldingKey(account, asset))
		if !r.isOwner(id, account) || !isNew {
			decoder.Failf("the balance of account %d in asset %d is repeated or is not trader %d's", account, asset, id)
			return
		}
		balances.addBalance(index, decoder.Varint())
	}
	if r.hasRules2State {
		r.readSponsors(balances)
	}
}

func (r *restorer) readSponsors(balances *balanceStore) {
	holdings := balances.holdings[1:]
	for range r.decoder.Int(len(holdings)) {
		h, sponsor := &holdings[r.decoder.Int(len(holdings)-1)], r.decoder.Int(len(r.traders)-1)
		if h.sponsor != 0 || h.balance == 0 {
			r.decoder.Failf("the sponsored balance of account %d in asset %d is repeated or zero", h.key.account(), h.key.asset())
		}
		h.sponsor = sponsorID(sponsor + 1)
		balances.sponsoredCount++
		r.sponsors = append(r.sponsors, sponsor)
	}
}

func (r *restorer) readOrders(id protocol.TraderID) {
	decoder, trader := r.decoder, &r.traders[id]
	count := decoder.Count(minOrderBytes)
	trader.orders.slots.first = slices.Grow(trader.orders.slots.first, min(count, firstPageLength))
	trader.orders.byClientOrderID.reserveCapacity(count, trader.orders.readClientOrderID)
	for sequence := range uint32(count) {
		o := order{
			clientOrderID: decoder.Uvarint(),
			price:         int64(decoder.Uvarint()),
			remaining:     int64(decoder.Uvarint()),
			batch:         decoder.Uvarint(),
			account:       decoder.Uvarint32(),
			instrument:    protocol.InstrumentID(decoder.Uvarint32()),
			feeCredit:     feeCredit(decoder.Int(protocol.FeeRateDenominator - 1)),
			side:          protocol.Side(decoder.Int(int(protocol.SideSell))),
			expiryMS:      r.readDeadline(),
			sequence:      sequence,
		}
		if r.hasRules2State {
			o.quantity, o.withdrawalReason = int64(decoder.Uvarint()), protocol.CloseReason(decoder.Int(int(protocol.CloseSuspended)))
		}
		if !r.findFunds(trader, &o) || trader.orders.find(o.clientOrderID) != 0 {
			decoder.Failf("order %d of trader %d is invalid, unfunded or repeated", o.clientOrderID, id)
			return
		}
		if slot := trader.insertOrder(&o, &r.instruments[o.instrument]); o.withdrawalReason == 0 {
			r.orders.send(uint32(o.instrument), orderReference{o.batch, id, slot})
		}
	}
	r.updateDueTime(id)
}

// findFunds sets o.holding, and reports whether o is valid and funded.
func (r *restorer) findFunds(trader *trader, o *order) bool {
	if !r.hasInstrument(o.instrument) || r.instruments[o.instrument].CheckOrderSize(o.price, o.remaining) != protocol.ResultOK {
		return false
	}
	instrument := &r.instruments[o.instrument]
	o.holding = trader.balances.find(protocol.AccountID(o.account), instrument.reservedAsset(o.side))
	return trader.balances.holdings[o.holding].available() >= o.computeReservation(instrument)
}

func (r *restorer) rebuildBooks(outboxes []outbox[orderReference]) {
	var orders router[orderReference]
	orders.route(len(r.instruments), outboxes, nil)
	ranges := partitionIDs(orders.counts)
	parallel.Run(len(ranges), countWorkers(), func(i int) {
		task := bookTask{exchange: r.Exchange}
		for id := ranges[i].start; id < ranges[i].end; id++ {
			task.rebuildBook(&r.books[id], orders.getMessages(id))
		}
	})
}

func (t *bookTask) rebuildBook(b *book, references []orderReference) {
	// A restored trader's slots are in age order.
	slices.SortFunc(references, func(a, b orderReference) int {
		return cmp.Or(cmp.Compare(a.batch, b.batch), cmp.Compare(a.trader, b.trader), cmp.Compare(a.slot, b.slot))
	})
	traders, changes := t.exchange.traders, make([]bookChange, len(references))
	for i, reference := range references {
		o := traders[reference.trader].orders.slots.at(reference.slot)
		changes[i].setInsertion(reference.trader, new(o.getRequest()))
		changes[i].remaining, changes[i].index = o.remaining, reference.slot
	}
	t.insertedOrders = t.insertedOrders[:0]
	t.applyChanges(b, changes)
	for _, inserted := range t.insertedOrders {
		o, entry := traders[inserted.change.trader].orders.slots.at(inserted.change.index), &b.entries[inserted.entry]
		o.bookEntry, entry.batch, entry.feeCredit = inserted.entry, o.batch, o.feeCredit
	}
}
