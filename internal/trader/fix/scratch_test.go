package fix

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
)

func newScratchSpace(t *testing.T) *scratchSpace {
	directory, err := storage.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	space := &scratchSpace{directory: directory, fileName: "scratch.tmp"}
	t.Cleanup(space.closeFiles)
	return space
}

// newFullScratchMap returns a map with no room in memory, and a first table of 16 slots.
func newFullScratchMap(space *scratchSpace) *scratchMap {
	const slotCount = 16
	m := &scratchMap{records: scratchLog{space: space}, memoryOffsets: map[keyDigest]int64{}}
	for index := range maxMemoryKeys {
		m.memoryOffsets[keyDigest{byte(index), byte(index >> 8)}] = 0
	}
	m.tables = []*scratchTable{{file: space.createFile(slotCount * slotBytes), slotCount: slotCount}}
	return m
}

func TestScratchMapReturnsTheLastValueAcrossTables(t *testing.T) {
	const keyCount = 500
	space, random := newScratchSpace(t), rand.New(rand.NewPCG(1, 0))
	m, expected := newFullScratchMap(space), map[string]string{}
	for index := range 4 * keyCount {
		key := fmt.Sprint(random.IntN(keyCount))
		expected[key] = fmt.Sprint(index, strings.Repeat("x", random.IntN(3000)))
		m.setValue(key, []byte(expected[key]))
		key = fmt.Sprint(random.IntN(keyCount))
		require.Equal(t, expected[key], string(m.findValue(key)))
	}
	listed := map[string]string{}
	for key, value := range m.listRecords() {
		listed[key] = string(value)
	}
	require.Equal(t, expected, listed)
	require.Greater(t, len(m.tables), 2)
	require.Positive(t, m.records.fileBytes)
	names, err := space.directory.List()
	require.NoError(t, err)
	require.Empty(t, names)
	require.NoError(t, space.err)
}

func TestScratchReadErrorFailsTheJournal(t *testing.T) {
	j := newHarness(t).journal
	j.state.closed.receipts.scratchMap = *newFullScratchMap(j.closedSpace)
	j.state.closed.receipts.addReceipt("A", receipt{OrderID: 1})
	unreadable := newScratchSpace(t).createFile(0)
	j.state.closed.receipts.tables[0].file = unreadable
	require.Error(t, j.stageEntry(func(s *state) *entry {
		require.False(t, s.isClOrdIDUsed("A"))
		return &entry{BarrierID: 7}
	}))
	require.Zero(t, j.state.BarrierID)
	require.Error(t, j.flush())
}

func TestMessagesAreReadAfterTheirPositionsLeaveMemory(t *testing.T) {
	const earlierCount = maxBufferedBytes/positionBytes - 1
	j := newHarness(t).journal
	j.messagePositions.appendBytes(make([]byte, earlierCount*positionBytes))
	messages := []string{"stored", "buffered"}
	for index, message := range messages {
		require.NoError(t, j.stageMessage(earlierCount+index+1, []byte(message)))
		require.NoError(t, j.flush())
	}
	require.Len(t, j.messagePositions.buffer, positionBytes)
	for index, expected := range messages {
		message, err := j.readMessage(earlierCount + index + 1)
		require.NoError(t, err)
		require.Equal(t, expected, string(message))
	}
}
