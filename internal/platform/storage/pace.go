package storage

import (
	"iter"
	"time"
)

const (
	// pauseFactor leaves two thirds of the disk's time to the logs.
	pauseFactor = 2
	// minPause avoids a sleep after each part that only reached the page cache.
	minPause = 2 * time.Millisecond
	maxPause = 200 * time.Millisecond
)

// Pace yields parts, and pauses in proportion to the time that their consumer takes to write them. A file that
// can be recomputed then yields to the logs on the same disk, the more so the busier that disk is.
func Pace[T any](parts iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		var pause time.Duration
		for part := range parts {
			if pause >= minPause {
				time.Sleep(min(pause, maxPause))
				pause = 0
			}
			startedAt := time.Now()
			if !yield(part) {
				return
			}
			pause += pauseFactor * time.Since(startedAt)
		}
	}
}
