package peers

import (
	"time"

	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
)

// maxRetryTimeouts bounds a retry delay, in multiples of view_timeout_ms. The retries of a whole backlog
// are then fewer than the messages of normal operation.
const maxRetryTimeouts = 8

// SetViewTimeout takes the current view timeout, which follows how long the peers take to answer.
func (g *Group) SetViewTimeout(timeout time.Duration) { g.viewTimeout = timeout }

// ComputeRetryDelay returns how long to wait for the effect of a message that was sent retryCount times before. The delay
// doubles from the second retry on, and starts at what the view timeout has grown by, so that retries cannot saturate slow peers.
// It has no jitter, which would only delay the quorum that the message is for.
func (g *Group) ComputeRetryDelay(network *protocol.Network, retryCount int) time.Duration {
	minTimeout := network.Parameters.ViewTimeout()
	policy := backoff.Policy{Initial: max(minTimeout, g.viewTimeout-minTimeout), Max: maxRetryTimeouts * minTimeout}
	return policy.ComputeMinDelay(retryCount - 1)
}
