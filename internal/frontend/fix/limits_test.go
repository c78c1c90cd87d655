package fix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// These tests pin the limits that docs/fix.md states, and the precautions that it recommends.

// The message equals the first arrival of a cancel of the later order.
func TestResentCancelWithRenewedTimesNeedsAnOrderIDOnceItsReceiptIsPruned(t *testing.T) {
	cancel := "35=F 11=B 41=A 97=Y 60=" + fixsession.FormatTime(testTime.Add(time.Hour))
	require.Len(t, newHarnessWithReusedClOrdID(t, true).receiveMessage(cancel), 1)
	require.Empty(t, newHarnessWithReusedClOrdID(t, true).receiveMessage(cancel+" 37=1"))
}

// The replace may have been sent before the cancel, which would then be its own.
func TestPrunedCancelNeedsAnOrderIDOnceARejectedResendHasReusedItsTarget(t *testing.T) {
	h, cancelTime := newHarness(t), testTime.Add(time.Hour)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1))
	h.commit(&entry{PrunedUntilMS: cancelTime.UnixMilli()})
	h.resetSessionAt(cancelTime.Add(time.Hour))
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=E 41=A 97=Y"))
	cancel := "35=F 11=F 41=E 43=Y 122=" + fixsession.FormatTime(cancelTime)
	require.Empty(t, h.receiveMessage(cancel+" 37=77"))
	require.Len(t, h.receiveMessage(cancel), 1)
}

// The copy is from the last process, whose later requests reached no batch. Nothing tells it from the original.
func TestResendExecutesIfAnOldCopyLacksOnlyRequestsWithoutARecord(t *testing.T) {
	h, start := newHarness(t), testTime.Add(10*time.Second)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime)
	h.commit(&entry{StartedSessionID: testSessionID, TimeMS: start.UnixMilli(), BarrierID: 100, SentGeneration: 2})
	h.commit(&entry{OpenedSession: &client.Session{ID: testSessionID, Generation: 2, RequestCount: 1}, BarrierID: 200})
	h.timeMS = start.Add(time.Second).UnixMilli()
	flags := "43=Y 122=" + fixsession.FormatTime(start.Add(-time.Second))
	require.Len(t, h.receiveMessage(newOrderA+"11=B "+flags), 1)
	require.Empty(t, h.receiveMessage(newOrderA+flags))
	h.expectReports("11=A 37=1 39=2 103=6")
}

func TestOnlyASequenceResetDropsAConfirmedMessage(t *testing.T) {
	j, message := newHarness(t).journal, []byte("report")
	require.NoError(t, j.stageMessage(1, message))
	require.NoError(t, j.commit(&entry{ConfirmedSequence: 1}))
	stored, err := j.readMessage(1)
	require.NoError(t, err)
	require.Equal(t, message, stored)
	require.NoError(t, j.resetSession())
	_, err = j.readMessage(1)
	require.Error(t, err)
}
