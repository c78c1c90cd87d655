package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/query"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func (h *harness) readBalances(batch uint64, trader protocol.TraderID, accounts ...protocol.AccountID) ([]ledgerrpc.Balance, error) {
	return awaitRead(h, func(done func([]ledgerrpc.Balance, error)) {
		h.client.Reader.ReadBalances(batch, trader, accounts, done)
	})
}

func TestReadsReflectTheNamedBatch(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(50, promptTimeout)
	for batch := uint64(20); batch <= 50; batch++ {
		balances, err := h.readBalances(batch, 2, 5, 4, 5)
		require.NoError(t, err)
		require.Equal(t, h.ComputeBalances(batch, []protocol.AccountID{4, 5}), balances)
		orders, err := awaitRead(h, func(done func([]ledgerrpc.OpenOrder, error)) { h.client.Reader.ReadOpenOrders(batch, 2, 0, 100, done) })
		require.NoError(t, err)
		require.Equal(t, h.ComputeOpenOrders(batch, 2), orders)
	}
	_, err := h.readBalances(1, 2, 4)
	require.ErrorIs(t, err, ledgerclient.ErrUnavailable)
}

func TestTraderCannotReadOtherAccounts(t *testing.T) {
	h := newHarness(t)
	for _, account := range []protocol.AccountID{6, 1 << 40} {
		_, err := h.readBalances(0, 2, 4, account)
		require.ErrorIs(t, err, ledgerclient.ErrNotOwner)
	}
}

func TestReadTraderAndCatalog(t *testing.T) {
	h := newHarness(t)
	trader, err := awaitRead(h, func(done func(ledgerrpc.Trader, error)) { h.client.Reader.ReadTrader(0, 3, done) })
	require.NoError(t, err)
	require.True(t, trader.HasKey(h.Genesis.Traders[3].Key))
	require.Equal(t, []ledgerrpc.AccountRange{{First: 6, Count: 2}}, trader.Accounts)
	_, err = awaitRead(h, func(done func(ledgerrpc.Trader, error)) { h.client.Reader.ReadTrader(0, 99, done) })
	require.ErrorIs(t, err, ledgerclient.ErrNotFound)

	catalog, err := awaitRead(h, func(done func(ledgerclient.Catalog, error)) { h.client.Reader.ReadCatalog(0, done) })
	require.NoError(t, err)
	expectedListings := []ledgerrpc.Listing{{ID: 0, Instrument: h.Genesis.Instruments[0]}, {ID: 1, Instrument: h.Genesis.Instruments[1]}}
	require.Equal(t, ledgerclient.Catalog{Assets: h.Genesis.Assets, Listings: expectedListings}, catalog)
	listing, err := awaitRead(h, func(done func(ledgerrpc.Listing, error)) { h.client.Reader.ReadMarket(0, 1, done) })
	require.NoError(t, err)
	require.Equal(t, expectedListings[1], listing)
	_, err = awaitRead(h, func(done func(ledgerrpc.Listing, error)) { h.client.Reader.ReadMarket(0, 2, done) })
	require.ErrorIs(t, err, ledgerclient.ErrNotFound)
}

func TestReadsAvoidAnUnresponsiveReplica(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(1, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Ledger(0) }
	for _, expectedDuration := range []time.Duration{53 * time.Millisecond, 3 * time.Millisecond} {
		startedAt := h.Now()
		_, err := h.readBalances(1, 2, 4)
		require.NoError(t, err)
		require.Equal(t, expectedDuration, h.Now()-startedAt)
	}
}

// readAllHistory follows the pages of query and describes each record, oldest batch first.
func (h *harness) readAllHistory(query ledgerclient.HistoryQuery) (records []string, pageCount int) {
	var batches []*ledgerclient.Batch
	for complete := false; !complete; pageCount++ {
		page, err := awaitRead(h, func(done func(ledgerclient.HistoryPage, error)) { h.client.Reader.ReadHistory(query, done) })
		require.NoError(h.t, err)
		if batches, complete = append(batches, page.Batches...), page.Complete; query.NewestFirst {
			query.LastBatch = page.FirstBatch - 1
		} else {
			query.FirstBatch = page.LastBatch + 1
		}
	}
	if query.NewestFirst {
		slices.Reverse(batches)
	}
	for _, batch := range batches {
		for _, slice := range batch.Slices {
			require.NoError(h.t, protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
				records = append(records, fmt.Sprint(batch.Number(), section.ID, record))
			}))
		}
	}
	return records, pageCount
}

func TestHistoryHoldsExactlyTheRequestedSections(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(600, promptTimeout)
	traders, instruments := []protocol.TraderID{5, 2}, []protocol.InstrumentID{1}
	for _, test := range []struct {
		query             ledgerclient.HistoryQuery
		expectedPageCount int
	}{
		{ledgerclient.HistoryQuery{Traders: traders[:1], LastBatch: 600}, 1},
		{ledgerclient.HistoryQuery{Traders: traders, FirstBatch: 250, LastBatch: 600, NewestFirst: true}, 1},
		{ledgerclient.HistoryQuery{Traders: traders, Instruments: instruments, LastBatch: 600, NewestFirst: true}, 2},
		{ledgerclient.HistoryQuery{Traders: traders, Instruments: instruments, FirstBatch: 590, LastBatch: 599}, 1},
		{ledgerclient.HistoryQuery{Instruments: instruments, FirstBatch: 3, LastBatch: 598}, 2},
		{ledgerclient.HistoryQuery{Traders: traders, FirstBatch: 601, LastBatch: 600}, 1},
	} {
		var expected []string
		h.VisitRecords(test.query.LastBatch, func(batch uint64, section *protocol.Section, record *protocol.Record) {
			isTrader := section.Kind == protocol.SectionTrader && slices.Contains(test.query.Traders, protocol.TraderID(section.ID))
			isInstrument := section.Kind == protocol.SectionInstrument && slices.Contains(test.query.Instruments, protocol.InstrumentID(section.ID))
			if batch >= test.query.FirstBatch && (isTrader || isInstrument) {
				expected = append(expected, fmt.Sprint(batch, section.ID, record))
			}
		})
		actual, pageCount := h.readAllHistory(test.query)
		require.Equal(t, expected, actual, "%+v", test.query)
		require.Equal(t, test.expectedPageCount, pageCount, "%+v", test.query)
	}
}

func TestOutcomeQuerySkipsThePartsAfterTheOutcomes(t *testing.T) {
	t.Parallel()
	const trader, shardCount = 2, 32
	genesis := newHarnessGenesis()
	genesis.Parameters.ShardCount = shardCount
	h := newHarnessWithGenesis(t, genesis)
	// Setting the dead man's switch adds a result to an outcome, and no other record.
	for _, counts := range []struct{ orders, switches int }{{10_000, 0}, {3, 0}, {10_000, 40_000}, {0, 0}, {0, 300_000}} {
		operations := slices.Repeat([]protocol.Operation{{Kind: protocol.OperationSetDeadManSwitch}}, counts.switches)
		for id := range uint64(counts.orders) {
			order := protocol.Order{ClientOrderID: 1<<60 + id, Account: 2 * trader, Price: 1, Quantity: 1}
			operations = append(operations, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order})
		}
		h.publishBatch(h.ClearOperations(map[protocol.TraderID][]protocol.Operation{trader: operations}))
		require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
	}
	selectOutcomes := func(records []string) []string {
		return slices.DeleteFunc(records, func(record string) bool { return !strings.Contains(record, " outcome ") })
	}
	for _, test := range []struct {
		query ledgerclient.HistoryQuery
		// maxRecordShare bounds the records of the page, relative to all of the trader's.
		maxRecordShare float64
	}{
		{ledgerclient.HistoryQuery{LastBatch: 2}, 0.1},
		{ledgerclient.HistoryQuery{LastBatch: 4, NewestFirst: true}, 0.25},
		{ledgerclient.HistoryQuery{LastBatch: 5}, 1},
		{ledgerclient.HistoryQuery{FirstBatch: 2, LastBatch: 5, NewestFirst: true}, 1},
	} {
		test.query.Traders = []protocol.TraderID{trader}
		expected, _ := h.readAllHistory(test.query)
		test.query.OutcomesOnly = true
		actual, _ := h.readAllHistory(test.query)
		require.LessOrEqual(t, float64(len(actual))/float64(len(expected)), test.maxRecordShare, "%+v", test.query)
		expected = selectOutcomes(expected)
		require.NotEmpty(t, expected)
		require.Equal(t, expected, selectOutcomes(actual), "%+v", test.query)
	}
}

func TestQueryFloodIsRefusedAndDelaysNoBatch(t *testing.T) {
	h, refusalCount, answerCount := newHarness(t), 0, 0
	h.Intercept = func(packet *nodetest.Packet) bool {
		if reply, err := ledgerrpc.DecodeReply(packet.Payload); packet.Kind == ledgerrpc.KindReply && err == nil && reply.Status == ledgerrpc.StatusUnavailable {
			refusalCount++
		} else if packet.Kind == ledgerrpc.KindReply {
			answerCount++
		}
		return true
	}
	for id := range uint64(1 + query.QueueCapacity + 5) {
		h.SendMessage(node.Gateway(1), node.Ledger(0), (&ledgerrpc.Query{ID: id, Kind: ledgerrpc.QueryOpenOrders, Trader: 4, Limit: 10}).Message())
	}
	h.publishBatch(h.GenerateBatch())
	h.RunFor(promptTimeout)
	require.Equal(t, 5, refusalCount)
	require.EqualValues(t, 1, h.getAppliedBatch(0))
	require.Less(t, answerCount, query.QueueCapacity/2, "the batch did not overtake the reads")
}

func TestReadsOutlastTheFullQueueOfTheOnlyReplica(t *testing.T) {
	h, doneCount := newHarness(t), 0
	h.StopNode(node.Ledger(1))
	h.StopNode(node.Ledger(2))
	for range 2 * query.QueueCapacity {
		h.client.Reader.ReadOpenOrders(0, 4, 0, 10, func(_ []ledgerrpc.OpenOrder, err error) {
			require.NoError(t, err)
			doneCount++
		})
	}
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return doneCount == 2*query.QueueCapacity }))
}

func TestOrderSearchFindsTheLatestEnd(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	for _, lastBatch := range []uint64{3, 200, 257, longHistoryBatches} {
		expected := map[uint64]string{}
		h.VisitRecords(lastBatch, func(batch uint64, section *protocol.Section, record *protocol.Record) {
			switch description := fmt.Sprint(batch, record); {
			case section.ID != 2:
			case record.Kind == protocol.RecordFill && record.Fill.Remaining == 0:
				expected[record.Fill.ClientOrderID] = description
			case record.Kind == protocol.RecordOrderClosed:
				expected[record.Closure.ClientOrderID] = description
			case record.Kind == protocol.RecordOrderRejected && record.Rejection.Operation != protocol.OperationCancelOrder:
				expected[record.Rejection.ClientOrderID] = description
			}
		})
		actual := map[uint64]string{}
		for id := range uint64(10) {
			query := ledgerclient.HistoryQuery{Traders: []protocol.TraderID{2}, Shards: []int{2}, LastBatch: lastBatch, NewestFirst: true, EndedOrderID: &id}
			page, err := awaitRead(h, func(done func(ledgerclient.HistoryPage, error)) { h.client.Reader.ReadHistory(query, done) })
			require.NoError(t, err)
			for _, batch := range page.Batches {
				require.NoError(t, protocol.VisitRecords(batch.Slices[2], func(_ *protocol.Section, record *protocol.Record) {
					actual[id] += fmt.Sprint(batch.Number(), record)
				}))
			}
		}
		require.Equal(t, expected, actual, "up to batch %d", lastBatch)
	}
}

func TestBalancePagesOverSeveralShardsJoinToTheWholeReply(t *testing.T) {
	h, accounts := newHarness(t), []protocol.AccountID{4, 5}
	h.settleBatches(20, promptTimeout)
	for limit := 1; limit <= 7; limit++ {
		var balances []ledgerrpc.Balance
		for next := new(ledgerrpc.BalanceKey); next != nil; {
			page, err := awaitRead(h, func(done func(ledgerclient.BalancePage, error)) {
				h.client.Reader.ReadBalancePage(10, 2, accounts, *next, limit, done)
			})
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Balances), limit)
			balances, next = append(balances, page.Balances...), page.Next
		}
		require.Equal(t, h.ComputeBalances(10, accounts), balances)
	}
}

func TestOrderEventsOfASplitTraderAreFoundOnEveryShard(t *testing.T) {
	const trader = 2
	h, shardSlices := newHarness(t), make([][]byte, 4)
	for shard := range shardSlices {
		var records []byte
		for id := range uint64(3) {
			closure := protocol.OrderClosure{ClientOrderID: id, Reason: protocol.CloseExpired, Remaining: int64(protocol.GetPartIndex(trader, shard, 4))}
			records = (&protocol.Record{Kind: protocol.RecordOrderClosed, Closure: closure}).Append(records)
		}
		shardSlices[shard] = protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTraderPart, trader, records)
	}
	h.Entries = append(h.Entries, ledgertest.CertifyResult(h.Network, protocol.ResultHeader{Batch: 1, Previous: h.Network.ID}, shardSlices))
	h.publishBatch(h.Entries[0])
	require.True(t, h.RunUntil(promptTimeout, h.isSettled))

	events, _ := h.readAllHistory(ledgerclient.HistoryQuery{Traders: []protocol.TraderID{trader}, LastBatch: 1, OrderID: new(uint64(1))})
	require.Len(t, events, 4)
	ends, _ := h.readAllHistory(ledgerclient.HistoryQuery{Traders: []protocol.TraderID{trader}, LastBatch: 1, EndedOrderID: new(uint64(1))})
	require.Equal(t, []string{"1 2 order_closed {ClientOrderID:1 Reason:expired Remaining:3}"}, ends)
}

func TestOpenOrdersBeyondOnePageAreJoined(t *testing.T) {
	const orderCount = 2*ledgerrpc.MaxPageRows + 10
	h, shardSlices := newHarness(t), slices.Repeat([][]byte{protocol.AppendSliceHeader(nil)}, 4)
	var records []byte
	var expected []ledgerrpc.OpenOrder
	for id := range uint64(orderCount) {
		order := protocol.Order{ClientOrderID: 3 * id, Quantity: 1}
		records = (&protocol.Record{Kind: protocol.RecordOrderOpened, Order: order}).Append(records)
		expected = append(expected, ledgerrpc.OpenOrder{Order: order, Batch: 1, Remaining: 1})
	}
	shardSlices[0] = protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 4, records)
	h.Entries = append(h.Entries, ledgertest.CertifyResult(h.Network, protocol.ResultHeader{Batch: 1, Previous: h.Network.ID}, shardSlices))
	h.publishBatch(h.Entries[0])
	require.True(t, h.RunUntil(promptTimeout, h.isSettled))
	for _, limit := range []int{ledgerrpc.MaxPageRows, orderCount - 1, ledgerrpc.MaxReplyRows} {
		orders, err := awaitRead(h, func(done func([]ledgerrpc.OpenOrder, error)) { h.client.Reader.ReadOpenOrders(1, 4, 0, limit, done) })
		require.NoError(t, err)
		require.Equal(t, expected[:min(limit, orderCount)], orders)
	}
}

func TestBackgroundReadOutlastsSlowReplicas(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(5, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindReply {
			packet.Delay = 5 * time.Second
		}
		return true
	}
	query := ledgerclient.HistoryQuery{AllTraders: true, AllInstruments: true, FirstBatch: 1, LastBatch: 5}
	readPage := func(done func(ledgerclient.HistoryPage, error)) { h.client.Reader.ReadHistory(query, done) }
	_, err := awaitRead(h, readPage)
	require.ErrorIs(t, err, ledgerclient.ErrUnavailable)

	query.IsBackground = true
	page, err := awaitRead(h, readPage)
	require.NoError(t, err)
	require.True(t, page.Complete)
}
