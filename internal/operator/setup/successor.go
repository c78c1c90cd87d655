package setup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	publicFileMode    = 0o644
	maxConfigBytes    = 1 << 20
	liveFilePrefix    = "live-amendment-"
	earlierFilePrefix = "member-amendment-"
)

// CreateSuccessor is CreateNode for a process that takes over from present, which config.ReadNode has returned. It copies the
// genesis, the amendments that nodes do not send each other, and the settings that two processes can share.
func CreateSuccessor(directory string, present *config.Node, options NodeOptions) (*protocol.Descriptor, error) {
	successor := &options.Config
	successor.LogLevel, successor.ReservedHeapMiB, successor.SiteDelaysMS = present.LogLevel, present.ReservedHeapMiB, present.SiteDelaysMS
	successor.Archive, successor.Archive.Stores = present.Archive, slices.Clone(present.Archive.Stores)
	errs := []error{copyPublicFile(present.GenesisFile, filepath.Join(directory, GenesisFileName))}
	for index, store := range present.Archive.Stores {
		if _, isRelative := present.ConfiguredStorePaths[store]; isRelative {
			absolutePath, err := filepath.Abs(store)
			successor.Archive.Stores[index], errs = absolutePath, append(errs, err)
		}
	}
	for index, path := range present.AmendmentFiles {
		amendment, err := config.ReadAmendment(path)
		if err == nil && amendment.Node != nil {
			name := fmt.Sprintf("%s%d.json", earlierFilePrefix, index+1)
			successor.AmendmentFiles, err = append(successor.AmendmentFiles, name), copyPublicFile(path, filepath.Join(directory, name))
		}
		errs = append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return CreateNode(directory, options)
}

func copyPublicFile(source, target string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return storage.CreatePlainFile(target, content, publicFileMode)
}

// StoreAmendments writes a network's confirmed live amendments to the node's directory, lists them in its
// amendment_files, and returns its configuration. It may be repeated.
func StoreAmendments(directory string, amendments []protocol.LiveAmendment) (*config.Node, error) {
	var configuration config.Node
	path := filepath.Join(directory, ConfigFileName)
	// config.ReadNode would resolve the relative paths.
	if err := jsonfile.Read(path, maxConfigBytes, &configuration); err != nil {
		return nil, err
	}
	configuration.AmendmentFiles = slices.DeleteFunc(configuration.AmendmentFiles, func(name string) bool { return strings.HasPrefix(name, liveFilePrefix) })
	for index := range amendments {
		name := fmt.Sprintf("%s%d.json", liveFilePrefix, amendments[index].Sequence)
		if err := jsonfile.Write(filepath.Join(directory, name), &amendments[index]); err != nil {
			return nil, err
		}
		configuration.AmendmentFiles = append(configuration.AmendmentFiles, name)
	}
	if err := jsonfile.Write(path, configuration); err != nil {
		return nil, err
	}
	return config.ReadNode(path)
}
