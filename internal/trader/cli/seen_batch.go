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
// Each batch is the name of an empty file. A command creates its file before it removes the lower ones, so
// concurrent commands need no lock.
type seenBatchStore struct{ directory string }

// openSeenBatchStore keys the store by the file's path and modification time too, because a test network can be
// created again with the same ID.
func openSeenBatchStore(networkPath string, network *client.Network) (seenBatchStore, error) {
	absolutePath, pathErr := filepath.Abs(networkPath)
	info, statErr := os.Stat(networkPath)
	if err := errors.Join(pathErr, statErr); err != nil {
		return seenBatchStore{}, err
	}
	key := sha256.Sum256(fmt.Append(nil, network.ID, absolutePath, info.ModTime().UnixNano()))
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

func (s seenBatchStore) writeBatch(batch uint64) error {
	file, err := os.OpenFile(s.getPath(batch), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	batches, err := s.listBatches()
	for _, other := range batches {
		if other < batch {
			_ = os.Remove(s.getPath(other)) // Another command may have removed it.
		}
	}
	return errors.Join(err, file.Close())
}

func (s seenBatchStore) getPath(batch uint64) string {
	return filepath.Join(s.directory, strconv.FormatUint(batch, 10))
}
