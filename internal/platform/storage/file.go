package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"unicode"
)

// A checksummed file is its content followed by "KWF", the format version and
// the big-endian CRC-32C of all preceding bytes.
const (
	fileMagic = "KWF"
	// FileTrailerBytes is the length that WriteFile adds after the content.
	FileTrailerBytes = len(fileMagic) + 1 + crc32.Size
	// fileSyncBytes bounds the dirty data of a large file, so that writing it
	// delays the syncs of a log on the same disk only briefly.
	fileSyncBytes = 2 << 20
)

// formatTemporaryName keeps only the letters of name, so that the next write of a numbered series reuses
// the file that a crash has left, and no listing takes that file for one of the series.
func formatTemporaryName(name string) string {
	return strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) }), "") + ".write.tmp"
}

// WriteFile atomically and durably replaces name with the concatenation of
// parts. Calls for one directory must not overlap if their names have the same letters.
func WriteFile(directory FS, name string, parts ...[]byte) error {
	return WriteFileFrom(directory, name, slices.Values(parts))
}

// WriteFileFrom is WriteFile for parts that are each valid only until the next.
func WriteFileFrom(directory FS, name string, parts iter.Seq[[]byte]) error {
	temporaryName := formatTemporaryName(name)
	file, err := directory.Create(temporaryName)
	if err != nil {
		return err
	}
	if err = errors.Join(writeChecksummed(file, parts), file.Close()); err == nil {
		err = directory.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, directory.Remove(temporaryName))
	}
	return directory.Sync()
}

// OverwriteFile is WriteFileFrom in place, which reuses the file's disk blocks and
// cached pages. A crash may leave the file corrupt or absent, and an error removes it.
// A successful read does not prove such a file durable, so its content must be dispensable.
func OverwriteFile(directory FS, name string, parts iter.Seq[[]byte]) error {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = directory.Create(name)
	}
	if err != nil {
		return err
	}
	if err = errors.Join(writeChecksummed(file, parts), file.Close()); err != nil {
		return errors.Join(err, directory.Remove(name))
	}
	return directory.Sync()
}

// ExchangeFile is OverwriteFile that keeps the old content until the new one is complete. It overwrites
// a second file and exchanges the names, so only a crash between two renames leaves name absent.
func ExchangeFile(directory FS, name string, parts iter.Seq[[]byte]) error {
	nextName, previousName := name+".next", name+".previous"
	if err := OverwriteFile(directory, nextName, parts); err != nil {
		return err
	}
	for _, names := range [][2]string{{name, previousName}, {nextName, name}, {previousName, nextName}} {
		if err := directory.Rename(names[0], names[1]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return directory.Sync()
}

func writeChecksummed(file File, parts iter.Seq[[]byte]) error {
	var offset, syncedOffset int64
	var checksum uint32
	for part := range parts {
		for block := range slices.Chunk(part, fileSyncBytes) {
			if _, err := file.WriteAt(block, offset); err != nil {
				return err
			}
			checksum = crc32.Update(checksum, crcTable, block)
			if offset += int64(len(block)); offset-syncedOffset >= fileSyncBytes {
				if err := file.Sync(); err != nil {
					return err
				}
				syncedOffset = offset
			}
		}
	}
	if err := file.Truncate(offset + int64(FileTrailerBytes)); err != nil {
		return err
	}
	trailer := append([]byte(fileMagic), formatVersion)
	return writeAndSync(file, binary.BigEndian.AppendUint32(trailer, crc32.Update(checksum, crcTable, trailer)), offset)
}

// ReadFile returns the content that WriteFile stored under name. The error wraps
// ErrCorrupt if the file fails its checksum or is unreadable.
func ReadFile(directory FS, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, classifyReadError(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if err := readExactly(file, data, 0); err != nil {
		return nil, err
	}
	length := len(data) - FileTrailerBytes
	if length < 0 || !hasValidCRC(data) {
		return nil, fmt.Errorf("%s: %w", name, ErrCorrupt)
	}
	return data[:length], checkMagic(name, data[length:], fileMagic)
}
