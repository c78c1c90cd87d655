// Package storage provides a node's durable data structures, a segmented log
// and checksummed files, on a file system interface that tests replace with one
// that injects crashes and errors (package memoryfs).
package storage

import (
	"errors"
	"hash/crc32"
	"io"
)

// formatVersion is the version of log segments and checksummed files.
const formatVersion = 1

// ErrCorrupt is wrapped by errors about stored bytes that fail their checksum or give EIO.
var ErrCorrupt = errors.New("stored data is corrupt")

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// FS is one directory. It is safe for concurrent use. A missing file gives an
// error that wraps fs.ErrNotExist, and a full disk one that wraps syscall.ENOSPC.
type FS interface {
	// Create opens an empty file, replacing any content under name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Remove(name string) error
	// Rename replaces newName atomically.
	Rename(oldName, newName string) error
	// List returns the sorted names of the files, without subdirectories.
	List() ([]string, error)
	// Sync makes the preceding Create, Remove and Rename calls durable.
	Sync() error
	// Sub returns the subdirectory name, which it creates durably if necessary.
	Sub(name string) (FS, error)
	// OpenSub returns an existing subdirectory, or an error that wraps fs.ErrNotExist.
	OpenSub(name string) (FS, error)
}

// File is an open file. It is safe for concurrent use, and stays usable after
// its name is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the content and size durable. After an error, the unsynced writes may
	// stay readable from the page cache although no later Sync writes them to disk.
	Sync() error
	// DropCache evicts the clean pages, so that reads return what the disk holds.
	DropCache() error
}
