package fix

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

func TestSpillKeepsEveryFieldOfAClosedOrder(t *testing.T) {
	var a closedOrders
	var orders []*order
	for id := range uint64(1000) {
		orders = append(orders, &order{
			Order:   client.Order{ClientOrderID: math.MaxUint64 - id, Account: 2, Instrument: 3, Side: client.Sell, TimeInForce: client.GoodTillTime, Price: 4, Quantity: 5, ExpiryMS: -6},
			ClOrdID: strings.Repeat("x", int(id)), OrderID: id, TotalLots: 7, FilledLots: 8, FilledValue: new(big.Int).Lsh(big.NewInt(9), uint(id%100)),
			Status: enum.OrdStatus_EXPIRED, IsDayOrder: id%2 == 0, QuoteEntryID: "E", IsRebuiltQuote: id%3 == 0, LacksTerms: id%5 == 0, RequestID: id + 1,
			Route: parseRequest("57=desk 50=venue"),
		})
		a.addChain(orders[id])
	}
	for _, o := range orders {
		require.Equal(t, o, a.findChain(o.OrderID))
	}
}

func TestSpilledChainAnswersAsBefore(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "35=G 11=B 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseReplaced), newOpening(2), newFill(2, 10, 0))
	h.takeReports()
	require.Empty(t, h.journal.state.Orders)
	for index, header := range []string{"", "97=Y"} {
		for _, request := range []string{"35=H 11=A ", "35=F 11=C 41=B ", newOrderA, newOrderA + "35=G 11=B 41=A ", newOrderA + "11=B "} {
			require.Empty(t, h.receiveMessage(request+header))
		}
		h.expectReports("150=I 11=B 39=2 14=10 6=0.99", "35=9 39=2 102=0", "11=A 39=2 103=6", "35=9 11=B 39=2 102=6",
			// After the reset B is free, and a NewOrderSingle is no copy of the replace.
			[]string{"11=B 39=2 103=6", "11=B 37=NONE 39=8 14=0 103=6"}[index])
		h.resetSessionAt(testTime)
	}
}

func TestChainKeepsItsStatusIfItsLastVersionIsSpilledFirst(t *testing.T) {
	s := newState(identity{})
	for id, status := range map[uint64]enum.OrdStatus{1: enum.OrdStatus_CANCELED, 2: enum.OrdStatus_CANCELED, 3: enum.OrdStatus_FILLED} {
		s.Orders[id] = &order{Order: client.Order{ClientOrderID: id}, ClOrdID: fmt.Sprint(id), OrderID: 1, Status: status, FilledValue: zeroValue, isNew: true}
		s.ClOrdIDs[fmt.Sprint(id)] = id
	}
	s.restoreIndexes()
	slices.Reverse(s.residentIDs)
	for len(s.residentIDs) > 0 {
		s.spillOrders(1)
		for _, clOrdID := range []string{"1", "2", "3"} {
			require.Equal(t, enum.OrdStatus_FILLED, s.findChain(clOrdID).Status)
		}
	}
	require.Zero(t, len(s.Orders)+len(s.ClOrdIDs)+len(s.laterVersions)+len(s.activeIDs))
}

func TestSequenceResetBoundsTheSpilledReceipts(t *testing.T) {
	const orderCount = 2 * maxReceipts
	h := newHarness(t)
	s := h.journal.state
	for id := uint64(1); id <= orderCount; id++ {
		s.addRequest(&request{ID: id, ClOrdID: fmt.Sprint(id), Order: &order{Order: client.Order{ClientOrderID: id}, ClOrdID: fmt.Sprint(id), OrderID: id, FilledValue: zeroValue}},
			testTime.UnixMilli()+int64(id))
		s.takeRequest(id)
		s.spillOrders(1)
	}
	h.resetSessionAt(testTime.Add(time.Hour))
	require.Len(t, h.journal.state.Orders, maxReceipts)
	require.Equal(t, testTime.UnixMilli()+orderCount-maxReceipts, h.journal.state.PrunedUntilMS)
}

func TestSessionWithoutAResetHasBoundedMemory(t *testing.T) {
	const orderCount = 2*maxRecentKeys + 100
	s := newState(identity{})
	s.closed = newClosedOrders(newScratchSpace(t))
	for index := range maxSessionReceipts {
		s.Receipts[fmt.Sprint("earlier", index)] = receipt{}
	}
	for id := uint64(1); id <= orderCount; id++ {
		o := &order{Order: client.Order{ClientOrderID: id}, ClOrdID: fmt.Sprint(id), OrderID: id, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
		cancelReceipts := map[string]receipt{"C" + o.ClOrdID: {TimeMS: testTime.UnixMilli() + int64(id), OrderID: id, Terms: cancelOrReplaceTerms}}
		s.apply(&entry{Requests: []*request{{ID: id, ClOrdID: o.ClOrdID, Order: o}}, Receipts: cancelReceipts, FailedIDs: []uint64{id}})
		s.Outbox = nil
	}
	require.Len(t, s.Receipts, maxSessionReceipts)
	for _, m := range []*scratchMap{&s.closed.receipts.scratchMap, &s.closed.excessReceipts.scratchMap, &s.closed.chains} {
		require.LessOrEqual(t, len(m.recent)+len(m.storing), maxRecentKeys+100)
		require.Less(t, len(m.records.buffer), maxBufferedBytes)
	}
	for _, id := range []uint64{1, orderCount} {
		require.True(t, s.isClOrdIDUsed(fmt.Sprint(id)))
		require.Equal(t, id, s.findChain(fmt.Sprint(id)).OrderID)
		require.Equal(t, id, s.findChain(fmt.Sprint("C", id)).OrderID)
	}
	require.False(t, s.isClOrdIDUsed("0"))

	s.collectReceipts()
	require.Contains(t, s.Receipts, fmt.Sprint("C", orderCount))
	require.Equal(t, testTime.UnixMilli()+orderCount-maxReceipts, s.PrunedUntilMS)
	require.NoError(t, s.closed.space.err)
}
