package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/eventloop"
)

const (
	rereadInterval = 500 * time.Millisecond
	// A node is stalled when it has not been ready at a new batch for minRereadDelay and for minRereadBatches intervals.
	minRereadDelay   = 2 * time.Second
	minRereadBatches = 4
)

var errRestartRequired = errors.New("the node must restart to use it")

// stallDetector tells when a node is out of service, or makes no progress.
type stallDetector struct {
	batch        uint64
	progressedAt time.Duration
}

func (s *stallDetector) observeStatus(status node.Status, now, batchInterval time.Duration) (isStalled bool) {
	if status.Ready && status.Batch != s.batch {
		s.progressedAt = now
	}
	s.batch = status.Batch
	return now-s.progressedAt >= max(minRereadDelay, minRereadBatches*batchInterval)
}

// monitorFailedReads stops a stalled node once data that gave EIO is readable again. The stores
// continue without such data, and keep it for the next start, because its peers may have had the same error.
func (d *daemon) monitorFailedReads(ctx context.Context) error {
	var detector stallDetector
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
			return fmt.Errorf("%s in the data directory is readable again after an input/output error: %w", path, errRestartRequired)
		}
	}
}
