package fix

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newOrderA gets the request ID 1 if it is the first request.
const newOrderA = "35=D 11=A 55=AAA-USD 54=1 40=2 38=10 44=1.00 "

const testSessionID = 5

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
	// timeMS is when messages arrive.
	timeMS int64
	// rejection is the session-level or business rejection of the last message.
	rejection quickfix.MessageRejectError
	// bundles are those of the last message, and unsettled the guarded ones that settleRecords has not used.
	bundles, unsettled []bundle
	requestCount       uint64
}

// newHarness has opened the generation 1.
func newHarness(t *testing.T) *harness {
	h := newHarnessWithoutSession(t)
	h.commit(&entry{StartedSessionID: testSessionID, TimeMS: 1, Batch: new(uint64(0))})
	h.commit(&entry{SentGeneration: 1})
	h.commit(&entry{OpenedSession: &client.Session{ID: testSessionID, Generation: 1}})
	return h
}

// commit applies e and makes it durable.
func (j *journal) commit(e *entry) error {
	return cmp.Or(j.stageEntry(func(*state) *entry { return e }), j.flush())
}

// newHarnessWithoutSession follows the rules of release 0.5.0.
func newHarnessWithoutSession(t *testing.T) *harness {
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

// receiveMessage returns the operations of the message, without session requests.
func (h *harness) receiveMessage(text string) (operations []client.Operation) {
	t := translator{state: h.journal.state, catalog: h.catalog, message: parseRequest(text), nextID: h.journal.state.LastID + 1, cutTimeMS: h.timeMS}
	t.entry.TimeMS = h.timeMS
	h.rejection = t.translate()
	h.bundles = t.listBundles(time.Now())
	h.commit(&t.entry)
	for _, sent := range h.bundles {
		if sent.isGuarded {
			h.unsettled, sent.operations = append(h.unsettled, sent), sent.operations[1:]
		}
		operations = append(operations, sent.operations...)
	}
	return operations
}

// isOutcomeOf reports whether record can be the first that operation causes.
func isOutcomeOf(record protocol.Record, operation client.Operation) bool {
	switch record.Kind {
	case client.RecordOrderOpened:
		return operation.Kind == protocol.OperationPlaceOrder && record.Order.ClientOrderID == operation.Order.ClientOrderID
	case client.RecordOrderClosed:
		reasons := map[protocol.OperationKind]client.CloseReason{protocol.OperationCancelOrder: client.CloseCancelled, protocol.OperationReplaceOrder: client.CloseReplaced}
		return record.Closure.Reason == reasons[operation.Kind] && record.Closure.ClientOrderID == operation.TargetOrderID
	}
	return record.Rejection.Operation == operation.Kind && record.Rejection.ClientOrderID == cmp.Or(operation.Order.ClientOrderID, operation.TargetOrderID)
}

func (h *harness) newRequestRecord(guard client.Operation) protocol.Record {
	h.requestCount++
	request := protocol.SessionRequest{SessionID: testSessionID, RequestCount: h.requestCount, OperationCount: guard.GuardedCount, Reference: guard.Reference}
	return protocol.Record{Kind: client.RecordSessionRequest, Request: request}
}

// settleRecords inserts the record of the oldest unsettled bundle before each record that can be that bundle's first.
func (h *harness) settleRecords(records ...protocol.Record) {
	var recorded []protocol.Record
	operationCount := 0
	for _, record := range records {
		index := slices.IndexFunc(h.unsettled, func(sent bundle) bool { return isOutcomeOf(record, sent.operations[1]) })
		if operationCount <= 0 && index >= 0 {
			guard := h.unsettled[index].operations[0]
			recorded, operationCount = append(recorded, h.newRequestRecord(guard)), guard.GuardedCount
			h.unsettled = slices.Delete(h.unsettled, index, index+1)
		}
		recorded = append(recorded, record)
		if record.Closure.Reason != client.CloseReplaced {
			operationCount--
		}
	}
	h.settleExactly(recorded...)
}

func (h *harness) settleExactly(records ...protocol.Record) {
	h.batch++
	h.commit(&entry{Batch: new(h.batch), Records: encodeRecords(records...)})
}

func encodeRecords(records ...protocol.Record) (encoded []byte) {
	for _, record := range records {
		encoded = record.Append(encoded)
	}
	return encoded
}

// takeReports empties the outbox.
func (h *harness) takeReports() (messages [][]string) {
	for _, r := range h.journal.state.Outbox {
		message := r.appendFields(nil, h.catalog)
		messages = append(messages, validateReport(h.t, message))
		h.commit(&entry{Message: message.Encode(), MessageSequence: len(messages)})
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
