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

// SyncMarker stores, beside a log, the position of its last synced record. Within the log only a later record proves that
// earlier ones were durable, so damage to the last sync looks like a torn write. Calls must not overlap.
type SyncMarker struct {
	directory FS
	// file is nil until its name is durable.
	file File
}

// OpenSyncMarker returns the marker in directory and its position. That is zero if the file is absent or damaged, as after a torn write.
func OpenSyncMarker(directory FS) (*SyncMarker, Position, error) {
	marker, content := &SyncMarker{directory: directory}, make([]byte, syncMarkerBytes)
	file, err := directory.Open(syncMarkerName)
	if err == nil {
		defer file.Close()
		err = readExactly(file, content, 0)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(classifyReadError(err), ErrCorrupt), err == nil && !hasValidCRC(content):
		return marker, Position{}, nil
	case err != nil:
		return nil, Position{}, err
	}
	position := Position{binary.BigEndian.Uint64(content[4:]), int64(binary.BigEndian.Uint64(content[12:]))}
	return marker, position, checkMagic(syncMarkerName, content, syncMarkerMagic)
}

// Write durably stores position, whose record must be durable already. It may be retried after an error.
func (m *SyncMarker) Write(position Position) error {
	if m.file == nil {
		if err := m.openFile(); err != nil {
			return err
		}
	}
	content := binary.BigEndian.AppendUint64(append([]byte(syncMarkerMagic), formatVersion), position.Segment)
	content = append(binary.BigEndian.AppendUint64(content, uint64(position.Offset)), make([]byte, crc32.Size)...)
	putCRC(content)
	return writeAndSync(m.file, content, 0)
}

func (m *SyncMarker) openFile() error {
	file, err := m.directory.Open(syncMarkerName)
	if errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) {
		file, err = m.directory.Create(syncMarkerName)
	}
	if err != nil {
		return err
	}
	if err := m.directory.Sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	m.file = file
	return nil
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Segment < other.Segment || (p.Segment == other.Segment && p.Offset < other.Offset)
}
