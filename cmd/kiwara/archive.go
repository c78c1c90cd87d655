package main

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

type archiveCommand struct {
	Init archiveInitCommand `cmd:"" help:"Make directories stores of the network's archive. Run it once, with their volumes mounted."`
}

type archiveInitCommand struct {
	Directories []string `arg:"" name:"directory" type:"existingdir" help:"An existing directory of archive.stores. A bucket needs no initialization."`
	Network     string   `env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
	Genesis     string   `placeholder:"FILE" help:"The network's genesis, in place of --network."`
	Marker      string   `placeholder:"NAME" help:"The marker that 'kiwara status' names, if the directory replaces a store at the same path."`
}

func (c *archiveInitCommand) Run() error {
	if c.Marker != "" && len(c.Directories) > 1 {
		return fmt.Errorf("--marker identifies one store, but %d directories are given", len(c.Directories))
	}
	network, err := c.readNetwork()
	if err != nil {
		return err
	}
	for _, directory := range c.Directories {
		marker, err := objectstore.CreateDirectory(network.ID.String(), directory, c.Marker)
		if err != nil {
			return fmt.Errorf("initialize %s: %w", directory, err)
		}
		fmt.Fprintf(&stdout, "%s is a store of network %q, with the marker %s.\n", directory, network.Name, marker)
	}
	return nil
}

func (c *archiveInitCommand) readNetwork() (*protocol.Network, error) {
	switch {
	case c.Genesis != "":
		_, network, err := config.ReadGenesis(c.Genesis)
		return network, err
	case c.Network == "":
		return nil, errors.New("--network or --genesis is required")
	}
	return config.ReadNetwork(c.Network)
}
