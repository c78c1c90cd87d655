package history

import (
	"sync"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxRecentBytes bounds the slices of a recentBatches.
const maxRecentBytes = 256 << 20

// recentBatches holds the last appended entries. Most reads are of those: each confirmation of an
// expiry scans all batches that could have admitted its envelope. It is safe for concurrent use.
type recentBatches struct {
	maxCount int

	mutex sync.Mutex
	// entries is consecutive, and its slices have byteCount bytes.
	entries   []*ledgerrpc.Entry
	byteCount int
}

func (r *recentBatches) addEntry(entry *ledgerrpc.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.entries); count > 0 && r.entries[count-1].Batch()+1 != entry.Batch() {
		r.entries, r.byteCount = nil, 0
	}
	r.entries, r.byteCount = append(r.entries, entry), r.byteCount+entry.DataBytes()
	for len(r.entries) > r.maxCount || r.byteCount > maxRecentBytes {
		r.byteCount -= r.entries[0].DataBytes()
		r.entries[0], r.entries = nil, r.entries[1:]
	}
}

// findEntry returns nil if batch is not held.
func (r *recentBatches) findEntry(batch uint64) *ledgerrpc.Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.entries) == 0 || batch-r.entries[0].Batch() >= uint64(len(r.entries)) {
		return nil
	}
	return r.entries[batch-r.entries[0].Batch()]
}

// readCached is readInto, except that a recent batch comes from memory, and so shows no damage.
func (s *Store) readCached(buffer *[]byte, batch uint64) (*ledgerrpc.Entry, error) {
	if entry := s.recent.findEntry(batch); entry != nil && batch >= s.FirstBatch() && batch <= s.LastBatch() {
		return s.replaceVoid(entry, nil)
	}
	return s.readInto(buffer, batch)
}
