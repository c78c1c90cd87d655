package fix

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// storedDirectory is a directory of release 0.5.0, with what that release derived from it. Its session had fills, lost
// envelopes, sequence resets and starts from old copies, so it holds adopted and claimed orders and superseded quotes.
type storedDirectory struct {
	Files map[string][]byte
	// Outbox has the encoded reports that are not sent yet, and Statuses a status report by ClOrdID.
	Outbox   []string
	Statuses map[string]string
	// Active has the client order IDs of the open and pending orders, and Superseded those of the superseded quotes among them.
	Active, Superseded []uint64
}

func readStoredDirectory(t *testing.T, path string) (stored storedDirectory, disk *memoryfs.Disk) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(reader).Decode(&stored))
	disk = memoryfs.New()
	for name, content := range stored.Files {
		created, err := disk.Root().Create(name)
		require.NoError(t, err)
		_, err = created.WriteAt(content, 0)
		require.NoError(t, err)
	}
	return stored, disk
}

func TestDirectoriesOfRelease050ReplayToIdenticalReports(t *testing.T) {
	t.Parallel()
	catalog := newHarness(t).catalog
	paths, err := filepath.Glob("testdata/directory-0.5.0-*.json.gz")
	require.NoError(t, err)
	require.Len(t, paths, 3)
	for _, path := range paths {
		stored, disk := readStoredDirectory(t, path)
		replayed, messageCount := newJournal(memoryfs.New().Root(), &diskWatchdog{}), 0
		_, err := storage.ScanLog(disk.Root(), storage.LogOptions{}, func(position storage.Position, record []byte) error {
			var e entry
			require.NoError(t, json.Unmarshal(record, &e))
			if e.Message != nil {
				require.Equal(t, string(e.Message), string(replayed.state.Outbox[0].appendFields(nil, catalog).Encode()), path)
				messageCount++
			}
			return replayed.replayRecord(position, record, testIdentity)
		})
		require.NoError(t, err)
		require.Greater(t, messageCount, 100)

		j, err := openJournal(disk.Root(), testIdentity, &diskWatchdog{})
		require.NoError(t, err)
		derived := storedDirectory{Files: stored.Files, Statuses: map[string]string{}}
		for _, r := range j.state.Outbox {
			derived.Outbox = append(derived.Outbox, string(r.appendFields(nil, catalog).Encode()))
		}
		for clOrdID := range stored.Statuses {
			status := newExecutionReport(j.state.findChain(clOrdID), enum.ExecType_ORDER_STATUS, statusExecID, 0)
			derived.Statuses[clOrdID] = string(status.appendFields(nil, catalog).Encode())
		}
		for _, o := range j.state.listActiveOrders(orderScope{}) {
			derived.Active = append(derived.Active, o.ClientOrderID)
			if j.state.SupersededIDs[o.OrderID] {
				derived.Superseded = append(derived.Superseded, o.ClientOrderID)
			}
		}
		require.Equal(t, stored, derived, path)
	}
}
