package memoryfs

import (
	"io/fs"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
)

type entries map[string]*inode

type directory struct {
	disk *Disk
	// path is empty or ends with a slash.
	path string
	// files is syncedFiles after unsyncedChanges. Each change is atomic, and has nil for a name that it removes.
	files, syncedFiles entries
	unsyncedChanges    []entries
}

func (e entries) applyChange(change entries) {
	maps.Copy(e, change)
	for name, inode := range change {
		if inode == nil {
			delete(e, name)
		}
	}
}

func (d *directory) addChange(change entries) {
	d.files.applyChange(change)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

// selectSurvivingFiles applies a prefix of the unsynced changes, and any later ones that share no name with a lost one.
// choose is that of Disk.copy.
func (d *directory) selectSurvivingFiles(choose func(count int) int) entries {
	files, lostNames := maps.Clone(d.syncedFiles), entries{}
	prefixLength := choose(len(d.unsyncedChanges) + 1)
	for index, change := range d.unsyncedChanges {
		isLost := index >= prefixLength && choose(2) == 0
		for name := range change {
			_, followsLostChange := lostNames[name]
			isLost = isLost || followsLostChange
		}
		if isLost {
			maps.Copy(lostNames, change)
		} else {
			files.applyChange(change)
		}
	}
	return files
}

// withInode calls action, under the disk's mutex, with the inode of an existing file.
func (d *directory) withInode(name string, action func(*inode)) error {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	inode := d.files[name]
	if inode == nil {
		return &fs.PathError{Op: "open", Path: d.path + name, Err: fs.ErrNotExist}
	}
	action(inode)
	return nil
}

func (d *directory) Create(name string) (storage.File, error) {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	created := newInode(nil)
	d.addChange(entries{name: created})
	return &file{d.disk, d.path + name, created}, nil
}

func (d *directory) Open(name string) (opened storage.File, err error) {
	if d.disk.OpenError != nil {
		return nil, d.disk.OpenError
	}
	err = d.withInode(name, func(inode *inode) { opened = &file{d.disk, d.path + name, inode} })
	return opened, err
}

func (d *directory) Remove(name string) error {
	return d.withInode(name, func(*inode) { d.addChange(entries{name: nil}) })
}

func (d *directory) Rename(oldName, newName string) error {
	return d.withInode(oldName, func(inode *inode) { d.addChange(entries{oldName: nil, newName: inode}) })
}

func (d *directory) List() ([]string, error) {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *directory) Sync() error {
	if err := d.disk.runHook(SyncDirectory, d.path); err != nil {
		return err
	}
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	d.syncedFiles, d.unsyncedChanges = maps.Clone(d.files), nil
	return nil
}

func (d *directory) OpenSub(name string) (storage.FS, error) {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	if existing := d.disk.directories[d.path+name+"/"]; existing != nil {
		return existing, nil
	}
	return nil, &fs.PathError{Op: "open", Path: d.path + name, Err: fs.ErrNotExist}
}

func (d *directory) Sub(name string) (storage.FS, error) {
	return d.disk.openDirectory(d.path + name + "/"), nil
}
