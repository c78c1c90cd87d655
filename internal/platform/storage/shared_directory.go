package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// In a directory that its group can write, these modes apply whatever the umask, so that processes of several users
// can share the tree. Elsewhere no mode is changed after the creation, which some network file systems refuse.
const (
	sharedDirectoryMode = 0o770
	sharedFileMode      = 0o660
	groupWriteBit       = 0o020
)

// CreateSharedSubdirectories durably creates each directory of the slash-separated relativePath below base. Unlike
// CreateDirectories it never creates base, which may be on a volume that has been unmounted.
func CreateSharedSubdirectories(base, relativePath string) error {
	for name := range strings.SplitSeq(relativePath, "/") {
		if err := createSharedSubdirectory(base, name); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		base = filepath.Join(base, name)
	}
	return nil
}

func createSharedSubdirectory(parent, name string) error {
	info, err := os.Stat(parent)
	if err != nil {
		return err
	}
	path := filepath.Join(parent, name)
	if err = os.Mkdir(path, sharedDirectoryMode); err != nil {
		return err
	}
	if info.Mode()&groupWriteBit != 0 {
		err = os.Chmod(path, sharedDirectoryMode|info.Mode()&fs.ModeSetgid)
	}
	return errors.Join(err, osFS(parent).Sync())
}

// ReplaceSharedFile atomically and durably creates or replaces the file at path.
func ReplaceSharedFile(path string, content []byte) error {
	info, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	return replaceFile(path, content, sharedFileMode, info.Mode()&groupWriteBit != 0)
}
