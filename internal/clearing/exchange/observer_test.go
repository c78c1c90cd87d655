package exchange

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

type orderKey struct {
	trader        uint32
	clientOrderID uint64
}

// observedOrder has its open quantity in Quantity.
type observedOrder struct {
	protocol.Order
	key      orderKey
	batch    uint64
	sequence int
	// fill is the running batch's, which Quantity does not reflect yet.
	fill protocol.Fill
}

// observer rebuilds balances and books from slices alone. It checks that postings sum to zero, that each auction
// equals auction.Clear of the whole book, that no account crosses itself, and that the published depth is current.
// The checker's model covers the remaining rules.
type observer struct {
	t          testing.TB
	balances   map[portfolio.HoldingKey]int64
	orders     map[orderKey]*observedOrder
	orderCount int
	// shardOrders holds the open orders according to the sections other than parts.
	shardOrders map[orderKey]observedOrder
	markets     map[protocol.InstrumentID]protocol.MarketData
	rules       protocol.RulesVersion
	// hasHadBand marks the instruments whose price a band may set, and isSweep those that the fill limit of rules 2 restricts.
	// Only the model checks such a price or volume.
	hasHadBand, isSweep map[protocol.InstrumentID]bool
	// phases holds those after the last batch. isCollecting marks the instruments that may have held no auction in it.
	phases       map[protocol.InstrumentID]protocol.Phase
	isCollecting map[protocol.InstrumentID]bool
	// outcomes is keyed by nonce, and records holds the last batch's formatted records.
	outcomes map[uint64]protocol.Outcome
	records  map[protocol.RecordKind][]string
}

func newObserver(t testing.TB, genesis *protocol.Genesis) *observer {
	o := &observer{
		t: t, balances: map[portfolio.HoldingKey]int64{}, orders: map[orderKey]*observedOrder{}, shardOrders: map[orderKey]observedOrder{},
		markets: map[protocol.InstrumentID]protocol.MarketData{}, outcomes: map[uint64]protocol.Outcome{},
		hasHadBand: map[protocol.InstrumentID]bool{}, isSweep: map[protocol.InstrumentID]bool{}, phases: map[protocol.InstrumentID]protocol.Phase{},
	}
	for posting := range genesis.Postings() {
		o.balances[portfolio.NewHoldingKey(posting.Account, posting.Asset)] += posting.Amount
	}
	return o
}

// observeSections observes each trader's parts in order, and updates o.shardOrders as a ledger node does.
func (o *observer) observeSections(result *Result) {
	shardCount := len(result.Slices)
	sectionsByPart := make([][]protocol.Section, shardCount)
	for shard, slice := range result.Slices {
		sections := protocol.NewSliceReader(slice)
		for sections.Next() {
			if index := protocol.GetPartIndex(protocol.TraderID(sections.ID), shard, shardCount); !sections.Kind.IsStateOnly() {
				sectionsByPart[index] = append(sectionsByPart[index], sections.Section)
			}
			if sections.Kind != protocol.SectionTraderPart {
				o.visitRecords(&sections.Section, func(record *protocol.Record) {
					o.applyShardRecord(result.Header.Batch, shard, shardCount, sections.ID, record)
				})
			}
		}
		require.NoError(o.t, sections.Err())
	}
	for _, section := range slices.Concat(sectionsByPart...) {
		o.visitRecords(&section, func(record *protocol.Record) {
			o.records[record.Kind] = append(o.records[record.Kind], record.String())
			o.observeRecord(result.Header.Batch, section.ID, record)
			o.observePhase(protocol.InstrumentID(section.ID), record)
		})
	}
}

func (o *observer) observePhase(instrument protocol.InstrumentID, record *protocol.Record) {
	switch record.Kind {
	case protocol.RecordCallEnded:
		o.isCollecting[instrument], o.phases[instrument] = false, protocol.PhaseCall
	case protocol.RecordSettingsChanged:
		startsCall := o.phases[instrument] != protocol.PhaseCall && record.Settings.Phase == protocol.PhaseCall
		o.isCollecting[instrument], o.phases[instrument] = o.isCollecting[instrument] || startsCall, record.Settings.Phase
	}
}

func (o *observer) visitRecords(section *protocol.Section, visit func(*protocol.Record)) {
	var records protocol.RecordReader
	for records.Reset(section); records.Next(); {
		visit(&records.Record)
	}
	require.NoError(o.t, records.Err())
}

func (o *observer) applyShardRecord(batch uint64, shard, shardCount int, id uint32, record *protocol.Record) {
	expectedShard := int(id) % shardCount
	switch record.Kind {
	case protocol.RecordPosting:
		expectedShard = protocol.ShardOf(record.Posting.Account, shardCount)
	case protocol.RecordAccountCreated, protocol.RecordAssetRegistered, protocol.RecordTermsChanged:
		expectedShard = shard
	case protocol.RecordOrderOpened:
		o.shardOrders[orderKey{id, record.Order.ClientOrderID}] = observedOrder{Order: record.Order, batch: batch}
	case protocol.RecordOrdersSwept:
		sweep := &record.Sweep
		maps.DeleteFunc(o.shardOrders, func(key orderKey, order observedOrder) bool {
			return key.trader == id && order.batch < batch && order.Instrument == sweep.Instrument && order.Side == sweep.Side && sweep.SelectsOrder(order.Price, order.batch)
		})
	case protocol.RecordFill:
		o.reduceShardOrder(orderKey{id, record.Fill.ClientOrderID}, record.Fill.Quantity)
	case protocol.RecordOrderClosed:
		o.reduceShardOrder(orderKey{id, record.Closure.ClientOrderID}, record.Closure.Remaining)
	}
	require.Equal(o.t, expectedShard, shard)
}

func (o *observer) reduceShardOrder(key orderKey, quantity int64) {
	order := o.shardOrders[key]
	order.Quantity -= quantity
	if o.shardOrders[key] = order; order.Quantity == 0 {
		delete(o.shardOrders, key)
	}
}

func (o *observer) observeResult(result *Result, isWithdrawn func(orderKey) bool) {
	o.records = map[protocol.RecordKind][]string{}
	o.isCollecting = map[protocol.InstrumentID]bool{}
	for instrument, phase := range o.phases {
		o.isCollecting[instrument] = phase == protocol.PhaseCall
	}
	o.observeSections(result)
	sums := map[protocol.AssetID]int64{}
	for key, balance := range o.balances {
		sums[key.Asset()] += balance
	}
	for asset, sum := range sums {
		require.Zero(o.t, sum, "asset %d", asset)
	}
	books := map[protocol.InstrumentID][]*observedOrder{}
	for instrument := range o.markets {
		books[instrument] = nil
	}
	for _, order := range slices.SortedFunc(maps.Values(o.orders), func(a, b *observedOrder) int { return a.sequence - b.sequence }) {
		if !isWithdrawn(order.key) {
			books[order.Instrument] = append(books[order.Instrument], order)
		}
	}
	for instrument, orders := range books {
		o.checkSelfTrades(orders)
		o.checkAuction(result.Header.InputDigest, instrument, orders)
		require.Equal(o.t, aggregateDepth(orders, buy), o.markets[instrument].Bids)
		require.Equal(o.t, aggregateDepth(orders, sell), o.markets[instrument].Asks)
	}
	require.True(o.t, maps.EqualFunc(o.orders, o.shardOrders, func(a *observedOrder, b observedOrder) bool { return a.Order == b.Order }),
		"the shards' open orders differ from those that the traders' events give")
}

func (o *observer) observeRecord(batch uint64, id uint32, record *protocol.Record) {
	switch record.Kind {
	case protocol.RecordOutcome:
		outcome := record.Outcome
		outcome.Results, outcome.Creations = slices.Clone(outcome.Results), slices.Clone(outcome.Creations)
		o.outcomes[outcome.Nonce] = outcome
	case protocol.RecordOrderOpened:
		key := orderKey{id, record.Order.ClientOrderID}
		require.Nil(o.t, o.orders[key])
		o.orderCount++
		o.orders[key] = &observedOrder{Order: record.Order, key: key, batch: batch, sequence: o.orderCount}
	case protocol.RecordFill:
		order := o.orders[orderKey{id, record.Fill.ClientOrderID}]
		require.Equal(o.t, order.Quantity-record.Fill.Quantity, record.Fill.Remaining)
		order.fill = record.Fill
	case protocol.RecordOrderClosed:
		order := o.orders[orderKey{id, record.Closure.ClientOrderID}]
		require.Equal(o.t, order.Quantity-order.fill.Quantity, record.Closure.Remaining)
		if order.TimeInForce != protocol.OneBatch || record.Closure.Reason != protocol.CloseExpired {
			delete(o.orders, order.key)
		}
	case protocol.RecordPosting:
		key := portfolio.NewHoldingKey(record.Posting.Account, record.Posting.Asset)
		o.balances[key] += record.Posting.Delta
		require.Equal(o.t, o.balances[key], record.Posting.Balance)
	case protocol.RecordBandChanged:
		o.hasHadBand[protocol.InstrumentID(id)] = true
	case protocol.RecordMarketData:
		market := o.markets[protocol.InstrumentID(id)]
		market.Bids, market.Asks = slices.Concat(record.MarketData.Bids), slices.Concat(record.MarketData.Asks)
		o.markets[protocol.InstrumentID(id)] = market
	}
}

func (o *observer) checkSelfTrades(orders []*observedOrder) {
	highestBuys := map[protocol.AccountID]int64{}
	for _, order := range orders {
		if order.Side == buy {
			highestBuys[order.Account] = max(highestBuys[order.Account], order.Price)
		}
	}
	for _, order := range orders {
		require.False(o.t, order.Side == sell && order.Price <= highestBuys[order.Account], "order %v crosses its account", order.key)
	}
}

// checkAuction also applies the fills, and removes the orders that the batch closed.
func (o *observer) checkAuction(inputDigest protocol.Hash, instrument protocol.InstrumentID, orders []*observedOrder) {
	data := o.markets[instrument]
	input := &auction.Input{Instrument: instrument, InputDigest: inputDigest, ReferencePrice: data.Price}
	for _, order := range orders {
		input.Orders = append(input.Orders, auction.Order{
			Account: uint64(order.Account), Side: order.Side, Price: order.Price, Quantity: order.Quantity, Batch: order.batch,
		})
	}
	clearing, filled := auction.Clear(input)
	var tradedPrice int64
	for _, order := range orders {
		tradedPrice = cmp.Or(tradedPrice, order.fill.Price)
	}
	if o.isCollecting[instrument] && tradedPrice == 0 {
		clear(filled)
	}
	isSetByBand := o.hasHadBand[instrument] && (tradedPrice != clearing.Price || o.rules < protocol.Rules3)
	if o.rules >= protocol.Rules3 && tradedPrice != 0 {
		o.checkUnfilledOrders(orders, tradedPrice, isSetByBand)
	}
	data.Price = cmp.Or(tradedPrice, data.Price)
	o.markets[instrument] = data
	for i, order := range orders {
		if isSetByBand || (o.isSweep[instrument] && o.rules == protocol.Rules2) {
			filled[i], clearing.Price = order.fill.Quantity, order.fill.Price
		}
		if filled[i] > 0 || order.fill.Quantity > 0 {
			require.Equal(o.t, filled[i], order.fill.Quantity, "order %v", order.key)
			require.Equal(o.t, clearing.Price, order.fill.Price)
			require.GreaterOrEqual(o.t, market.ToRank(order.Side, order.Price), market.ToRank(order.Side, order.fill.Price))
		}
		order.Quantity, order.fill = order.Quantity-filled[i], protocol.Fill{}
		if order.Quantity == 0 || order.TimeInForce == protocol.OneBatch {
			order.Quantity = 0
			delete(o.orders, order.key)
		}
	}
}

// checkUnfilledOrders requires that all that crosses at price has traded, by better limit. Unless a band set the price,
// no limit has a larger volume, and no order with a better limit is left unfilled.
func (o *observer) checkUnfilledOrders(orders []*observedOrder, price int64, isSetByBand bool) {
	// crossingLots has, for each side, the quantity that accepts each limit and price.
	crossingLots := [2]map[int64]int64{{price: 0}, {price: 0}}
	for _, order := range orders {
		crossingLots[order.Side][order.Price] += order.Quantity
		crossingLots[order.Side.Opposite()][order.Price] += 0
	}
	limits := slices.Sorted(maps.Keys(crossingLots[buy]))
	for i := 1; i < len(limits); i++ {
		crossingLots[sell][limits[i]] += crossingLots[sell][limits[i-1]]
		crossingLots[buy][limits[len(limits)-1-i]] += crossingLots[buy][limits[len(limits)-i]]
	}
	computeVolume := func(price int64) int64 { return min(crossingLots[buy][price], crossingLots[sell][price]) }
	var filledLots [2]int64
	worstFilledRanks, bestUnfilledRanks := [2]int64{math.MaxInt64, math.MaxInt64}, [2]int64{math.MinInt64, math.MinInt64}
	for _, order := range orders {
		filledLots[order.Side] += order.fill.Quantity
		if order.fill.Quantity > 0 {
			worstFilledRanks[order.Side] = min(worstFilledRanks[order.Side], market.ToRank(order.Side, order.Price))
		}
		if order.fill.Quantity < order.Quantity {
			bestUnfilledRanks[order.Side] = max(bestUnfilledRanks[order.Side], market.ToRank(order.Side, order.Price))
		}
	}
	for side := range protocol.Side(2) {
		require.Equal(o.t, computeVolume(price), filledLots[side])
		require.LessOrEqual(o.t, bestUnfilledRanks[side], worstFilledRanks[side])
		require.True(o.t, isSetByBand || bestUnfilledRanks[side] <= market.ToRank(side, price), "an order with a better limit than %d is unfilled", price)
	}
	for _, limit := range limits {
		require.True(o.t, isSetByBand || computeVolume(limit) <= filledLots[buy], "%d has a larger volume than %d", limit, price)
	}
}

func aggregateDepth(orders []*observedOrder, side protocol.Side) (levels []protocol.Level) {
	quantities := map[int64]int64{}
	for _, order := range orders {
		if order.Side == side && order.Quantity > 0 {
			quantities[market.ToRank(side, order.Price)] += order.Quantity
		}
	}
	for _, rank := range slices.Backward(slices.Sorted(maps.Keys(quantities))) {
		levels = append(levels, protocol.Level{Price: market.ToRank(side, rank), Quantity: quantities[rank]})
	}
	return levels[:min(len(levels), protocol.MaxDepthLevels)]
}
