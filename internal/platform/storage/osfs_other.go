//go:build !linux

package storage

// DropCache does nothing, because only Linux is known to keep the pages of a failed write as clean.
func (osFile) DropCache() error { return nil }
