// Package memoryfs implements storage.FS in memory, with power loss, a
// capacity limit, bit flips, unreadable pages and error injection. It is deterministic.
package memoryfs

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"kiwara.example/kiwara/internal/platform/storage"
)

// Operation is a kind of call that a Hook intercepts.
type Operation string

// The intercepted operations.
const (
	Write         Operation = "write"
	SyncFile      Operation = "sync file"
	SyncDirectory Operation = "sync directory"
)

// Hook runs before an operation on path; an error fails the operation. It may
// call the methods of the Disk, for example Crash between a write and its sync.
// A failed SyncFile leaves the unsynced writes readable, but no later sync stores them.
type Hook func(operation Operation, path string) error

// Disk is one node's simulated disk.
type Disk struct {
	// OpenError, if not nil, fails each Open. It must not change during one.
	OpenError error
	// UnreadablePrefix, if not empty, fails each read of a file whose path starts with it, with EIO. It must not change during one.
	UnreadablePrefix string

	// mutex guards the disk, its directories and its files.
	mutex         sync.Mutex
	directories   map[string]*directory
	capacityBytes int
	hook          Hook
	syncCount     int
}

// New returns an empty disk without a capacity limit.
func New() *Disk { return &Disk{directories: map[string]*directory{}, capacityBytes: math.MaxInt} }

// Root returns the top directory.
func (d *Disk) Root() storage.FS { return d.openDirectory("") }

func (d *Disk) openDirectory(path string) *directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.directories[path] == nil {
		d.directories[path] = &directory{disk: d, path: path, files: entries{}, syncedFiles: entries{}}
	}
	return d.directories[path]
}

// SetHook installs hook, or removes the installed one if hook is nil.
func (d *Disk) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

func (d *Disk) runHook(operation Operation, path string) error {
	d.mutex.Lock()
	hook := d.hook
	if operation != Write {
		d.syncCount++
	}
	d.mutex.Unlock()
	if hook == nil {
		return nil
	}
	return hook(operation, path)
}

// CountSyncs returns the number of syncs of files and directories so far.
func (d *Disk) CountSyncs() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.syncCount
}

// SetCapacity makes writes fail with ENOSPC if they would grow the files
// beyond capacityBytes in total. math.MaxInt removes the limit.
func (d *Disk) SetCapacity(capacityBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBytes = capacityBytes
}

// UsedBytes returns the total length of the named files.
func (d *Disk) UsedBytes() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sumLengths()
}

func (d *Disk) sumLengths() (total int) {
	for _, directory := range d.directories {
		for _, inode := range directory.files {
			total += len(inode.content)
		}
	}
	return total
}

// FlipBit inverts one uniformly chosen bit of the files and returns the path of
// that file, or "" if the disk is empty.
func (d *Disk) FlipBit(random *rand.Rand) string { return d.FlipBitIn(random, "") }

// FlipBitIn is FlipBit among the directories whose path starts with prefix.
func (d *Disk) FlipBitIn(random *rand.Rand, prefix string) string {
	return d.damageByte(random, prefix, func(n *inode, offset int) { n.content[offset] ^= 1 << random.IntN(8) })
}

// MakePageUnreadable makes the page of one uniformly chosen byte give EIO until it is
// wholly overwritten. It returns the path of that file, or "" if the disk is empty.
func (d *Disk) MakePageUnreadable(random *rand.Rand) string {
	return d.damageByte(random, "", func(n *inode, offset int) {
		n.unreadablePages = append(n.unreadablePages, offset-offset%pageBytes)
	})
}

func (d *Disk) damageByte(random *rand.Rand, prefix string, damage func(n *inode, offset int)) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	inodes, totalBytes := map[string]*inode{}, 0
	for path, directory := range d.directories {
		for name, inode := range directory.files {
			if strings.HasPrefix(path, prefix) {
				inodes[path+name], totalBytes = inode, totalBytes+len(inode.content)
			}
		}
	}
	offset := random.IntN(max(totalBytes, 1))
	for _, path := range slices.Sorted(maps.Keys(inodes)) {
		content := inodes[path].content
		if offset < len(content) {
			damage(inodes[path], offset)
			return path
		}
		offset -= len(content)
	}
	return ""
}

// Crash returns a new disk with what a power loss now would leave, and does not
// change d. The unsynced changes of a directory survive in any order, unless they share a name,
// and each unsynced sector survives or not at random. With a nil random, exactly the
// synced state survives.
func (d *Disk) Crash(random *rand.Rand) *Disk {
	if random == nil {
		return d.copy(func(int) int { return 0 })
	}
	return d.copy(random.IntN)
}

// Clone returns a new disk with everything that was written to d, synced or not,
// except what a failed sync lost.
func (d *Disk) Clone() *Disk { return d.copy(func(count int) int { return count - 1 }) }

// copy calls choose to select among count states, of which 0 is the synced one
// and count-1 the latest.
func (d *Disk) copy(choose func(count int) int) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := New()
	for _, path := range slices.Sorted(maps.Keys(d.directories)) {
		source, target := d.directories[path].selectSurvivingFiles(choose), result.openDirectory(path)
		for _, name := range slices.Sorted(maps.Keys(source)) {
			target.files[name] = source[name].copy(choose)
		}
		target.syncedFiles = maps.Clone(target.files)
	}
	return result
}
