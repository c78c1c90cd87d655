package wspool

import (
	"runtime"
	"sync/atomic"
)

// The key exchange and signature of TLS 1.3 precede a server's first write and a client's second.
const (
	serverFlightCount = 1
	clientFlightCount = 2
)

// handshakeSlots bounds the handshakes that compute at one time. Go schedules goroutines in turn,
// so thousands of runnable handshakes would stall the workers until their peers also reconnect.
var handshakeSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// handshakeSlot is one stream's claim on handshakeSlots. It is released before each blocking call,
// so a slow peer holds none. It is safe for concurrent use, since net/http reads while it writes.
type handshakeSlot struct {
	// remainingFlights counts the writes until the stream needs no more slots.
	remainingFlights atomic.Int64
	isHeld           atomic.Bool
}

func (s *handshakeSlot) acquireSlot() {
	if s.remainingFlights.Load() <= 0 {
		return
	}
	handshakeSlots <- struct{}{}
	if s.isHeld.Store(true); s.remainingFlights.Load() <= 0 {
		s.releaseSlot()
	}
}

func (s *handshakeSlot) releaseSlot() {
	if s.isHeld.Swap(false) {
		<-handshakeSlots
	}
}

func (s *handshakeSlot) finishFlight() {
	s.remainingFlights.Add(-1)
	s.releaseSlot()
}

func (s *handshakeSlot) finishHandshake() {
	s.remainingFlights.Store(0)
	s.releaseSlot()
}
