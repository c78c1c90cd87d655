package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

type amendmentCommand struct {
	Propose amendmentProposeCommand `cmd:"" help:"Write an unsigned amendment that replaces a node's key or address, or adds a gateway."`
	Sign    amendmentSignCommand    `cmd:"" help:"Add a matcher operator's signature to an amendment."`
	Apply   amendmentApplyCommand   `cmd:"" help:"Verify an amendment's quorum and update the network file that clients load."`
}

type amendmentFlags struct {
	File    string `arg:"" help:"The amendment file."`
	Network string `required:"" placeholder:"FILE" help:"The network file, with every earlier amendment applied."`
}

func (f *amendmentFlags) readFiles() (*protocol.Network, *protocol.Amendment, error) {
	network, networkErr := config.ReadNetwork(f.Network)
	amendment, amendmentErr := config.ReadAmendment(f.File)
	return network, amendment, errors.Join(networkErr, amendmentErr)
}

func (f *amendmentFlags) writeAmendment(network *protocol.Network, amendment *protocol.Amendment) error {
	if err := jsonfile.Write(f.File, amendment); err != nil {
		return err
	}
	member := amendment.Member
	_, err := fmt.Printf("Amendment %d: from batch %d, %s is %q at %s with key %s.\nSignatures: %d of the required %d.\n",
		amendment.Sequence, amendment.EffectiveBatch, amendment.Node, member.Name, cmp.Or(member.Address, member.ClientAddress),
		member.Key, len(amendment.Signatures), network.Quorum())
	return err
}

// progressFlags name a running node that knows the current batch.
type progressFlags struct {
	CheckWith string `placeholder:"TARGET" help:"Refuse an effective batch that this node has reached: an admin listener's HOST:PORT, or a node's configuration file or directory."`
}

func (f *progressFlags) checkPending(ctx context.Context, network *protocol.Network, amendment *protocol.Amendment) error {
	const statusTimeout = 3 * time.Second
	if f.CheckWith == "" {
		return nil
	}
	reports, err := resolveStatusTarget(f.CheckWith)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	report := reports[0]
	switch report.fetchStatus(ctx); {
	case report.Status == nil:
		return fmt.Errorf("--check-with %s is unreachable: %s", report.Target, report.Error)
	case report.Network != network.ID:
		return fmt.Errorf("--check-with %s belongs to network %s, expected %s", report.Target, report.Network, network.ID)
	}
	return amendment.CheckPending(report.Node, report.Batch)
}

type amendmentProposeCommand struct {
	amendmentFlags
	progressFlags
	Node           node.ID `required:"" placeholder:"ROLE:INDEX" help:"The node to change. The next unused gateway index adds a gateway."`
	EffectiveBatch uint64  `required:"" help:"The first batch with the change. Every node must have loaded the amendment by then."`
	Descriptor     string  `required:"" xor:"change" placeholder:"FILE" help:"The descriptor of the new or replacement node."`
	Address        string  `required:"" xor:"change" placeholder:"HOST:PORT" help:"A new address for a node that keeps its key."`
}

func (c *amendmentProposeCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	member, err := c.buildMember(network)
	if err != nil {
		return err
	}
	amendment, err := network.ProposeAmendment(c.Node, member, c.EffectiveBatch)
	if err != nil {
		return err
	}
	if err := c.checkPending(ctx, network, amendment); err != nil {
		return err
	}
	return c.writeAmendment(network, amendment)
}

func (c *amendmentProposeCommand) buildMember(network *protocol.Network) (protocol.Member, error) {
	member := network.GetMember(c.Node)
	if c.Descriptor == "" {
		if member == (protocol.Member{}) {
			return member, fmt.Errorf("--node %s is not in the network, so it needs --descriptor", c.Node)
		}
		member.SetEndpoint(c.Node.Role, c.Address)
		return member, member.ValidateEndpoint(c.Node.Role)
	}
	descriptors, err := config.ReadDescriptors(c.Descriptor)
	if err != nil {
		return member, err
	}
	if role := descriptors[0].Role; role != c.Node.Role {
		return member, fmt.Errorf("%s describes a %s, but --node is %s", c.Descriptor, role, c.Node)
	}
	return descriptors[0].Member, nil
}

type amendmentSignCommand struct {
	amendmentFlags
	progressFlags
	Key string `required:"" placeholder:"FILE" help:"The key file of your matcher."`
}

func (c *amendmentSignCommand) Run(ctx context.Context) error {
	network, amendment, err := c.readFiles()
	if err != nil {
		return err
	}
	key, err := keyfile.Read(c.Key)
	if err != nil {
		return err
	}
	if err := amendment.Sign(network, key); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := c.checkPending(ctx, network, amendment); err != nil {
		return err
	}
	return c.writeAmendment(network, amendment)
}

type amendmentApplyCommand struct {
	amendmentFlags
	JSON bool `help:"Print the amended network as JSON."`
}

func (c *amendmentApplyCommand) Run() error {
	network, amendment, err := c.readFiles()
	if err != nil {
		return err
	}
	if network, err = network.Amend(amendment); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := jsonfile.Write(c.Network, network.NetworkFile); err != nil {
		return err
	}
	return printNetwork(network, c.JSON)
}
