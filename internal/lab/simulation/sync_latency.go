package simulation

import (
	"math"
	"time"
)

// normalQuantile99 is the 99th percentile of the standard normal distribution.
const normalQuantile99 = 2.326

// logNormalLatency is a distribution of independent durations.
type logNormalLatency struct{ median, p99 time.Duration }

func (s *simulation) drawLatency(latency logNormalLatency) time.Duration {
	sigma := math.Log(float64(latency.p99)/float64(latency.median)) / normalQuantile99
	return time.Duration(float64(latency.median) * math.Exp(sigma*s.random.NormFloat64()))
}

func (m *machine) drawWorkDuration() time.Duration {
	if m.workLatency == (logNormalLatency{}) {
		return m.simulation.drawDuration(m.maxWorkDuration)
	}
	return m.simulation.drawLatency(m.workLatency)
}

// measureSyncs runs work, and returns the time that its syncs take one after another.
func (m *machine) measureSyncs(work func()) (duration time.Duration) {
	disk := m.disk
	earlierCount := disk.CountSyncs()
	work()
	if m.syncLatency == (logNormalLatency{}) {
		return 0
	}
	for range disk.CountSyncs() - earlierCount {
		duration += m.simulation.drawLatency(m.syncLatency)
	}
	return duration
}
