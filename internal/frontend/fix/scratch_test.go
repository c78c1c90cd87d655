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

// newSmallScratchMap returns a map with a first table of 16 slots.
func newSmallScratchMap(space *scratchSpace) *scratchMap {
	const slotCount = 16
	return &scratchMap{records: scratchLog{space: space}, tables: []*scratchTable{{file: space.createFile(slotCount * slotBytes), slotCount: slotCount}}}
}

func TestScratchMapReturnsTheLastValueAcrossTables(t *testing.T) {
	const keyCount = 500
	space, random := newScratchSpace(t), rand.New(rand.NewPCG(1, 0))
	m, expected := newSmallScratchMap(space), map[string]string{}
	for index := range 4 * keyCount {
		key := fmt.Sprint(random.IntN(keyCount))
		expected[key] = fmt.Sprint(index, strings.Repeat("x", random.IntN(3000)))
		m.setValue(key, []byte(expected[key]))
		if index%8 == 7 {
			m.storeRecentOffsets()
		}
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
	j.state.closed.receipts.scratchMap = *newSmallScratchMap(j.closedSpace)
	j.state.closed.receipts.addReceipt("A", receipt{OrderID: 1})
	clear(j.state.closed.receipts.recent) // The search then reads the table.
	unreadable := newScratchSpace(t).createFile(0)
	j.state.closed.receipts.tables[0].file = unreadable
	require.Error(t, j.stageEntry(func(s *state) *entry {
		require.False(t, s.isClOrdIDUsed("A"))
		return &entry{BarrierID: 7}
	}))
	require.Zero(t, j.state.BarrierID)
	require.Error(t, j.flush())
}

func TestFailedTableWriteLosesNoKey(t *testing.T) {
	m := newSmallScratchMap(newScratchSpace(t))
	m.tables[0].file = m.records.space.createFile(0)
	for _, key := range []string{"A", "B"} {
		m.setValue(key, []byte(key))
		m.storeRecentOffsets()
	}
	require.Error(t, m.records.space.err)
	require.Equal(t, "AB", string(m.findValue("A"))+string(m.findValue("B")))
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
