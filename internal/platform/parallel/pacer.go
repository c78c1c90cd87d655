package parallel

import "time"

const (
	// pauseFactor leaves two thirds of a disk's or a core's time to other work.
	pauseFactor = 2
	// minPause avoids a sleep after each short step.
	minPause = 2 * time.Millisecond
	maxPause = 200 * time.Millisecond
)

// Pacer slows down background work in proportion to the time that its steps take. That work then yields
// to other work on the same disk or core, the more so the busier that is. The zero value is ready for use.
type Pacer struct{ duePause time.Duration }

// TakePause takes the duration of the last step, and returns for how long to sleep before the next.
func (p *Pacer) TakePause(stepDuration time.Duration) time.Duration {
	p.duePause += pauseFactor * stepDuration
	if p.duePause < minPause {
		return 0
	}
	pause := min(p.duePause, maxPause)
	p.duePause = 0
	return pause
}
