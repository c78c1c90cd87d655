package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A checksummed file is its content followed by "KWF", the format version and
// the big-endian CRC-32C of all preceding bytes.
const (
	fileMagic = "KWF"
	// FileTrailerBytes is the length that WriteFile adds after the content.
	FileTrailerBytes = len(fileMagic) + 1 + crc32.Size
	temporaryName    = "write.tmp"
	// fileSyncBytes bounds the dirty data of a large file, so that writing it
	// delays the syncs of a log on the same disk only briefly.
	fileSyncBytes = 2 << 20
)

// WriteFile atomically and durably replaces name with the concatenation of
// parts. Calls for one directory must not overlap.
func WriteFile(directory FS, name string, parts ...[]byte) error {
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

func writeChecksummed(file File, parts [][]byte) error {
	var offset, syncedOffset int64
	var checksum uint32
	for _, part := range parts {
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
	trailer := append([]byte(fileMagic), formatVersion)
	return writeAndSync(file, binary.BigEndian.AppendUint32(trailer, crc32.Update(checksum, crcTable, trailer)), offset)
}

// ReadFile returns the content that WriteFile stored under name. The error wraps
// ErrCorrupt if the file fails its checksum.
func ReadFile(directory FS, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := readFrom(file, 0)
	if err != nil {
		return nil, err
	}
	length := len(data) - FileTrailerBytes
	if length < 0 || !hasValidCRC(data) {
		return nil, fmt.Errorf("%s: %w", name, ErrCorrupt)
	}
	return data[:length], checkMagic(name, data[length:], fileMagic)
}
