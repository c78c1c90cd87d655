package tokenbucket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBalanceStaysBetweenMaxDebtAndBurst(t *testing.T) {
	bucket := New(10, 20, 50)
	bucket.Charge(0, 30)
	require.Equal(t, time.Second, bucket.GetDelay(0))
	bucket.Charge(0, 1000)
	require.Equal(t, 5*time.Second, bucket.GetDelay(0))
	require.Zero(t, bucket.GetDelay(5*time.Second))
	require.InDelta(t, 20, bucket.GetBalance(time.Hour), 0)
}

func TestConfigureAppliesFromItsTime(t *testing.T) {
	bucket := New(10, 100, 0)
	bucket.Charge(0, 100)
	bucket.Configure(2*time.Second, 0, 100)
	require.InDelta(t, 20, bucket.GetBalance(time.Hour), 0)
	bucket.Configure(time.Hour, 1, 5)
	require.InDelta(t, 5, bucket.GetBalance(time.Hour), 0)
}

// Concurrent callers read the clock before they charge, so their times alternate.
func TestDecreasingTimesEarnNothing(t *testing.T) {
	bucket := New(10, 1000, 0)
	bucket.Charge(2*time.Second, 900)
	for range 50 {
		bucket.Charge(time.Second, 1)
		bucket.Charge(2*time.Second, 1)
	}
	require.InDelta(t, 0, bucket.GetBalance(2*time.Second), 0)
}
