package storage

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A plain file is one that users read or edit, so it has no checksum.

// CreateDirectories is a durable os.MkdirAll.
func CreateDirectories(path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := CreateDirectories(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return osFS(parent).Sync()
}

// CreatePlainFile durably creates the file at path. The error wraps fs.ErrExist if there is one.
func CreatePlainFile(path string, content []byte, mode fs.FileMode) error {
	if err := createSyncedFile(path, content, mode); err != nil {
		return err
	}
	return osFS(filepath.Dir(path)).Sync()
}

// createSyncedFile leaves no partial file after an error.
func createSyncedFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(osFile{file}, content, 0), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// isFileDescriptor reports whether path names an open file, such as redirected standard output.
func isFileDescriptor(path string) bool {
	return strings.HasPrefix(path, "/dev/std") || strings.HasPrefix(path, "/dev/fd/")
}

// ReplacePlainFile is an atomic and durable os.WriteFile. Like that function, it follows
// symbolic links, keeps the mode of an existing file, and can write to a device or a pipe.
func ReplacePlainFile(path string, content []byte, mode fs.FileMode) error {
	existing, err := os.Stat(path)
	if err == nil {
		if mode = existing.Mode(); !mode.IsRegular() || isFileDescriptor(path) {
			return os.WriteFile(path, content, mode)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return replaceFile(path, content, mode, existing != nil)
}

// replaceFile applies the umask to mode, unless isModeExact.
func replaceFile(path string, content []byte, mode fs.FileMode, isModeExact bool) error {
	temporaryPath := path + "." + rand.Text() + ".tmp"
	err := createSyncedFile(temporaryPath, content, mode)
	if err != nil {
		return err
	}
	if isModeExact {
		err = os.Chmod(temporaryPath, mode)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return osFS(filepath.Dir(path)).Sync()
}

// StreamPlainFile atomically and durably creates or replaces the file at path with what write writes, which may exceed the memory.
// Its temporary file is hidden and has a fixed name, so a later call overwrites one that a crash has left.
func StreamPlainFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	directory, name := filepath.Split(path)
	temporaryPath := filepath.Join(directory, "."+name+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	err = write(buffered)
	if err == nil {
		err = errors.Join(buffered.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return osFS(filepath.Dir(path)).Sync()
}
