package fix

import (
	"testing"
	"time"

	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// settleAfterStart passes records to a bridge that is not current yet.
func (h *harness) settleAfterStart(records ...protocol.Record) {
	var encoded []byte
	for _, record := range records {
		encoded = record.Append(encoded)
	}
	h.batch++
	b := &bridge{journal: h.journal, startMS: testTime.UnixMilli()}
	b.handleSettlement(&client.Settlement{Batch: h.batch, Traders: []client.TraderRecords{{Encoded: encoded}}})
	h.crashAndRecover()
}

func newBidOpening(id uint64, price, quantity int64) protocol.Record {
	return protocol.Record{Kind: client.RecordOrderOpened, Order: protocol.Order{
		ClientOrderID: id, Side: client.Buy, TimeInForce: client.GoodTillCancelled, Price: price, Quantity: quantity,
	}}
}

// newRestoredHarness has the order A with 3 filled lots, which two requests that the directory lacks have replaced with 901.
func newRestoredHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 3, 7))
	h.takeReports()
	h.settleAfterStart(newClosure(1, protocol.CloseReplaced), newBidOpening(900, 101, 7), newClosure(900, protocol.CloseReplaced), newBidOpening(901, 102, 9))
	h.expectReports("150=D 17=2-2 11=A 37=1 198=900 39=1 44=1.01 38=10", "150=D 17=2-4 11=A 37=1 198=901 39=1 44=1.02 38=12 14=3 151=9 58=replaced")
	return h
}

func TestOldCopyOfTheDirectoryFollowsAReplaceThatItLacks(t *testing.T) {
	h := newRestoredHarness(t)
	h.settleRecords(newFill(901, 2, 7))
	h.expectReports("150=F 11=A 37=1 14=5 151=7")
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	for _, request := range []string{"35=F 11=C 41=A", "35=F 11=D 41=lacking 37=1", "35=q 11=E 530=7"} {
		require.Equal(t, []string{"cancel 901"}, summarizeOperations(h.receiveMessage(request)), request)
	}
	h.takeReports()
	require.Empty(t, h.receiveMessage("35=F 11=F 41=lacking"))
	require.Contains(t, h.journal.state.Outbox[0].buildMessage(h.catalog).GetValue(tag.Text), "old copy")
}

func TestAdoptedVersionIsReplacedByALowerID(t *testing.T) {
	h := newRestoredHarness(t)
	require.Equal(t, uint64(901), h.receiveMessage(newOrderA + "35=G 11=B 41=A")[0].TargetOrderID)
	h.receiveMessage(newOrderA + "35=G 11=C 41=A")
	h.settleRecords(newClosure(901, protocol.CloseReplaced), newOpening(2))
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	require.Equal(t, uint64(2), h.journal.state.findChain("B").ClientOrderID)
}

func TestAdoptionKeepsTheReceiptOfItsOrder(t *testing.T) {
	h := newRestoredHarness(t)
	h.settleRecords(newFill(901, 9, 0))
	h.takeReports()
	h.resetSessionAt(testTime.Add(time.Minute))
	require.Empty(t, h.receiveMessage(newOrderA+"97=Y"))
	h.expectReports("150=8 103=6 37=1 39=2")
}

func TestOldCopyOfTheDirectoryCancelsAnOrderThatItLacks(t *testing.T) {
	h := newHarness(t)
	h.settleAfterStart(newBidOpening(1, 100, 10))
	operations := h.receiveMessage("35=F 11=B 41=A")
	knownissue.ExpectFailure(t, 737, func(t testing.TB) { require.Equal(t, []string{"cancel 1"}, summarizeOperations(operations)) })
}
