//go:build !unix

package keyfile

import "io/fs"

// getForbiddenBits returns no bit, because the mode does not describe this system's permissions.
func getForbiddenBits(fs.FileInfo) fs.FileMode { return 0 }
