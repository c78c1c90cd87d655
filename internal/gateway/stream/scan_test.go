package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	scanTraderCount = 2000
	// Each trader has a fill in one of activePeriod batches.
	activePeriod      = 8
	slowPageBatches   = 3
	slowBatchDuration = 5 * time.Millisecond
)

// slowLedger reads one page at a time, returns only the selected sections, and counts how often it reads each batch.
type slowLedger struct {
	*fakeLedger
	harness    *sessiontest.Harness
	idleAt     time.Duration
	readCounts map[uint64]int
	// latency is added to each page.
	latency time.Duration
	// unreadableBatch fails every page that has it.
	unreadableBatch uint64
}

func (l *slowLedger) ReadHistory(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
	page := ledgerclient.HistoryPage{FirstBatch: query.FirstBatch, LastBatch: min(query.LastBatch, query.FirstBatch+slowPageBatches-1)}
	page.Complete = page.LastBatch == query.LastBatch
	traders := slices.Sorted(slices.Values(query.Traders))
	var err error
	for number := page.FirstBatch; number <= page.LastBatch; number++ {
		whole := l.batches[number-1]
		selected, sectionCount := ledgerrpc.SelectSections(whole.Slices[0], func(section *protocol.Section) bool {
			_, isSelected := slices.BinarySearch(traders, protocol.TraderID(section.ID))
			return isSelected || query.AllTraders
		})
		if sectionCount > 0 {
			page.Batches = append(page.Batches, &ledgerclient.Batch{Certificate: whole.Certificate, Slices: [][]byte{selected}})
		}
		if number == l.unreadableBatch {
			err = ledgerclient.ErrUnavailable
		}
		l.readCounts[number]++
		l.idleAt = max(l.idleAt, l.harness.Now()) + slowBatchDuration
	}
	l.harness.Environment.After(l.idleAt+l.latency-l.harness.Now(), func() { done(page, err) })
}

type laggingStream struct {
	*sessiontest.Connection
	trader     int
	afterBatch uint64
}

type scanHarness struct {
	*harness
	slow    *slowLedger
	streams []laggingStream
}

// newScanHarness has settled 50 s of batches.
func newScanHarness(t *testing.T) *scanHarness {
	h := &scanHarness{harness: &harness{Harness: sessiontest.NewHarness(t, 2*scanTraderCount), t: t}}
	h.slow = &slowLedger{fakeLedger: &h.ledger, harness: h.Harness, readCounts: map[uint64]int{}}
	h.publisher = NewPublisher(h.Environment, protocoltest.NewFixtureNetwork(), h.slow, budget.NewScheduler(h.Environment), func(*ledgerclient.Batch) {})
	h.settleBatches(250, 0)
	return h
}

func isActive(trader int, batch uint64) bool { return (uint64(trader)+batch)%activePeriod == 0 }

func (h *scanHarness) settleBatches(count int, interval time.Duration) {
	for range count {
		slice := protocol.AppendSliceHeader(nil)
		for trader := range scanTraderCount {
			if isActive(trader, h.ledger.Watermark()+1) {
				slice = protocol.AppendSection(slice, protocol.SectionTrader, uint32(trader), encodedFill)
			}
		}
		h.settleSlice(slice)
		h.RunFor(interval)
	}
}

func (h *scanHarness) openStream(afterBatch uint64) laggingStream {
	trader := len(h.streams)
	request := &kiwarav1.Subscribe{Traders: []uint32{uint32(trader)}, AfterBatch: &afterBatch, Canonical: true}
	h.streams = append(h.streams, laggingStream{h.subscribe(1, request, session.NewTrader(protocol.TraderID(trader))), trader, afterBatch})
	return h.streams[trader]
}

func (h *scanHarness) requireCurrent(streams ...laggingStream) {
	for _, checked := range streams {
		var expected, actual []uint64
		for batch := checked.afterBatch + 1; batch <= h.ledger.Watermark(); batch++ {
			if isActive(checked.trader, batch) {
				expected = append(expected, batch)
			}
		}
		for _, message := range h.listMessages(checked.Connection) {
			if batch := message.GetSettledBatch(); len(batch.GetTraders()) > 0 {
				actual = append(actual, batch.Batch)
			}
		}
		require.Equal(h.t, expected, actual, "trader %d", checked.trader)
	}
}

func TestStreamsAtScatteredPositionsReadEachBatchAtMostTwice(t *testing.T) {
	t.Parallel()
	h, random := newScanHarness(t), rand.New(rand.NewPCG(1, 0))
	// They arrive within a second, so most find that the first pass has left them behind.
	for index := range scanTraderCount {
		h.openStream(random.Uint64N(220))
		if (index+1)%400 == 0 {
			h.settleBatches(1, 200*time.Millisecond)
		}
	}
	h.settleBatches(15, 200*time.Millisecond)
	for batch, count := range h.slow.readCounts {
		require.LessOrEqual(t, count, 2, "batch %d", batch)
	}
	h.requireCurrent(h.streams...)
}

func TestScanWaitsForNoClientAndDelaysNoRecentStream(t *testing.T) {
	t.Parallel()
	h := newScanHarness(t)
	blocked, reading := h.openStream(0), h.openStream(0)
	h.RunFor(100 * time.Millisecond)
	blocked.IsBlocked = true
	blockedBytes := len(blocked.Frame)
	recent := h.openStream(h.ledger.Watermark() - activePeriod)
	h.RunFor(100 * time.Millisecond)
	h.requireCurrent(recent)

	h.settleBatches(10, 200*time.Millisecond)
	h.requireCurrent(reading)
	require.Len(t, blocked.Frame, blockedBytes)
	blocked.IsBlocked = false
	h.settleBatches(10, 200*time.Millisecond)
	h.requireCurrent(h.streams...)
}

func TestUnreadableBatchStopsOnlyTheStreamsThatNeedIt(t *testing.T) {
	t.Parallel()
	const unreadableBatch, maxReadsPerSecond = 20, 3
	h := newScanHarness(t)
	h.slow.unreadableBatch = unreadableBatch
	h.openStream(0)
	later := h.openStream(100)
	h.RunFor(5 * time.Second)
	h.requireCurrent(later)
	clear(h.slow.readCounts)
	h.RunFor(time.Second)
	require.LessOrEqual(t, h.slow.readCounts[unreadableBatch], maxReadsPerSecond)

	h.slow.unreadableBatch = 0
	h.RunFor(3 * time.Second)
	h.requireCurrent(h.streams...)
}

func TestOwnSettlementsDoNotWaitForOtherTradersQueries(t *testing.T) {
	t.Parallel()
	h := newScanHarness(t)
	for trader := range protocol.TraderID(100) {
		client, _ := h.OpenSession(session.NewTrader(scanTraderCount + trader))
		h.publisher.replayer.scheduler.SubmitJob(client, 4*time.Millisecond, func(func(time.Duration)) {}) // It never finishes.
	}
	h.openStream(0)
	h.openStream(h.ledger.Watermark() - activePeriod)
	blocked := h.openStream(h.ledger.Watermark())
	blocked.IsBlocked = true
	h.settleBatches(activePeriod, 200*time.Millisecond)
	blocked.IsBlocked = false
	h.RunFor(200 * time.Millisecond)
	h.requireCurrent(h.streams...)
}

// A page takes longer than a batch interval, so the stream at the head of the first pass never catches up.
func TestPassEndsAlthoughAStreamKeepsFollowingNewBatches(t *testing.T) {
	t.Parallel()
	h := newScanHarness(t)
	h.slow.latency = 250 * time.Millisecond
	h.openStream(h.ledger.Watermark() - 30)
	h.settleBatches(1, 200*time.Millisecond)
	older := h.openStream(h.ledger.Watermark() - 100)
	h.settleBatches(25, 200*time.Millisecond)
	require.NotEmpty(t, older.Frame)
}
