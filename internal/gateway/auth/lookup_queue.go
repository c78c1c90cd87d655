package auth

// maxRunningLookups is half of a ledger node's queue. After a restart all traders authenticate at once, and
// each lookup that the ledger refuses makes its client reconnect and repeat all of its own.
const maxRunningLookups = 512

// lookupQueue starts lookups in order. A session has at most groupSize in it.
type lookupQueue struct {
	waiting      []func(finish func())
	runningCount int
	isStarting   bool
}

// addLookup calls start, possibly before returning, which must call finish once.
func (q *lookupQueue) addLookup(start func(finish func())) {
	q.waiting = append(q.waiting, start)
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
	for len(q.waiting) > 0 && q.runningCount < maxRunningLookups {
		start := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		start(q.finishLookup)
	}
	q.isStarting = false
}
