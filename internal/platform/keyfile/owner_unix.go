//go:build unix

package keyfile

import (
	"io/fs"
	"os"
	"syscall"
)

// getForbiddenBits returns the permission bits that the key file must not have. Root lends a key to a service
// through its group or an ACL, as systemd's LoadCredential and Kubernetes do, and both show as the group's read bit.
func getForbiddenBits(info fs.FileInfo) fs.FileMode {
	const rootUserID = 0
	if status, ok := info.Sys().(*syscall.Stat_t); ok && status.Uid == rootUserID && os.Geteuid() != rootUserID {
		return 0o037
	}
	return 0o077
}
