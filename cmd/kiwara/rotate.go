package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

const rotationFileName = "amendment.json"

type rotateCommand struct {
	Prepare rotatePrepareCommand `cmd:"" help:"Create a node's successor with a new key and the same settings, and propose the amendment."`
	Submit  rotateSubmitCommand  `cmd:"" help:"Submit that amendment once it is signed, wait for its confirmation, and make the successor ready to start."`
}

type rotatePrepareCommand struct {
	Directory   string `arg:"" help:"The successor's new directory."`
	From        string `required:"" type:"existingdir" placeholder:"DIRECTORY" help:"The present node's directory, or a copy without its data."`
	Address     string `required:"" placeholder:"HOST:PORT" help:"Where the successor is reached. Both processes run at once, so it differs from the present one and from those of other nodes."`
	Listen      string `placeholder:"HOST:PORT" help:"Local address behind --address, such as 0.0.0.0:7001. Default: loopback only."`
	AdminListen string `placeholder:"HOST:PORT" help:"Local address for the successor's health, status and metrics. Default: none."`
	progressFlags
	timingFlags
}

func (c *rotatePrepareCommand) Run(ctx context.Context) error {
	present, err := config.ReadNode(filepath.Join(c.From, setup.ConfigFileName))
	if err != nil {
		return err
	}
	_, network, id, err := daemon.Identify(present)
	if err != nil {
		return err
	}
	c.CheckWith = cmp.Or(c.CheckWith, c.From)
	state, err := c.syncNetwork(ctx, network)
	if err != nil {
		return err
	}
	if err := checkAddressUnused(network, state.Batch, c.Address); err != nil {
		return err
	}
	member, successor := network.GetMember(id), id
	if id.Role == node.RoleGateway {
		successor = node.Gateway(network.CountGateways())
		member.Name = fmt.Sprintf("%s-%d", member.Name, successor.Index)
	}
	if err := os.Mkdir(c.Directory, 0o755); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, expected a new directory. An earlier successor's may be deleted once 'kiwara amendment status' says that its amendment can no longer be submitted", c.Directory)
	} else if err != nil {
		return err
	}
	options := setup.NodeOptions{Role: id.Role, Name: member.Name, Address: c.Address}
	options.SetListeners(c.Listen, c.AdminListen)
	descriptor, err := setup.CreateSuccessor(c.Directory, present, options)
	if err != nil {
		return errors.Join(err, os.RemoveAll(c.Directory))
	}
	file := amendmentFlags{File: filepath.Join(c.Directory, rotationFileName)}
	amendment, err := buildProposal(network, state, network.ProposeMemberChange(successor, descriptor.Member), c.computeBatch(network, state.Batch))
	if err == nil && id.Role == node.RoleMatcher {
		err = signWithKeyFile(network, amendment, present.KeyFile)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(c.Directory))
	}
	if err := file.writeAmendment(jsonfile.Create, network, amendment); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Have them run 'kiwara amendment sign' on %s in turn. Then run: kiwara rotate submit %s %s\n", file.File, c.Directory, c.CheckWith)
	if successor != id {
		fmt.Fprintf(os.Stderr, "The successor is %s. Once it serves, propose --node %s --revoke.\n", successor, id)
	}
	return nil
}

// checkAddressUnused returns an error if a node has address in currentBatch, or gets it by a pending amendment.
func checkAddressUnused(network *protocol.Network, currentBatch uint64, address string) error {
	for _, id := range slices.Concat(network.ListNodesAt(currentBatch), network.ListNodes()) {
		for _, member := range network.ListMembersSince(id, currentBatch) {
			if strings.EqualFold(address, cmp.Or(member.Address, member.ClientAddress)) {
				return fmt.Errorf("--address is %s, which is the present or pending address of %s; expected another port or host", address, id)
			}
		}
	}
	return nil
}

func signWithKeyFile(network *protocol.Network, amendment *protocol.LiveAmendment, keyPath string) error {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return err
	}
	return amendment.Sign(network, key)
}

type rotateSubmitCommand struct {
	Directory string `arg:"" type:"existingdir" help:"The successor's directory, whose amendment.json has the signatures."`
	submissionFlags
}

func (c *rotateSubmitCommand) Run(ctx context.Context) error {
	submission := amendmentSubmitCommand{File: filepath.Join(c.Directory, rotationFileName), submissionFlags: c.submissionFlags, Wait: true}
	if err := submission.Run(ctx); err != nil {
		return err
	}
	state, err := fetchGovernance(ctx, c.Target)
	if err != nil {
		return err
	}
	configuration, err := setup.StoreAmendments(c.Directory, state.Amendments)
	if err != nil {
		return err
	}
	_, network, id, err := daemon.Identify(configuration)
	if err != nil {
		return err
	}
	networkPath := filepath.Join(c.Directory, setup.NetworkFileName)
	if err := jsonfile.Write(networkPath, network.BuildFile()); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Start the successor now, and keep the present process running: kiwara %s --config %s\nPublish %s for new clients.\n",
		id.Role, filepath.Join(c.Directory, setup.ConfigFileName), networkPath)
	return nil
}
