package peers

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// maxRetryDoublings bounds a retry delay to 32 view timeouts.
const maxRetryDoublings = 5

// ComputeRetryDelay returns how long to wait for the effect of a message that was sent retryCount times
// before. The delay doubles with every second retry, so that retries cannot saturate slow peers.
func ComputeRetryDelay(network *protocol.Network, retryCount int) time.Duration {
	return network.Parameters.ViewTimeout() << min(retryCount/2, maxRetryDoublings)
}
