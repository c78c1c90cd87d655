package objectstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/platform/storage"
)

// A mount point can hold a namespace too, if CreateDirectory or a node up to release 0.5.0 has written to it. So a directory store
// has a marker, an empty object with a random name, and each node records the first one that it sees. Release 0.4.0 created none.
const (
	markerDirectory = "identity"
	// recordDirectory, in a node's data directory, has one file per store, which holds the name of its marker.
	recordDirectory = "stores"
	recordNameBytes = 16
)

var markerPattern = regexp.MustCompile(`^[0-9A-Za-z]{1,64}$`)

// OpenForNode is Open for the node with dataDirectory. A directory is also unavailable while it lacks the marker that the node has seen in it.
// configuredPaths maps each location that was resolved from a relative path to that path, which then names its record.
func OpenForNode(dataDirectory storage.FS, namespace string, configuredPaths map[string]string, locations ...string) ([]Store, error) {
	stores, err := Open(namespace, locations...)
	recordMutex := &sync.Mutex{}
	for index, store := range stores {
		if directory, isDirectory := store.(directoryStore); isDirectory {
			recordName := formatRecordName(cmp.Or(configuredPaths[directory.root], directory.root))
			directory.identity = &identity{store: directory, dataDirectory: dataDirectory, recordName: recordName, recordMutex: recordMutex}
			stores[index] = directory
		}
	}
	return stores, err
}

// HasStoreRecords reports whether the node with dataDirectory has ever used a directory store.
func HasStoreRecords(dataDirectory storage.FS) (bool, error) {
	directory, err := dataDirectory.OpenSub(recordDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// Release 0.5.0 left another file there, also without a store.
	names, err := directory.List()
	return slices.ContainsFunc(names, func(name string) bool { return len(name) == hex.EncodedLen(recordNameBytes) }), err
}

func formatRecordName(configuredPath string) string {
	digest := sha256.Sum256([]byte(filepath.Clean(configuredPath)))
	return fmt.Sprintf("%x", digest[:recordNameBytes])
}

// identity is what one node knows of one directory store.
type identity struct {
	// store has no identity.
	store         directoryStore
	dataDirectory storage.FS
	recordName    string
	// recordMutex serializes the writes of all records. It is never held during an access to a store.
	recordMutex *sync.Mutex

	// mutex guards marker, which is empty until the node has seen one, and isRecorded.
	mutex      sync.Mutex
	marker     string
	isRecorded bool
}

func (i *identity) checkMarker() error {
	marker, err := i.loadMarker()
	if marker == "" || err != nil {
		return err
	}
	_, err = os.Stat(i.store.getPath(path.Join(markerDirectory, marker)))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is not the store that this node has used there: mount its volume or, if it replaces that store, run 'kiwara archive init %[2]s --marker %s'",
			storage.ErrUnavailable, i.store.root, marker)
	} else if err != nil {
		return fmt.Errorf("%w: %w", storage.ErrUnavailable, err)
	}
	return nil
}

// loadMarker returns an empty name for a store in which the node has never seen a marker.
func (i *identity) loadMarker() (marker string, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.marker == "" {
		i.marker, err = i.readRecord()
		i.isRecorded = i.marker != ""
	}
	if i.marker == "" && err == nil {
		var markers []string
		markers, err = i.store.List(markerDirectory)
		i.marker = cmp.Or(markers...)
	}
	if i.marker != "" && !i.isRecorded {
		// A node with a full disk must still upload. The next access tries again.
		i.isRecorded = i.writeRecord() == nil
	}
	return i.marker, err
}

// readRecord returns an empty name if the record is missing or corrupt.
func (i *identity) readRecord() (string, error) {
	directory, err := i.dataDirectory.OpenSub(recordDirectory)
	var content []byte
	if err == nil {
		content, err = storage.ReadFile(directory, i.recordName)
	}
	switch {
	case storage.IsUnavailable(err):
		return "", err
	case storage.IsUnreadable(err):
		// The record may be intact, and a new one could name another store.
		return "", fmt.Errorf("%w: cannot read which store this node has used at %s; if the error lasts, check that its volume is mounted and delete %s/%s in the data directory: %s",
			storage.ErrUnavailable, i.store.root, recordDirectory, i.recordName, err.Error())
	case err != nil:
		return "", nil //nolint:nilerr // The store still needs its namespace.
	}
	return string(content), nil
}

func (i *identity) writeRecord() error {
	i.recordMutex.Lock()
	defer i.recordMutex.Unlock()
	directory, err := i.dataDirectory.Sub(recordDirectory)
	if err != nil {
		return err
	}
	return storage.WriteFile(directory, i.recordName, []byte(i.marker))
}
