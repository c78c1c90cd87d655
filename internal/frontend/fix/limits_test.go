package fix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
