package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallHeapGrowsByAMinimumSize(t *testing.T) {
	for _, test := range []struct{ heapMiB, pointerMiB, expectedPercent int64 }{{4, 4, 1600}, {32, 4, 200}, {100, 1, 64}, {256, 1, 25}} {
		require.Equal(t, test.expectedPercent, computeGrowthPercent(test.heapMiB<<20, test.pointerMiB<<20), "%+v", test)
	}
}

func TestLargeHeapGrowsByASmallerShare(t *testing.T) {
	for _, test := range []struct{ heapMiB, pointerMiB, expectedPercent int64 }{{100, 100, 100}, {400, 4, 25}, {1024, 1024, 50}, {2048, 0, 25}, {16384, 8192, 12}} {
		require.Equal(t, test.expectedPercent, computeGrowthPercent(test.heapMiB<<20, test.pointerMiB<<20), "%+v", test)
	}
}
