package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/operator/upgrade"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

type checkUpgradeCommand struct {
	Targets []string `arg:"" help:"Each is a node's configuration file or directory, or a directory of node directories. The nodes may be running."`
}

func (c *checkUpgradeCommand) Run() error {
	var network *protocol.Network
	var directories []upgrade.Directory
	for _, target := range c.Targets {
		paths, err := resolveConfigFiles(target)
		if err != nil {
			return err
		}
		for _, path := range paths {
			own, directory, err := readNodeDirectory(path)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			network = cmp.Or(network, own)
			if own.ID != network.ID {
				return fmt.Errorf("%s: network is %s, expected %s", path, own.ID, network.ID)
			}
			if err := adoptAmendments(network, own.LiveAmendments()); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			directories = append(directories, directory)
		}
	}
	steps, err := upgrade.ListSteps(network, directories)
	if err != nil {
		return err
	}
	for _, step := range steps {
		fmt.Fprintln(&stdout, step)
	}
	if len(steps) > 0 {
		return fmt.Errorf("the number of steps before the upgrade is %d", len(steps))
	}
	fmt.Fprintln(&stdout, "These directories need no step before the upgrade.")
	return nil
}

// readNodeDirectory returns the network with the amendments that the node of configPath has, and its read-only files.
func readNodeDirectory(configPath string) (network *protocol.Network, directory upgrade.Directory, err error) {
	configuration, err := config.ReadNode(configPath)
	if err != nil {
		return nil, directory, err
	}
	_, network, id, err := daemon.Identify(configuration)
	key, keyErr := keyfile.Read(configuration.KeyFile)
	if err = cmp.Or(err, keyErr); err != nil {
		return nil, directory, err
	}
	directory.ID = network.IdentifyKey(id, key.PublicKey())
	_, path, err := datadir.Find(configuration.DataDirectory, network.ID)
	if errors.Is(err, datadir.ErrEmpty) || errors.Is(err, fs.ErrNotExist) {
		return network, directory, nil
	} else if err != nil {
		return nil, directory, err
	}
	directory.FS = storage.OpenReadOnlyDirectory(path)
	directory.Batch, err = daemon.ReadReachedBatch(directory.FS)
	return network, directory, cmp.Or(err, governance.AdoptStored(network, directory.FS))
}
