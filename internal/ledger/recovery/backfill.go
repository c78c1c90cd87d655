package recovery

import (
	"maps"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// backfillStepBatches is the size of a window of skipped batches, which is fetched once per batch interval. It keeps
	// the backfill from delaying the syncs of current batches.
	backfillStepBatches = 32
	// backfillStallTimeout lets a fetch reach every sibling.
	backfillStallTimeout = 3 * time.Second
)

// FetchFunc passes the verified entry of an old batch to done, later. It returns false if it cannot start now.
type FetchFunc func(batch uint64, done func(*ledgerrpc.Entry)) bool

// Backfiller stores the batches that an installation skipped. Call its methods on the event loop.
//
// It always fetches the window at the start of the first gap. No sibling may have those batches,
// so a second window cycles through all gaps, and moves on whenever nothing arrives.
type Backfiller struct {
	environment node.Environment
	history     *history.Store
	fileQueue   node.Queue
	fetch       FetchFunc
	cancelFetch func(batch uint64)
	// entries holds nil for a batch that is being fetched.
	entries   map[uint64]*ledgerrpc.Entry
	isWriting bool
	// cursorBatch is the lower bound of the second window. At 0, the two windows are the same.
	cursorBatch uint64
	// activeAt is the last time at which a fetch started or completed, or cursorBatch moved.
	activeAt time.Duration
}

// NewBackfiller returns a Backfiller that writes to store in fileQueue. cancelFetch ends a call of fetch, if that is pending.
func NewBackfiller(environment node.Environment, store *history.Store, fileQueue node.Queue, fetch FetchFunc, cancelFetch func(batch uint64)) *Backfiller {
	return &Backfiller{environment: environment, history: store, fileQueue: fileQueue, fetch: fetch, cancelFetch: cancelFetch, entries: map[uint64]*ledgerrpc.Entry{}}
}

// Advance stores the fetched batches at the start of a window, and fetches those
// that follow. It must be called once per batch interval.
func (b *Backfiller) Advance() {
	if b.isWriting {
		return
	}
	gaps := b.history.ListGaps()
	b.advanceCursor(gaps)
	first, second := findWindow(gaps, 0), findWindow(gaps, b.cursorBatch)
	maps.DeleteFunc(b.entries, func(batch uint64, entry *ledgerrpc.Entry) bool {
		isObsolete := !first.Contains(batch) && !second.Contains(batch)
		if isObsolete && entry == nil {
			b.cancelFetch(batch)
		}
		return isObsolete
	})
	// The first window has priority, so that no volume starts among the records of a failed write.
	for _, consecutive := range [][]*ledgerrpc.Entry{b.fetchWindow(first), b.fetchWindow(second)} {
		if len(consecutive) > 0 {
			b.storeEntries(consecutive)
			return
		}
	}
}

// findWindow returns the first consecutive batches of gaps from firstBatch on. Its Count is 0 if there are none.
func findWindow(gaps []history.Gap, firstBatch uint64) history.Gap {
	for _, gap := range gaps {
		if startBatch := max(firstBatch, gap.FirstBatch); gap.Contains(startBatch) {
			return history.Gap{FirstBatch: startBatch, Count: min(gap.FirstBatch+gap.Count-startBatch, backfillStepBatches)}
		}
	}
	return history.Gap{}
}

// advanceCursor moves a stalled second window to the first of its batches that has arrived, or else past its end.
func (b *Backfiller) advanceCursor(gaps []history.Gap) {
	window, now := findWindow(gaps, b.cursorBatch), b.environment.Now()
	if entry, isRequested := b.entries[window.FirstBatch]; isRequested && entry == nil && now-b.activeAt >= backfillStallTimeout {
		b.cursorBatch, b.activeAt = window.FirstBatch, now
		for window.Contains(b.cursorBatch) && b.entries[b.cursorBatch] == nil {
			b.cursorBatch++
		}
	}
	if b.cursorBatch != 0 {
		// After read errors a gap may start in the pruned part of an index block, where no volume may start.
		b.cursorBatch = max(b.cursorBatch, b.history.FirstBatch()+1)
	}
	if findWindow(gaps, b.cursorBatch).Count == 0 {
		b.cursorBatch = 0
	}
}

// fetchWindow starts the missing fetches of window, and returns the consecutive entries at its start.
func (b *Backfiller) fetchWindow(window history.Gap) (consecutive []*ledgerrpc.Entry) {
	for offset := range window.Count {
		batch := window.FirstBatch + offset
		setEntry := func(entry *ledgerrpc.Entry) { b.entries[batch], b.activeAt = entry, b.environment.Now() }
		if entry, isRequested := b.entries[batch]; entry != nil && uint64(len(consecutive)) == offset {
			consecutive = append(consecutive, entry)
		} else if !isRequested && b.fetch(batch, setEntry) {
			setEntry(nil)
		}
	}
	return consecutive
}

func (b *Backfiller) storeEntries(entries []*ledgerrpc.Entry) {
	b.isWriting = true
	var err error
	b.fileQueue.Run(func() { err = b.history.Backfill(entries) }, func() {
		if b.isWriting = false; err != nil {
			b.environment.Logger().Debug("cannot store skipped batches; retrying", "error", err)
			return
		}
		for _, entry := range entries {
			delete(b.entries, entry.Batch())
		}
		b.Advance()
	})
}
