package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadSignalNeedsACorrectMatcherAndExpires(t *testing.T) {
	signal := NewLoadSignal(7, 2)
	for matcher := range 3 {
		require.False(t, signal.IsBusy())
		signal.RecordLoad(0, matcher, true, modelInterval)
	}
	signal.RecordLoad(time.Second, 3, false, modelInterval)
	require.True(t, signal.IsBusy())
	signal.RecordLoad(time.Minute, 3, true, modelInterval)
	require.False(t, signal.IsBusy())
}
