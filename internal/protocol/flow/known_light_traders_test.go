package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// In an overload by traders that send one order each, the Gate should refuse the excess, so that no accepted envelope expires in the queue.
func TestOverloadByLightTradersIsRefusedBeforeItExpires(t *testing.T) {
	const overloadFactor, stepsPerBatch, batchCount, expiryBatches = 3, 10, 50, 25
	const step = testInterval / stepsPerBatch
	g, order := newTestGateway(modelCeilingUnits), &protocol.Envelope{}
	g.RecordLoads([]Load{{Rate: minRate}}, 0)
	envelopesPerStep := int(overloadFactor * g.GetRate() * step.Seconds() / float64(order.CreditUnits()))
	expiryTimes, expiredCount := map[*Account]time.Duration{}, 0
	for range batchCount {
		for range stepsPerBatch {
			for range envelopesPerStep {
				account := &Account{}
				expiryTimes[account] = g.now + expiryBatches*testInterval
				g.trySubmit(account, order)
			}
			g.advanceTime(step)
		}
		g.DropQueued(func(charge Charge) bool {
			isExpired := g.now >= expiryTimes[charge.Account]
			if isExpired {
				expiredCount++
			}
			return isExpired
		})
		g.cutBatch()
		g.settleBatches()
	}
	require.Greater(t, len(g.forwarded), len(expiryTimes)/overloadFactor/2, "at least half of the rate is used")
	knownissue.ExpectFailure(t, 1901, func(t testing.TB) { require.Zero(t, expiredCount, "of %d envelopes", len(expiryTimes)) })
}
