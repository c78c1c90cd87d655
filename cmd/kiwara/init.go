package main

import (
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
)

type initCommand struct {
	Role          node.Role `arg:"" help:"matcher, ledger or gateway."`
	Directory     string    `arg:"" help:"Directory for the node's key, descriptor and configuration."`
	Name          string    `required:"" help:"A name that is unique in the network."`
	Address       string    `required:"" placeholder:"HOST:PORT" help:"Where other nodes reach this one, or clients if it is a gateway."`
	Site          string    `placeholder:"NAME" help:"The node's failure domain, such as its data center. Default: the host of --address."`
	Listen        string    `placeholder:"HOST:PORT" help:"Local address behind --address, such as 0.0.0.0:7000. Default: loopback only."`
	AdminListen   string    `placeholder:"HOST:PORT" help:"Local address for health, status and metrics. Default: none."`
	DataDirectory string    `type:"path" placeholder:"DIRECTORY" help:"Where the node stores its data. Default: data in the node's directory."`
}

func (c *initCommand) Run() error {
	options := setup.NodeOptions{Role: c.Role, Name: c.Name, Address: c.Address, Site: c.Site, Config: config.Node{DataDirectory: c.DataDirectory}}
	options.SetListeners(c.Listen, c.AdminListen)
	descriptor, err := setup.CreateNode(c.Directory, options)
	if err != nil {
		return err
	}
	getPath := func(name string) string { return filepath.Join(c.Directory, name) }
	fmt.Fprintf(os.Stderr, "Keep %s secret and publish %s.\nCopy the network's genesis to %s, then run: kiwara %s --config %s\n",
		getPath(setup.KeyFileName), getPath(setup.DescriptorFileName), getPath(setup.GenesisFileName), c.Role, getPath(setup.ConfigFileName))
	return printJSON(descriptor)
}
