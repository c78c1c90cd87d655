package peers

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// maxRetryDoublings bounds a retry delay to eight view timeouts. The retries of a whole backlog
// are then fewer than the messages of normal operation.
const maxRetryDoublings = 3

// ComputeRetryDelay returns how long to wait for the effect of a message that was sent retryCount times
// before. The delay doubles from the second retry on, so that retries cannot saturate slow peers.
func ComputeRetryDelay(network *protocol.Network, retryCount int) time.Duration {
	return network.Parameters.ViewTimeout() << min(max(retryCount-1, 0), maxRetryDoublings)
}
