package batchrange

import (
	"context"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testNetwork has one batch per millisecond from the start of 2020, and settles another at each poll.
type testNetwork struct{ settledBatch uint64 }

func (n *testNetwork) selectRange(ctx context.Context, t *testing.T, fromText, toText string) (Selection, error) {
	var from, to Bound
	require.NoError(t, from.UnmarshalText([]byte(fromText)))
	require.NoError(t, to.UnmarshalText([]byte(toText)))
	return SelectSettled(ctx, from, to, Network{
		GetSettledBatch: func() (uint64, error) {
			n.settledBatch++
			return n.settledBatch, nil
		},
		FindBatch: func(instant time.Time) (uint64, error) {
			start := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
			return 1 + uint64(sort.Search(int(n.settledBatch), func(index int) bool { return !start.Add(time.Duration(index) * time.Millisecond).Before(instant) })), nil
		},
	})
}

func TestAdjacentRangesHoldEachBatchOnce(t *testing.T) {
	for _, ends := range [][2]string{
		{"41", "42"},
		{"2020-01-01", "2020-01-02"},
		{"2020-01-01", "2020-01-02T00:00:00Z"},
		{"2020-01-01T23:59:59Z", "2020-01-02"},
		{"2020-01-01T09:59:59Z", "2020-01-01T10:00:00Z"},
		{"2020-01-01T10:59:59+01:00", "2020-01-01T10:00:00Z"},
		{"2020-01-01T09:59:59.9Z", "2020-01-01T10:00:00.0Z"},
		{"2020-01-01T09:59:59,49Z", "2020-01-01T09:59:59,50Z"},
		{"2020-01-01T09:59:59.999Z", "2020-01-01T10:00:00Z"},
		{"2020-01-01T09:59:59.000499Z", "2020-01-01T09:59:59.000500Z"},
		{"2020-01-01T09:59:59.999999999999Z", "2020-01-01T10:00:00Z"},
	} {
		network := &testNetwork{settledBatch: 1 << 30}
		earlier, err := network.selectRange(t.Context(), t, "1", ends[0])
		require.NoError(t, err)
		later, err := network.selectRange(t.Context(), t, ends[1], "2020-01-03")
		require.NoError(t, err)
		require.Equal(t, earlier.LastBatch+1, later.FirstBatch, "%v", ends)
		require.False(t, earlier.IsPartial || later.IsPartial)
	}
}

func TestRangeEndsAboveTheSettledBatch(t *testing.T) {
	for _, to := range []string{"103", "2020-01-01T00:00:00.102Z"} {
		selection, err := (&testNetwork{settledBatch: 100}).selectRange(t.Context(), t, "1", to)
		require.NoError(t, err)
		require.Equal(t, Selection{FirstBatch: 1, LastBatch: 103}, selection, "an end that is about to settle is awaited")
	}
	network := &testNetwork{settledBatch: 100}
	selection, err := network.selectRange(t.Context(), t, "1", "9999-01-01")
	require.NoError(t, err)
	require.Equal(t, Selection{FirstBatch: 1, LastBatch: 101, IsPartial: true}, selection)
	_, err = network.selectRange(t.Context(), t, "20270108", "9999-01-01")
	require.ErrorContains(t, err, "from is batch 20270108, expected at most the settled batch 102")
	_, err = network.selectRange(t.Context(), t, "1", "20270108")
	require.ErrorContains(t, err, "to is batch 20270108")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = network.selectRange(ctx, t, "1", "2020-01-01")
	require.ErrorContains(t, err, "the end of the range has not settled")
}

// The continuation of a partial range must hold no batch of the range before it.
func TestPartialRangeContinuesAtOrAfterItsStart(t *testing.T) {
	selection, err := (&testNetwork{settledBatch: 100}).selectRange(t.Context(), t, "110", "9999-01-01")
	require.NoError(t, err)
	require.EqualValues(t, 110, selection.GetNextBatch())
	selection, err = (&testNetwork{settledBatch: 100}).selectRange(t.Context(), t, "2020-01-01T00:00:00.103Z", "9999-01-01")
	require.NoError(t, err)
	require.Equal(t, Selection{FirstBatch: 104, LastBatch: 104, IsPartial: true}, selection, "a start that is about to settle is awaited")
	_, err = (&testNetwork{settledBatch: 100}).selectRange(t.Context(), t, "9999-01-01", "9999-01-01")
	require.ErrorContains(t, err, "from is 9999-01-01")
}
