package state

import (
	"iter"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A State scales the counts of batches with protocol.Parameters.ScaleBatchCount.
const (
	// settledVersionCount is the least number of batches below the watermark that stay
	// readable, and the number of batches for which a read extends that.
	settledVersionCount = ledgerrpc.ReadableBatches
	// Reads extend the undo logs to at most maxLeasedVersionCount batches and maxLeasedUndoEntries.
	maxLeasedVersionCount = 300
	maxLeasedUndoEntries  = 1 << 21
)

// undoLog holds the values that one batch replaced, in order of replacement.
type undoLog struct {
	assetCount int
	balances   keyedLog[protocol.TraderID, ledgerrpc.Balance]
	// orders omits the orders that the batch opened, which OpenOrder.Batch identifies.
	orders keyedLog[protocol.TraderID, ledgerrpc.OpenOrder]
	// reservations has the changes of each reservationIndex, negated.
	reservations keyedLog[protocol.TraderID, ledgerrpc.Balance]
	// A zero value in traders or listings means that the key did not exist.
	traders  keyedLog[protocol.TraderID, ledgerrpc.Trader]
	listings keyedLog[protocol.InstrumentID, *listing]
	// levels lists the changes of the books. The first has the sequence number firstLevelSequence.
	levels             []levelChange
	firstLevelSequence uint64
	// leaseEndBatch is the batch until which the next page of a read may need this log.
	leaseEndBatch uint64
}

func (u *undoLog) getBalances() *keyedLog[protocol.TraderID, ledgerrpc.Balance] { return &u.balances }
func (u *undoLog) getReservations() *keyedLog[protocol.TraderID, ledgerrpc.Balance] {
	return &u.reservations
}
func (u *undoLog) getOrders() *keyedLog[protocol.TraderID, ledgerrpc.OpenOrder] { return &u.orders }
func (u *undoLog) getTraders() *keyedLog[protocol.TraderID, ledgerrpc.Trader]   { return &u.traders }
func (u *undoLog) getListings() *keyedLog[protocol.InstrumentID, *listing]      { return &u.listings }

// reserveOrderChanges spares a sweep the repeated growth of the lists, which would take longer than its changes.
func (u *undoLog) reserveOrderChanges(count int) {
	const minReservedChanges = 1 << 17
	if count >= minReservedChanges {
		u.orders.entries, u.levels = slices.Grow(u.orders.entries, count), slices.Grow(u.levels, count)
	}
}

func (u *undoLog) countEntries() int {
	return len(u.balances.entries) + len(u.orders.entries) + len(u.reservations.entries) + len(u.levels)
}

type previous[Key, Value any] struct {
	key   Key
	value Value
}

// keyedLog is a list of replaced values in which one section's are found by binary search.
// Sections are in key order, so it consists of about one sorted run per slice.
type keyedLog[Key ~uint32, T any] struct {
	entries   []previous[Key, T]
	runStarts []int
}

func (l *keyedLog[Key, T]) add(key Key, value *T) {
	if count := len(l.entries); count == 0 || key < l.entries[count-1].key {
		l.runStarts = append(l.runStarts, count)
	}
	l.entries = append(l.entries, previous[Key, T]{key, *value})
}

func (l *keyedLog[Key, T]) endsWith(key Key) bool {
	return len(l.entries) > 0 && l.entries[len(l.entries)-1].key == key
}

func (l *keyedLog[Key, T]) reset(expectedCount int) {
	l.entries, l.runStarts = resetList(l.entries, expectedCount), l.runStarts[:0]
}

// resetList keeps the memory unless it far exceeds expectedCount entries, so that a burst leaves nothing behind.
func resetList[T any](list []T, expectedCount int) []T {
	if cap(list) > 3*expectedCount {
		return make([]T, 0, expectedCount+expectedCount/4)
	}
	return list[:0]
}

// yieldBackward passes the values of key to yield, newest first, until that returns false.
func (l *keyedLog[Key, T]) yieldBackward(key Key, yield func(*T) bool) bool {
	end := len(l.entries)
	for _, start := range slices.Backward(l.runStarts) {
		run := l.entries[start:end]
		for i := sort.Search(len(run), func(i int) bool { return run[i].key > key }) - 1; i >= 0 && run[i].key == key; i-- {
			if !yield(&run[i].value) {
				return false
			}
		}
		end = start
	}
	return true
}

// startUndoLog appends an empty log, which reuses the memory of one that it evicts.
func (s *State) startUndoLog() *undoLog {
	undo, entryCount := &undoLog{assetCount: len(s.assets), firstLevelSequence: 1}, 0
	for _, retained := range s.undoLogs {
		undo.firstLevelSequence = retained.firstLevelSequence + uint64(len(retained.levels))
		entryCount += retained.countEntries()
	}
	for len(s.undoLogs) >= s.minVersionCount {
		oldest, newest := s.undoLogs[0], s.undoLogs[len(s.undoLogs)-1]
		if oldest.leaseEndBatch >= s.batch && len(s.undoLogs) < s.maxVersionCount && entryCount < maxLeasedUndoEntries {
			break
		}
		undo.balances, undo.orders = oldest.balances, oldest.orders
		undo.balances.reset(len(newest.balances.entries))
		undo.orders.reset(len(newest.orders.entries))
		undo.levels = resetList(oldest.levels, len(newest.levels))
		s.undoLogs, entryCount = slices.Delete(s.undoLogs, 0, 1), entryCount-oldest.countEntries()
	}
	s.undoLogs = append(s.undoLogs, undo)
	return undo
}

// getLaterLogs returns the undo logs of the batches after batch.
func (s *State) getLaterLogs(batch uint64) []*undoLog {
	return s.undoLogs[len(s.undoLogs)-int(s.batch-batch):]
}

// iterateUndone yields the values of key that the batches after r's have replaced,
// newest first, so that the last one of a row is its value as of that batch.
func iterateUndone[Key ~uint32, T any](r *read, key Key, getLog func(*undoLog) *keyedLog[Key, T]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		countAndYield := func(value *T) bool {
			r.scannedCount++
			return yield(value)
		}
		for _, undo := range slices.Backward(r.state.getLaterLogs(r.Batch)) {
			if !getLog(undo).yieldBackward(key, countAndYield) {
				return
			}
		}
	}
}
