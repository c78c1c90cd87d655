package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kiwara.example/kiwara/internal/platform/storage"
)

// lostFileName, in the directory of a history, has one line for each range of batches that a recovery plan has found in no source.
// Only the uploader reads it. The batches still count as missing, and are backfilled if a copy turns up.
const lostFileName = "lost-batches"

// RecordLostBatches lets the uploads of the history in directory pass the segments that overlap firstBatch to lastBatch, if they cannot be built.
func RecordLostBatches(directory storage.FS, firstBatch, lastBatch uint64) error {
	content, err := readLostFile(directory)
	line := fmt.Sprintln(firstBatch, lastBatch)
	if err != nil || strings.Contains("\n"+content, "\n"+line) {
		return err
	}
	return storage.WriteFile(directory, lostFileName, []byte(content+line))
}

func readLostFile(directory storage.FS) (string, error) {
	content, err := storage.ReadFile(directory, lostFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// hasLostBatch reports whether id overlaps a range of RecordLostBatches.
func (c *Config) hasLostBatch(id segmentID) bool {
	if c.Directory == nil {
		return false
	}
	content, _ := readLostFile(c.Directory) // The upload is repeated.
	for line := range strings.Lines(content) {
		var firstBatch, lastBatch uint64
		_, err := fmt.Sscan(line, &firstBatch, &lastBatch)
		if err == nil && firstBatch <= id.getLastBatch() && id.firstBatch <= lastBatch {
			return true
		}
	}
	return false
}
