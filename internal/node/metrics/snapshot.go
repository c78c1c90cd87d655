package metrics

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Snapshot holds a process's metrics under the names that were given to node.Metrics. It also has
// the counters process_cpu_seconds, disk_written_bytes and sent_bytes, and the gauge process_resident_memory_bytes.
type Snapshot struct {
	Counters map[string]float64
	Gauges   map[string]float64
	Stages   map[string]Histogram
}

// Histogram maps each bucket's upper bound, in seconds, to the count of observations up to it.
type Histogram map[float64]uint64

// ParseSnapshot parses the Prometheus text format.
func ParseSnapshot(reader io.Reader) (Snapshot, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(reader)
	if err != nil {
		return Snapshot{}, fmt.Errorf("parse metrics: %w", err)
	}
	snapshot := Snapshot{map[string]float64{}, map[string]float64{}, map[string]Histogram{}}
	for familyName, family := range families {
		for _, metric := range family.GetMetric() {
			snapshot.addMetric(familyName, metric)
		}
	}
	return snapshot, nil
}

func (s Snapshot) addMetric(familyName string, metric *dto.Metric) {
	name := strings.TrimPrefix(familyName, namePrefix)
	switch {
	case metric.Counter != nil:
		s.Counters[strings.TrimSuffix(name, counterSuffix)] += metric.Counter.GetValue()
	case metric.Gauge != nil:
		s.Gauges[name] = metric.Gauge.GetValue()
	case familyName == stageFamily && len(metric.Label) == 1:
		histogram := Histogram{}
		for _, bucket := range metric.Histogram.GetBucket() {
			histogram[bucket.GetUpperBound()] = bucket.GetCumulativeCount()
		}
		s.Stages[metric.Label[0].GetValue()] = histogram
	}
}

// Count returns the number of observations.
func (h Histogram) Count() uint64 { return h[math.Inf(1)] }

// AddIncrease adds to h the observations that one process made between two snapshots. If a count
// decreased, the process restarted, and all of after is added.
func (h Histogram) AddIncrease(before, after Histogram) {
	for bound, count := range before {
		if after[bound] < count {
			before = nil
			break
		}
	}
	for bound, count := range after {
		h[bound] += count - before[bound]
	}
}

// QuantileSeconds estimates a quantile in (0, 1] by linear interpolation within its bucket.
// It returns 0 if there are no observations.
func (h Histogram) QuantileSeconds(quantile float64) float64 {
	rank := quantile * float64(h.Count())
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if rank == 0 || math.IsInf(bound, 1) {
			break
		}
		count := float64(h[bound])
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}
