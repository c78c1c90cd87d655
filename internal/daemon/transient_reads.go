package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/eventloop"
)

const (
	rereadInterval = 500 * time.Millisecond
	// A node is stalled when it has not been ready at a new batch for minRereadDelay and for minRereadBatches intervals.
	minRereadDelay   = 2 * time.Second
	minRereadBatches = 4
	// restartCountVariable passes the number of restarts without service to the next process. Each doubles
	// that time, up to maxDoublings, so that a node whose disk has errors at every start can still catch up.
	restartCountVariable = "KIWARA_READ_ERROR_RESTARTS"
	maxDoublings         = 10
)

var errRestartRequired = errors.New("the node must restart to use it")

// stallDetector tells when a node is out of service, or makes no progress.
type stallDetector struct {
	batch        uint64
	progressedAt time.Duration
	restartCount int
}

func (s *stallDetector) observeStatus(status node.Status, now, batchInterval time.Duration) (isStalled bool) {
	if status.Ready && status.Batch != s.batch {
		s.progressedAt, s.restartCount = now, 0
	}
	s.batch = status.Batch
	return now-s.progressedAt >= max(minRereadDelay, minRereadBatches*batchInterval)<<min(s.restartCount, maxDoublings)
}

// monitorFailedReads stops a stalled node once data that gave EIO is readable again. The stores
// continue without such data, and keep it for the next start, because its peers may have had the same error.
func (d *daemon) monitorFailedReads(ctx context.Context) error {
	restartCount, _ := strconv.ParseUint(os.Getenv(restartCountVariable), 10, 16) // It is unset at the first start.
	// The loop takes its first call once the core has started.
	startedAt, err := eventloop.Call(ctx, d.loop, d.loop.Now)
	if err != nil {
		return err
	}
	detector := stallDetector{progressedAt: startedAt, restartCount: int(restartCount)}
	for ticks := time.Tick(rereadInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		isStalled, err := eventloop.Call(ctx, d.loop, func() bool {
			status := d.core.Status()
			return detector.observeStatus(status, d.loop.Now(), d.network.ParametersAt(status.Batch).BatchInterval())
		})
		if err != nil {
			return err
		} else if !isStalled {
			continue
		}
		if path := d.readMonitor.FindReadableFile(); path != "" {
			cause := fmt.Errorf("%s in the data directory is readable again after an input/output error: %w", path, errRestartRequired)
			return errors.Join(cause, os.Setenv(restartCountVariable, strconv.Itoa(detector.restartCount+1)))
		}
	}
}
