package server

import (
	"errors"
	"sync"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/fairqueue"
)

// errOwnInputBudget is the owner's own doing, unlike errInputBudget, and so excuses no missed reveal.
var errOwnInputBudget = errors.New("the owner's part of the budget for large frames is used up")

var errInputEvicted = errors.New("the source holds the most of the budget for large frames, which another source needs")

// aborter is the part of a wspool.Connection that an inputBudget uses.
type aborter interface{ Abort(cause error) }

// inputBudget counts the bytes of the large frames that are being read or handled.
// It is safe for concurrent use.
type inputBudget struct {
	mutex      sync.Mutex
	totalBytes int
	// ownerBytes has the traders' bytes, and anonymous the others. An evicted reservation counts only in totalBytes.
	ownerBytes map[*session.Owner]int
	anonymous  fairqueue.WeightedSet[session.Source, aborter]
}

// reservation is one frame's part of an inputBudget.
type reservation struct {
	party session.Party
	bytes int
	// item is nil for a trader.
	item *fairqueue.WeightedItem[session.Source, aborter]
}

// tryExtend adds bytes to reserved, unless its owner would then hold more than is
// left of capacity. So one owner can take at most half, and never the last bytes.
// An anonymous source makes room by aborting the sockets of the sources that hold more.
func (b *inputBudget) tryExtend(reserved *reservation, socket aborter, bytes, capacity int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	party, freeBytes := reserved.party, capacity-b.totalBytes-bytes
	if party.IsAnonymous {
		if !b.makeAnonymousRoom(party.Source, bytes, freeBytes) {
			return false
		}
		b.anonymous.Remove(reserved.item)
		reserved.item = b.anonymous.Add(party.Source, socket, reserved.bytes+bytes)
	} else {
		if b.ownerBytes[party.Owner]+bytes > freeBytes {
			return false
		}
		b.ownerBytes[party.Owner] += bytes
	}
	b.totalBytes += bytes
	reserved.bytes += bytes
	return true
}

// exceedsOwnPart reports whether tryExtend would fail for a trader even if nobody else used the budget.
func (b *inputBudget) exceedsOwnPart(reserved *reservation, bytes, capacity int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !reserved.party.IsAnonymous && b.ownerBytes[reserved.party.Owner]+bytes > capacity/2
}

// makeAnonymousRoom reports whether source can add bytes within maxBytes for all sources. It needs the mutex.
func (b *inputBudget) makeAnonymousRoom(source session.Source, bytes, maxBytes int) bool {
	for b.anonymous.GetTotalWeight()+bytes > maxBytes {
		evicted, isEvicted := b.anonymous.EvictFor(source, bytes)
		if !isEvicted {
			return false
		}
		evicted.Abort(errInputEvicted)
	}
	return true
}

func (b *inputBudget) releaseReservation(reserved reservation) {
	if reserved.bytes == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= reserved.bytes
	if reserved.party.IsAnonymous {
		b.anonymous.Remove(reserved.item)
		return
	}
	owner := reserved.party.Owner
	b.ownerBytes[owner] -= reserved.bytes
	if b.ownerBytes[owner] == 0 {
		delete(b.ownerBytes, owner)
	}
}
