package memoryfs

import (
	"bytes"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
)

// sectorBytes is the unit of a torn write. It is smaller than a real sector, so
// that small records tear too.
const sectorBytes = 64

// pageBytes is the unit in which a file becomes unreadable.
const pageBytes = 4096

type inode struct {
	content []byte
	// syncedLength and syncedSectors describe the synced content: its length,
	// and the former bytes of each sector that has changed since.
	syncedLength  int
	syncedSectors map[int][]byte
	// lostSectors holds the offsets of the sectors that a failed sync left clean. They are
	// readable, but the disk keeps their syncedSectors until they are written again.
	lostSectors map[int]bool
	// unreadablePages holds the offsets of the pages that give EIO.
	unreadablePages []int
}

func newInode(syncedContent []byte) *inode {
	return &inode{content: syncedContent, syncedLength: len(syncedContent), syncedSectors: map[int][]byte{}, lostSectors: map[int]bool{}}
}

// markDirty must precede a change of the bytes in [start, end).
func (n *inode) markDirty(start, end int) {
	if start < end {
		n.saveSectors(start, end)
		maps.DeleteFunc(n.lostSectors, func(offset int, _ bool) bool { return offset+sectorBytes > start && offset < end })
	}
}

// loseDirtySectors marks the dirty sectors clean without writing them, as Linux does when a sync fails.
func (n *inode) loseDirtySectors() {
	for offset := 0; offset < len(n.content); offset += sectorBytes {
		if offset >= n.syncedLength {
			n.syncedSectors[offset] = []byte{}
		}
		if n.syncedSectors[offset] != nil {
			n.lostSectors[offset] = true
		}
	}
}

// restoreSector resets the sector of content at offset to its synced bytes.
func (n *inode) restoreSector(content []byte, offset int) {
	sector := content[offset:min(offset+sectorBytes, len(content))]
	clear(sector[copy(sector, n.syncedSectors[offset]):])
}

// saveSectors preserves the synced bytes in [start, end) before they change.
func (n *inode) saveSectors(start, end int) {
	for offset := start - start%sectorBytes; offset < min(end, n.syncedLength, len(n.content)); offset += sectorBytes {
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
		_, changed := n.syncedSectors[offset]
		if (changed || offset >= n.syncedLength) && (mode == 0 || choose(2) == 0) {
			n.restoreSector(content, offset)
		}
	}
	for offset := range n.lostSectors {
		if offset < length {
			n.restoreSector(content, offset)
		}
	}
	result := newInode(content)
	result.unreadablePages = slices.Clone(n.unreadablePages)
	return result
}

type file struct {
	disk *Disk
	path string
	*inode
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	readableLength := len(buffer)
	if prefix := f.disk.UnreadablePrefix; prefix != "" && strings.HasPrefix(f.path, prefix) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	for _, page := range f.unreadablePages {
		if int(offset) < min(page+pageBytes, len(f.content)) {
			readableLength = min(readableLength, max(page-int(offset), 0))
		}
	}
	count, err := bytes.NewReader(f.content).ReadAt(buffer[:readableLength], offset)
	if err == nil && count < len(buffer) {
		err = &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return count, err
}

// replacePages makes the pages within [start, end) readable. It fails if the range
// covers only a part of an unreadable page, which the kernel would have to read first.
func (f *file) replacePages(start, end int) error {
	for _, boundary := range []int{start, end} {
		if boundary%pageBytes != 0 && slices.Contains(f.unreadablePages, boundary-boundary%pageBytes) {
			return &fs.PathError{Op: "write", Path: f.path, Err: syscall.EIO}
		}
	}
	f.unreadablePages = slices.DeleteFunc(f.unreadablePages, func(page int) bool { return page >= start && page < end })
	return nil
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
	if err := f.replacePages(start, end); err != nil {
		return 0, err
	}
	f.markDirty(min(start, len(f.content)), end)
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
	if err := f.replacePages(int(size), math.MaxInt); err != nil {
		return err
	}
	f.markDirty(min(int(size), len(f.content)), len(f.content))
	f.resize(int(size))
	return nil
}

func (f *file) Sync() error {
	err := f.disk.runHook(SyncFile, f.path)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err != nil {
		f.loseDirtySectors()
		return err
	}
	f.syncedLength = len(f.content)
	maps.DeleteFunc(f.syncedSectors, func(offset int, _ []byte) bool { return !f.lostSectors[offset] })
	return nil
}

func (f *file) DropCache() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for offset := range f.lostSectors {
		f.restoreSector(f.content, offset)
	}
	clear(f.lostSectors)
	return nil
}

func (f *file) Close() error { return nil }
