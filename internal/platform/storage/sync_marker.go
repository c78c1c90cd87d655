package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
)

// A marker file is "KWM", version u8, segment u64, offset u64, CRC-32C u32. Integers are big-endian.
const (
	syncMarkerName  = "synced.position"
	syncMarkerMagic = "KWM"
	syncMarkerBytes = len(syncMarkerMagic) + 1 + 8 + 8 + crc32.Size
)

// ReadSyncMarker returns the position of the last synced record of the log in directory, which release 0.5.0 stored
// beside a vote log. It is zero if the file is absent or damaged, as after a torn write.
func ReadSyncMarker(directory FS) (Position, error) {
	content := make([]byte, syncMarkerBytes)
	file, err := directory.Open(syncMarkerName)
	if err == nil {
		defer file.Close()
		err = readExactly(file, content, 0)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(classifyReadError(err), ErrCorrupt), err == nil && !hasValidCRC(content):
		return Position{}, nil
	case err != nil:
		return Position{}, err
	}
	position := Position{binary.BigEndian.Uint64(content[4:]), int64(binary.BigEndian.Uint64(content[12:]))}
	return position, checkMagic(syncMarkerName, content, syncMarkerMagic)
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Segment < other.Segment || (p.Segment == other.Segment && p.Offset < other.Offset)
}
