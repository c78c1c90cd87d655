package main

import (
	"fmt"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

type archiveCommand struct {
	Init archiveInitCommand `cmd:"" help:"Make directories stores of the network's archive. Run it once, with their volumes mounted."`
}

type archiveInitCommand struct {
	Directories []string `arg:"" name:"directory" type:"existingdir" help:"An existing directory of archive.stores. A bucket needs no initialization."`
	Network     string   `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
	Marker      string   `placeholder:"NAME" help:"The marker that 'kiwara status' names, if the directory replaces a store at the same path."`
}

func (c *archiveInitCommand) Run() error {
	if c.Marker != "" && len(c.Directories) > 1 {
		return fmt.Errorf("--marker identifies one store, but %d directories are given", len(c.Directories))
	}
	network, err := config.ReadNetwork(c.Network)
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
