package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForEachVisitsEveryIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		visits := make([]int, count)
		ForEach(count, func(index int) { visits[index]++ })
		require.Equal(t, slices.Repeat([]int{1}, count), visits)
	}
}
