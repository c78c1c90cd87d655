package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The tests of this file compare the model with the exchange on the rules that random histories do not reach.

func (r *recorder) applyOperations(trader protocol.TraderID, operations ...protocol.Operation) []protocol.ResultCode {
	envelopes := []history.Envelope{r.sealEnvelope(trader, operations)}
	r.recordBatch(envelopes)
	return envelopes[0].Results
}

func TestDebtAboveTwoQuotasThrottlesUntilItIsRepaid(t *testing.T) {
	const quotaSlots = 64
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.TraderQuotaSlots = quotaSlots
	r := newRecorder(t, genesis, 0)
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 1}})
	for _, step := range []struct {
		kind           protocol.OperationKind
		operationCount int
		// updatedQuotaSlots is 0 if the quota must not change.
		updatedQuotaSlots uint32
	}{
		{protocol.OperationCancelOrder, quotaSlots, 0},
		{protocol.OperationCancelOrder, quotaSlots, 0},
		{protocol.OperationCancelOrder, 3, 0}, // The debt is 2 x quotaSlots.
		{protocol.OperationCancelOrder, 2, 1},
		{protocol.OperationCancelOrder, 10, 0},
		{protocol.OperationCancelAll, 7, 0},
		{protocol.OperationCancelAll, 1, quotaSlots},
	} {
		r.applyOperations(1, slices.Repeat([]protocol.Operation{{Kind: step.kind}}, step.operationCount)...)
		var expected []protocol.AdmissionUpdate
		if step.updatedQuotaSlots != 0 {
			expected = append(expected, protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: step.updatedQuotaSlots})
		}
		require.Equal(t, expected, r.updates[len(r.updates)-1], "%+v", step)
	}
	require.Empty(t, r.check().Violations)
}

func TestVolumeThrottlesEveryTraderWithoutARaisedQuota(t *testing.T) {
	const defaultQuotaSlots, batchCount = protocol.MaxBodyOperations, 9
	for _, c := range []struct {
		rules       protocol.RulesVersion
		quotaSlots  uint32
		isThrottled bool
	}{{protocol.Rules5, 0, true}, {protocol.Rules5, defaultQuotaSlots, true}, {protocol.Rules5, defaultQuotaSlots + 1, false}, {protocol.Rules4, 0, false}} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.TraderQuotaSlots, genesis.Parameters.RulesVersion, genesis.Traders[1].QuotaSlots = defaultQuotaSlots, c.rules, c.quotaSlots
		r := newRecorder(t, genesis, 0)
		r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 1}})
		for range batchCount {
			require.Equal(t, defaultQuotaSlots, r.countAccepted(1, buildRestingOrder))
		}
		require.Equal(t, c.isThrottled, slices.Contains(r.updates[batchCount], protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: 1}), "%+v", c)

		// An envelope beyond the throttled quota shows whether the model agrees.
		for range genesis.Parameters.MaxUnsettledBatches {
			r.recordBatch(nil)
		}
		envelope := r.sealEnvelope(1, []protocol.Operation{{Kind: protocol.OperationCancelAll}, {Kind: protocol.OperationCancelAll}})
		if c.isThrottled {
			envelope.Status = protocol.OutcomeOverQuota
		}
		r.recordBatch([]history.Envelope{envelope})
		require.Empty(t, r.check().Violations, "%+v", c)
	}
}

func TestDebtAbove64RatesThrottlesATraderWithALowQuota(t *testing.T) {
	const quotaSlots, rate = 16, 2
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.TraderQuotaSlots, genesis.Parameters.RulesVersion = quotaSlots, protocol.Rules4
	r := newRecorder(t, genesis, 0)
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: rate}})
	addDebt := func(debt int) []protocol.AdmissionUpdate {
		r.applyOperations(1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCancelOrder}}, rate+debt)...)
		return r.updates[len(r.updates)-1]
	}
	const step = 8
	for debt := step; debt <= 64*rate; debt += step {
		require.Empty(t, addDebt(step), "debt %d", debt)
	}
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: rate}}, addDebt(1))
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: quotaSlots}}, addDebt(-1))
	require.Empty(t, r.check().Violations)
}

func TestHistoryRateLimitsAndThrottlesATrader(t *testing.T) {
	r := newRecorderWithRules(t, protocol.Rules3)
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 1}})
	applyRepeatedly := func(kind protocol.OperationKind, count int) []protocol.ResultCode {
		return r.applyOperations(1, slices.Repeat([]protocol.Operation{{Kind: kind}}, count)...)
	}
	require.Equal(t, []protocol.ResultCode{protocol.ResultOK, protocol.ResultLimitExceeded}, applyRepeatedly(protocol.OperationCreateAccount, 5)[3:])
	for range 4 {
		r.recordBatch(nil)
	}
	require.Equal(t, []protocol.ResultCode{protocol.ResultUnknownKey, protocol.ResultLimitExceeded}, applyRepeatedly(protocol.OperationRevokeKey, 65)[63:])
	require.Empty(t, r.updates[len(r.updates)-1], "a debt of 64 does not throttle")
	applyRepeatedly(protocol.OperationCancelOrder, 2)
	require.EqualValues(t, 1, r.updates[len(r.updates)-1][0].QuotaSlots)
	for range r.network.Parameters.MaxUnsettledBatches - 1 {
		r.recordBatch(nil)
	}
	overQuota := r.sealEnvelope(1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCancelAll}}, 2))
	overQuota.Status = protocol.OutcomeOverQuota
	r.recordBatch([]history.Envelope{overQuota})
	require.Equal(t, r.network.Parameters.TraderQuotaSlots, r.updates[len(r.updates)-1][0].QuotaSlots)
	require.Empty(t, r.check().Violations)
}

func TestRestingOrdersAreLimitedInEachBatchUnderRules2(t *testing.T) {
	r := newRecorderWithRules(t, protocol.Rules2)
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 1}})
	operations := make([]protocol.Operation, 67)
	for i := range operations {
		order := protocol.Order{ClientOrderID: uint64(i), Account: 2, TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1}
		operations[i] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order}
	}
	operations[65].Kind, operations[66].Order.TimeInForce = protocol.OperationReplaceOrder, protocol.OneBatch
	const ok, exceeded = protocol.ResultOK, protocol.ResultLimitExceeded
	require.Equal(t, []protocol.ResultCode{ok, exceeded, exceeded, ok}, r.applyOperations(1, operations...)[63:])
	require.Equal(t, []protocol.ResultCode{ok, ok}, r.applyOperations(1, operations[64:66]...))
	require.Empty(t, r.check().Violations)
}

func TestOpenOrdersGrowAtALimitedRateUnderRules2(t *testing.T) {
	r := newRecorderWithRules(t, protocol.Rules2)
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 1}})
	for _, step := range []struct{ idleBatchCount, expectedCount int }{{0, 64}, {0, 8}, {2, 24}, {20, 64}} {
		for range step.idleBatchCount {
			r.recordBatch(nil)
		}
		operations := make([]protocol.Operation, step.expectedCount+1)
		for i := range operations {
			order := protocol.Order{ClientOrderID: r.nonce<<8 + uint64(i), Account: 2, TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1}
			operations[i] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order}
		}
		require.Equal(t, step.expectedCount, slices.Index(r.applyOperations(1, operations...), protocol.ResultLimitExceeded))
	}
	require.Empty(t, r.check().Violations)
}

func TestMovementIDIsFreeAfterExactlyOneDay(t *testing.T) {
	r := newRecorder(t, protocoltest.NewGenesis(), 0)
	transfer := protocol.Operation{Kind: protocol.OperationTransfer, Account: 2, Destination: 4, Amount: 1, MovementID: 7}
	results := r.applyOperations(1, transfer)
	r.timeOffset = 24*time.Hour - 2*batchInterval
	results = slices.Concat(results, r.applyOperations(1, transfer), r.applyOperations(1, transfer))
	require.Equal(t, []protocol.ResultCode{protocol.ResultOK, protocol.ResultAlreadyApplied, protocol.ResultOK}, results)
	require.Empty(t, r.check().Violations)
}

func newRecorderWithRules(t *testing.T, rules protocol.RulesVersion) *recorder {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = rules
	return newRecorder(t, genesis, 0)
}

// recordSweep has trader 1 rest 20,000 sells in each of two books, and trader 2 buy them all.
func recordSweep(t *testing.T, rules protocol.RulesVersion) *recorder {
	r := newRecorderWithRules(t, rules)
	newOrder := func(id, account int, side protocol.Side, quantity, price int) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: uint64(id), Account: protocol.AccountID(account), Instrument: protocol.InstrumentID(id % 2), Side: side,
			TimeInForce: protocol.GoodTillCancelled, Price: int64(price), Quantity: int64(quantity),
		}}
	}
	var sells []protocol.Operation
	for id := range 40_000 {
		sells = append(sells, newOrder(id, 2+id/2%2, protocol.SideSell, 1+id%7/6, 1+id/2%97))
	}
	var envelopes []history.Envelope
	for body := range slices.Chunk(sells, protocol.MaxBodyOperations) {
		envelopes = append(envelopes, r.sealEnvelope(1, body))
	}
	r.recordBatch(envelopes)
	r.applyOperations(2, newOrder(0, 4, protocol.SideBuy, 30_000, 100), newOrder(1, 4, protocol.SideBuy, 30_000, 100))
	return r
}

func TestSweepFillsEveryOrderInOneBatch(t *testing.T) {
	r := recordSweep(t, protocol.Rules3)
	require.Equal(t, 40_002, r.fillCount)
	require.Empty(t, r.check().Violations)
}

func TestSweepsOfRules2ShareTheFillsOfABatch(t *testing.T) {
	r := recordSweep(t, protocol.Rules2)
	require.InDelta(t, 16_384, r.fillCount, 100, "two auctions share the limit")
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetHaltAll, Halted: true})
	require.InDelta(t, 16_384, r.fillCount, 100, "they continue without a new order")
	require.Equal(t, []protocol.ResultCode{protocol.ResultOK}, r.applyOperations(1, protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 2 * 96}))
	require.Zero(t, r.fillCount, "a halted book stays crossed")
	r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetHaltAll})
	r.recordBatch(nil)
	require.InDelta(t, 40_000-2*16_384, r.fillCount, 200)
	r.recordBatch(nil)
	require.Zero(t, r.fillCount)
	require.Empty(t, r.check().Violations)
}

func TestUnusedSlotsCountAgainstTheHistoryRate(t *testing.T) {
	const longSlots = protocol.MaxBodyBytesPerSlot / protocol.ShortSlotBytes << protocol.MaxSizeClass
	for name, body := range map[string][]byte{"undecodable": {0xff}, "one operation": protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationCancelAll})} {
		t.Run(name, func(t *testing.T) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.RevealMode, genesis.Parameters.TraderQuotaSlots = protocol.RevealEscrow, protocol.DefaultParameters().TraderQuotaSlots
			r := newRecorder(t, genesis, 0)
			for range 1 + 64*1024/(longSlots-1024) {
				envelope := r.sealEnvelope(1, []protocol.Operation{{Kind: protocol.OperationCancelAll}})
				envelope.SizeClass, envelope.SlotBytes, envelope.Body = protocol.MaxSizeClass, protocol.MaxBodyBytesPerSlot, body
				envelopes := []history.Envelope{envelope}
				r.recordBatch(envelopes)
				envelopes[0].RevealedAt = 0
			}
			require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: 1024}}, slices.Concat(r.updates...))
			for range r.network.Parameters.MaxUnsettledBatches {
				r.recordBatch(nil)
			}
			overQuota := r.sealEnvelope(1, []protocol.Operation{{Kind: protocol.OperationCancelAll}})
			overQuota.SizeClass, overQuota.SlotBytes, overQuota.Status = protocol.MaxSizeClass, protocol.MaxBodyBytesPerSlot, protocol.OutcomeOverQuota
			r.recordBatch([]history.Envelope{overQuota})
			require.Empty(t, r.check().Violations)
		})
	}
}

func TestGenesisAndAmendmentsProvisionQuotas(t *testing.T) {
	genesis := newLimitedGenesis(0)
	genesis.Traders[2].QuotaSlots, genesis.Traders[3].OpenOrders = 6, 2
	r := newRecorder(t, genesis, 0)
	r.quotas[2] = 6
	protocoltest.Amend(r.network, 20, protocol.SetParameters("trader_quota_slots", "5"))
	for len(r.segments) < 60 {
		r.recordBatch(r.drawEnvelopes())
	}
	require.Contains(t, r.updates[19], protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: 5})
	require.Contains(t, r.updates[19], protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: 2, QuotaSlots: 6})
	require.Empty(t, r.check().Violations)
}

func TestStateLimitRefusesOnlyTradersAboveTheirPartUnderRules4(t *testing.T) {
	const ok, exceeded = protocol.ResultOK, protocol.ResultLimitExceeded
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules4
	genesis.Parameters.StateLimitMiB, genesis.Traders[3].OpenOrders = 1, 1000
	r := newRecorder(t, genesis, 0)
	placeOrders := func(trader protocol.TraderID, count int) []protocol.ResultCode {
		operations := make([]protocol.Operation, count)
		for i := range operations {
			operations[i] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
				ClientOrderID: r.nonce<<16 + uint64(i), Account: protocol.AccountID(2 * trader), TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1,
			}}
		}
		return r.applyOperations(trader, operations...)
	}
	transfers := make([]protocol.Operation, 1000)
	for i := range transfers {
		transfers[i] = protocol.Operation{Kind: protocol.OperationTransfer, Account: 8, Destination: 2, Amount: 1, MovementID: uint64(1 + i)}
	}
	require.NotContains(t, slices.Concat(r.applyOperations(4, transfers...), placeOrders(1, 1000), placeOrders(1, 470)), exceeded)

	// Three whole 24ths of the limit are free.
	require.Equal(t, []protocol.ResultCode{exceeded}, placeOrders(1, 1))
	require.Equal(t, guaranteedOrders<<3, slices.Index(placeOrders(4, 1000), exceeded))

	require.Equal(t, []protocol.ResultCode{exceeded}, placeOrders(4, 1))
	require.Equal(t, guaranteedOrders, slices.Index(placeOrders(2, 100), exceeded))
	require.NotContains(t, placeOrders(3, 100), exceeded, "a provisioned limit stays")
	require.Equal(t, []protocol.ResultCode{ok}, r.applyOperations(3, protocol.Operation{Kind: protocol.OperationCancelAll}))
	r.applyOperations(2, protocol.Operation{Kind: protocol.OperationCancelAll})
	r.applyOperations(4, protocol.Operation{Kind: protocol.OperationCancelAll})
	require.Equal(t, []protocol.ResultCode{exceeded}, placeOrders(1, 1))
	r.timeOffset = 24 * time.Hour
	require.Equal(t, []protocol.ResultCode{ok}, placeOrders(1, 1), "the movement IDs have expired")
	require.Empty(t, r.check().Violations)
}

// Each trader moves single units between few accounts, so balances are often emptied and credited in one batch.
func TestSponsorsOfEmptiedBalancesMatchTheModel(t *testing.T) {
	const traderCount, genesisBalances, firstAccount = 4, 6, protocoltest.TraderCount * protocoltest.AccountsPerTrader
	for seed := range uint64(10) {
		r := newRecorder(t, protocoltest.NewGenesis(), seed)
		random := r.source.Random
		for trader := protocol.TraderID(1); trader <= traderCount; trader++ {
			r.applyOperations(trader, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, 2)...)
			r.applyOperations(0,
				protocol.Operation{Kind: protocol.OperationSetLimit, Trader: trader, Limit: protocol.Limit{Kind: protocol.LimitBalances, Value: genesisBalances + 1 + random.Uint32N(2)}},
				protocol.Operation{Kind: protocol.OperationSetLimit, Trader: trader, Limit: protocol.Limit{Kind: protocol.LimitSponsoredBalances, Value: 1 + random.Uint32N(2)}})
		}
		for range 150 {
			var envelopes []history.Envelope
			for index := range protocol.AccountID(traderCount) {
				funded, created := 2*(index+1), firstAccount+2*index+protocol.AccountID(random.IntN(2))
				operations := slices.Repeat([]protocol.Operation{{Kind: protocol.OperationTransfer, Account: created, Destination: funded, Amount: 1}}, 1+random.IntN(4))
				for _, destination := range []protocol.AccountID{created, firstAccount + protocol.AccountID(random.IntN(2*traderCount))}[random.IntN(2):] {
					operations = append(operations, protocol.Operation{Kind: protocol.OperationTransfer, Account: funded, Destination: destination, Amount: 1})
				}
				envelopes = append(envelopes, r.sealEnvelope(protocol.TraderID(index+1), operations))
			}
			r.recordBatch(envelopes)
		}
		require.Empty(t, r.check().Violations, "seed %d", seed)
	}
}

func TestEachKeyHasOneKeyChangeBeyondTheLimit(t *testing.T) {
	const exceeded = protocol.ResultLimitExceeded
	for rules, expected := range map[protocol.RulesVersion]protocol.ResultCode{protocol.Rules3: exceeded, protocol.Rules4: protocol.ResultOK} {
		r, secondKey := newRecorderWithRules(t, rules), protocoltest.DeriveKey("second", 1).PublicKey()
		require.Equal(t, []protocol.ResultCode{protocol.ResultOK}, r.applyOperations(1, protocol.Operation{Kind: protocol.OperationAddKey, Key: secondKey}))
		for range r.network.Parameters.MaxUnsettledBatches {
			r.recordBatch(nil)
		}
		flood := r.sealEnvelope(1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationRevokeKey}}, 65))
		flood.Key = secondKey
		revocation := r.sealEnvelope(1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationRevokeKey, Key: secondKey}}, 2))
		r.recordBatch([]history.Envelope{flood, revocation})
		envelopes := r.segments[len(r.segments)-1].Envelopes
		require.Equal(t, []protocol.ResultCode{protocol.ResultUnknownKey, exceeded}, envelopes[0].Results[63:], "rules %d", rules)
		require.Equal(t, []protocol.ResultCode{expected, exceeded}, envelopes[1].Results, "rules %d", rules)
		require.Empty(t, r.check().Violations, "rules %d", rules)
	}
}
