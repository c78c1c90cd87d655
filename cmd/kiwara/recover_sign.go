package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"kiwara.example/kiwara/internal/node/config"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

type recoverSignCommand struct {
	Directory string        `arg:"" name:"plan-directory" type:"existingdir" help:"A directory with plan.json."`
	Network   string        `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
	Key       string        `required:"" placeholder:"FILE" help:"Your matcher's node.key."`
	Digest    protocol.Hash `required:"" placeholder:"HEX" help:"The plan digest that your own run of 'kiwara recover plan' printed."`
}

func (c *recoverSignCommand) Run() error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	return signPlan(c.Directory, network, c.Key, c.Digest)
}

func signPlan(directory string, network *protocol.Network, keyPath string, expectedDigest protocol.Hash) error {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return err
	}
	plan, err := readPlan(directory, network)
	if err != nil {
		return err
	}
	if digest := plan.ComputeDigest(network); digest != expectedDigest {
		return fmt.Errorf("the plan digest is %s, but yours is %s; nothing was signed", digest, expectedDigest)
	}
	if err := plan.Sign(network, key); err != nil {
		return err
	}
	if printPlan(network, plan); plan.Snapshot != nil && plan.CountMissingSignatures(network) == 0 {
		err = writeAddedAmendments(directory, network, plan)
	}
	return errors.Join(err, jsonfile.Write(filepath.Join(directory, planFileName), plan))
}

// writeAddedAmendments writes the plan's recovery, and each other amendment that follows it or that network lacks.
func writeAddedAmendments(directory string, network *protocol.Network, plan *disaster.Plan) error {
	recovery := plan.GetRecovery()
	err := jsonfile.Write(filepath.Join(directory, recoveryAmendmentName), recovery)
	for _, amendment := range plan.Amendments[min(len(network.LiveAmendments()), int(recovery.Sequence)):] {
		if amendment.Sequence == recovery.Sequence {
			continue
		}
		err = errors.Join(err, jsonfile.Write(filepath.Join(directory, fmt.Sprintf("amendment-%d.json", amendment.Sequence)), &amendment))
	}
	return err
}
