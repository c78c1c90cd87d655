package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kiwara.example/kiwara/internal/platform/storage"
)

// directoryStore never creates root, which may be on a volume that is not mounted.
type directoryStore struct{ root, namespace string }

func (s directoryStore) String() string { return s.root }

func (s directoryStore) getPath(name string) string {
	return filepath.Join(s.root, s.namespace, filepath.FromSlash(name))
}

// classifyError keeps a missing root from passing as a missing object.
func (s directoryStore) classifyError(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", storage.ErrUnavailable, err)
	}
	if _, rootErr := os.Stat(s.root); rootErr != nil {
		return fmt.Errorf("%w: the directory %s does not exist", storage.ErrUnavailable, s.root)
	}
	return err
}

func (s directoryStore) Put(name string, content []byte) error {
	if _, err := os.Stat(s.root); err != nil {
		return s.classifyError(err)
	}
	if err := storage.CreateDirectories(filepath.Dir(s.getPath(name)), 0o770); err != nil {
		return err
	}
	return storage.ReplacePlainFile(s.getPath(name), content, 0o660)
}

func (s directoryStore) Get(name string) ([]byte, error) {
	content, err := os.ReadFile(s.getPath(name))
	return content, s.classifyError(err)
}

func (s directoryStore) GetRange(name string, offset, length int64) ([]byte, error) {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return nil, s.classifyError(err)
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, s.classifyError(err)
	}
	content := make([]byte, max(0, min(length, size-offset)))
	_, err = file.ReadAt(content, offset)
	return content, s.classifyError(err)
}

func (s directoryStore) List(directory string) (names []string, err error) {
	entries, err := os.ReadDir(s.getPath(directory))
	if err = s.classifyError(err); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !entry.IsDir() && !strings.HasSuffix(entry.Name(), ".tmp") {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
