package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestMarketStreamsCatchUpFromTheWindow(t *testing.T) {
	const instrumentCount, batchCount, blockedBatches = 8, 120, 12
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	var connections []*sessiontest.Connection
	for index := range uint32(2 * minWindowStreams) {
		connections = append(connections, h.subscribe(1, &kiwarav1.Subscribe{Instruments: []uint32{index % instrumentCount}, EveryBatch: index == 0}))
	}
	expected := make([][]uint64, instrumentCount)
	for number := uint64(1); number <= batchCount; number++ {
		slice := protocol.AppendSliceHeader(nil)
		for instrument := range uint32(instrumentCount) {
			if random.Uint32N(instrumentCount) <= instrument {
				record := protocol.Record{Kind: protocol.RecordMarketData, MarketData: protocol.MarketData{Price: int64(number)}}
				slice, expected[instrument] = protocol.AppendSection(slice, protocol.SectionInstrument, instrument, record.Append(nil)), append(expected[instrument], number)
			}
		}
		batch := &ledgerclient.Batch{Slices: [][]byte{slice}}
		batch.Certificate.Header.Batch = number
		h.ledger.batches = append(h.ledger.batches, batch)
		for index, connection := range connections {
			connection.IsBlocked = (int(number)+index)%(3*blockedBatches) < blockedBatches && number < batchCount-blockedBatches
		}
		h.publisher.PublishBatches()
		// Otherwise the lane is still encoding when the next batch settles.
		if random.IntN(3) > 0 || number == batchCount {
			h.RunFor(50 * time.Millisecond)
		}
	}
	require.Positive(t, h.Environment.Counters["deferred_stream_batches"])
	require.Zero(t, h.ledger.lastQuery, "no stream has replayed")
	for index, connection := range connections {
		var received []uint64
		lastBatch, maxGap := uint64(0), uint64(progressIntervalBatches)
		if index == 0 {
			maxGap = 1
		}
		for _, message := range h.listMessages(connection) {
			batch := message.GetSettledBatch()
			require.Greater(t, batch.Batch, lastBatch)
			require.LessOrEqual(t, batch.Batch, lastBatch+maxGap)
			lastBatch = batch.Batch
			for _, market := range batch.Markets {
				require.EqualValues(t, batch.Batch, market.Data.Price)
				received = append(received, batch.Batch)
			}
		}
		require.Equal(t, expected[index%instrumentCount], received, "stream %d", index)
	}
}

func TestWindowOmitsBatchesOfAnEarlierFilterOrBehindAGap(t *testing.T) {
	var recent window
	addBatch := func(number, filterVersion uint64) {
		batch := &ledgerclient.Batch{FilterVersion: filterVersion}
		batch.Certificate.Header.Batch = number
		recent.addBatch(batch)
	}
	for index, filterVersion := range []uint64{1, 2, 2, 1, 2} {
		addBatch(uint64(11+index), filterVersion)
	}
	for position, expectedCount := range map[uint64]int{9: 0, 10: 0, 11: 2, 13: 0, 14: 1, 15: 0, 99: 0} {
		require.Len(t, recent.listMissing(&stream{position: position, filterVersion: 2}), expectedCount, "position %d", position)
	}
	addBatch(17, 2)
	require.Empty(t, recent.listMissing(&stream{position: 14}))
	require.Len(t, recent.listMissing(&stream{position: 16}), 1)
}

// costlyLedger charges each page of one batch what an owner earns in a batch interval.
type costlyLedger struct{ *fakeLedger }

func (l costlyLedger) ReadHistory(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
	l.fakeLedger.ReadHistory(query, func(page ledgerclient.HistoryPage, err error) {
		page.Cost = 40 * time.Millisecond
		done(page, err)
	})
}

func (h *harness) requireBatches(connection *sessiontest.Connection, expectedCount int) {
	var batches []uint64
	for _, message := range h.listMessages(connection) {
		if batch := message.GetSettledBatch(); batch != nil && !batch.HasMore {
			batches = append(batches, batch.Batch)
			require.Len(h.t, batches, int(batch.Batch))
		}
	}
	require.Len(h.t, batches, expectedCount)
}

func TestLargeTraderCatchesUpAlthoughItsReplayIsNoFasterThanTheBatches(t *testing.T) {
	const missedCount, laterCount, interval = 6, 24, 200 * time.Millisecond
	h := newHarness(t)
	h.publisher.replayer.ledger = costlyLedger{&h.ledger}
	// One batch costs more than maxSharedReplayCost.
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 0, bytes.Repeat(encodedFill, 5<<19/len(encodedFill)))
	for range missedCount {
		h.settleSlice(slice)
	}
	request := &kiwarav1.Subscribe{Traders: []uint32{0}, Canonical: true, AfterBatch: new(uint64), LastRecordKind: uint32(protocol.GetLastRecordKind())}
	connection := h.subscribe(1, request, session.NewTrader(0))
	for range laterCount {
		h.RunFor(interval)
		h.settleSlice(slice)
	}
	h.requireBatches(connection, missedCount+laterCount)
	require.Empty(t, h.publisher.settlements.window.batches)
}

func TestStreamDoesNotWaitForTheWindowDuringAStall(t *testing.T) {
	h, request := newHarness(t), &kiwarav1.Subscribe{Instruments: []uint32{0}}
	h.subscribe(minWindowStreams, request)
	connection := h.subscribe(1, request)
	connection.IsBlocked = true
	h.settleBatch(1)
	connection.IsBlocked = false
	h.RunFor(2 * time.Second)
	h.requireBatches(connection, 1)
	h.settleBatch(1)
	h.requireBatches(connection, 2)
}
