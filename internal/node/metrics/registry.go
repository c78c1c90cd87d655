// Package metrics implements node.Metrics on Prometheus, and reads an exposition back.
//
// The counter NAME is exported as kiwara_NAME_total, the gauge NAME as kiwara_NAME, and the stage
// NAME as the histogram kiwara_stage_duration_seconds{stage="NAME"}. A counter of nanoseconds is exported in seconds.
package metrics

import (
	"context"
	"net/http"
	"runtime/trace"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	namePrefix        = "kiwara_"
	counterSuffix     = "_total"
	nanosecondsSuffix = "_nanoseconds"
	stageFamily       = namePrefix + "stage_duration_seconds"
)

// Registry holds one process's metrics. It is safe for concurrent use.
type Registry struct {
	registry *prometheus.Registry
	stages   lazyMap[prometheus.Observer]
	counters lazyMap[prometheus.Counter]
	gauges   lazyMap[prometheus.Gauge]
}

// NewRegistry returns a registry that also exports the process's and the Go runtime's metrics.
func NewRegistry() *Registry {
	r := &Registry{registry: prometheus.NewRegistry()}
	r.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(r.registry)
	registerIOCounters(factory)
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    stageFamily,
		Help:    "Duration of each pipeline stage.",
		Buckets: prometheus.ExponentialBucketsRange(100e-6, 10, 51),
	}, []string{"stage"})
	r.stages.create = func(name string) prometheus.Observer { return stages.WithLabelValues(name) }
	r.counters.create = func(name string) prometheus.Counter {
		exported := strings.Replace(strings.TrimSuffix(name, counterSuffix), nanosecondsSuffix, "_seconds", 1)
		return factory.NewCounter(prometheus.CounterOpts{Name: namePrefix + exported + counterSuffix, Help: getHelp(name)})
	}
	r.gauges.create = func(name string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: namePrefix + name, Help: getHelp(name)})
	}
	return r
}

// ObserveStage implements node.Metrics. An execution trace gets each observation as a log event.
func (r *Registry) ObserveStage(stage string, duration time.Duration) {
	if trace.IsEnabled() {
		trace.Log(context.Background(), stage, duration.String())
	}
	r.stages.get(stage).Observe(duration.Seconds())
}

// AddCounter implements node.Metrics.
func (r *Registry) AddCounter(name string, delta uint64) {
	value := float64(delta)
	if strings.HasSuffix(name, nanosecondsSuffix) {
		value = time.Duration(delta).Seconds()
	}
	r.counters.get(name).Add(value)
}

// SetGauge implements node.Metrics.
func (r *Registry) SetGauge(name string, value float64) { r.gauges.get(name).Set(value) }

// NewHandler returns the handler that Prometheus scrapes.
func (r *Registry) NewHandler() http.Handler {
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// lazyMap calls create once for each name. Later lookups take no lock.
type lazyMap[T any] struct {
	create  func(name string) T
	getters sync.Map // string to func() T
}

func (m *lazyMap[T]) get(name string) T {
	getter, ok := m.getters.Load(name)
	if !ok {
		getter, _ = m.getters.LoadOrStore(name, sync.OnceValue(func() T { return m.create(name) }))
	}
	return getter.(func() T)()
}
