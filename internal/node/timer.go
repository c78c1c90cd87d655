package node

import "time"

// ObserveSince records the time since startedAt as the duration of stage.
func ObserveSince(environment Environment, stage string, startedAt time.Duration) {
	environment.Metrics().ObserveStage(stage, environment.Now()-startedAt)
}

// RunPeriodically calls callback after every interval.
func RunPeriodically(environment Environment, interval time.Duration, callback func()) {
	environment.After(interval, func() {
		RunPeriodically(environment, interval, callback)
		callback()
	})
}

// DeadlineTimer makes sure that an event occurs by the earliest scheduled deadline.
type DeadlineTimer struct {
	deadline time.Duration
	// cancel is nil unless the timer is running.
	cancel func()
}

// Schedule makes sure that an event occurs no later than deadline.
func (t *DeadlineTimer) Schedule(environment Environment, deadline time.Duration) {
	if t.cancel != nil {
		if t.deadline <= deadline {
			return
		}
		t.cancel()
	}
	t.deadline = deadline
	t.cancel = environment.After(max(0, deadline-environment.Now()), func() { t.cancel = nil })
}
