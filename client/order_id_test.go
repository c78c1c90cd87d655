package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrderIDRangesOfTwoClientsAreDisjoint(t *testing.T) {
	var first, second Client
	firstStart, secondStart := first.NewOrderID(), second.NewOrderID()
	firstEnd, secondEnd := firstStart, secondStart
	for range 10_000 {
		previous := firstEnd
		firstEnd, secondEnd = first.NewOrderID(), second.NewOrderID()
		require.Greater(t, firstEnd, previous)
	}
	require.Less(t, min(firstEnd, secondEnd), max(firstStart, secondStart))
	require.Less(t, max(firstEnd, secondEnd), uint64(1<<53))
}
