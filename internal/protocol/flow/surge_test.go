package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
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
	require.Zero(t, refusedCount)
}

func TestSuddenFloodOnSlowMatchersRefusesNoCancel(t *testing.T) {
	for _, ignoresCredit := range []bool{false, true} {
		flooder, cancels := newSenderGroup(1, 128, 0), newSenderGroup(20, 16, 2)
		flooder.ignoresCredit, cancels.isCancel = ignoresCredit, true
		m := newModel(30, flooder, cancels)
		require.Zero(t, m.countRefusals(cancels, 3*time.Second))
		flooder.unitsPerMS = 300
		require.Zero(t, m.countRefusals(cancels, 20*time.Second))
	}
}

func TestOnlyASurgeRaisesTheBacklogBound(t *testing.T) {
	for loadFactor, expectedStates := range map[float64]map[uint64]State{
		1: {7: StateOpen, 8: StateStalled, 10: StateClosed},
		4: {8: StateOverloaded, 39: StateOverloaded, 40: StateStalled, 50: StateClosed},
	} {
		m := newModel(100, newSenderGroup(10, 128, 50))
		m.run(3*time.Second, 1)
		m.idleAt = time.Hour
		m.run(3*modelInterval, loadFactor)
		for backlog, expected := range expectedStates {
			m.controller.SetBacklog(backlog)
			grant := m.controller.GetGrant()
			require.Equal(t, expected, grant.State, "load factor %v, backlog %d", loadFactor, backlog)
			require.True(t, loadFactor == 1 || grant.Share <= smallShare, "share %v", grant.Share)
		}
	}
}

// A client that keeps to a lowered share sends nothing, so it does not learn that the stall has ended, and its cancels wait.
func TestSurgeLowersNoShareBeforeOrAfterAStall(t *testing.T) {
	m := newModel(100, newSenderGroup(10, 128, 50))
	m.run(3*time.Second, 1)
	m.idleAt = time.Hour
	m.run(3*modelInterval, 4)
	m.controller.SetBacklog(7)
	require.Equal(t, m.controller.issued, *m.controller.GetGrant())
	m.controller.SetBacklog(8)
	require.EqualValues(t, smallShare, m.controller.GetGrant().Share)
	require.Equal(t, modelInterval, m.controller.GetGrant().GetLifetime())
}

// The envelopes that waited behind a surge are still the oldest work when it has settled.
func TestSurgeCountsUntilTheCutsAfterItsSettlement(t *testing.T) {
	m := newModel(100, newSenderGroup(10, 128, 50))
	m.run(modelInterval, 1)
	m.controller.SetBacklog(0)
	m.controller.RecordSettlement(m.now, m.settledBatch+uint64(len(m.settlementTimes)))
	m.controller.SetBacklog(10)
	require.Equal(t, StateOverloaded, m.controller.GetGrant().State)
	m.run(surgeCuts*modelInterval, 0)
	require.Equal(t, StateOverloaded, m.controller.GetGrant().State, "the acknowledgments of the last of those cuts")
	m.controller.SetBacklog(10)
	require.Equal(t, StateClosed, m.controller.GetGrant().State)
}

// The trader offers more than the open share, and the exchange has capacity to spare.
func TestTraderBeyondTheOpenShareIsToldOfTheOverload(t *testing.T) {
	maker, others := newSenderGroup(1, 128, 1000), newSenderGroup(2, 128, 200)
	m := newModel(5000, maker, others)
	m.run(4*holdBatches*modelInterval, 1)
	require.Equal(t, StateOverloaded, m.controller.GetGrant().State)
	require.Positive(t, maker.refusedCount)
	require.Less(t, maker.senders[0].queuedCount, maxModelHeldUnits/16)
	require.Equal(t, m.controller.newOpenGrant().Share, m.controller.GetGrant().Share)
	requireNoRefusal(t, others)
	m.run(2*modelInterval, 0.5)
	require.Equal(t, StateOpen, m.controller.GetGrant().State)
}

// Nothing limits a faulty gateway to its part of the matchers' capacity.
func TestFloodThroughAnotherGatewayRefusesNoSmallTrader(t *testing.T) {
	flooder, small := newSenderGroup(64, 128, 0), newSenderGroup(200, 1, 2)
	flooder.isRemote = true
	m := newModel(30, flooder, small)
	require.Zero(t, m.countRefusals(small, 3*time.Second))
	flooder.unitsPerMS = 300
	refusedCount := m.countRefusals(small, 20*time.Second)
	require.Zero(t, refusedCount)
	delay := m.run(time.Second, 1).maxDelay
	knownissue.ExpectFailure(t, 413, func(t testing.TB) { require.Less(t, delay, 2*time.Second) })
}

func TestSurgeThatDelaysItsCutIsLimitedAndAnnounced(t *testing.T) {
	m, flooder := newModel(100), &Account{}
	for range 32 {
		require.True(t, m.controller.TryCharge(m.now, flooder, &protocol.Envelope{SizeClass: protocol.MaxSizeClass}))
	}
	for backlog, expected := range []bool{8: true, 9: false} {
		m.controller.SetBacklog(uint64(backlog))
		require.Equal(t, expected, m.controller.TryLimitBurst(time.Duration(backlog)*modelInterval, m.visitUsage), "backlog %d", backlog)
	}
	require.EqualValues(t, smallShare, m.controller.GetGrant().Share)
	require.True(t, m.controller.TryCharge(m.now, flooder, &protocol.Envelope{}), "an envelope that was sent under the earlier Grant")
	m.controller.SetBacklog(0)
	require.Equal(t, m.controller.newOpenGrant(), *m.controller.GetGrant())
}

func TestOnlyAMajorityOfMatchersCanStateASurge(t *testing.T) {
	m := newModel(100)
	for matcher, expected := range []State{StateClosed, StateClosed, StateClosed, StateOverloaded} {
		m.controller.RecordReport(m.now, node.Matcher(matcher), encodeArrivalRate(1<<20))
		m.controller.SetBacklog(10)
		require.Equal(t, expected, m.controller.GetGrant().State, "matcher %d", matcher)
	}
}
