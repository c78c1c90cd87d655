package window

import "time"

const (
	initialSize, minSize = 8192, 256
	// A timely batch raises a window to at most maxFactor times the gateway's work, or maxLimitedFactor if it is limited.
	// The delay omits the verification that preceded the cut.
	maxFactor, maxLimitedFactor = 8, 1.5
	// A window that grows by startupFactor was far below the capacity, so its backlog is no evidence of a flood.
	startupFactor = 4
	// Without a backlog, each timely batch multiplies a window below initialSize by idleFactor.
	idleFactor = 2
	// A gateway that stays within its window may be late because of an outage, and keeps this part of its work or of initialSize.
	minFactorWithoutBacklog = 0.5
	// A gateway's target halves after each roundsPerHalving rounds with a backlog, up to maxHalvings times.
	roundsPerHalving, maxHalvings = 2, 2
	// A limited gateway whose last chunk takes pauseOvershoot times its window, and is late, is paused for pauseFactor
	// times that delay, up to maxPause.
	pauseOvershoot, pauseFactor, maxPause = 2, 8, 5 * time.Second
)

// work is a gateway's part of one or more batches.
type work struct {
	// accepted is the size of the chunks that this matcher has taken, whether a cut includes them or not.
	accepted int
	included int
}

func (w work) getSize() int { return max(w.accepted, w.included) }

// isNegligible reports whether w can be that of the smallest window without a pause.
func (w work) isNegligible() bool { return w.getSize() < minSize+pauseOvershoot*minSize }

// gatewayWindow is the state of one gateway.
type gatewayWindow struct {
	size int
	// unsettled includes uncutSize, which was accepted since the last cut.
	unsettled work
	uncutSize int
	// lastChunkSize is that of the only chunk that can exceed the window.
	lastChunkSize int
	// uncheckedSize awaits its verification, which can outlast the batch that it was charged to if no cut includes it.
	uncheckedSize int

	// No batch that started before decreasedAt raises the window.
	decreasedAt time.Duration
	// pausedUntil stands for a window that is smaller than one chunk.
	pausedUntil time.Duration

	// backlogSince is the arrival of the oldest waiting chunk, if hasBacklog is set.
	hasBacklog   bool
	backlogSince time.Duration
	// backlogRoundCount counts the consecutive rounds that ended with an old backlog. A round ends with the settlement
	// of a batch that started after roundStartedAt, so an outage is one round however long it lasts.
	backlogRoundCount int
	roundStartedAt    time.Duration
}

func (g *gatewayWindow) hasRoom(now time.Duration, usedSize int) bool {
	return usedSize < g.size && now >= g.pausedUntil
}

func (g *gatewayWindow) isLimited() bool { return g.countHalvings() > 0 }

func (g *gatewayWindow) endLimitation() { g.backlogRoundCount, g.pausedUntil = 0, 0 }

func (g *gatewayWindow) countHalvings() int {
	return min(g.backlogRoundCount/roundsPerHalving, maxHalvings)
}

func (g *gatewayWindow) updateBacklogRounds(now, batchStartedAt, maxWait time.Duration) {
	switch {
	case !g.hasBacklog || now-g.backlogSince <= maxWait:
		g.backlogRoundCount = 0
	case batchStartedAt >= g.roundStartedAt:
		g.backlogRoundCount++
		g.roundStartedAt = now
	}
}

// increaseSize takes the work that was unsettled at the cut of a timely batch.
func (g *gatewayWindow) increaseSize(now time.Duration, load work, factor float64) {
	if g.isLimited() {
		factor = min(factor, maxLimitedFactor)
	}
	size := int(min(factor, maxFactor) * float64(load.included))
	if !g.isLimited() && size >= startupFactor*g.size {
		g.backlogRoundCount, g.roundStartedAt = 0, now
	}
	if !g.hasBacklog {
		size = max(size, min(idleFactor*g.size, initialSize))
	}
	g.size = max(g.size, size)
}

// decreaseSize takes the work that was unsettled at the cut of a late batch, or since then if that is more. The result is
// a multiple of that work, so the late batches of one outage together lower the window only once.
func (g *gatewayWindow) decreaseSize(now, delay time.Duration, load work, factor float64) {
	if g.isLimited() && g.lastChunkSize >= pauseOvershoot*g.size {
		g.size, g.pausedUntil = minSize, now+min(pauseFactor*delay, maxPause)
	}
	usedSize := max(load.getSize(), g.unsettled.getSize())
	if !g.hasBacklog {
		usedSize, factor = max(usedSize, initialSize), max(factor, minFactorWithoutBacklog)
	}
	g.size = max(minSize, min(g.size, int(factor*float64(usedSize))))
	g.decreasedAt = now
}
