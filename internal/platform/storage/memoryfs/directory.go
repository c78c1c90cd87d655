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
	// versions holds the synced entries, then the entries after each later change.
	versions []entries
}

func (d *directory) getEntries() entries { return d.versions[len(d.versions)-1] }

// addVersion returns a copy of the entries that becomes current, for the caller to change.
func (d *directory) addVersion() entries {
	d.versions = append(d.versions, maps.Clone(d.getEntries()))
	return d.getEntries()
}

// withInode calls action, under the disk's mutex, with the inode of an existing file.
func (d *directory) withInode(name string, action func(*inode)) error {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	inode := d.getEntries()[name]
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
	d.addVersion()[name] = created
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
	return d.withInode(name, func(*inode) { delete(d.addVersion(), name) })
}

func (d *directory) Rename(oldName, newName string) error {
	return d.withInode(oldName, func(inode *inode) {
		files := d.addVersion()
		delete(files, oldName)
		files[newName] = inode
	})
}

func (d *directory) List() ([]string, error) {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.getEntries())), nil
}

func (d *directory) Sync() error {
	if err := d.disk.runHook(SyncDirectory, d.path); err != nil {
		return err
	}
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	d.versions = []entries{d.getEntries()}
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
