// Package datadir keeps a data directory to one process of one node.
//
// The node's files are in a subdirectory named v<layout version>-<role>-<index>-<network ID>. A name
// identifies the owner without a marker file, whose corruption would need an operator to repair it.
// Files that are created with the node's key, before the network exists, are in new-<public key>
// until the first start renames that subdirectory.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/gofrs/flock"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	layoutVersion = "1"
	lockFileName  = "lock"
)

var subdirectoryPattern = regexp.MustCompile(`^v(\d+)-([a-z]+)-(\d+)-([0-9a-f]{64})$`)

// ErrEmpty is returned for a directory that holds no node's data.
var ErrEmpty = errors.New("it holds no node's data, expected the data_directory of a node's configuration")

// Create returns the files with which the node that has the new key will first start.
func Create(path string, key protocol.PublicKey) (storage.FS, error) {
	root, err := storage.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	return root.Sub(formatInitialName(key))
}

func formatInitialName(key protocol.PublicKey) string { return "new-" + key.String() }

// Open locks the data directory at path, which it creates if necessary, and returns the files of
// the node id. It fails if they belong to another node, network or version. The lock lasts until it
// is closed or the process exits.
//
// A first start takes over the files that Create made for genesisKey. For a matcher that must be the key that the
// genesis lists, because the files of a replacement key lack what the earlier key signed.
func Open(path string, networkID protocol.Hash, id node.ID, genesisKey protocol.PublicKey) (files storage.FS, lock io.Closer, err error) {
	fileLock := flock.New(filepath.Join(path, lockFileName))
	if files, err = openLocked(path, fileLock, networkID, id, genesisKey); err != nil {
		fileLock.Close()
		return nil, nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return files, fileLock, nil
}

func openLocked(path string, lock *flock.Flock, networkID protocol.Hash, id node.ID, genesisKey protocol.PublicKey) (storage.FS, error) {
	root, err := storage.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, errors.New("another process is using it")
	}
	name := fmt.Sprintf("v%s-%s-%d-%s", layoutVersion, id.Role, id.Index, networkID)
	switch owner, _, err := findOwner(path, networkID); {
	case errors.Is(err, ErrEmpty):
		if err := root.Rename(formatInitialName(genesisKey), name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	case err != nil:
		return nil, err
	case owner != id:
		return nil, fmt.Errorf("it belongs to %s, expected %s", owner, id)
	}
	return root.Sub(name) // Sub also makes the rename durable.
}

// Find returns the node of the network that owns the data directory at path, and the path of its
// files. It takes no lock and changes nothing, so the node may be running.
func Find(path string, networkID protocol.Hash) (owner node.ID, filesPath string, err error) {
	if owner, filesPath, err = findOwner(path, networkID); err != nil {
		err = fmt.Errorf("data directory %s: %w", path, err)
	}
	return owner, filesPath, err
}

func findOwner(path string, networkID protocol.Hash) (owner node.ID, filesPath string, err error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return owner, "", err
	}
	for _, entry := range entries {
		match := subdirectoryPattern.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		switch version, role, index, network := match[1], match[2], match[3], match[4]; {
		case version != layoutVersion:
			err = fmt.Errorf("it has layout version %s, expected %s", version, layoutVersion)
		case network != networkID.String():
			err = fmt.Errorf("it belongs to network %s, expected %s", network, networkID)
		default:
			err = owner.UnmarshalText([]byte(role + ":" + index))
		}
		return owner, filepath.Join(path, entry.Name()), err
	}
	return owner, "", ErrEmpty
}
