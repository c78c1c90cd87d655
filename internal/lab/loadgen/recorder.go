package loadgen

import (
	"sync"

	"kiwara.example/kiwara/internal/lab/history"
)

const blockBytes = 1 << 19

var blockPool = sync.Pool{New: func() any { return new(make([]byte, 0, blockBytes+blockBytes/4)) }}

// recorder collects an encoded history. It is safe for concurrent use.
type recorder struct {
	mutex sync.Mutex
	// A segment is fullBlocks and then block. One growing buffer would be copied while every client waits.
	fullBlocks [][]byte
	block      []byte
	openReads  map[*history.Read]struct{}
}

func newRecorder() *recorder { return &recorder{openReads: map[*history.Read]struct{}{}} }

func (r *recorder) addRecord(appendRecord func([]byte) []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.block = appendRecord(r.block)
	if len(r.block) >= blockBytes {
		r.endBlock()
	}
}

func (r *recorder) endBlock() {
	r.fullBlocks, r.block = append(r.fullBlocks, r.block), *blockPool.Get().(*[]byte)
}

// openRead keeps the history incomplete from read.MinBatch on, until closeRead.
func (r *recorder) openRead(read *history.Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.openReads[read] = struct{}{}
}

func (r *recorder) closeRead(read *history.Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.openReads, read)
}

// History is an encoded history.Segment.
type History struct {
	// Blocks are to be concatenated. They are valid until Release.
	Blocks          [][]byte
	CompleteThrough uint64
}

// Release makes the blocks of h available for later records.
func (h History) Release() {
	for _, block := range h.Blocks {
		blockPool.Put(new(block[:0]))
	}
}

// takeSegment requires that every connection has recorded seenBatch. The segment
// is complete only below that batch, which a later read may still name.
func (r *recorder) takeSegment(seenBatch uint64) History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for read := range r.openReads {
		seenBatch = min(seenBatch, read.MinBatch)
	}
	r.endBlock()
	taken := History{Blocks: r.fullBlocks, CompleteThrough: max(seenBatch, 1) - 1}
	r.fullBlocks = nil
	return taken
}
