package storage

import (
	"errors"
	"fmt"
	"io"
	"syscall"
)

// pageBytes is the smallest range that a read through the page cache loses to a bad sector.
const pageBytes = 4096

func isUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// classifyReadError adds ErrCorrupt to EIO, which reports a bad sector or a failed file system checksum.
func classifyReadError(err error) error {
	if isUnreadable(err) {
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
func salvageFrom(file File, offset int64) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size-offset)
	for next := offset; next < size; next += pageBytes - next%pageBytes {
		count, err := file.ReadAt(content[next-offset:], next)
		if err != nil && !isUnreadable(err) && !errors.Is(err, io.EOF) {
			return nil, err
		}
		next += int64(count)
	}
	return content, nil
}
