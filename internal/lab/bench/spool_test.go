package bench

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/loadgen"
)

func TestSpoolKeepsTheOrderAndItsMemoryLimit(t *testing.T) {
	const limitBytes = 100
	random, queue := rand.New(rand.NewPCG(1, 2)), newSpool(limitBytes)
	var expected []historyPart
	requireOldestPart := func(header partHeader, reader io.Reader) error {
		data, err := io.ReadAll(reader)
		require.Equal(t, expected[0], historyPart{data, header.CompleteThrough})
		require.Len(t, data, int(header.Length))
		expected = expected[1:]
		return err
	}
	for batch := range uint64(200) {
		data := bytes.Repeat([]byte{byte(batch)}, random.IntN(limitBytes))
		expected = append(expected, historyPart{data, batch})
		blocks := [][]byte{bytes.Clone(data[:len(data)/2]), bytes.Clone(data[len(data)/2:])}
		require.NoError(t, queue.addPart(loadgen.History{Blocks: blocks, CompleteThrough: batch}))
		if random.IntN(3) > 0 {
			require.NoError(t, queue.consumePart(requireOldestPart))
		}
	}
	queue.endInput()
	for len(expected) > 0 {
		require.NoError(t, queue.consumePart(requireOldestPart))
	}
	require.ErrorIs(t, queue.consumePart(requireOldestPart), io.EOF)

	memory, err := queue.memory.file.Stat()
	require.NoError(t, err)
	require.LessOrEqual(t, memory.Size(), int64(limitBytes))
	require.NoFileExists(t, queue.disk.file.Name())
	require.NoError(t, queue.closeFiles())
}
