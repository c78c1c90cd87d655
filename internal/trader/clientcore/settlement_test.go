package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func newUndecodableBatch(batch uint64) *kiwarav1.ServerMessage {
	const undefinedLimitKind = 99
	settled := newSettledBatch(batch)
	settled.GetSettledBatch().Traders = []*kiwarav1.TraderRecords{{Trader: 1, CanonicalRecords: []byte{byte(protocol.RecordLimitChanged), undefinedLimitKind, 1}}}
	return settled
}

func TestRecordOfALaterReleaseIsSkipped(t *testing.T) {
	h := newHarness(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	settled := newSettledBatch(startBatch+1, envelope)
	records := settled.GetSettledBatch().Traders[0]
	records.CanonicalRecords = append([]byte{byte(protocol.GetLastRecordKind()) + 1, 1, 0xff}, records.CanonicalRecords...)
	h.deliverMessages(settled)
	require.Equal(t, StatusApplied, envelope.Status)
	require.Equal(t, []uint64{startBatch + 1}, h.settlements)
}

func TestUndecodableRecordsFromTwoGatewaysStopTheClient(t *testing.T) {
	h := newHarness(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	requireFailover := func(messages ...*kiwarav1.ServerMessage) {
		dialCount := len(h.dialed)
		h.deliverMessages(messages...)
		require.NoError(t, h.core.Err(), "one gateway cannot stop the client")
		for range 100 {
			if len(h.dialed) == dialCount {
				h.advanceTime(10 * time.Millisecond)
			}
		}
		require.Len(t, h.dialed, dialCount+1)
		h.acceptConnection()
	}
	requireFailover(newUndecodableBatch(startBatch + 1))
	requireFailover(newSettledBatch(startBatch+1), newUndecodableBatch(startBatch+2))
	h.deliverMessages(newUndecodableBatch(startBatch + 2))
	require.ErrorContains(t, h.core.Err(), "limit kind 99 is undefined")
	require.ErrorContains(t, h.core.Err(), "too old")
	require.Equal(t, StatusUnknown, envelope.Status)
}

func TestUndecodableRecordsFromTheOnlyGatewayStopTheClient(t *testing.T) {
	h := newHarness(t, Config{Gateways: []int{0}})
	h.deliverMessages(newUndecodableBatch(startBatch + 1))
	require.ErrorContains(t, h.core.Err(), "too old")
}

func TestRecordsOfAnUnsubscribedTraderAreNotDelivered(t *testing.T) {
	const unsubscribedTrader = 3
	h := newHarness(t, Config{})
	fill := protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: 1, Price: 100, Quantity: 500}}
	settled := newSettledBatch(startBatch + 1)
	settled.GetSettledBatch().Traders = []*kiwarav1.TraderRecords{{Trader: unsubscribedTrader, CanonicalRecords: fill.Append(nil)}}
	dialCount := len(h.dialed)
	h.deliverMessages(settled)
	require.Empty(t, h.settlements)
	h.advanceTime(100 * time.Millisecond)
	require.Greater(t, len(h.dialed), dialCount, "the client leaves the gateway")
	require.NoError(t, h.core.Err())
}
