package storage

import (
	"errors"
	"io/fs"
	"os"
)

// readOnlyFS is an operating system's directory that needs no permission to write.
type readOnlyFS struct{ directory osFS }

// OpenReadOnlyDirectory returns the directory at path. It refuses every change, and takes a missing subdirectory for an empty one.
func OpenReadOnlyDirectory(path string) FS { return readOnlyFS{osFS(path)} }

func (d readOnlyFS) refuseChange(operation, name string) error {
	return &fs.PathError{Op: operation, Path: d.directory.join(name), Err: fs.ErrPermission}
}

func (d readOnlyFS) Create(name string) (File, error) { return nil, d.refuseChange("create", name) }

func (d readOnlyFS) Remove(name string) error { return d.refuseChange("remove", name) }

func (d readOnlyFS) Rename(oldName, _ string) error { return d.refuseChange("rename", oldName) }

func (readOnlyFS) Sync() error { return nil }

func (d readOnlyFS) Open(name string) (File, error) {
	file, err := os.Open(d.directory.join(name))
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d readOnlyFS) List() ([]string, error) {
	names, err := d.directory.List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d readOnlyFS) Sub(name string) (FS, error) {
	return OpenReadOnlyDirectory(d.directory.join(name)), nil
}

func (d readOnlyFS) OpenSub(name string) (FS, error) {
	if _, err := d.directory.OpenSub(name); err != nil {
		return nil, err
	}
	return d.Sub(name)
}
