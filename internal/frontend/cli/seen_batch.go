package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"kiwara.example/kiwara/client"
)

// seenBatchStore holds the highest settled batch that the user's commands have seen with one network file.
//
// Each batch is the name of a file, which holds the command's client.SeenCut. A command creates its file before it removes
// the lower ones, so concurrent commands need no lock.
type seenBatchStore struct{ directory string }

// openSeenBatchStore keys the store by the file's path too, because two test networks can have the same ID.
func openSeenBatchStore(networkPath string, network *client.Network) (seenBatchStore, error) {
	absolutePath, err := filepath.Abs(networkPath)
	if err != nil {
		return seenBatchStore{}, err
	}
	key := sha256.Sum256(fmt.Append(nil, network.ID, absolutePath))
	root := filepath.Join(os.TempDir(), fmt.Sprint("kiwara-", os.Getuid()))
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		root = filepath.Join(cacheDirectory, "kiwara")
	}
	store := seenBatchStore{filepath.Join(root, fmt.Sprintf("seen-batch-%x", key))}
	return store, os.MkdirAll(store.directory, 0o700)
}

func (s seenBatchStore) listBatches() (batches []uint64, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if batch, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			batches = append(batches, batch)
		}
	}
	return batches, err
}

// readBatch returns 0 if no command has stored a batch.
func (s seenBatchStore) readBatch() (uint64, error) {
	batches, err := s.listBatches()
	return slices.Max(append(batches, 0)), err
}

// readCut returns the cut that is stored with batch, or the zero value if that file is missing or incomplete.
func (s seenBatchStore) readCut(batch uint64) (cut client.SeenCut) {
	content, _ := os.ReadFile(s.getPath(batch))
	if _, err := fmt.Sscanln(string(content), &cut.Batch, &cut.TimeMS); err != nil {
		return client.SeenCut{}
	}
	return cut
}

func (s seenBatchStore) removeBatchesBelow(endBatch uint64) {
	batches, _ := s.listBatches() // A file that remains is removed by a later command.
	for _, batch := range batches {
		if batch < endBatch {
			_ = os.Remove(s.getPath(batch)) // Another command may have removed it.
		}
	}
}

func (s seenBatchStore) writeBatch(batch uint64, cut client.SeenCut) error {
	file, err := os.OpenFile(s.getPath(batch), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, cut.Batch, cut.TimeMS)
	s.removeBatchesBelow(batch)
	return errors.Join(err, file.Close())
}

func (s seenBatchStore) getPath(batch uint64) string {
	return filepath.Join(s.directory, strconv.FormatUint(batch, 10))
}
