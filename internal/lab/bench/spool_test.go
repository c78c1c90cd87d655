package bench

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolKeepsTheOrderAndItsMemoryLimit(t *testing.T) {
	const limitBytes = 100
	random, queue := rand.New(rand.NewPCG(1, 2)), newSpool(limitBytes)
	var expected []historyPart
	requireOldestPart := func() {
		part, isFound, err := queue.takePart()
		require.NoError(t, err)
		require.True(t, isFound)
		require.Equal(t, expected[0], part)
		expected = expected[1:]
	}
	for batch := range uint64(200) {
		expected = append(expected, historyPart{bytes.Repeat([]byte{byte(batch)}, random.IntN(limitBytes)), batch})
		require.NoError(t, queue.addPart(expected[len(expected)-1]))
		require.LessOrEqual(t, queue.memoryBytes, limitBytes)
		if random.IntN(3) > 0 {
			requireOldestPart()
		}
	}
	queue.endInput()
	for len(expected) > 0 {
		requireOldestPart()
	}
	_, isFound, err := queue.takePart()
	require.NoError(t, err)
	require.False(t, isFound)

	require.NoError(t, queue.removeFile())
	_, err = os.Stat(queue.file.Name())
	require.ErrorIs(t, err, os.ErrNotExist)
}
