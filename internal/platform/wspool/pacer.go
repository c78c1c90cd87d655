package wspool

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxBurstWrites is half of the packets that an interface usually queues.
	maxBurstWrites = 512
	// A message of minUnpacedBytes takes several packets, which TCP paces.
	minUnpacedBytes = 8 << 10
	pacingInterval  = 2 * time.Millisecond
)

// GetDefaultWriteRate returns a Config.WritesPerSecond that takes about a quarter of the cores (journal/many-connections.md).
func GetDefaultWriteRate() int {
	const writesPerCoreSecond, minCoreCount = 12_000, 4
	return writesPerCoreSecond * max(runtime.GOMAXPROCS(0), minCoreCount)
}

// pacer delays the turns that Send causes, in order, to Config.WritesPerSecond. A connection waits
// at most once, and then writes all of its messages together, so a backlog lowers the cost of a message.
type pacer struct {
	limiter *rate.Limiter
	// mutex guards waiting and Connection.isPaced. A timer runs while waiting is not empty.
	mutex   sync.Mutex
	waiting []*Connection
	maxRate float64
	drops   dropMonitor
}

// tryPass reports whether connection may write now. Otherwise it posts eventOutput later. A nil pacer delays nothing.
func (p *pacer) tryPass(connection *Connection) bool {
	if p == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiting) == 0 {
		if p.limiter.Allow() {
			return true
		}
		time.AfterFunc(pacingInterval, p.releaseConnections)
	}
	if !connection.isPaced {
		connection.isPaced, p.waiting = true, append(p.waiting, connection)
	}
	return false
}

func (p *pacer) releaseConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.limiter.SetLimitAt(now, rate.Limit(p.maxRate*p.drops.updateShare(now)))
	released := p.waiting[:min(int(p.limiter.TokensAt(now)), len(p.waiting))]
	p.limiter.AllowN(now, len(released))
	for _, connection := range released {
		connection.isPaced = false
		connection.postEvents(eventOutput)
	}
	clear(released)
	if p.waiting = p.waiting[len(released):]; len(p.waiting) > 0 {
		time.AfterFunc(pacingInterval, p.releaseConnections)
	}
}
