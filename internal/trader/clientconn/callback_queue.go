package clientconn

import "sync"

// callbackQueue runs functions in order on a goroutine that exists only while some are queued.
// Producers bound it with waitForLength.
type callbackQueue struct {
	mutex   sync.Mutex
	changed sync.Cond
	waiting []func()
	// length counts the waiting functions and those that the goroutine has taken and not finished.
	length int
}

func (q *callbackQueue) push(callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, callback)
	q.length++
	if q.length == 1 {
		go q.runCallbacks()
	}
}

func (q *callbackQueue) runCallbacks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.length > 0 {
		taken := q.waiting
		q.waiting = nil
		q.mutex.Unlock()
		for _, callback := range taken {
			callback()
		}
		q.mutex.Lock()
		q.length -= len(taken)
		q.changed.Broadcast()
	}
}

func (q *callbackQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.length
}

// waitForLength blocks until at most maxLength functions are unfinished.
func (q *callbackQueue) waitForLength(maxLength int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.length > maxLength {
		q.changed.Wait()
	}
}
