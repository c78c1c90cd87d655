package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailoverOrderPrefersTheFirstGatewayAndReachesAll(t *testing.T) {
	listIndexes := func(gatewayCount int, wasWorking bool) (indexes []int) {
		var order failoverOrder
		for range 6 {
			order.advance(gatewayCount, wasWorking)
			indexes = append(indexes, order.index)
		}
		return indexes
	}
	require.Equal(t, []int{1, 0, 2, 0, 1, 0}, listIndexes(3, true))
	require.Equal(t, []int{1, 2, 0, 1, 2, 0}, listIndexes(3, false))
	require.Equal(t, []int{0, 0, 0, 0, 0, 0}, listIndexes(1, true))
}
