package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/internal/platform/storage"
)

// BirthTimeName is the file of a data directory that holds its own birth time. No program can set that time, so a file-level copy
// changes it, and a restart, a remount, a rename or a change of the owner does not. A directory without the file counts as an original.
const BirthTimeName = "birth-time"

// birthTimeFormat ends with a unit, so that a truncated record does not parse.
const birthTimeFormat = "%d s %d ns"

// IsCopy reports whether the data directory at path was copied after its last RecordBirthTime.
// It is false if the record is missing or unreadable, or if the file system has no birth times.
func IsCopy(path string) bool {
	recordPath := filepath.Join(path, BirthTimeName)
	var recorded birthTime
	content, _ := os.ReadFile(recordPath) // A power loss may leave it empty.
	if _, err := fmt.Sscanf(string(content), birthTimeFormat, &recorded.seconds, &recorded.nanoseconds); err != nil {
		return false
	}
	actual, err := readBirthTime(recordPath)
	return err == nil && actual != recorded
}

type birthTime struct{ seconds, nanoseconds int64 }

// RecordBirthTime makes the locked data directory at path an original. It creates a new file each time, so that a restore
// that overwrites the file in place, or skips unchanged files, shows too. It does not sync: each state after a crash is an original.
// It returns errors.ErrUnsupported, and leaves no record, if the file system has no birth times.
func RecordBirthTime(path string) error {
	recordPath := filepath.Join(path, BirthTimeName)
	temporaryPath := recordPath + ".tmp"
	if err := removeIfExists(temporaryPath); err != nil {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	created, err := readBirthTime(temporaryPath)
	if err == nil {
		_, err = fmt.Fprintf(file, birthTimeFormat, created.seconds, created.nanoseconds)
	}
	err = errors.Join(err, file.Close())
	if errors.Is(err, errors.ErrUnsupported) {
		err = errors.Join(err, removeIfExists(recordPath))
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return os.Rename(temporaryPath, recordPath)
}

// AcceptCopy durably makes the locked data directory at path count as an original, also after it has been copied again, until a node starts on it.
func AcceptCopy(path string) error {
	if err := removeIfExists(filepath.Join(path, BirthTimeName)); err != nil {
		return err
	}
	directory, err := storage.OpenDirectory(path)
	if err != nil {
		return err
	}
	return directory.Sync()
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
