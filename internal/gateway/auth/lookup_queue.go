package auth

import (
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/fairqueue"
)

// maxRunningLookups is half of a ledger node's queue. After a restart all traders authenticate at once, and
// each lookup that the ledger refuses makes its client reconnect and repeat all of its own.
const maxRunningLookups = 512

// lookupQueue starts the lookups of each source in turn. A session has at most groupSize in it.
type lookupQueue struct {
	waiting      fairqueue.Queue[session.Source, func(finish func())]
	runningCount int
	isStarting   bool
}

// addLookup calls start, possibly before returning, which must call finish once.
func (q *lookupQueue) addLookup(source session.Source, start func(finish func())) {
	q.waiting.Push(source, start)
	q.startLookups()
}

func (q *lookupQueue) finishLookup() {
	q.runningCount--
	q.startLookups()
}

func (q *lookupQueue) startLookups() {
	if q.isStarting {
		return
	}
	q.isStarting = true
	for q.waiting.Len() > 0 && q.runningCount < maxRunningLookups {
		start := q.waiting.Pop()
		q.runningCount++
		start(q.finishLookup)
	}
	q.isStarting = false
}
