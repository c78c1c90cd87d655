package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"kiwara.example/kiwara/internal/platform/storage"
)

// registerIOCounters exports the kernel's counts of this process's writes. They are 0 on a system without /proc.
func registerIOCounters(factory promauto.Factory) {
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: namePrefix + "disk_written_bytes" + counterSuffix,
		Help: "Bytes that the kernel has queued for the disk on behalf of this process.",
	}, func() float64 { return float64(readIOCounts().WriteBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: namePrefix + "sent_bytes" + counterSuffix,
		Help: "Bytes that this process has written, other than to its data files.",
	}, func() float64 {
		fileBytes := storage.CountWrittenBytes()
		return float64(max(readIOCounts().WChar, fileBytes) - fileBytes)
	})
}

func readIOCounts() procfs.ProcIO {
	process, err := procfs.Self()
	if err != nil {
		return procfs.ProcIO{}
	}
	counts, _ := process.IO()
	return counts
}
