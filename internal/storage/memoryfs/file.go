package memoryfs

import (
	"bytes"
	"io/fs"
	"math"
	"slices"
	"syscall"
)

// sectorBytes is the unit of a torn write. It is smaller than a real sector, so
// that small records tear too.
const sectorBytes = 64

type inode struct {
	content []byte
	// syncedLength and syncedSectors describe the synced content: its length,
	// and the former bytes of each sector that has changed since.
	syncedLength  int
	syncedSectors map[int][]byte
}

// saveSectors preserves the synced bytes in [start, end) before they change.
func (n *inode) saveSectors(start, end int) {
	for offset := start - start%sectorBytes; offset < min(end, n.syncedLength, len(n.content)); offset += sectorBytes {
		if n.syncedSectors == nil {
			n.syncedSectors = map[int][]byte{}
		}
		if n.syncedSectors[offset] == nil {
			n.syncedSectors[offset] = slices.Clone(n.content[offset:min(offset+sectorBytes, n.syncedLength)])
		}
	}
}

func (n *inode) resize(length int) {
	n.content = append(n.content[:min(length, len(n.content))], make([]byte, max(length-len(n.content), 0))...)
}

func (n *inode) copy(choose func(count int) int) *inode {
	length := []int{n.syncedLength, len(n.content)}[choose(2)]
	content := make([]byte, length)
	copy(content, n.content)
	// Unsynced sectors are all lost (0), lost at random (1) or all kept (2).
	mode := choose(3)
	for offset := 0; offset < length && mode < 2; offset += sectorBytes {
		synced, changed := n.syncedSectors[offset]
		if (changed || offset >= n.syncedLength) && (mode == 0 || choose(2) == 0) {
			sector := content[offset:min(offset+sectorBytes, length)]
			clear(sector[copy(sector, synced):])
		}
	}
	return &inode{content: content, syncedLength: length}
}

type file struct {
	disk *Disk
	path string
	*inode
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	if err := f.disk.runHook(Write, f.path); err != nil {
		return 0, err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	start, end := int(offset), int(offset)+len(data)
	if f.disk.capacityBytes != math.MaxInt {
		if limit := len(f.content) + max(f.disk.capacityBytes-f.disk.sumLengths(), 0); end > limit {
			start, end = min(start, limit), limit
			err = &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
		}
	}
	f.saveSectors(min(start, len(f.content)), end)
	f.resize(max(end, len(f.content)))
	return copy(f.content[start:end], data), err
}

func (f *file) Size() (int64, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return int64(len(f.content)), nil
}

func (f *file) Truncate(size int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.saveSectors(min(int(size), len(f.content)), len(f.content))
	f.resize(int(size))
	return nil
}

func (f *file) Sync() error {
	if err := f.disk.runHook(SyncFile, f.path); err != nil {
		return err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.syncedLength, f.syncedSectors = len(f.content), nil
	return nil
}

func (f *file) Close() error { return nil }
