package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// checkBound runs check as an ordinary test if isMet, and as the expected failure of bug otherwise.
func checkBound(t *testing.T, isMet bool, bug int, check func(t testing.TB)) {
	t.Helper()
	if isMet {
		check(t)
	} else {
		knownissue.ExpectFailure(t, bug, check)
	}
}

func sumRefusals(groups []*senderGroup) (refusedCount int) {
	for _, group := range groups {
		refusedCount += group.refusedCount
	}
	return refusedCount
}

func TestFloodAddsLittleDelay(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, ignoresCredit := range []bool{false, true} {
		flooder := newSenderGroup(1, 128, 0)
		m := newReferenceModel(flooder)
		m.capacity *= 5
		normal := m.run(3*time.Second, 1)
		flooder.unitsPerMS, flooder.costFactor, flooder.ignoresCredit = 2000, 3, ignoresCredit
		t.Log(normal, m.run(3*time.Second, 1))
		requireNoRefusal(t, m.groups[1:3]...)
		checkBound(t, !ignoresCredit, 502, func(t testing.TB) { require.Zero(t, m.groups[0].refusedCount, "the hot trader at the onset") })
		flooded := m.run(time.Minute, 1)
		requireNoRefusal(t, m.groups[:3]...)
		require.Greater(t, flooded.utilization, normal.utilization+0.1, "the flood gets what causes little delay")
		knownissue.ExpectFailure(t, 502, func(t testing.TB) { require.Less(t, flooded.maxDelay, normal.maxDelay+60*time.Millisecond) })
	}
}

// No Meter sees a link, so the controller reacts only to the growing delay.
func TestOverloadOfALinkKeepsTheThroughputAndAShortQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, loadFactor := range []float64{1.3, 2, 4} {
		m, isControlled := newReferenceModel(), loadFactor < 4
		m.meteredShare = 0
		m.run(3*time.Second, 0.5)
		onset, steady := m.run(7*time.Second, loadFactor), m.run(4*time.Second, loadFactor)
		hasRefusals, after := sumRefusals(m.groups) > 0, m.run(time.Second, 0.5)
		m.run(2*time.Second, 0.5)
		t.Log(loadFactor, onset, steady, after)
		knownissue.ExpectFailure(t, 502, func(t testing.TB) { require.Less(t, steady.maxDelay, 700*time.Millisecond) })
		checkBound(t, isControlled, 502, func(t testing.TB) {
			require.Less(t, onset.maxDelay, 3*time.Second)
			if hasRefusals { // Bundling can make the whole load fit.
				require.Greater(t, steady.utilization, minModelUtilization)
			}
			require.Less(t, after.lastDelay, 400*time.Millisecond)
			require.Equal(t, StateOpen, m.controller.GetGrant().State)
			require.Zero(t, sumRefusals(m.groups))
		})
	}
}

func TestFloodBeyondTheQuotaPassesLittleMoreThanTheQuota(t *testing.T) {
	const quotaSlots, batchCount = 2000, 50
	controller, account, order := newTestController(), &Account{}, &protocol.Envelope{SizeClass: 6}
	account.QuotaSlots.Store(quotaSlots)
	slotCount := 0
	for batch := range batchCount {
		for controller.TryCharge(time.Duration(batch)*modelInterval, account, order) {
			slotCount += order.Slots()
		}
	}
	require.GreaterOrEqual(t, slotCount, batchCount*quotaSlots)
	require.InEpsilon(t, batchCount*quotaSlots*6/5, slotCount, 0.15)
}
