package storage

import (
	"iter"
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
)

// Pace yields parts, and pauses in proportion to the time that their consumer takes to write them. A file that
// can be recomputed then yields to the logs on the same disk.
func Pace(parts iter.Seq[[]byte]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var pacer parallel.Pacer
		var writeDuration time.Duration
		for part := range parts {
			time.Sleep(pacer.TakePause(writeDuration))
			startedAt := time.Now()
			if !yield(part) {
				return
			}
			writeDuration = time.Since(startedAt)
		}
	}
}
