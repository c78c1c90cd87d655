package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

func isInMemory(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

func createMemoryFile() (*os.File, error) {
	const name = "kiwara-history"
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
