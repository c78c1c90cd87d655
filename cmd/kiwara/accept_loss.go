package main

import (
	"fmt"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

type acceptLossCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The configuration of a stopped ledger node that the matchers' status names."`
}

func (c *acceptLossCommand) Run() error {
	configuration, err := config.ReadNode(c.Config)
	if err != nil {
		return err
	}
	_, network, id, err := daemon.Identify(configuration)
	if err != nil {
		return err
	}
	if id.Role != node.RoleLedger {
		return fmt.Errorf("%s configures %s, expected a ledger node", c.Config, id)
	}
	key, err := keyfile.Read(configuration.KeyFile)
	if err != nil {
		return err
	}
	files, lock, err := datadir.Open(configuration.DataDirectory, network.ID, id, key.PublicKey())
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := governance.AdoptStored(network, files); err != nil {
		return err
	}
	if err := ledger.AcceptLoss(files, ledgerrpc.ListAssignments(network, id.Index), key.PublicKey()); err != nil {
		return err
	}
	if err := datadir.AcceptCopy(configuration.DataDirectory); err != nil {
		return err
	}
	fmt.Fprintf(&stdout, "%s counts as a witness of its data as it is. Start every other ledger process that has data, and then this one.\n", id)
	return nil
}
