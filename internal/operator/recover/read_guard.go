package recover

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

// readGuard records the first failed read of a data directory. The nodes' readers treat EIO as damage and continue, because
// a running node gets that data from its peers. A recovery has no peers, and would take the data for absent.
type readGuard struct {
	node node.ID
	// passesEIO leaves EIO to the reader, whose caller must then consult getError. Otherwise it becomes storage.ErrUnavailable.
	passesEIO bool
	firstErr  atomic.Pointer[error]
}

// guardSource returns source with every failed read reported as storage.ErrUnavailable, and its guard.
func guardSource(source Source) (Source, *readGuard) {
	guard := &readGuard{node: source.Node}
	return Source{source.Node, guard.wrapFS(source.FS)}, guard
}

func (g *readGuard) wrapFS(directory storage.FS) storage.FS { return guardedFS{directory, g} }

// getError returns nil unless a read has failed.
func (g *readGuard) getError() error {
	if err := g.firstErr.Load(); err != nil {
		return fmt.Errorf("the data directory of %s has read errors: %w", g.node, *err)
	}
	return nil
}

// recordError returns the error that the reader of name receives for err.
func (g *readGuard) recordError(name string, err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	unavailable := unreadableFileError(fmt.Sprintf("%s: %v", name, err))
	if g.firstErr.CompareAndSwap(nil, new(error(unavailable))); g.passesEIO {
		return err
	}
	return unavailable
}

// unreadableFileError hides its cause, which a reader could classify as corruption.
type unreadableFileError string

func (e unreadableFileError) Error() string { return string(e) }

func (unreadableFileError) Unwrap() error { return storage.ErrUnavailable }

type guardedFS struct {
	storage.FS
	guard *readGuard
}

func (d guardedFS) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, d.guard.recordError(name, err)
	}
	return guardedFile{file, d.guard, name}, nil
}

func (d guardedFS) List() ([]string, error) {
	names, err := d.FS.List()
	return names, d.guard.recordError("a directory listing", err)
}

func (d guardedFS) Sub(name string) (storage.FS, error) {
	directory, err := d.FS.Sub(name)
	if err != nil {
		// Sub also writes, so only EIO can be a failed read.
		if storage.IsUnreadable(err) {
			err = d.guard.recordError(name, err)
		}
		return nil, err
	}
	return d.guard.wrapFS(directory), nil
}

func (d guardedFS) OpenSub(name string) (storage.FS, error) {
	directory, err := d.FS.OpenSub(name)
	if err != nil {
		return nil, d.guard.recordError(name, err)
	}
	return d.guard.wrapFS(directory), nil
}

type guardedFile struct {
	storage.File
	guard *readGuard
	name  string
}

func (f guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.guard.recordError(f.name, err)
}

func (f guardedFile) Size() (int64, error) {
	size, err := f.File.Size()
	return size, f.guard.recordError(f.name, err)
}
