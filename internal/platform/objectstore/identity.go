package objectstore

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/storage"
)

// The mount point of an unmounted volume is an empty directory, like a new store. So a directory store has a marker, an empty
// object with a random name, and each node records the first marker that it sees. Nodes that start together may each create one.
const (
	markerDirectory = "identity"
	// recordDirectory, in a node's data directory, has one file per store, which holds the name of its marker.
	recordDirectory = "stores"
	recordNameBytes = 16
	// inheritedFileName, in recordDirectory, lists the record names of the stores that may have held an archive before the node kept records.
	inheritedFileName = "inherited"
)

// PriorUse is what a node's data directory shows about its stores.
type PriorUse int

const (
	// NeverArchived means that the node has run and has archived nothing, so its stores may be new.
	NeverArchived PriorUse = iota
	// MayHaveArchived means that an earlier process may have used the stores without keeping records, so none is new.
	MayHaveArchived
	// EmptyDataDirectory means that the stores are new only if the network is. See ResolveFirstStart.
	EmptyDataDirectory
)

// OpenExisting is Open for a reader. A directory without any object of namespace is unavailable, and not an empty store.
func OpenExisting(namespace string, locations ...string) ([]Store, error) {
	stores, err := Open(namespace, locations...)
	for index, store := range stores {
		if directory, isDirectory := store.(directoryStore); isDirectory {
			stores[index] = guardedStore{directory, func(bool) error { return directory.checkNamespace() }}
		}
	}
	return stores, err
}

// OpenForNode is Open for the node with dataDirectory. A directory is unavailable while it lacks the marker that the node has seen in it.
// One that cannot be new, because of priorUse or because it may be an earlier store under another path, is also unavailable
// while it has no object of namespace.
// configuredPaths maps each location that was resolved from a relative path to that path, which then names its record.
func OpenForNode(dataDirectory storage.FS, priorUse PriorUse, namespace string, configuredPaths map[string]string, locations ...string) ([]Store, error) {
	stores, err := Open(namespace, locations...)
	if err != nil {
		return nil, err
	}
	var configuredNames, usedNames []string
	for _, store := range stores {
		if directory, isDirectory := store.(directoryStore); isDirectory {
			configuredNames = append(configuredNames, directory.formatRecordName(configuredPaths))
		}
	}
	if priorUse != NeverArchived {
		usedNames = configuredNames
	}
	recordMutex, inheritedNames := &sync.Mutex{}, loadInheritedNames(dataDirectory, usedNames)
	hasRemovedPath := slices.ContainsFunc(append(listRecordNames(dataDirectory), inheritedNames...), func(name string) bool { return !slices.Contains(configuredNames, name) })
	for index, store := range stores {
		if directory, isDirectory := store.(directoryStore); isDirectory {
			known := &identity{store: directory, dataDirectory: dataDirectory, recordName: directory.formatRecordName(configuredPaths), recordMutex: recordMutex}
			known.isInherited.Store(hasRemovedPath || slices.Contains(inheritedNames, known.recordName))
			known.isUnresolved.Store(priorUse == EmptyDataDirectory)
			stores[index] = nodeStore{guardedStore{directory, known.checkMarker}, known}
		}
	}
	return stores, nil
}

// nodeStore is a directory that OpenForNode returns.
type nodeStore struct {
	guardedStore
	identity *identity
}

// ResolveFirstStart tells the result of OpenForNode whether the node has run since the network's first batches. If so, nothing can
// have been archived before, and it marks each directory as a new store. After an error, the next write does.
func ResolveFirstStart(stores []Store, isNetworkNew bool) (err error) {
	var identities []*identity
	for _, store := range stores {
		if directory, isDirectory := store.(nodeStore); isDirectory {
			identities = append(identities, directory.identity)
			if isNetworkNew {
				directory.identity.isInherited.Store(false)
			}
			directory.identity.isUnresolved.Store(false)
		}
	}
	if !isNetworkNew || len(identities) == 0 {
		return nil
	}
	err = identities[0].writeFile(inheritedFileName, "")
	for _, known := range identities {
		err = errors.Join(err, known.checkMarker(true))
	}
	return err
}

// listRecordNames returns the record names of the stores whose marker the node has seen.
func listRecordNames(dataDirectory storage.FS) (names []string) {
	if directory, err := dataDirectory.OpenSub(recordDirectory); err == nil {
		names, _ = directory.List() // readRecord reports an unreadable directory.
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return len(name) != hex.EncodedLen(recordNameBytes) || strings.HasSuffix(name, ".tmp")
	})
}

// loadInheritedNames returns the usedNames of the first start that could store them. A store that is configured later is new.
func loadInheritedNames(dataDirectory storage.FS, usedNames []string) []string {
	directory, err := dataDirectory.Sub(recordDirectory)
	if err != nil {
		return usedNames
	}
	content, err := storage.ReadFile(directory, inheritedFileName)
	if err == nil {
		return strings.Fields(string(content))
	} else if !storage.IsUnavailable(err) && !storage.IsUnreadable(err) {
		_ = storage.WriteFile(directory, inheritedFileName, []byte(strings.Join(usedNames, "\n"))) // The next start tries again.
	}
	return usedNames
}

func (s directoryStore) checkNamespace() error {
	_, err := os.Stat(s.getPath(""))
	if err = s.classifyError(err); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s holds no archive of this network: mount its volume or, if it is a new store, create the directory %s",
			storage.ErrUnavailable, s.root, s.getPath(""))
	}
	return err
}

// guardedStore calls check before and after each access, during which the volume may be mounted or unmounted.
type guardedStore struct {
	directoryStore
	check func(isWrite bool) error
}

func runGuarded[T any](s guardedStore, isWrite bool, access func() (T, error)) (T, error) {
	var zero T
	if err := s.check(isWrite); err != nil {
		return zero, err
	}
	result, accessErr := access()
	if err := s.check(isWrite); err != nil {
		return zero, err
	}
	return result, accessErr
}

func (s guardedStore) Put(name string, content []byte) error {
	_, err := runGuarded(s, true, func() (struct{}, error) { return struct{}{}, s.directoryStore.Put(name, content) })
	return err
}

func (s guardedStore) Get(name string) ([]byte, error) {
	return runGuarded(s, false, func() ([]byte, error) { return s.directoryStore.Get(name) })
}

func (s guardedStore) GetRange(name string, offset, length int64) ([]byte, error) {
	return runGuarded(s, false, func() ([]byte, error) { return s.directoryStore.GetRange(name, offset, length) })
}

func (s guardedStore) List(directory string) ([]string, error) {
	return runGuarded(s, false, func() ([]string, error) { return s.directoryStore.List(directory) })
}

// identity is what one node knows of one directory store.
type identity struct {
	store         directoryStore
	dataDirectory storage.FS
	recordName    string
	// recordMutex serializes the writes of all records. It is never held during an access to a store.
	recordMutex *sync.Mutex
	// isInherited forbids the first marker in a directory that has no object of the namespace.
	isInherited atomic.Bool
	// isUnresolved lets reads find such a directory empty until ResolveFirstStart, so that a new network reports no error.
	isUnresolved atomic.Bool

	// mutex guards marker, which is empty until the node has seen one, isRecorded and isRecordCorrupt.
	mutex      sync.Mutex
	marker     string
	isRecorded bool
	// isRecordCorrupt has the effect of isInherited, because the node has used the store.
	isRecordCorrupt bool
}

func (s directoryStore) formatRecordName(configuredPaths map[string]string) string {
	digest := sha256.Sum256([]byte(filepath.Clean(cmp.Or(configuredPaths[s.root], s.root))))
	return fmt.Sprintf("%x", digest[:recordNameBytes])
}

func (i *identity) checkMarker(isWrite bool) error {
	marker, err := i.loadMarker(isWrite)
	if marker == "" || err != nil {
		return err
	}
	path := i.store.getPath(markerDirectory + "/" + marker)
	_, err = os.Stat(path)
	if err = i.store.classifyError(err); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is not the store that this node has used there: mount its volume or, if it replaces that store, create the empty file %s",
			storage.ErrUnavailable, i.store.root, path)
	}
	return err
}

// loadMarker returns an empty name only for a read of a store in which the node has never seen a marker.
func (i *identity) loadMarker(isWrite bool) (marker string, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.marker == "" {
		i.marker, err = i.readRecord()
		i.isRecorded = i.marker != ""
	}
	if i.marker == "" && err == nil {
		i.marker, err = i.findMarker(isWrite)
	}
	if i.marker != "" && !i.isRecorded {
		// A node with a full disk must still upload. The next access tries again.
		i.isRecorded = i.writeFile(i.recordName, i.marker) == nil
	}
	return i.marker, err
}

// findMarker creates a marker for a write, and in a store that release 0.4.0 or earlier has written to.
func (i *identity) findMarker(isWrite bool) (string, error) {
	if (i.isInherited.Load() && (isWrite || !i.isUnresolved.Load())) || i.isRecordCorrupt {
		if err := i.store.checkNamespace(); err != nil {
			return "", err
		}
	}
	markers, err := i.store.List(markerDirectory)
	if err != nil || (len(markers) == 0 && !isWrite && i.store.checkNamespace() != nil) {
		return "", err
	}
	if len(markers) > 0 {
		return markers[0], nil
	}
	marker := rand.Text()
	if err := i.store.Put(markerDirectory+"/"+marker, nil); err == nil {
		return marker, nil
	} else if isWrite {
		return "", err
	}
	return "", nil // A read-only or full store is still readable.
}

// readRecord returns an empty name if the record is missing or corrupt, and sets isRecordCorrupt.
func (i *identity) readRecord() (string, error) {
	directory, err := i.dataDirectory.OpenSub(recordDirectory)
	var content []byte
	if err == nil {
		content, err = storage.ReadFile(directory, i.recordName)
	}
	if storage.IsUnavailable(err) {
		return "", err
	} else if storage.IsUnreadable(err) {
		// The record may be intact, and a new one could name another store.
		return "", fmt.Errorf("%w: cannot read which store this node has used at %s; if the error lasts, check that its volume is mounted and delete %s/%s in the data directory: %s",
			storage.ErrUnavailable, i.store.root, recordDirectory, i.recordName, err.Error())
	} else if err != nil {
		i.isRecordCorrupt = errors.Is(err, storage.ErrCorrupt)
		return "", nil
	}
	return string(content), nil
}

func (i *identity) writeFile(name, content string) error {
	i.recordMutex.Lock()
	defer i.recordMutex.Unlock()
	directory, err := i.dataDirectory.Sub(recordDirectory)
	if err != nil {
		return err
	}
	return storage.WriteFile(directory, name, []byte(content))
}
