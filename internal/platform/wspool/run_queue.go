package wspool

import "time"

import "kiwara.example/kiwara/internal/platform/memory"

// turnsPerBulkTurn leaves about two thirds of the workers' time to small messages, if both kinds wait.
const turnsPerBulkTurn = 16

// One of turnsPerBackgroundTurn turns or paced writes is left to the background connections.
const turnsPerBackgroundTurn = 8

// runQueue holds the connections that need a turn. Those in a bulk transfer have a list of their own,
// because each segment of a large message would otherwise wait for a whole burst of small ones.
// Apart from the extra turns of that list, the foreground connections leave in the order of their arrival.
type runQueue struct {
	small, bulk, background  connectionList
	length, foregroundLength int
	// smallTurnCount counts the turns since the last of bulk, and foregroundTurnCount those since the last of background.
	smallTurnCount, foregroundTurnCount int
	backlog                             backlogMonitor
	pushCount                           uint64
}

func (q *runQueue) pushConnection(connection *Connection) {
	q.length++
	if connection.isBackground.Load() {
		q.background.pushConnection(connection)
		return
	}
	q.foregroundLength++
	q.backlog.observeLength(q.foregroundLength)
	q.pushCount++
	connection.queueIndex, connection.queuedAt = q.pushCount, time.Now()
	if connection.isInBulkTransfer {
		q.bulk.pushConnection(connection)
	} else {
		q.small.pushConnection(connection)
	}
}

// popConnection returns nil if q is empty.
func (q *runQueue) popConnection() *Connection {
	if q.length == 0 {
		return nil
	}
	q.length--
	q.foregroundTurnCount++
	if q.foregroundLength == 0 || q.background.first != nil && q.foregroundTurnCount >= turnsPerBackgroundTurn {
		q.foregroundTurnCount = 0
		return q.background.popConnection()
	}
	q.foregroundLength--
	q.backlog.observeLength(q.foregroundLength)
	if q.small.first == nil || q.bulk.first != nil && (q.smallTurnCount >= turnsPerBulkTurn || q.bulk.first.queueIndex < q.small.first.queueIndex) {
		q.smallTurnCount = 0
		return q.bulk.popConnection()
	}
	q.smallTurnCount++
	return q.small.popConnection()
}

// connectionList is linked through Connection.next.
type connectionList struct{ first, last *Connection }

func (l *connectionList) pushConnection(connection *Connection) {
	if l.first == nil {
		l.first = connection
	} else {
		l.last.next = connection
	}
	l.last = connection
}

// popConnection requires that l is not empty.
func (l *connectionList) popConnection() *Connection {
	popped := l.first
	l.first, popped.next = popped.next, nil
	if l.first == nil {
		l.last = nil
	} else {
		memory.PrefetchValue(l.first)
	}
	return popped
}
