package storage

import (
	"errors"
	"fmt"
	"io"
	"syscall"
)

// pageBytes is the smallest range that a read through the page cache loses to a bad sector.
const pageBytes = 4096

// IsUnreadable reports whether err is EIO. It comes from a bad sector as well as from a transient fault, so the
// caller must continue without the data, and must not destroy it.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// classifyReadError adds ErrCorrupt to EIO, which reports a bad sector or a failed file system checksum.
func classifyReadError(err error) error {
	if IsUnreadable(err) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}

// readExactly fills buffer from offset. A short or unreadable file is corrupt.
func readExactly(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("file ends before offset %d: %w", offset+int64(len(buffer)), ErrCorrupt)
	}
	return classifyReadError(err)
}

// salvageFrom returns the content of file from offset, which is at most its size, with
// zeros for each unreadable page.
func (l *Log) salvageFrom(file File, offset int64) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size-offset)
	for next := offset; next < size; next += pageBytes - next%pageBytes {
		count, err := file.ReadAt(content[next-offset:], next)
		if err != nil && !IsUnreadable(err) && !errors.Is(err, io.EOF) {
			return nil, err
		}
		l.countReadError(err)
		next += int64(count)
	}
	return content, nil
}

func (l *Log) countReadError(err error) {
	if IsUnreadable(err) {
		l.readErrorCount.Add(1)
	}
}

// CountReadErrors returns how often the log has met EIO, from its scan on. It is safe for concurrent use.
func (l *Log) CountReadErrors() uint64 { return l.readErrorCount.Load() }
