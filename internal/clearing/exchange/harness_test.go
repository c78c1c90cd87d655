package exchange

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The assets of protocoltest.NewGenesis, in which trader t owns accounts 2t and 2t + 1.
const (
	assetUSD protocol.AssetID = iota
	assetAAA
)

const (
	batchIntervalMS = 200
	buy, sell       = protocol.SideBuy, protocol.SideSell
)

// harness feeds an Exchange, and checks every result with an observer.
type harness struct {
	t        testing.TB
	genesis  *protocol.Genesis
	exchange *Exchange
	observer *observer

	pending   []*protocol.BatchEnvelope
	lastNonce uint64
	// skippedMS is added to the time of each batch.
	skippedMS int64
	result    *Result
}

func newHarness(t testing.TB, adjustments ...func(*protocol.Genesis)) *harness {
	genesis := protocoltest.NewGenesis()
	for _, adjust := range adjustments {
		adjust(genesis)
	}
	return &harness{t: t, genesis: genesis, exchange: New(genesis, protocoltest.NewNetwork(genesis), 1), observer: newObserver(t, genesis)}
}

func useRules(rules protocol.RulesVersion) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) { genesis.Parameters.RulesVersion = rules }
}

var useRules1 = useRules(protocol.Rules1)

// upgradeRulesAt schedules rules 2, with thresholds that small batches exceed.
func (h *harness) upgradeRulesAt(batch uint64) {
	protocoltest.Amend(h.exchange.batch.Network, batch, protocol.SetParameters("rules_version", "2"))
	h.exchange.batch.Thresholds = rules.Thresholds{MassCloseOrders: 3, SharedFillLimit: 3, UnsplitEventBytes: 200}
}

// restoreReplica returns a copy of the exchange.
func (h *harness) restoreReplica(hashSeed uint64) *Exchange {
	replica, err := Restore(h.genesis, h.exchange.batch.Network, h.exchange.Snapshot().Append(nil), hashSeed)
	require.NoError(h.t, err)
	replica.batch.Thresholds = h.exchange.batch.Thresholds
	return replica
}

// isWithdrawn reports whether an open order has left its book, which no record shows.
func (h *harness) isWithdrawn(key orderKey) bool {
	orders := &h.exchange.batch.Traders[key.trader].Orders
	return orders.Slots.At(orders.Find(key.clientOrderID)).WithdrawalReason != 0
}

// submit adds an admitted and revealed envelope to the next batch. The caller may modify it.
func (h *harness) submit(trader protocol.TraderID, operations ...protocol.Operation) *protocol.BatchEnvelope {
	h.lastNonce++
	envelope := &protocol.BatchEnvelope{
		Trader: trader, Nonce: h.lastNonce, ID: sha256.Sum256(fmt.Append(nil, h.lastNonce)), Key: h.exchange.batch.Traders[trader].Keys[0].Key,
		SizeClass: protocol.SizeClassFor(len(operations)), Verdict: protocol.VerdictAdmitted,
		Revealed: true, Body: protocol.AppendBody(nil, operations...),
	}
	h.pending = append(h.pending, envelope)
	return envelope
}

// takeInput returns the next batch, which has the pending envelopes.
func (h *harness) takeInput() *protocol.BatchInput {
	batch := h.exchange.Header().Batch + 1
	input := &protocol.BatchInput{Batch: batch, TimeMS: int64(batch)*batchIntervalMS + h.skippedMS}
	slices.SortFunc(h.pending, trading.CompareEnvelopes)
	for _, envelope := range h.pending {
		input.Envelopes = append(input.Envelopes, *envelope)
	}
	h.pending = nil
	return input
}

// clearBatch applies the pending envelopes, and returns the input.
func (h *harness) clearBatch() *protocol.BatchInput {
	h.t.Helper()
	input := h.takeInput()
	var err error
	h.result, err = h.exchange.ApplyBatch(input)
	require.NoError(h.t, err)
	for id, output := range h.exchange.auctionStep.Auctions {
		h.observer.isSweep[protocol.InstrumentID(id)] = output.IsSweep
	}
	h.observer.rules = h.exchange.batch.Network.RulesAt(input.Batch)
	h.observer.observeResult(h.result, h.isWithdrawn)
	return input
}

// expectResults clears a batch with one more envelope, and checks its results, which expected separates by spaces.
func (h *harness) expectResults(expected string, trader protocol.TraderID, operations ...protocol.Operation) protocol.Outcome {
	h.t.Helper()
	envelope := h.submit(trader, operations...)
	h.clearBatch()
	outcome := h.observer.outcomes[envelope.Nonce]
	require.Equal(h.t, "["+expected+"]", fmt.Sprintf("%v", outcome.Results))
	return outcome
}

func (h *harness) getBalance(account protocol.AccountID, asset protocol.AssetID) int64 {
	return h.observer.balances[portfolio.NewHoldingKey(account, asset)]
}

func (h *harness) listOpenOrderIDs() (ids []uint64) {
	for key := range h.observer.orders {
		ids = append(ids, key.clientOrderID)
	}
	slices.Sort(ids)
	return ids
}

// placeOrder returns a good-till-cancelled order on instrument 0.
func placeOrder(id uint64, account protocol.AccountID, side protocol.Side, quantity, price int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: id, Account: account, Side: side, TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: quantity,
	}}
}

func setInstrument(instrument protocol.InstrumentID, operation protocol.Operation) protocol.Operation {
	operation.Order.Instrument = instrument
	return operation
}

func setExpiry(expiryMS int64, operation protocol.Operation) protocol.Operation {
	operation.Order.TimeInForce, operation.Order.ExpiryMS = protocol.GoodTillTime, expiryMS
	return operation
}

func replaceOrder(target uint64, operation protocol.Operation) protocol.Operation {
	operation.Kind, operation.TargetOrderID = protocol.OperationReplaceOrder, target
	return operation
}

func cancelOrder(target uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: target}
}

func moveUSD(kind protocol.OperationKind, source, destination protocol.AccountID, amount int64) protocol.Operation {
	return protocol.Operation{Kind: kind, Account: source, Destination: destination, Asset: assetUSD, Amount: amount}
}

// reduceUSDBalance returns a transfer that leaves balance in an account that is still as in the genesis.
func reduceUSDBalance(account protocol.AccountID, balance int64) protocol.Operation {
	return moveUSD(protocol.OperationTransfer, account, account^1, protocoltest.InitialBalance-balance)
}
