package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
)

type osFS string

type osFile struct{ *os.File }

// OpenDirectory returns the operating system's directory at path, which it
// creates, accessible to its owner only, if necessary.
func OpenDirectory(path string) (FS, error) {
	if err := CreateDirectories(path, 0o700); err != nil {
		return nil, err
	}
	// An earlier process may have created or renamed path, and crashed before its sync. That process had the same
	// permissions, so it cannot have done so in a parent that it could not open.
	if err := osFS(filepath.Join(path, "..")).Sync(); err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	return osFS(path), nil
}

func (d osFS) join(name string) string { return filepath.Join(string(d), name) }

func (d osFS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.join(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d osFS) Create(name string) (File, error) { return d.openFile(name, os.O_CREATE|os.O_TRUNC) }

func (d osFS) Open(name string) (File, error) { return d.openFile(name, 0) }

func (d osFS) Remove(name string) error { return os.Remove(d.join(name)) }

func (d osFS) Rename(oldName, newName string) error {
	return os.Rename(d.join(oldName), d.join(newName))
}

func (d osFS) Sub(name string) (FS, error) { return OpenDirectory(d.join(name)) }

func (d osFS) OpenSub(name string) (FS, error) {
	if _, err := os.Stat(d.join(name)); err != nil {
		return nil, err
	}
	return osFS(d.join(name)), nil
}

func (d osFS) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d osFS) Sync() error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writtenBytes counts what this process has written to the files of every FS.
var writtenBytes atomic.Uint64

// CountWrittenBytes returns the bytes that this process has written to the files of every FS.
func CountWrittenBytes() uint64 { return writtenBytes.Load() }

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	writtenBytes.Add(uint64(count))
	return count, err
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
