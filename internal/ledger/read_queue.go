package ledger

import "kiwara.example/kiwara/internal/node"

// The capacities of the queues of lookups, and of reads that scan orders or the disk.
const (
	maxLookupReads = 4096
	maxScanReads   = 256
)

// readQueue holds a bounded number of reads and submits them to a node.Queue one
// at a time, so other work in that queue waits for at most one of them.
type readQueue struct {
	queue    node.Queue
	capacity int
	// reads[0] has been submitted.
	reads []queuedRead
}

type queuedRead struct{ work, done func() }

// tryRun is node.Queue.Run, but returns false instead if the queue is full.
func (q *readQueue) tryRun(work, done func()) bool {
	if len(q.reads) == q.capacity {
		return false
	}
	if q.reads = append(q.reads, queuedRead{work, done}); len(q.reads) == 1 {
		q.queue.Run(work, q.finishRead)
	}
	return true
}

func (q *readQueue) finishRead() {
	finished := q.reads[0]
	q.reads[0] = queuedRead{}
	if q.reads = q.reads[1:]; len(q.reads) > 0 {
		q.queue.Run(q.reads[0].work, q.finishRead)
	}
	finished.done()
}
