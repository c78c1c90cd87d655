// Package witnessfile keeps the files that tell whether a ledger node's logs hold every batch that its key has announced.
// The logs cannot show that: an empty one may have been lost, and a filled one may be a copy of a lagging sibling's.
package witnessfile

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// DirectoryName is the subdirectory of a node's root that holds the files.
	DirectoryName = "witness"
	// UnusedKeyName holds a public key that has announced no batch beyond the logs, unless UnconfirmedName exists. It is removed once they have one.
	UnusedKeyName = "unused-key"
	// UnconfirmedName exists from any other start with empty or copied logs until they hold a confirmed batch. It is empty, or names that batch.
	UnconfirmedName = "unconfirmed"
	// keyName holds the public key that has last run on the directory. Release 0.5.0 wrote none.
	keyName = "key"
)

// RecordUnusedKey records that key has never announced a batch. Only the creation of key, or an operator, can establish that.
func RecordUnusedKey(root storage.FS, key protocol.PublicKey) error {
	return writeFile(root, UnusedKeyName, key[:])
}

// HasUnusedKey reports whether root has a readable record of key.
func HasUnusedKey(root storage.FS, key protocol.PublicKey) bool {
	content, err := readFile(root, UnusedKeyName)
	return err == nil && bytes.Equal(content, key[:])
}

// RecordKey must precede the first announcement of key. A recovery plan counts the logs only as those of that key.
func RecordKey(root storage.FS, key protocol.PublicKey) error {
	if recorded, _ := ReadKey(root); recorded != nil && *recorded == key {
		return nil
	}
	return writeFile(root, keyName, key[:])
}

// ReadKey returns the argument of the last RecordKey, or nil if the record is missing or damaged.
func ReadKey(root storage.FS) (*protocol.PublicKey, error) {
	content, err := readFile(root, keyName)
	if storage.IsUnavailable(err) {
		return nil, err
	} else if err != nil || len(content) != len(protocol.PublicKey{}) {
		return nil, nil //nolint:nilerr // Without the record, the logs count for no replica that has had several keys.
	}
	return new(protocol.PublicKey(content)), nil
}

// RecordUnconfirmed must precede the first append to logs that may have been lost.
func RecordUnconfirmed(root storage.FS) error { return writeFile(root, UnconfirmedName, nil) }

// RecordConfirmedBatch is RecordUnconfirmed for a recovery plan, which confirms that no batch after batch has settled.
func RecordConfirmedBatch(root storage.FS, batch uint64) error {
	return writeFile(root, UnconfirmedName, strconv.AppendUint(nil, batch, 10))
}

// ReadConfirmedBatch returns the argument of RecordConfirmedBatch, or 0 if there is no readable one.
func ReadConfirmedBatch(root storage.FS) uint64 {
	content, _ := readFile(root, UnconfirmedName)
	batch, _ := strconv.ParseUint(string(content), 10, 64)
	return batch
}

// IsUnconfirmed reports whether the logs in root may lack batches that their node has helped to settle. It is true after a read error.
func IsUnconfirmed(root storage.FS) bool {
	names, err := ListFiles(root)
	return err != nil || slices.Contains(names, UnconfirmedName)
}

// ListFiles returns those of UnusedKeyName and UnconfirmedName that exist.
func ListFiles(root storage.FS) ([]string, error) {
	directory, err := root.OpenSub(DirectoryName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	names, err := directory.List()
	return slices.DeleteFunc(names, func(name string) bool { return name != UnusedKeyName && name != UnconfirmedName }), err
}

// RemoveFiles durably removes both files, if they exist.
func RemoveFiles(root storage.FS) error {
	names, err := ListFiles(root)
	if err != nil || len(names) == 0 {
		return err
	}
	directory, err := root.OpenSub(DirectoryName)
	if err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, directory.Remove(name))
	}
	return errors.Join(err, directory.Sync())
}

func readFile(root storage.FS, name string) ([]byte, error) {
	directory, err := root.OpenSub(DirectoryName)
	if err != nil {
		return nil, err
	}
	return storage.ReadFile(directory, name)
}

func writeFile(root storage.FS, name string, content []byte) error {
	directory, err := root.Sub(DirectoryName)
	if err != nil {
		return err
	}
	return storage.WriteFile(directory, name, content)
}
