package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// retainedInfix separates a file's name from the number of its retained version.
const retainedInfix = ".unreadable-"

// LoadFile passes the content of name, if it exists, to merge, for an owner that replaces a corrupt file. An unreadable
// file may be intact, so it is retained under another name, and passed to merge by a later call that can read it.
// encode returns the union of what was merged. The owner may write name only if the error is nil or wraps ErrCorrupt.
func LoadFile(directory FS, name string, merge func(content []byte) error, encode func() []byte) error {
	names, err := directory.List()
	if err != nil {
		return err
	}
	err = mergeFile(directory, name, merge)
	if errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) && !slices.Contains(names, name) {
		err = nil
	}
	if IsUnreadable(err) && errors.Is(err, ErrCorrupt) {
		if err := retainFile(directory, name, names); err != nil {
			return fmt.Errorf("retain the unreadable file %s: %w", name, err)
		}
	} else if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	return errors.Join(err, mergeRetainedFiles(directory, name, SelectRetainedNames(names, name), merge, encode))
}

// SelectRetainedNames returns those of names under which LoadFile has retained name.
func SelectRetainedNames(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !strings.HasPrefix(other, name+retainedInfix) })
}

func mergeFile(directory FS, name string, merge func(content []byte) error) error {
	content, err := ReadFile(directory, name)
	if err != nil {
		return err
	}
	return merge(content)
}

func retainFile(directory FS, name string, names []string) error {
	for number := 1; ; number++ {
		if retainedName := fmt.Sprint(name, retainedInfix, number); !slices.Contains(names, retainedName) {
			return errors.Join(directory.Rename(name, retainedName), directory.Sync())
		}
	}
}

// mergeRetainedFiles removes the merged and the corrupt files once name holds the union. The others stay, and the error describes them.
func mergeRetainedFiles(directory FS, name string, retainedNames []string, merge func(content []byte) error, encode func() []byte) (skipErr error) {
	var obsoleteNames []string
	for _, retainedName := range retainedNames {
		if err := mergeFile(directory, retainedName, merge); err == nil || errors.Is(err, ErrCorrupt) && !IsUnreadable(err) {
			obsoleteNames = append(obsoleteNames, retainedName)
		} else {
			skipErr = errors.Join(skipErr, err)
		}
	}
	// After a failure, such as a full disk, the next call merges the files again.
	if len(obsoleteNames) > 0 && WriteFile(directory, name, encode()) == nil {
		for _, obsoleteName := range obsoleteNames {
			_ = directory.Remove(obsoleteName)
		}
	}
	return skipErr
}
