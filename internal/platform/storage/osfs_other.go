//go:build !linux

package storage

import "errors"

// DropCache does nothing, because only Linux is known to keep the pages of a failed write as clean.
func (osFile) DropCache() error { return nil }

func (osFile) setDirect(bool) error { return errors.ErrUnsupported }
