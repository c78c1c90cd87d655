package server

import (
	"sync"

	"kiwara.example/kiwara/internal/gateway/session"
)

// inputBudget counts the bytes of the large frames that are being read or handled.
// It is safe for concurrent use.
type inputBudget struct {
	mutex      sync.Mutex
	totalBytes int
	ownerBytes map[*session.Owner]int
}

// reservation is one frame's part of an inputBudget.
type reservation struct {
	owner *session.Owner
	bytes int
}

// tryExtend adds bytes to reserved, unless its owner would then hold more than is
// left of capacity. So one owner can take at most half, and never the last bytes.
func (b *inputBudget) tryExtend(reserved *reservation, bytes, capacity int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.ownerBytes[reserved.owner]+bytes > capacity-b.totalBytes-bytes {
		return false
	}
	b.totalBytes += bytes
	b.ownerBytes[reserved.owner] += bytes
	reserved.bytes += bytes
	return true
}

func (b *inputBudget) releaseReservation(reserved reservation) {
	if reserved.bytes == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= reserved.bytes
	if b.ownerBytes[reserved.owner] -= reserved.bytes; b.ownerBytes[reserved.owner] == 0 {
		delete(b.ownerBytes, reserved.owner)
	}
}
