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
	// While the host drops no packets, background connections may add surplusRateFactor times the write rate.
	// Their turns have a low priority, so only the interface's queue limits them.
	surplusRateFactor = 2
)

// GetDefaultWriteRate returns a Config.WritesPerSecond that takes about a quarter of the cores (journal/many-connections.md).
func GetDefaultWriteRate() int {
	const writesPerCoreSecond, minCoreCount = 12_000, 4
	return writesPerCoreSecond * max(runtime.GOMAXPROCS(0), minCoreCount)
}

// pacer delays the turns that Send causes to Config.WritesPerSecond: the foreground connections in order, and then the others.
// A connection waits at most once, and then writes all of its messages together, so a backlog lowers the cost of a message.
type pacer struct {
	maxRate float64
	// mutex guards the remaining fields and Connection.isPaced.
	mutex                   sync.Mutex
	limiter, surplusLimiter *rate.Limiter
	// A timer runs while a connection waits in either list.
	foreground, background []*Connection
	backlog                backlogMonitor
	drops                  dropMonitor
}

func newPacer(writesPerSecond int) *pacer {
	return &pacer{
		maxRate: float64(writesPerSecond), drops: dropMonitor{countDrops: countInterfaceDrops},
		limiter:        rate.NewLimiter(rate.Limit(writesPerSecond), maxBurstWrites),
		surplusLimiter: rate.NewLimiter(rate.Limit(surplusRateFactor*writesPerSecond), maxBurstWrites),
	}
}

// tryPass reports whether connection may write now. Otherwise it posts eventOutput later. A nil pacer delays nothing.
func (p *pacer) tryPass(connection *Connection) bool {
	if p == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBackground, isIdle := connection.isBackground.Load(), len(p.foreground)+len(p.background) == 0
	switch {
	case isIdle && p.limiter.Allow():
		return true
	case isIdle:
		time.AfterFunc(pacingInterval, p.releaseConnections)
	case !isBackground && len(p.foreground) == 0 && p.limiter.Allow():
		return true
	}
	switch {
	case connection.isPaced:
	case isBackground:
		p.background = append(p.background, connection)
	default:
		p.foreground = append(p.foreground, connection)
		p.backlog.observeLength(len(p.foreground))
	}
	connection.isPaced = true
	return false
}

func (p *pacer) releaseConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.limiter.SetLimitAt(now, rate.Limit(p.maxRate*p.drops.updateShare(now)))
	if !p.drops.hasRecentDrop(now) {
		p.background = releaseFirst(p.background, int(p.surplusLimiter.TokensAt(now)), p.surplusLimiter, now)
	}
	countTokens := func() int { return int(p.limiter.TokensAt(now)) }
	p.background = releaseFirst(p.background, (countTokens()+turnsPerBackgroundTurn-1)/turnsPerBackgroundTurn, p.limiter, now)
	p.foreground = releaseFirst(p.foreground, countTokens(), p.limiter, now)
	p.background = releaseFirst(p.background, countTokens(), p.limiter, now)
	p.backlog.observeLength(len(p.foreground))
	if len(p.foreground)+len(p.background) > 0 {
		time.AfterFunc(pacingInterval, p.releaseConnections)
	}
}

// releaseFirst lets up to maxCount of waiting write with tokens of limiter, and returns the others.
func releaseFirst(waiting []*Connection, maxCount int, limiter *rate.Limiter, now time.Time) []*Connection {
	released := waiting[:min(maxCount, len(waiting))]
	limiter.AllowN(now, len(released))
	for _, connection := range released {
		connection.isPaced = false
		connection.postEvents(eventOutput)
	}
	clear(released)
	return waiting[len(released):]
}

// hasStandingBacklog is false for a nil pacer.
func (p *pacer) hasStandingBacklog() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.backlog.isStanding()
}
