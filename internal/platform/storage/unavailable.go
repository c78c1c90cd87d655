package storage

import (
	"errors"
	"slices"
	"syscall"
)

// ErrUnavailable is wrapped by the error of a store that did not say what it holds.
var ErrUnavailable = errors.New("the store is unavailable")

// IsUnavailable reports whether any part of err is a failure to access a disk or a store, such as EMFILE or a timeout.
// Unlike fs.ErrNotExist and ErrCorrupt, that says nothing about the data, so the caller must retry or fail.
func IsUnavailable(err error) bool {
	switch err := err.(type) { //nolint:errorlint // errors.As would find only the first syscall.Errno.
	case syscall.Errno:
		return err != syscall.ENOENT && err != syscall.EIO
	case interface{ Unwrap() error }:
		return IsUnavailable(err.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), IsUnavailable)
	}
	return errors.Is(err, ErrUnavailable)
}
