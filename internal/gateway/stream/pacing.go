package stream

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
)

// An interface queues about 1,000 packets, and a lost one costs a retransmission timeout. So the frames of a
// batch beyond maxBurstFrames leave in steps. Those of the latest orders go last, so that p99 does not rise.
const (
	maxBurstFrames = 512
	minStepFrames  = 128
	maxStepCount   = 24
	stepInterval   = 2 * time.Millisecond
)

// flushInSteps sends the deferred frames of sessions, in order.
func flushInSteps(environment node.Environment, sessions []*session.Session) {
	stepFrames := max(minStepFrames, len(sessions)/maxStepCount+1)
	var scheduleStep func()
	scheduleStep = func() {
		if len(sessions) == 0 {
			return
		}
		environment.After(stepInterval, func() {
			step := sessions[:min(stepFrames, len(sessions))]
			sessions = sessions[len(step):]
			scheduleStep()
			for _, waiting := range step {
				waiting.FlushFrames()
			}
		})
	}
	scheduleStep()
}
