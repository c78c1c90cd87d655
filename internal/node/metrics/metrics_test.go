package metrics

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func scrapeRegistry(t *testing.T, registry *Registry) Snapshot {
	recorder := httptest.NewRecorder()
	registry.NewHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	snapshot, err := ParseSnapshot(recorder.Body)
	require.NoError(t, err)
	return snapshot
}

func TestSnapshotHasTheRecordedNames(t *testing.T) {
	registry := NewRegistry()
	registry.AddCounter("fills", 2)
	registry.AddCounter("fills", 3)
	registry.SetGauge("watermark", 7)
	for i := range 1000 {
		registry.ObserveStage("clear", time.Duration(i)*100*time.Microsecond)
	}
	snapshot := scrapeRegistry(t, registry)
	require.Equal(t, 5.0, snapshot.Counters["fills"])
	require.Equal(t, 7.0, snapshot.Gauges["watermark"])
	require.EqualValues(t, 1000, snapshot.Stages["clear"].Count())
	require.InEpsilon(t, 0.050, snapshot.Stages["clear"].QuantileSeconds(0.5), 0.01)
	require.InEpsilon(t, 0.099, snapshot.Stages["clear"].QuantileSeconds(0.99), 0.01)
	require.Zero(t, snapshot.Stages["absent"].QuantileSeconds(0.5))
}

func TestAddIncreaseHandlesARestart(t *testing.T) {
	observeOnce := func(registry *Registry, duration time.Duration) Histogram {
		registry.ObserveStage("clear", duration)
		return scrapeRegistry(t, registry).Stages["clear"]
	}
	registry, total := NewRegistry(), Histogram{}
	before, after := observeOnce(registry, time.Second), observeOnce(registry, time.Millisecond)
	total.AddIncrease(before, after)
	total.AddIncrease(after, observeOnce(NewRegistry(), time.Millisecond))
	require.EqualValues(t, 2, total.Count())
	require.Less(t, total.QuantileSeconds(1), 0.002)
}
