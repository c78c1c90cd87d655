package stream

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// fakeLedger holds every batch, whatever the filter. A page has one batch.
type fakeLedger struct {
	batches    []*ledgerclient.Batch
	takenBatch uint64
	lastQuery  ledgerclient.HistoryQuery
}

func (l *fakeLedger) Watermark() uint64                                { return uint64(len(l.batches)) }
func (l *fakeLedger) TakenBatch() uint64                               { return l.takenBatch }
func (l *fakeLedger) UpdateFilter(func(*ledgerrpc.Filter) bool) uint64 { return 0 }

func (l *fakeLedger) PeekComplete() *ledgerclient.Batch {
	if l.takenBatch == l.Watermark() {
		return nil
	}
	return l.batches[l.takenBatch]
}

func (l *fakeLedger) TakeSettled() *ledgerclient.Batch {
	batch := l.PeekComplete()
	l.takenBatch = min(l.takenBatch+1, l.Watermark())
	return batch
}

func (l *fakeLedger) ReadHistory(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
	l.lastQuery = query
	done(ledgerclient.HistoryPage{Batches: l.batches[query.FirstBatch-1:][:1], FirstBatch: query.FirstBatch, LastBatch: query.FirstBatch}, nil)
}

type harness struct {
	*sessiontest.Harness
	t         *testing.T
	ledger    fakeLedger
	publisher *Publisher
}

func newHarness(t *testing.T) *harness {
	h := &harness{Harness: sessiontest.NewHarness(t, 1000), t: t}
	h.publisher = NewPublisher(h.Environment, protocoltest.NewFixtureNetwork(), &h.ledger, budget.NewScheduler(h.Environment), func(*ledgerclient.Batch) {})
	return h
}

var encodedFill = (&protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: 1 << 62, Account: 1 << 62, Price: 1 << 62, Quantity: 1 << 62}}).Append(nil)

// settleBatch publishes a batch in which marketCount instruments change, and trader i has fillCounts[i] fills.
func (h *harness) settleBatch(marketCount int, fillCounts ...int) {
	slice := protocol.AppendSliceHeader(nil)
	market := protocol.Record{Kind: protocol.RecordMarketData, MarketData: protocol.MarketData{Price: 1 << 60, Volume: 1 << 60}}
	for instrument := range marketCount {
		slice = protocol.AppendSection(slice, protocol.SectionInstrument, uint32(instrument), market.Append(nil))
	}
	for trader, count := range fillCounts {
		slice = protocol.AppendSection(slice, protocol.SectionTrader, uint32(trader), bytes.Repeat(encodedFill, count))
	}
	h.settleSlice(slice)
}

func (h *harness) settleSlice(slice []byte) {
	batch := &ledgerclient.Batch{Slices: [][]byte{slice}}
	batch.Certificate.Header.Batch = h.ledger.Watermark() + 1
	h.ledger.batches = append(h.ledger.batches, batch)
	h.publisher.PublishBatches()
	h.RunFor(2 * nodetest.WorkDuration)
}

func (h *harness) subscribe(streamCount int, request *kiwarav1.Subscribe, traders ...*session.Trader) *sessiontest.Connection {
	client, connection := h.OpenSession(traders...)
	for id := range streamCount {
		h.publisher.OpenStream(client, uint64(id), request)
	}
	connection.Frame = nil
	return connection
}

func (h *harness) listMessages(connection *sessiontest.Connection) []*kiwarav1.ServerMessage {
	var frame kiwarav1.ServerFrame
	require.NoError(h.t, frame.UnmarshalVT(connection.Frame))
	return frame.Messages
}

func TestOnlyOwnSettlementsAreReadWithPriority(t *testing.T) {
	h := newHarness(t)
	h.settleBatch(1, 1)
	h.subscribe(1, &kiwarav1.Subscribe{Instruments: []uint32{0}, AfterBatch: new(uint64)})
	h.RunFor(time.Second)
	require.Equal(t, []protocol.InstrumentID{0}, h.ledger.lastQuery.Instruments)
	require.False(t, h.ledger.lastQuery.IsSettlement)

	h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{0}, AfterBatch: new(uint64)}, session.NewTrader(0))
	h.RunFor(time.Second)
	require.True(t, h.ledger.lastQuery.IsSettlement)
}

func TestStreamsOnOneTraderBuildBoundedBytes(t *testing.T) {
	h, flooder := newHarness(t), session.NewTrader(0)
	var connections []*sessiontest.Connection
	for range 256 {
		connections = append(connections, h.subscribe(kiwarav1.MaxConnectionStreams, &kiwarav1.Subscribe{Traders: []uint32{0}, Canonical: true}, flooder))
	}
	other := h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{1}}, session.NewTrader(1))
	h.settleBatch(0, 8000, 1)
	require.Len(t, h.listMessages(other), 1)
	builtBytes := 0
	for _, connection := range connections {
		builtBytes += len(connection.Frame)
	}
	require.Less(t, builtBytes, 32<<20, "the streams select 5 GB")
}

func TestStreamThatIsNotReadGetsNothingAndThenCatchesUp(t *testing.T) {
	h := newHarness(t)
	connection := h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{0}}, session.NewTrader(0))
	connection.IsBlocked = true
	for range 5 {
		h.settleBatch(0, 1)
	}
	require.Empty(t, connection.Frame)
	connection.IsBlocked = false
	h.RunFor(time.Second)
	h.settleBatch(0, 1)
	require.Len(t, h.listMessages(connection), 6)
	for i, message := range h.listMessages(connection) {
		require.EqualValues(t, i+1, message.GetSettledBatch().GetBatch())
	}
}

// The ledger can be ahead of the gateway's last cut certificate, so a probe cannot always certify a replayed batch.
func TestRecentReplayedBatchesHaveTheirCertificates(t *testing.T) {
	const oldBatchCount = 3
	h := newHarness(t)
	for range oldBatchCount + ledgerrpc.RecentHistoryBatches {
		h.settleBatch(0, 1)
	}
	for _, needsCertificates := range []bool{false, true} {
		connection := h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{0}, AfterBatch: new(uint64(0)), Certificates: needsCertificates}, session.NewTrader(0))
		h.RunFor(time.Second)
		require.Len(t, h.listMessages(connection), oldBatchCount+ledgerrpc.RecentHistoryBatches)
		for i, message := range h.listMessages(connection) {
			var expected []byte
			if needsCertificates && i >= oldBatchCount {
				expected = h.ledger.batches[i].Certificate.Append(nil)
			}
			require.Equal(t, expected, message.GetSettledBatch().Certificate, "batch %d", i+1)
		}
	}
}

func TestExpensiveAnonymousStreamsDelayNoCheapOne(t *testing.T) {
	const marketCount = 3000
	h, everything := newHarness(t), &kiwarav1.Subscribe{Tickers: true}
	for instrument := range uint32(marketCount) {
		everything.Instruments = append(everything.Instruments, instrument)
	}
	for range 128 {
		h.subscribe(4, everything)
	}
	cheap := h.subscribe(1, &kiwarav1.Subscribe{Instruments: []uint32{7}})
	for batchIndex := range 3 {
		h.settleBatch(marketCount)
		require.Len(t, h.listMessages(cheap), batchIndex+1)
	}
	require.Positive(t, h.Environment.Counters["deferred_stream_batches"])
}

func TestBatchAboveTheFrameLimitIsFragmentedOrAnError(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	h, trader := newHarness(t), session.NewTrader(0)
	fragmented := h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{0}, Instruments: []uint32{0}, Canonical: true, Fragments: true}, trader)
	whole := h.subscribe(1, &kiwarav1.Subscribe{Traders: []uint32{0}, Canonical: true}, trader)
	fillCount := kiwarav1.MaxServerFrameBytes/len(encodedFill) + 1
	h.settleBatch(1, fillCount)
	h.settleBatch(0, 1)
	h.RunFor(5 * time.Minute)

	require.Len(t, h.listMessages(whole), 1)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_TOO_LARGE, h.listMessages(whole)[0].GetError().GetCode())
	messages, recordBytes := h.listMessages(fragmented), 0
	require.EqualValues(t, 2, messages[len(messages)-1].GetSettledBatch().GetBatch())
	for i, message := range messages[:len(messages)-1] {
		fragment, isLast := message.GetSettledBatch(), i == len(messages)-2
		require.Equal(t, []any{uint64(1), !isLast, isLast}, []any{fragment.Batch, fragment.HasMore, len(fragment.Markets) == 1})
		require.Zero(t, len(fragment.Traders[0].CanonicalRecords)%len(encodedFill))
		recordBytes += len(fragment.Traders[0].CanonicalRecords)
	}
	require.Equal(t, fillCount*len(encodedFill), recordBytes)
}
