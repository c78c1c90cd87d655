package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// encodeFills returns a slice with one fill for each of traders, which must be increasing.
func encodeFills(traders ...uint32) []byte {
	slice := protocol.AppendSliceHeader(nil)
	for _, trader := range traders {
		slice = protocol.AppendSection(slice, protocol.SectionTrader, trader, encodedFill)
	}
	return slice
}

func (h *harness) subscribeTraders(request *kiwarav1.Subscribe) *sessiontest.Connection {
	var traders []*session.Trader
	for _, id := range request.Traders {
		traders = append(traders, session.NewTrader(protocol.TraderID(id)))
	}
	return h.subscribe(1, request, traders...)
}

func TestParkedStreamsGetEveryRecordAndNoLongSilence(t *testing.T) {
	const streamCount, streamTraderCount, batchCount = 200, 3, 60
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	var connections []*sessiontest.Connection
	for index := range uint32(streamCount) {
		first := streamTraderCount * index
		connections = append(connections, h.subscribeTraders(&kiwarav1.Subscribe{Traders: []uint32{first, first + 1, first + 2}}))
	}
	expected := make([][][2]uint64, streamCount)
	for batch := uint64(1); batch <= batchCount; batch++ {
		var traders []uint32
		for trader := range uint32(streamCount * streamTraderCount) {
			if random.IntN(100) == 0 {
				traders = append(traders, trader)
				expected[trader/streamTraderCount] = append(expected[trader/streamTraderCount], [2]uint64{batch, uint64(trader)})
			}
		}
		h.settleSlice(encodeFills(traders...))
		require.Less(t, len(h.publisher.settlements.streams), streamCount/4, "the streams that the next batch visits")
	}
	for index, connection := range connections {
		var received [][2]uint64
		lastBatch := uint64(0)
		for _, message := range h.listMessages(connection) {
			batch := message.GetSettledBatch()
			require.Greater(t, batch.Batch, lastBatch)
			require.LessOrEqual(t, batch.Batch, lastBatch+progressIntervalBatches)
			lastBatch = batch.Batch
			for _, trader := range batch.Traders {
				received = append(received, [2]uint64{batch.Batch, uint64(trader.Trader)})
			}
		}
		require.Greater(t, lastBatch, uint64(batchCount-progressIntervalBatches))
		require.Equal(t, expected[index], received)
	}
	require.Zero(t, h.ledger.lastQuery, "no stream has replayed")
}

// versionedLedger pushes excerpts without any section while isFilterOld is set.
type versionedLedger struct {
	fakeLedger
	isFilterOld bool
	filter      ledgerrpc.Filter
}

func (l *versionedLedger) UpdateFilter(update func(*ledgerrpc.Filter) bool) uint64 {
	update(&l.filter)
	return 1
}

func (l *versionedLedger) PeekComplete() *ledgerclient.Batch {
	batch := l.fakeLedger.PeekComplete()
	if batch == nil {
		return nil
	}
	if l.isFilterOld {
		return &ledgerclient.Batch{Certificate: batch.Certificate}
	}
	batch.FilterVersion = 1
	return batch
}

func newVersionedHarness(t *testing.T) (h *harness, ledger *versionedLedger, settle func(traders ...uint32)) {
	h, ledger = newHarness(t), &versionedLedger{}
	h.publisher.ledger, h.publisher.replayer.ledger = ledger, ledger
	return h, ledger, func(traders ...uint32) {
		batch := &ledgerclient.Batch{Slices: [][]byte{encodeFills(traders...)}}
		batch.Certificate.Header.Batch = ledger.Watermark() + 1
		ledger.batches = append(ledger.batches, batch)
		h.publisher.PublishBatches()
		h.RunFor(2 * nodetest.WorkDuration)
	}
}

func TestParkedStreamReplaysABatchOfAnEarlierFilter(t *testing.T) {
	h, ledger, settle := newVersionedHarness(t)
	connection := h.subscribeTraders(&kiwarav1.Subscribe{Traders: []uint32{7}})
	settle()
	require.Equal(t, 1, h.publisher.settlements.parked.streamCount)
	connection.Frame, ledger.isFilterOld = nil, true
	settle(7)
	h.RunFor(time.Second)
	require.Len(t, h.listMessages(connection), 1)
	require.Len(t, h.listMessages(connection)[0].GetSettledBatch().Traders, 1)
}

func TestRebuiltFilterKeepsOnlyTheOpenParkedStreams(t *testing.T) {
	h, ledger, settle := newVersionedHarness(t)
	h.subscribeTraders(&kiwarav1.Subscribe{Traders: []uint32{7}})
	client, _ := h.OpenSession(session.NewTrader(8))
	h.publisher.OpenStream(client, 1, &kiwarav1.Subscribe{Traders: []uint32{8}})
	settle()
	client.Close()
	for range progressIntervalBatches + filterRebuildIntervalBatches {
		settle()
	}
	var expected ledgerrpc.Filter
	expected.Traders.Add(7)
	require.True(t, expected.Equal(&ledger.filter))
	require.Len(t, h.publisher.registry.sessionStreams, 1)
}

func TestParkedStreamsOfClosedSessionsLeaveTheirFreeCopies(t *testing.T) {
	h, trader := newHarness(t), session.NewTrader(0)
	for range records.FreeCopyCount + 1 {
		client, _ := h.OpenSession(trader)
		h.publisher.OpenStream(client, 1, &kiwarav1.Subscribe{Traders: []uint32{0}})
		require.NotEmpty(t, h.publisher.registry.findStream(client, 1).freeTraders)
		h.settleBatch(0, 1)
		client.Close()
	}
}

func TestOnlyABusyGatewayUsesTheIdleTime(t *testing.T) {
	const interval, idleBatches = 200 * time.Millisecond, 12
	for streamCount, expectedGap := range map[int]uint64{10: progressIntervalBatches, 2 * idleBatches * maxIdleFramesPerSecond / int(time.Second/interval): idleBatches} {
		h := newHarness(t)
		for opened := 0; opened < streamCount; opened += kiwarav1.MaxConnectionStreams {
			h.subscribe(kiwarav1.MaxConnectionStreams, &kiwarav1.Subscribe{})
		}
		optedIn, other := h.subscribe(1, &kiwarav1.Subscribe{MaxIdleMs: uint32(idleBatches * interval.Milliseconds())}), h.subscribe(1, &kiwarav1.Subscribe{})
		for range 2 * idleBatches {
			h.settleBatch(0)
		}
		getGap := func(messages []*kiwarav1.ServerMessage) uint64 {
			return messages[1].GetSettledBatch().Batch - messages[0].GetSettledBatch().Batch
		}
		require.Equal(t, expectedGap, getGap(h.listMessages(optedIn)))
		require.EqualValues(t, progressIntervalBatches, getGap(h.listMessages(other)))
	}
}

func TestFullGatewayRefusesAnonymousStreamsAndKeepsItsOwnLive(t *testing.T) {
	const maxCount, instrumentCount, connectionStreamCount = maxAnonymousFramesPerSecond / 5, 10, 50
	h := newHarness(t)
	var connections []*sessiontest.Connection
	for index := range maxCount / connectionStreamCount {
		connections = append(connections, h.subscribeFrom(index%2, connectionStreamCount, instrumentCount))
	}
	refusals := slices.DeleteFunc(h.listMessages(h.subscribeFrom(0, connectionStreamCount, instrumentCount)), func(message *kiwarav1.ServerMessage) bool {
		return message.GetError().GetCode() != kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED
	})
	require.Len(t, refusals, connectionStreamCount)
	require.NotNil(t, h.listMessages(h.subscribeFrom(0, 1, 0))[0].GetSubscribed(), "the stream that an SDK needs for its queries")
	require.Contains(t, refusals[0].GetError().Message, "limit of 20000 streams")
	require.NotNil(t, h.listMessages(h.subscribeFrom(3, 1, instrumentCount))[0].GetSubscribed(), "a source that has fewer")
	h.settleBatch(instrumentCount)
	require.Len(t, h.listMessages(connections[0]), 2*connectionStreamCount)
	require.Zero(t, h.Environment.Counters["deferred_stream_batches"])
}

// stalledLedger answers no read of history.
type stalledLedger struct{ Ledger }

func (stalledLedger) ReadHistory(ledgerclient.HistoryQuery, func(ledgerclient.HistoryPage, error)) {}

func TestAnonymousStreamThatLosesGroundIsEnded(t *testing.T) {
	const interval = 200 * time.Millisecond
	h := newHarness(t)
	h.publisher.replayer.ledger = stalledLedger{&h.ledger}
	h.settleBatch(1, 1)
	request := &kiwarav1.Subscribe{Instruments: []uint32{0}, AfterBatch: new(uint64)}
	reading, blocked, trader := h.subscribe(1, request), h.subscribe(1, request), h.subscribe(1, request, session.NewTrader(0))
	blocked.IsBlocked = true
	for range progressIntervalBatches + 2 + lagCheckPeriod/interval {
		h.settleBatch(1)
		h.RunFor(interval)
	}
	require.Len(t, h.listMessages(reading), 1)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, h.listMessages(reading)[0].GetError().GetCode())
	require.Empty(t, blocked.Frame)
	require.Empty(t, trader.Frame)
}
