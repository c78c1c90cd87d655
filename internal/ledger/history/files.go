package history

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	floorSuffix   = ".floor"
	indexSuffix   = ".index"
	repairSuffix  = ".repair"
	rescanSuffix  = ".rescan"
	skippedSuffix = ".skipped"
	volumeSuffix  = ".volume"
)

func formatName(number uint64, suffix string) string { return fmt.Sprintf("%012d%s", number, suffix) }

// listNumbers returns the increasing numbers of the files that have suffix.
func listNumbers(directory storage.FS, suffix string) (numbers []uint64, err error) {
	names, err := directory.List()
	for _, name := range names {
		if number, _ := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64); name == formatName(number, suffix) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// listVolumes returns the first batch of each volume.
func listVolumes(root storage.FS) ([]uint64, error) {
	firstBatches, err := listNumbers(root, volumeSuffix)
	return append([]uint64{1}, firstBatches...), err
}

func openVolumeDirectory(root storage.FS, firstBatch uint64) (storage.FS, error) {
	if firstBatch == 1 {
		return root, nil
	}
	return root.Sub(formatName(firstBatch, ""))
}

// createMarker durably creates an empty file.
func createMarker(root storage.FS, name string) error {
	file, err := root.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), root.Sync())
}

func removeFiles(directory storage.FS, names ...string) error {
	for _, name := range names {
		if err := directory.Remove(name); err != nil {
			return err
		}
	}
	return directory.Sync()
}
