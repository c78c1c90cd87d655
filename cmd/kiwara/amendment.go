package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

type amendmentCommand struct {
	Propose   amendmentProposeCommand   `cmd:"" help:"Write an unsigned amendment that changes parameters, the rules version, the reveal mode, a trader's key or a node."`
	Rebalance amendmentRebalanceCommand `cmd:"" help:"Write an unsigned live amendment that adds or removes ledger nodes and spreads the shards over the sites and nodes."`
	Sign      amendmentSignCommand      `cmd:"" help:"Add a matcher operator's signature to an amendment."`
	Submit    amendmentSubmitCommand    `cmd:"" help:"Hand a signed live amendment to the running network."`
	List      amendmentListCommand      `cmd:"" help:"Show a running network's rules version, reveal mode and live amendments."`
	Apply     amendmentApplyCommand     `cmd:"" help:"Verify the quorum of an amendment that changes a node, and update the network file that clients load."`
}

type amendmentFlags struct {
	File    string `arg:"" help:"The amendment file."`
	Network string `required:"" placeholder:"FILE" help:"The network file, with every earlier change of a node applied."`
}

func (f *amendmentFlags) readFiles() (*protocol.Network, config.AmendmentFile, error) {
	network, networkErr := config.ReadNetwork(f.Network)
	file, amendmentErr := config.ReadAmendment(f.File)
	return network, file, errors.Join(networkErr, amendmentErr)
}

// writeAmendment takes jsonfile.Create for a new amendment, and jsonfile.Write to update one.
func (f *amendmentFlags) writeAmendment(writeFile func(string, any) error, network *protocol.Network, file config.AmendmentFile) error {
	write := func(amendment any, description string, signatures protocol.Signatures) error {
		if err := writeFile(f.File, amendment); err != nil {
			return err
		}
		_, err := fmt.Printf("%s\nSignatures: %d of the required %d.\n", description, len(signatures), network.Quorum())
		return err
	}
	if file.Live != nil {
		return write(file.Live, describeLiveAmendment(file.Live), file.Live.Signatures)
	}
	amendment, member := file.Node, file.Node.Member
	return write(amendment, fmt.Sprintf("Amendment %d: from batch %d, %s is %q at %s with key %s.", amendment.Sequence,
		amendment.EffectiveBatch, amendment.Node, member.Name, cmp.Or(member.Address, member.ClientAddress), member.Key), amendment.Signatures)
}

// progressFlags name a running node that knows the current batch.
type progressFlags struct {
	CheckWith string `placeholder:"TARGET" help:"Check the amendment against this running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
}

func (f *progressFlags) fetchGovernance(ctx context.Context, network *protocol.Network) (admin.Governance, error) {
	state, err := fetchGovernance(ctx, f.CheckWith)
	switch {
	case err != nil:
		return state, fmt.Errorf("--check-with %w", err)
	case state.Network != network.ID:
		return state, fmt.Errorf("--check-with %s belongs to network %s, expected %s", f.CheckWith, state.Network, network.ID)
	}
	return state, nil
}

// adoptLiveAmendments gives network the matcher keys and rules that the running node knows, if one is named.
func (f *progressFlags) adoptLiveAmendments(ctx context.Context, network *protocol.Network) error {
	if f.CheckWith == "" {
		return nil
	}
	state, err := f.fetchGovernance(ctx, network)
	if err != nil {
		return err
	}
	return adoptAmendments(network, state.Amendments)
}

func (f *progressFlags) checkPending(ctx context.Context, network *protocol.Network, file config.AmendmentFile) error {
	if f.CheckWith == "" {
		return nil
	}
	state, err := f.fetchGovernance(ctx, network)
	if err != nil {
		return err
	}
	if file.Live != nil {
		return file.Live.Validate(network, state.Amendments, state.Batch)
	}
	return file.Node.CheckPending(state.Node, state.Batch)
}

type amendmentProposeCommand struct {
	amendmentFlags
	progressFlags
	EffectiveBatch uint64 `required:"" help:"The first batch with the change."`

	Set         map[string]string `required:"" xor:"change" placeholder:"NAME=VALUE" help:"Set a parameter, such as rules_version=2 or reveal_mode=escrow. May be repeated. Needs --check-with."`
	EscrowEpoch bool              `required:"" xor:"change" help:"Replace the escrow keys. Needs --check-with."`
	TraderKey   string            `required:"" xor:"change" placeholder:"ID=PUBLIC_KEY" help:"Replace all keys of the administrator, or of a trader that does not object in time. Needs --check-with."`

	Node       node.ID `placeholder:"ROLE:INDEX" help:"The node to change. The next unused gateway index adds a gateway. With --check-with, a matcher changes by a live amendment."`
	Descriptor string  `required:"" xor:"change" placeholder:"FILE" help:"The descriptor of the new or replacement --node."`
	Address    string  `required:"" xor:"change" placeholder:"HOST:PORT" help:"A new address for a --node that keeps its key."`
}

func (c *amendmentProposeCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	var file config.AmendmentFile
	switch changesNode := c.Descriptor != "" || c.Address != ""; {
	case changesNode != (c.Node != node.ID{}):
		err = errors.New("pass --node together with --descriptor or --address, and only with those")
	case changesNode:
		file, err = c.proposeNodeChange(ctx, network)
	case c.TraderKey != "":
		trader, key, _ := strings.Cut(c.TraderKey, "=")
		file.Live, err = c.proposeLiveChange(ctx, network, protocol.ReplaceTraderKey(trader, key))
	case c.EscrowEpoch:
		file.Live, err = c.proposeLiveChange(ctx, network, protocol.Change{Kind: protocol.ChangeEscrowEpoch})
	default:
		file.Live, err = c.proposeLiveChange(ctx, network, protocol.Change{Kind: protocol.ChangeParameters, Arguments: c.Set})
	}
	if err != nil {
		return err
	}
	return c.writeAmendment(jsonfile.Create, network, file)
}

func (c *amendmentProposeCommand) proposeLiveChange(ctx context.Context, network *protocol.Network, change protocol.Change) (*protocol.LiveAmendment, error) {
	if c.CheckWith == "" {
		return nil, errors.New("a live amendment needs --check-with, a running node that knows the batch and the earlier amendments")
	}
	state, err := c.fetchGovernance(ctx, network)
	if err != nil {
		return nil, err
	}
	amendment := network.ProposeLiveAmendment(state.Amendments, state.Batch, change, c.EffectiveBatch)
	return amendment, amendment.Validate(network, state.Amendments, state.Batch)
}

// proposeNodeChange returns a live amendment if the running network can apply one.
func (c *amendmentProposeCommand) proposeNodeChange(ctx context.Context, network *protocol.Network) (file config.AmendmentFile, err error) {
	if err := c.adoptLiveAmendments(ctx, network); err != nil {
		return file, err
	}
	member, err := c.buildMember(network)
	if err != nil {
		return file, err
	}
	if c.Node.Role == node.RoleMatcher && network.RulesAt(c.EffectiveBatch) >= protocol.Rules3 {
		if c.CheckWith != "" {
			file.Live, err = c.proposeLiveChange(ctx, network, network.ProposeMatcherChange(c.Node.Index, member))
			return file, err
		}
		fmt.Fprintln(os.Stderr, "This amendment needs a restart of every node. With --check-with it would be a live amendment, which needs none.")
	}
	if file.Node, err = network.ProposeAmendment(c.Node, member, c.EffectiveBatch); err != nil {
		return file, err
	}
	return file, c.checkPending(ctx, network, file)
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
	if site := descriptors[0].Site; site != "" && site != network.GetSite(c.Node) {
		fmt.Fprintf(os.Stderr, "This amendment sets no site. Follow it with: kiwara amendment rebalance --site %s=%s\n", c.Node, site)
	}
	return descriptors[0].Member, nil
}

type amendmentSignCommand struct {
	amendmentFlags
	progressFlags
	Key string `required:"" placeholder:"FILE" help:"The key file of your matcher."`
}

func (c *amendmentSignCommand) Run(ctx context.Context) error {
	network, file, err := c.readFiles()
	if err != nil {
		return err
	}
	key, err := keyfile.Read(c.Key)
	if err != nil {
		return err
	}
	if err := c.adoptLiveAmendments(ctx, network); err != nil {
		return err
	}
	sign := file.Node.Sign
	if file.Live != nil {
		sign = file.Live.Sign
	}
	if err := sign(network, key); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := c.checkPending(ctx, network, file); err != nil {
		return err
	}
	return c.writeAmendment(jsonfile.Write, network, file)
}

type amendmentApplyCommand struct {
	amendmentFlags
	JSON bool `help:"Print the amended network as JSON."`
}

func (c *amendmentApplyCommand) Run() error {
	network, file, err := c.readFiles()
	if err != nil {
		return err
	}
	if file.Live != nil {
		return fmt.Errorf("%s is a live amendment, which the network file does not hold: use 'kiwara amendment submit'", c.File)
	}
	if network, err = network.Amend(file.Node); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := jsonfile.Write(c.Network, network.NetworkFile); err != nil {
		return err
	}
	return printNetwork(network, c.JSON)
}
