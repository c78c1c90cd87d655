package stream

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const movementBatchCount = 6

// settleMovements publishes movementBatchCount batches, 200 ms apart, with 3 MiB of movements of trader 0 each.
func (h *harness) settleMovements(amount int64) {
	movement := protocol.Movement{Kind: protocol.MovementTransfer, Account: 1, Counterparty: 2, Amount: amount, Reference: strings.Repeat("x", 48)}
	encoded := (&protocol.Record{Kind: protocol.RecordMovement, Movement: movement}).Append(nil)
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 0, bytes.Repeat(encoded, 3<<20/len(encoded)))
	for range movementBatchCount {
		h.settleSlice(slice)
		h.RunFor(200 * time.Millisecond)
	}
}

func newMovementSubscription() *kiwarav1.Subscribe {
	return &kiwarav1.Subscribe{Traders: []uint32{0}, Fragments: true, LastRecordKind: uint32(protocol.GetLastRecordKind())}
}

// getLag returns the number of batches that the last opened stream has not been sent in full.
func (h *harness) getLag() uint64 {
	streams := h.publisher.settlements.parked.wakeAll(h.publisher.settlements.streams)
	return h.ledger.Watermark() - streams[len(streams)-1].position
}

func TestReceivedTransfersAreNotChargedToTheirRecipient(t *testing.T) {
	h := newHarness(t)
	h.subscribe(1, newMovementSubscription(), session.NewTrader(0))
	h.settleMovements(1)
	require.Zero(t, h.getLag())
}

func TestSentTransfersAreCharged(t *testing.T) {
	h := newHarness(t)
	h.subscribe(1, newMovementSubscription(), session.NewTrader(0))
	h.settleMovements(-1)
	require.Positive(t, h.getLag())
}

func TestFurtherCopiesOfReceivedTransfersAreCharged(t *testing.T) {
	h, trader := newHarness(t), session.NewTrader(0)
	h.subscribe(records.FreeCopyCount, newMovementSubscription(), trader).IsBlocked = true
	h.subscribe(1, newMovementSubscription(), trader)
	h.settleMovements(1)
	require.Positive(t, h.getLag())
}

func TestEarlierReceivedTransfersAreCharged(t *testing.T) {
	h, request := newHarness(t), newMovementSubscription()
	h.settleMovements(1)
	request.AfterBatch = new(uint64(0))
	h.subscribe(1, request, session.NewTrader(0))
	h.RunFor(time.Second)
	require.Positive(t, h.getLag())
}
