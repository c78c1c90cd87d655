package recovery

import (
	"maps"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// backfillStepBatches is the number of skipped batches fetched per batch interval. It keeps
// the backfill from delaying the syncs of current batches.
const backfillStepBatches = 32

// FetchFunc passes the verified entry of an old batch to done, later. It returns false if it cannot start now.
type FetchFunc func(batch uint64, done func(*ledgerrpc.Entry)) bool

// Backfiller stores the batches that an installation skipped. Call its methods on the event loop.
type Backfiller struct {
	environment node.Environment
	history     *history.Store
	fileQueue   node.Queue
	fetch       FetchFunc
	// entries holds nil for a batch that is being fetched.
	entries   map[uint64]*ledgerrpc.Entry
	isWriting bool
}

// NewBackfiller returns a Backfiller that writes to store in fileQueue.
func NewBackfiller(environment node.Environment, store *history.Store, fileQueue node.Queue, fetch FetchFunc) *Backfiller {
	return &Backfiller{environment: environment, history: store, fileQueue: fileQueue, fetch: fetch, entries: map[uint64]*ledgerrpc.Entry{}}
}

// Advance stores the fetched batches at the start of the first gap, and fetches those
// that follow. It must be called once per batch interval.
func (b *Backfiller) Advance() {
	gaps := b.history.ListGaps()
	// After read errors a gap may start in the pruned part of an index block. Its volume grows only by consecutive batches.
	maps.DeleteFunc(b.entries, func(batch uint64, _ *ledgerrpc.Entry) bool {
		return b.history.IsPruned(batch) && (len(gaps) == 0 || batch < gaps[0].FirstBatch)
	})
	if b.isWriting || len(gaps) == 0 {
		return
	}
	var consecutive []*ledgerrpc.Entry
	for offset := range min(gaps[0].Count, backfillStepBatches) {
		batch := gaps[0].FirstBatch + offset
		if entry, isRequested := b.entries[batch]; entry != nil && uint64(len(consecutive)) == offset {
			consecutive = append(consecutive, entry)
		} else if !isRequested && b.fetch(batch, func(fetched *ledgerrpc.Entry) { b.entries[batch] = fetched }) {
			b.entries[batch] = nil
		}
	}
	if len(consecutive) > 0 {
		b.storeEntries(consecutive)
	}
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
