// Package objectstore stores named objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"fmt"
	"strings"
)

// Store holds objects under slash-separated names. Its methods block, and are safe for concurrent use.
// The error for a missing object wraps fs.ErrNotExist, and storage.IsUnavailable holds for any other.
type Store interface {
	// Put atomically and durably creates or replaces an object.
	Put(name string, content []byte) error
	Get(name string) ([]byte, error)
	// GetRange returns length > 0 bytes from offset, or fewer if the object ends before them.
	GetRange(name string, offset, length int64) ([]byte, error)
	// List returns the sorted base names of the objects in directory.
	List(directory string) ([]string, error)
	// String returns the location, without credentials.
	fmt.Stringer
}

// Open returns the store at each location, a directory or the URL of a bucket, without accessing it.
// Every object is below namespace. A directory is unavailable until CreateDirectory has been called for it.
func Open(namespace string, locations ...string) (stores []Store, err error) {
	stores = make([]Store, len(locations))
	for i, location := range locations {
		if !strings.Contains(location, "://") {
			stores[i] = directoryStore{root: location, namespace: namespace}
		} else if stores[i], err = openBucket(location, namespace); err != nil {
			return nil, err
		}
	}
	return stores, nil
}
