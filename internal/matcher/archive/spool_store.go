package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
)

// spoolStore is a read-only objectstore.Store of the objects that a stopped matcher has not uploaded to every store.
type spoolStore struct {
	name      string
	directory storage.FS
}

// OpenSpoolStore returns the spool in a matcher's data directory, or nil if it is empty. owner names the matcher.
func OpenSpoolStore(owner fmt.Stringer, root storage.FS) (objectstore.Store, error) {
	directory, err := root.OpenSub(spoolDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if fileNames, err := directory.List(); err != nil || len(fileNames) == 0 {
		return nil, err
	}
	return spoolStore{fmt.Sprint("the spool of ", owner), directory}, nil
}

// HasSpool reports whether the matcher with the data directory root has ever had a store.
func HasSpool(root storage.FS) (bool, error) {
	_, err := root.OpenSub(spoolDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s spoolStore) String() string { return s.name }

func (spoolStore) Put(string, []byte) error { return errors.ErrUnsupported }

func (spoolStore) GetRange(string, int64, int64) ([]byte, error) { return nil, errors.ErrUnsupported }

func (s spoolStore) Get(name string) ([]byte, error) {
	return storage.ReadFile(s.directory, formatFileName(name))
}

func (s spoolStore) List(directory string) (names []string, err error) {
	fileNames, err := s.directory.List()
	for _, fileName := range fileNames {
		if name, isInDirectory := strings.CutPrefix(fileName, directory+nameSeparator); isInDirectory {
			names = append(names, name)
		}
	}
	return names, err
}
