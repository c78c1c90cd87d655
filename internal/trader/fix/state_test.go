package fix

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newOrderA gets the request ID 1 if it is the first request.
const newOrderA = "35=D 11=A 55=AAA-USD 54=1 40=2 38=10 44=1.00 "

var testIdentity = identity{Version: journalVersion, Trader: 1, Session: "test"}

// harness drives a journal without a network, and recovers it from a crash after every entry.
type harness struct {
	t       *testing.T
	disk    *memoryfs.Disk
	journal *journal
	catalog *client.Catalog
	// transcript holds the committed entries, one per line.
	transcript strings.Builder
	batch      uint64
	// unsettledBatchCount is the number of cuts after batch.
	unsettledBatchCount uint64
	// timeMS is when messages arrive.
	timeMS int64
	// rejection is the session-level or business rejection of the last message.
	rejection  quickfix.MessageRejectError
	superseded supersededQuotes
}

func newHarness(t *testing.T) *harness {
	catalog, err := client.NewCatalog(&kiwarav1.Catalog{
		Assets:      []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "AAA"}},
		Instruments: []*kiwarav1.Instrument{{Symbol: "AAA-USD", Base: 1, LotUnits: 1, TickUnits: 1}, {Symbol: "LOT3", Base: 1, LotUnits: 3, TickUnits: 1}},
	})
	require.NoError(t, err)
	h := &harness{t: t, disk: memoryfs.New(), catalog: catalog}
	h.crashAndRecover()
	return h
}

func (h *harness) crashAndRecover() {
	h.disk = h.disk.Crash(rand.New(rand.NewPCG(1, 0)))
	var err error
	h.journal, err = openJournal(h.disk.Root(), testIdentity, &diskWatchdog{})
	require.NoError(h.t, err)
}

func (h *harness) commit(e *entry) {
	require.NoError(h.t, json.NewEncoder(&h.transcript).Encode(e))
	require.NoError(h.t, h.journal.commit(e))
	h.crashAndRecover()
}

func (h *harness) receiveMessage(text string) []client.Operation {
	t := translator{state: h.journal.state, catalog: h.catalog, message: parseRequest(text), nextID: h.journal.state.LastID + 1}
	t.cutBatch, t.cutTimeMS = h.batch+h.unsettledBatchCount, h.timeMS
	t.entry.TimeMS = h.timeMS
	h.rejection = t.translate()
	h.commit(&t.entry)
	var operations []client.Operation
	for _, id := range t.listRequestIDs() {
		operations = append(operations, h.journal.state.buildOperations(id)...)
	}
	return operations
}

func (h *harness) settleRecords(records ...protocol.Record) {
	h.batch++
	e := &entry{Batch: new(h.batch)}
	for _, record := range records {
		e.Records = record.Append(e.Records)
	}
	h.commit(e)
}

// takeReports empties the outbox.
func (h *harness) takeReports() (messages [][]string) {
	for _, r := range h.journal.state.Outbox {
		message := r.buildMessage(h.catalog)
		messages = append(messages, validateReport(h.t, message))
		h.commit(newMessageEntry(len(messages), message.Encode()))
	}
	require.Empty(h.t, h.journal.state.Outbox)
	return messages
}

func (h *harness) expectReports(expected ...string) {
	h.t.Helper()
	messages := h.takeReports()
	require.Len(h.t, messages, len(expected))
	for i, message := range messages {
		require.Subset(h.t, message, strings.Fields(expected[i]))
	}
}

func newOpening(id uint64) protocol.Record {
	return protocol.Record{Kind: client.RecordOrderOpened, Order: protocol.Order{ClientOrderID: id}}
}

func newFill(id uint64, quantity, remaining int64) protocol.Record {
	return protocol.Record{Kind: client.RecordFill, Fill: protocol.Fill{ClientOrderID: id, Price: 99, Quantity: quantity, Remaining: remaining}}
}

func newClosure(id uint64, reason protocol.CloseReason) protocol.Record {
	return protocol.Record{Kind: client.RecordOrderClosed, Closure: protocol.OrderClosure{ClientOrderID: id, Reason: reason}}
}

func newRejection(id uint64, kind protocol.OperationKind, code client.ResultCode) protocol.Record {
	return protocol.Record{Kind: client.RecordOrderRejected, Rejection: protocol.OrderRejection{ClientOrderID: id, Operation: kind, Code: code}}
}

func TestInvalidRequestsAreRejectedWithTheirField(t *testing.T) {
	for request, expected := range map[string]string{
		newOrderA + "40=1":       "OrdType (40)",
		newOrderA + "54=5":       "Side (54)",
		newOrderA + "1=main":     "Account (1)",
		newOrderA + "55=ZZZ":     `"ZZZ" is not listed`,
		newOrderA + "44=1.001":   "not a multiple of 0.01",
		newOrderA + "38=-1":      `quantity is "-1"`,
		newOrderA + "15=EUR":     "Currency (15)",
		newOrderA + "59=4":       "TimeInForce (59)",
		newOrderA + "59=6":       "ExpireTime (126)",
		"35=F 11=B 41=A":         "OrigClOrdID (41)",
		"35=q 11=B 530=2":        "MassCancelRequestType (530)",
		"35=q 11=B 530=1 55=ZZZ": `"ZZZ" is not listed`,
	} {
		h := newHarness(t)
		require.Empty(t, h.receiveMessage(request))
		require.Contains(t, strings.Join(h.takeReports()[0], " "), expected)
	}
}

func TestDuplicateClOrdIDPlacesNoOrder(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	require.Empty(t, h.receiveMessage(newOrderA))
	h.expectReports("150=0", "150=F", "11=A 150=8 39=2 103=6")
}

func TestReplaceAndCancelThatLoseToFills(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 3, 7))
	replace := h.receiveMessage(newOrderA + "35=G 11=B 41=A 38=8")[0]
	require.Equal(t, []int64{5, 7}, []int64{replace.Order.Quantity, replace.TargetQuantity})
	h.settleRecords(newFill(1, 6, 1))
	h.receiveMessage("35=F 11=C 41=A")
	h.settleRecords(newRejection(2, protocol.OperationReplaceOrder, client.ResultReplaceMismatch), newFill(1, 1, 0))
	h.settleRecords(newRejection(1, protocol.OperationCancelOrder, client.ResultUnknownOrder))
	h.expectReports("17=1-1 150=0", "17=1-2 14=3", "17=2-1 14=9", "35=9 11=B 41=A 39=1 434=2", "39=2 14=10 6=0.99", "35=9 11=C 39=2 434=1 102=0")

	h.receiveMessage(newOrderA + "11=D")
	h.journal.state.resetSession(time.Unix(0, 0).UTC())
	require.NoError(t, json.NewEncoder(&h.transcript).Encode(entry{Checkpoint: h.journal.state}))
	fixture.CheckText(t, "journal.jsonl", h.transcript.String())
}

func TestUnsolicitedClosures(t *testing.T) {
	for reason, expected := range map[protocol.CloseReason]string{
		protocol.CloseExpired: "150=C 39=C", protocol.CloseDeadManSwitch: "150=4 58=dead_man_switch",
		protocol.CloseCancelled: "150=4 58=cancelled", protocol.CloseReplaced: "150=4 58=replaced",
	} {
		h := newHarness(t)
		h.receiveMessage(newOrderA)
		h.settleRecords(newOpening(1), newClosure(1, reason), newOpening(77), newFill(77, 1, 0))
		h.expectReports("150=0", "11=A 151=0 "+expected)
	}
}

func TestBarrierFailsOnlyEarlierUnresolvedRequests(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "11=B")
	h.receiveMessage("35=F 11=C 41=A")
	h.commit(&entry{BarrierID: 4})
	h.receiveMessage(newOrderA + "11=D")
	require.NoError(t, h.journal.resetSession())
	h.settleRecords(newOpening(1))
	h.expectReports("11=A 150=0")
	h.settleRecords(newRejection(4, protocol.OperationCancelOrder, client.ResultUnknownOrder))
	h.expectReports("11=B 150=8", "35=9 11=C 39=0")
	h.commit(&entry{FailedIDs: []uint64{5}, Reason: "overloaded"})
	h.expectReports("11=D 150=8 58=overloaded")
}

func TestEveryCancelOfAClosedOrderIsAnswered(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage("35=F 11=B 41=A")
	h.receiveMessage("35=F 11=C 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseCancelled))
	h.commit(&entry{FailedIDs: []uint64{2}, Reason: "expired"})
	h.expectReports("150=0", "11=B 150=4", "35=9 11=C 102=0")
}

func TestJournalRefusesAnotherIdentity(t *testing.T) {
	_, err := openJournal(newHarness(t).disk.Root(), identity{Version: journalVersion, Trader: 2}, &diskWatchdog{})
	require.ErrorContains(t, err, "Trader:1")
}

func TestFullDiskStopsTheJournalWithoutStoringTheEntry(t *testing.T) {
	h := newHarness(t)
	h.disk.SetCapacity(h.disk.UsedBytes())
	require.Error(t, h.journal.commit(&entry{NextTargetSequence: 9, Reason: strings.Repeat("x", journalSegmentBytes)}))
	<-h.journal.failed
	require.Error(t, h.journal.commit(&entry{NextTargetSequence: 10}))
	require.NotEqual(t, 10, h.journal.state.NextTargetSequence)
	h.disk.SetCapacity(1 << 30)
	require.Error(t, h.journal.flush(), "no message may leave the process")
	h.crashAndRecover()
	require.Equal(t, 1, h.journal.state.NextTargetSequence)
}

func FuzzEveryRequestCanBeReported(f *testing.F) {
	f.Add(newOrderA + "35=G 11=B 41=A 59=6 126=20300101-00:00:00")
	f.Add("35=q 11=B 530=1 55=AAA-USD 54=1")
	f.Fuzz(func(t *testing.T, text string) {
		h := newHarness(t)
		h.receiveMessage(newOrderA)
		requestCount := 1 + len(h.receiveMessage(text))
		h.commit(&entry{FailedIDs: []uint64{1, 2}, Reason: "refused"})
		require.GreaterOrEqual(t, len(h.takeReports()), requestCount)
	})
}

func TestCancelThatAReplaceOvertakesNamesThatCause(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage("35=F 11=B 41=A")
	h.receiveMessage(newOrderA + "35=G 11=C 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseReplaced), newOpening(3))
	require.Subset(t, h.takeReports()[1], []string{"35=9", "11=B", "39=0", "58=" + reasonOvertaken})
}
