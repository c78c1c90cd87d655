package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Lower bounds on the encoded length of list elements, which bound what Restore allocates.
const (
	minAssetBytes         = 3
	minInstrumentBytes    = 8
	minSettingsBytes      = 38
	minKeyBytes           = 33
	minBalanceBytes       = 3
	minOrderBytes         = 9
	minMovementIDBytes    = 10
	minUniqueOrderIDBytes = 3
)

// Restore returns the State whose Snapshot encoded to data, and does not retain data. It checks the structure and
// every reference. That the state is the network's is for the caller to check, against a certificate.
// hashSeed is as for state.New.
func Restore(genesis *protocol.Genesis, network *protocol.Network, data []byte, hashSeed uint64) (*state.State, error) {
	r := restorer{State: state.NewEmpty(genesis, network, hashSeed), decoder: codec.NewDecoder(data)}
	if r.decoder.SkipByte(lastClearedRulesTag) {
		r.LastClearedRules = protocol.RulesVersion(r.decoder.Uint8())
		if r.LastClearedRules == 0 {
			r.decoder.Failf("last_cleared_rules is 0, expected a rules version")
		}
	}
	version := r.decoder.VersionUpTo(snapshotVersion)
	r.hasRules2State, r.hasRules5State = version > rules1SnapshotVersion, version > rules2SnapshotVersion
	r.readMarkets()
	if version > rules5SnapshotVersion {
		r.readCalls()
	}
	if r.hasRules5State {
		r.readRoles()
		r.BarredAccounts = codec.ReadList(r.decoder, protocol.ReadHolder)
	}
	traderCount := r.decoder.Count(minSettingsBytes)
	r.Traders = slices.Grow(r.Traders, traderCount)
	for range traderCount {
		r.readSettings()
	}
	r.readOwners()
	r.checkReferences()
	r.countHolders()
	orders, err := r.readPortfolios(data)
	if err != nil {
		return nil, fmt.Errorf("decode exchange snapshot: %w", err)
	}
	r.rebuildBooks(orders)
	r.BalanceCount = r.CountBalances()
	return r.State, nil
}

type restorer struct {
	*state.State
	decoder                        *codec.Decoder
	hasRules2State, hasRules5State bool
	// orders is addressed to instruments, in (trader, age) order.
	orders routing.Outbox[orderReference]
	// sponsorships has an entry for each balance that a trader sponsors.
	sponsorships []portfolio.SponsorshipChange
}

func (r *restorer) readMarkets() {
	decoder, settings := r.decoder, &market.EmptySettings
	r.LastHeader = protocol.ReadResultHeader(decoder)
	for range decoder.Count(minAssetBytes) {
		r.AddAsset(protocol.ReadAsset(decoder))
	}
	for range decoder.Count(minInstrumentBytes) {
		id := r.AddInstrument(protocol.ReadInstrument(decoder))
		r.Instruments[id].IsHalted, r.Books[id].ReferencePrice = decoder.Bool(), decoder.Varint()
		if r.hasRules2State {
			// Every order reads its instrument's settings, so sharing equal ones saves a cache miss.
			if next := protocol.ReadMarketSettings(decoder); !slices.Equal(next.Append(nil), settings.Append(nil)) {
				settings = &next
			}
			r.Instruments[id].Settings, r.Bands[id] = settings, protocol.ReadBandState(decoder)
			r.MarketData[id] = market.Records{Latest: r.readMarketRecord(), Auction: r.readMarketRecord()}
			r.Instruments[id].IsCrossed = r.MarketData[id].Latest.IsCrossed()
		}
	}
	if r.hasRules5State {
		r.Calendars = market.ReadCalendars(decoder)
	}
}

func (r *restorer) readMarketRecord() market.Record {
	return market.Record{Batch: r.decoder.Uvarint(), Payload: slices.Clone(r.decoder.Bytes(math.MaxInt))}
}

func (r *restorer) readDeadline() int64 { return cmp.Or(r.decoder.Varint(), portfolio.NoDeadlineMS) }

func (r *restorer) readSettings() {
	decoder := r.decoder
	keys := make([]protocol.TraderKey, decoder.Count(minKeyBytes))
	for i := range keys {
		keys[i] = protocol.ReadTraderKey(decoder)
	}
	id := r.AddTrader(keys)
	trader := &r.Traders[id]
	trader.DeadManDeadlineMS, trader.ReducedQuotaSlots = r.readDeadline(), decoder.Uvarint32()
	trader.IsIncidentCharged, trader.QuotaReducedBatch = decoder.Bool(), decoder.Uvarint()
	for range decoder.Count(1) {
		trader.IncidentStarts = append(trader.IncidentStarts, decoder.Uvarint())
	}
	if r.hasRules2State {
		r.readRules2State(id)
	} else if trader.ReducedQuotaSlots == r.Network.Parameters.TraderQuotaSlots {
		trader.ReducedQuotaSlots = 0
	}
}

func (r *restorer) readRules2State(id protocol.TraderID) {
	decoder, trader := r.decoder, &r.Traders[id]
	limits := protocol.ReadLimits(decoder)
	state := portfolio.LimitState{HistoryDebt: decoder.Uvarint(), HistoryBatch: decoder.Uvarint(), IsThrottled: decoder.Bool()}
	if state != portfolio.DefaultLimitState {
		*trader.ReplaceLimitState() = state
	}
	for _, limit := range limits.ListSet() {
		r.SetLimit(id, limit)
	}
	trader.OrderBaseline, trader.BaselineBatch = decoder.Uvarint(), decoder.Uvarint()
	if status := protocol.ReadTraderStatus(decoder); status != (protocol.TraderStatus{}) {
		r.SetStatus(id, status)
	}
	if decoder.Bool() {
		r.SetRegistrationKey(id, protocol.PublicKey(decoder.Hash()))
	}
	for range decoder.Count(minMovementIDBytes) {
		trader.AddUsedID(portfolio.MovementIDs, portfolio.UsedID{ID: decoder.Uvarint(), TimeMS: int64(decoder.Uvarint()), Value: decoder.Uint64()})
	}
	if r.hasRules5State {
		r.readRules5State(trader)
		r.readControls(id)
	}
	r.TrackIDLogs(id)
}

func (r *restorer) readRules5State(trader *portfolio.Trader) {
	decoder := r.decoder
	var used portfolio.UsedID
	for range decoder.Count(minUniqueOrderIDBytes) {
		used = portfolio.UsedID{ID: decoder.Uvarint(), Value: used.Value + decoder.Uvarint(), TimeMS: used.TimeMS + int64(decoder.Uvarint())}
		trader.AddUsedID(portfolio.UniqueOrderIDs, used)
	}
	for range decoder.Int(protocol.MaxSessionsPerTrader) {
		trader.Sessions = append(trader.Sessions, protocol.ReadSession(decoder))
	}
	volumeDebt := decoder.Uvarint()
	if volumeDebt != 0 {
		trader.ReplaceLimitState().VolumeDebt = volumeDebt
	}
}

func (r *restorer) readOwners() {
	count := r.decoder.Count(1)
	r.Owners = make([]protocol.TraderID, 0, count)
	var owner int64
	for range count {
		if owner += r.decoder.Varint(); owner < 0 || owner >= int64(len(r.Traders)) {
			r.decoder.Failf("account %d belongs to unknown trader %d", len(r.Owners), owner)
			return
		}
		r.AddAccount(protocol.TraderID(owner))
	}
}

func (r *restorer) checkReferences() {
	err := errors.Join(
		protocol.CheckRange("the account count", len(r.Owners), int(r.FeeAccount)+1, protocol.MaxAccounts),
		protocol.CheckRange("withholding_fee_asset", int(r.WithholdingFeeAsset), 0, len(r.Assets)-1),
	)
	for id := 0; id < len(r.Assets) && err == nil; id++ {
		err = r.Assets[id].Validate(protocol.AccountID(len(r.Owners)))
	}
	for id := 0; id < len(r.Instruments) && err == nil; id++ {
		err = r.Instruments[id].Validate(len(r.Assets))
	}
	if err != nil {
		r.decoder.Failf("%w", err)
	}
}

// readPortfolios reads the balances and orders of every trader, which end data, in parallel.
func (r *restorer) readPortfolios(data []byte) (orders []routing.Outbox[orderReference], err error) {
	// An order takes as long as orderWeight balances.
	const orderWeight = 4
	offsets, earlierOrders, weights := []int{r.decoder.Offset()}, []int{0}, make([]int32, len(r.Traders))
	for id := range r.Traders {
		balanceCount, orderCount := r.skipPortfolio()
		weights[id] = int32(1 + balanceCount + orderWeight*orderCount)
		offsets, earlierOrders = append(offsets, r.decoder.Offset()), append(earlierOrders, earlierOrders[id]+orderCount)
	}
	if err := r.decoder.Finish(); err != nil {
		return nil, err
	}
	ranges := routing.PartitionIDs(weights)
	tasks := make([]restorer, len(ranges))
	parallel.Run(len(ranges), routing.CountWorkers(), func(i int) {
		decoder := codec.NewDecoder(data[offsets[ranges[i].Start]:offsets[ranges[i].End]])
		task := restorer{State: r.State, decoder: decoder, hasRules2State: r.hasRules2State}
		task.orders.ReserveCapacity(earlierOrders[ranges[i].End] - earlierOrders[ranges[i].Start])
		for id := ranges[i].Start; id < ranges[i].End && decoder.Err() == nil; id++ {
			task.readBalances(protocol.TraderID(id))
			task.readOrders(protocol.TraderID(id))
		}
		tasks[ranges[i].Index] = task
	})
	for _, task := range tasks {
		for _, sponsorship := range task.sponsorships {
			r.Traders[sponsorship.Sponsor-1].SponsoringCount++
		}
		orders, err = append(orders, task.orders), cmp.Or(err, task.decoder.Finish())
	}
	return orders, err
}

// skipPortfolio skips what readBalances and readOrders read.
func (r *restorer) skipPortfolio() (balanceCount, orderCount int) {
	const balanceFields, sponsorFields = 3, 2
	skipList := func(fieldCount int) int {
		count := r.decoder.Count(fieldCount)
		r.decoder.SkipVarints(count * fieldCount)
		return count
	}
	if balanceCount = skipList(balanceFields); r.hasRules2State {
		skipList(sponsorFields)
	}
	return balanceCount, skipList(countOrderFields(r.hasRules2State))
}

func (r *restorer) readBalances(id protocol.TraderID) {
	decoder, balances := r.decoder, &r.Traders[id].Balances
	count := decoder.Count(minBalanceBytes)
	balances.ReserveCapacity(count)
	var account protocol.AccountID
	for range count {
		account += protocol.AccountID(decoder.Varint())
		asset := protocol.AssetID(decoder.Int(len(r.Assets) - 1))
		index, isNew := balances.FindOrCreate(portfolio.NewHoldingKey(account, asset))
		if !r.IsOwner(id, account) || !isNew {
			decoder.Failf("the balance of account %d in asset %d is repeated or is not trader %d's", account, asset, id)
			return
		}
		balances.AddBalance(index, decoder.Varint())
	}
	if r.hasRules2State {
		r.readSponsors(balances)
	}
}

func (r *restorer) readSponsors(balances *portfolio.BalanceStore) {
	holdings := balances.Holdings[1:]
	for range r.decoder.Int(len(holdings)) {
		h, sponsor := &holdings[r.decoder.Int(len(holdings)-1)], portfolio.SponsorID(r.decoder.Int(int(portfolio.ExemptSponsor-1))+1)
		if sponsor != portfolio.ExemptSponsor && int(sponsor) > len(r.Traders) {
			r.decoder.Failf("the sponsor of account %d in asset %d is trader %d, but there are %d traders", h.Key.Account(), h.Key.Asset(), sponsor-1, len(r.Traders))
			return
		}
		if h.Sponsor != 0 || h.Balance == 0 {
			r.decoder.Failf("the sponsored balance of account %d in asset %d is repeated or zero", h.Key.Account(), h.Key.Asset())
		}
		r.sponsorships = balances.UpdateSponsor(h, sponsor, r.sponsorships)
	}
}

func (r *restorer) readOrders(id protocol.TraderID) {
	decoder, trader := r.decoder, &r.Traders[id]
	count := decoder.Count(minOrderBytes)
	trader.Orders.Slots.First = slices.Grow(trader.Orders.Slots.First, min(count, container.FirstPageLength))
	trader.Orders.ByClientOrderID.ReserveCapacity(count, trader.Orders.ReadClientOrderID)
	var buffer [container.PrefetchGroupSize]portfolio.Order
	for first := 0; first < count; first += len(buffer) {
		group := buffer[:min(len(buffer), count-first)]
		for i := range group {
			r.readOrder(&group[i], uint32(first+i))
			trader.Orders.ByClientOrderID.Prefetch(group[i].ClientOrderID)
		}
		for i := range group {
			o := &group[i]
			if !r.findFunds(trader, o) || trader.Orders.Find(o.ClientOrderID) != 0 {
				decoder.Failf("order %d of trader %d is invalid, unfunded or repeated", o.ClientOrderID, id)
				return
			}
			if slot := trader.InsertOrder(o, &r.Instruments[o.Instrument]); o.WithdrawalReason == 0 {
				r.orders.Send(uint32(o.Instrument), orderReference{o.Batch, market.ToRank(o.Side, o.Price), id, slot})
			}
		}
	}
	r.UpdateDueTime(id)
}

func (r *restorer) readOrder(o *portfolio.Order, sequence uint32) {
	var fields [rules2OrderFields]uint64
	decoder := r.decoder
	decoder.Uvarints(fields[:countOrderFields(r.hasRules2State)])
	o.ClientOrderID, o.Price, o.Remaining, o.Batch, o.Sequence = fields[0], int64(fields[1]), int64(fields[2]), fields[3], sequence
	o.Account = uint32(decoder.CheckMaximum(fields[4], math.MaxUint32))
	o.Instrument = protocol.InstrumentID(decoder.CheckMaximum(fields[5], math.MaxUint32))
	o.FeeCredit = market.FeeCredit(decoder.CheckMaximum(fields[6], protocol.FeeRateDenominator-1))
	o.Side = protocol.Side(decoder.CheckMaximum(fields[7], uint64(protocol.SideSell)))
	o.ExpiryMS, o.Quantity = codec.DecodeZigzag(fields[8]), int64(fields[9])
	o.WithdrawalReason = protocol.CloseReason(decoder.CheckMaximum(fields[10], uint64(protocol.CloseSuspended)))
}

// findFunds sets o.Holding, and reports whether o is valid and funded.
func (r *restorer) findFunds(trader *portfolio.Trader, o *portfolio.Order) bool {
	if !r.HasInstrument(o.Instrument) || r.Instruments[o.Instrument].CheckOrderSize(o.Price, o.Remaining) != protocol.ResultOK {
		return false
	}
	instrument := &r.Instruments[o.Instrument]
	o.Holding = trader.Balances.Find(protocol.AccountID(o.Account), instrument.ReservedAsset(o.Side))
	return trader.Balances.Holdings[o.Holding].Available() >= o.ComputeReservation(instrument)
}
