package objectstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"kiwara.example/kiwara/internal/platform/storage"
)

// directoryStore keeps its objects in the subdirectory namespace of root. The mount point of an unmounted volume
// is an empty directory, so the store is unavailable without that subdirectory, which only CreateDirectory creates.
type directoryStore struct {
	root, namespace string
	// identity is nil unless a node uses the store.
	identity *identity
}

// CreateDirectory makes the existing directory root a store for namespace, and returns the name of its marker.
// With an empty marker, it keeps the store's marker or generates one. It changes no object, and may be repeated.
func CreateDirectory(namespace, root, marker string) (string, error) {
	if marker != "" && !markerPattern.MatchString(marker) {
		return "", fmt.Errorf("marker is %q, expected 1 to 64 letters and digits", marker)
	}
	if err := storage.CreateSharedSubdirectories(root, namespace); err != nil {
		return "", err
	}
	store := directoryStore{root: root, namespace: namespace}
	markers, err := store.List(markerDirectory)
	switch {
	case err != nil:
		return "", err
	case marker == "" && len(markers) > 0:
		return markers[0], nil
	case marker == "":
		marker = rand.Text()
	}
	return marker, store.Put(path.Join(markerDirectory, marker), nil)
}

func (s directoryStore) String() string { return s.root }

func (s directoryStore) getPath(name string) string {
	return filepath.Join(s.root, s.namespace, filepath.FromSlash(name))
}

// checkMounted returns an error, for which storage.IsUnavailable holds, unless root is the store.
func (s directoryStore) checkMounted() error {
	_, err := os.Stat(s.getPath(""))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s holds no archive of this network: mount its volume or, if it is a new store, run 'kiwara archive init %[2]s'", storage.ErrUnavailable, s.root)
	case err != nil:
		return fmt.Errorf("%w: %w", storage.ErrUnavailable, err)
	case s.identity != nil:
		return s.identity.checkMarker()
	}
	return nil
}

// runMounted calls checkMounted before and after access, during which the volume may be mounted or unmounted.
func runMounted[T any](s directoryStore, access func() (T, error)) (T, error) {
	var zero T
	if err := s.checkMounted(); err != nil {
		return zero, err
	}
	result, accessErr := access()
	if err := s.checkMounted(); err != nil {
		return zero, err
	}
	if accessErr != nil && !errors.Is(accessErr, fs.ErrNotExist) {
		return zero, fmt.Errorf("%w: %w", storage.ErrUnavailable, accessErr)
	}
	return result, accessErr
}

func (s directoryStore) Put(name string, content []byte) error {
	_, err := runMounted(s, func() (struct{}, error) {
		err := storage.CreateSharedSubdirectories(s.getPath(""), path.Dir(name))
		if err == nil {
			err = storage.ReplaceSharedFile(s.getPath(name), content)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("a directory was removed during the write: %s", err.Error())
		}
		return struct{}{}, err
	})
	return err
}

func (s directoryStore) Get(name string) ([]byte, error) {
	return runMounted(s, func() ([]byte, error) { return os.ReadFile(s.getPath(name)) })
}

func (s directoryStore) GetRange(name string, offset, length int64) ([]byte, error) {
	return runMounted(s, func() ([]byte, error) {
		file, err := os.Open(s.getPath(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return nil, err
		}
		content := make([]byte, max(0, min(length, size-offset)))
		_, err = file.ReadAt(content, offset)
		return content, err
	})
}

func (s directoryStore) List(directory string) ([]string, error) {
	return runMounted(s, func() (names []string, err error) {
		entries, err := os.ReadDir(s.getPath(directory))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		for _, entry := range entries {
			if !entry.IsDir() && !strings.HasSuffix(entry.Name(), ".tmp") {
				names = append(names, entry.Name())
			}
		}
		return names, err
	})
}
