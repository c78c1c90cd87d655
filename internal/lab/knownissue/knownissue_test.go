package knownissue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPassingCheckFailsItsTest(t *testing.T) {
	outer := &failureRecorder{TB: t}
	ExpectFailure(outer, 1, func(t testing.TB) { require.Equal(t, 1, 2) })
	require.Empty(t, outer.failures)
	ExpectFailure(outer, 1, func(t testing.TB) { require.Equal(t, 1, 1) })
	require.Len(t, outer.failures, 1)
}
