package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// countRefusals is run with the backlog that a gateway reports: the unsettled batches, while none settles.
func (m *model) countRefusals(group *senderGroup, duration time.Duration) (refusedCount int) {
	settledBatch, settledAt := m.settledBatch, m.now
	for end := m.now + duration; m.now < end; {
		m.run(modelStep, 1)
		refusedCount += group.refusedCount
		if m.settledBatch > settledBatch {
			settledBatch, settledAt = m.settledBatch, m.now
		}
		m.controller.SetBacklog(min(uint64(len(m.settlementTimes)), uint64((m.now-settledAt)/modelInterval)))
	}
	return refusedCount
}

// The first batches of the flood are cut before its share falls, and take so long that every trader is stalled.
func TestSuddenFloodOnSlowMatchersRefusesNoSmallTrader(t *testing.T) {
	flooder, small := newSenderGroup(1, 128, 0), newSenderGroup(200, 1, 2)
	m := newModel(30, flooder, small)
	require.Zero(t, m.countRefusals(small, 3*time.Second))
	flooder.unitsPerMS = 300
	refusedCount := m.countRefusals(small, 20*time.Second)
	knownissue.ExpectFailure(t, 406, func(t testing.TB) { require.Zero(t, refusedCount) })
}

// The trader offers more than the open share, and the exchange has capacity to spare.
func TestTraderBeyondTheOpenShareIsToldOfTheOverload(t *testing.T) {
	maker := newSenderGroup(1, 128, 1000)
	m := newModel(5000, maker)
	m.run(4*holdBatches*modelInterval, 1)
	require.Greater(t, maker.senders[0].queuedCount, maxModelHeldUnits/2)
	knownissue.ExpectFailure(t, 407, func(t testing.TB) { require.Equal(t, StateOverloaded, m.controller.GetGrant().State) })
}

// Nothing limits a faulty gateway to its part of the matchers' capacity.
func TestFloodThroughAnotherGatewayRefusesNoSmallTrader(t *testing.T) {
	flooder, small := newSenderGroup(64, 128, 0), newSenderGroup(200, 1, 2)
	flooder.isRemote = true
	m := newModel(30, flooder, small)
	require.Zero(t, m.countRefusals(small, 3*time.Second))
	flooder.unitsPerMS = 300
	refusedCount := m.countRefusals(small, 20*time.Second)
	knownissue.ExpectFailure(t, 413, func(t testing.TB) { require.Zero(t, refusedCount) })
}
