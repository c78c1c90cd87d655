package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/protocol"
)

// countStatuses waits for duration, and counts and removes the responses that gateway received.
func (c *testCluster) countStatuses(gateway int, duration time.Duration) map[string]int {
	c.RunFor(duration)
	counts := map[string]int{}
	for _, response := range c.responses[gateway] {
		counts[response.Status.String()]++
	}
	c.responses[gateway] = nil
	return counts
}

func TestSubkeysRequireTheRegisteredKeysSignature(t *testing.T) {
	c := newTestCluster(t, newNetwork(4))
	c.cutUntil(2)
	replacedRecipient, otherTrader := c.newCollector(1, 1).Request, c.newCollector(1, 1).Request
	replacedRecipient.Recipient, otherTrader.Trader = otherTrader.Recipient, 2
	c.sendRequests(0, 0, replacedRecipient, otherTrader, c.newCollector(2, 1).Request, c.newCollector(1, unregisteredTrader).Request)
	require.Equal(t, map[string]int{"invalid_request": 2, "unknown_epoch": 1, "unknown_key": 1}, c.countStatuses(0, time.Second))
}

func TestReplayingGatewayExhaustsOnlyItsOwnLimits(t *testing.T) {
	c := newTestCluster(t, newNetwork(4))
	c.cutUntil(2)
	request := c.newCollector(1, 1).Request
	for range maxWindowRequests + 1 {
		c.sendRequests(0, 0, request, request)
		c.RunFor(5 * time.Millisecond)
	}
	require.Equal(t, map[string]int{"granted": maxWindowRequests, "overloaded": 2}, c.countStatuses(0, 0))
	for range maxQueuedTraderRequests + 1 {
		c.sendRequests(1, 0, c.newCollector(1, 1).Request)
	}
	require.Equal(t, map[string]int{"granted": maxQueuedTraderRequests, "overloaded": 1}, c.countStatuses(1, rateWindow))
	c.sendRequests(0, 0, request)
	require.Equal(t, map[string]int{"granted": 1}, c.countStatuses(0, rateWindow))
}

func TestFullQueueDoesNotDelayAnotherGateway(t *testing.T) {
	c := newTestCluster(t, newNetwork(4))
	c.cutUntil(2)
	requests, valid := make([]escrow.SubkeyRequest, maxQueuedRequests+5), c.newCollector(1, 1).Request
	for i := range requests {
		requests[i] = valid
		requests[i].Trader = protocol.TraderID(i)
	}
	c.sendRequests(0, 0, requests...)
	c.sendRequests(1, 0, valid)
	require.Equal(t, map[string]int{"granted": 1}, c.countStatuses(1, 3*time.Millisecond))
	require.Equal(t, 5, c.countStatuses(0, 0)["overloaded"])
}
