package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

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
	Cancel    amendmentCancelCommand    `cmd:"" help:"Write an unsigned amendment that changes nothing, and so voids the scheduled ones."`
	Sign      amendmentSignCommand      `cmd:"" help:"Add a matcher operator's signature to an amendment."`
	Submit    amendmentSubmitCommand    `cmd:"" help:"Hand a signed live amendment to the running network."`
	Status    amendmentStatusCommand    `cmd:"" help:"Say what an amendment still lacks, and from whom. Fails until it is in force and every node is ready."`
	List      amendmentListCommand      `cmd:"" help:"Show a running network's rules version, reveal mode, and confirmed and scheduled amendments."`
	Apply     amendmentApplyCommand     `cmd:"" help:"Add confirmed changes of nodes to the network file that new clients load."`
}

type amendmentFlags struct {
	File    string `arg:"" help:"The amendment file."`
	Network string `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
}

func readLiveAmendment(path string) (*protocol.LiveAmendment, error) {
	file, err := config.ReadAmendment(path)
	if err == nil && file.Live == nil {
		err = fmt.Errorf("%s is an amendment of release 0.3.0 or earlier, which can only be verified; propose the change again", path)
	}
	return file.Live, err
}

// writeAmendment takes jsonfile.Create for a new amendment, and jsonfile.Write to update one.
func (f *amendmentFlags) writeAmendment(writeFile func(string, any) error, network *protocol.Network, amendment *protocol.LiveAmendment) error {
	if err := writeFile(f.File, amendment); err != nil {
		return err
	}
	fmt.Fprintf(&stdout, "%s\nSignatures: %d of the required %d.\n", describeLiveAmendment(amendment), len(amendment.Signatures), network.Quorum())
	if count, indexes := listMissingSigners(network, amendment); count > 0 {
		fmt.Fprintln(&stdout, "Missing: "+describeMissingSigners(network, count, indexes, amendment.KeyBatch))
	}
	return nil
}

// progressFlags name a running node that knows the current batch.
type progressFlags struct {
	CheckWith string `placeholder:"TARGET" help:"Check the amendment against this running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
}

// syncNetwork gives network the live amendments of the running node, and returns that node's state.
func (f *progressFlags) syncNetwork(ctx context.Context, network *protocol.Network) (admin.Governance, error) {
	if f.CheckWith == "" {
		return admin.Governance{}, errors.New("a live amendment needs --check-with, a running node that knows the batch and the earlier amendments")
	}
	state, err := syncNetwork(ctx, network, f.CheckWith)
	if err != nil {
		return state, fmt.Errorf("--check-with %w", err)
	}
	return state, nil
}

func syncNetwork(ctx context.Context, network *protocol.Network, target string) (admin.Governance, error) {
	state, err := fetchGovernance(ctx, target)
	switch {
	case err != nil:
		return state, err
	case state.Network != network.ID:
		return state, fmt.Errorf("%s belongs to network %s, expected %s", target, state.Network, network.ID)
	}
	return state, adoptAmendments(network, state.Amendments)
}

// timingFlags select an amendment's effective batch.
type timingFlags struct {
	EffectiveBatch uint64        `required:"" xor:"timing" help:"The first batch with the change."`
	In             time.Duration `required:"" xor:"timing" placeholder:"DURATION" help:"The time from now until the change, such as 1h. It must cover the signing and the submission."`
}

// computeBatch counts each batch after currentBatch with its own interval, which a pending amendment of network may change.
func (f *timingFlags) computeBatch(network *protocol.Network, currentBatch uint64) uint64 {
	if f.EffectiveBatch != 0 {
		return f.EffectiveBatch
	}
	batch, remaining := currentBatch, max(0, f.In)
	for _, changeBatch := range listPendingBatches(network, currentBatch) {
		interval := network.ParametersAt(batch + 1).BatchInterval()
		batchCount := changeBatch - 1 - batch
		if uint64(remaining/interval) < batchCount {
			break
		}
		batch += batchCount
		remaining -= time.Duration(batchCount) * interval
	}
	return batch + uint64(remaining/network.ParametersAt(batch+1).BatchInterval())
}

// computeDelay returns the nominal time from currentBatch to targetBatch, or 0 if that is not later. It is the inverse of computeBatch.
func computeDelay(network *protocol.Network, currentBatch, targetBatch uint64) (delay time.Duration) {
	batch := min(currentBatch, targetBatch)
	for _, changeBatch := range listPendingBatches(network, currentBatch) {
		lastBatch := min(changeBatch-1, targetBatch)
		delay += time.Duration(lastBatch-batch) * network.ParametersAt(batch+1).BatchInterval()
		batch = lastBatch
	}
	return delay + time.Duration(targetBatch-batch)*network.ParametersAt(batch+1).BatchInterval()
}

// listPendingBatches returns the effective batches after currentBatch of network's amendments, in increasing order.
func listPendingBatches(network *protocol.Network, currentBatch uint64) (batches []uint64) {
	for _, amendment := range network.LiveAmendments() {
		if amendment.EffectiveBatch > currentBatch {
			batches = append(batches, amendment.EffectiveBatch)
		}
	}
	slices.Sort(batches)
	return batches
}

type amendmentProposeCommand struct {
	amendmentFlags
	progressFlags
	timingFlags

	Set         map[string]string `required:"" xor:"change" placeholder:"NAME=VALUE" help:"Set a parameter, such as rules_version=2 or reveal_mode=escrow. May be repeated."`
	EscrowEpoch bool              `required:"" xor:"change" help:"Replace the escrow keys."`
	TraderKey   string            `required:"" xor:"change" placeholder:"ID=PUBLIC_KEY" help:"Replace all keys of the administrator, or of a trader that does not object in time."`

	Node       node.ID `placeholder:"ROLE:INDEX" help:"The node to change. The next unused gateway index adds a gateway. Needs rules 3."`
	Descriptor string  `required:"" xor:"change" placeholder:"FILE" help:"The descriptor of the new or replacement --node."`
	Address    string  `required:"" xor:"change" placeholder:"HOST:PORT" help:"A new address for a --node that keeps its key."`
	Revoke     bool    `required:"" xor:"change" help:"Make every node and client refuse the gateway --node for good."`
}

func (c *amendmentProposeCommand) Run(ctx context.Context) error {
	if c.Revoke {
		if c.Node.Role != node.RoleGateway {
			return errors.New("--revoke needs a gateway as --node; for a ledger node, use 'amendment rebalance --revoke'")
		}
		c.Address = protocol.RevokedAddress
	}
	if changesNode := c.Descriptor != "" || c.Address != ""; changesNode != (c.Node != node.ID{}) {
		return errors.New("pass --node together with --descriptor or --address, and only with those")
	}
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	state, err := c.syncNetwork(ctx, network)
	if err != nil {
		return err
	}
	change, err := c.buildChange(network)
	if err != nil {
		return err
	}
	return c.writeProposal(network, state, change, c.computeBatch(network, state.Batch))
}

func (f *amendmentFlags) writeProposal(network *protocol.Network, state admin.Governance, change protocol.Change, effectiveBatch uint64) error {
	amendment, err := buildProposal(network, state, change, effectiveBatch)
	if err != nil {
		return err
	}
	return f.writeAmendment(jsonfile.Create, network, amendment)
}

func buildProposal(network *protocol.Network, state admin.Governance, change protocol.Change, effectiveBatch uint64) (*protocol.LiveAmendment, error) {
	amendment := network.ProposeLiveAmendment(state.Amendments, state.Batch, change, effectiveBatch)
	if err := amendment.ValidateProposal(network, state.Amendments, state.Batch); err != nil {
		return nil, err
	}
	warnOfCompetitors(state, amendment)
	return amendment, nil
}

func (c *amendmentProposeCommand) buildChange(network *protocol.Network) (protocol.Change, error) {
	switch {
	case c.Node != node.ID{}:
		member, err := c.buildMember(network)
		return network.ProposeMemberChange(c.Node, member), err
	case c.TraderKey != "":
		trader, key, _ := strings.Cut(c.TraderKey, "=")
		return protocol.ReplaceTraderKey(trader, key), nil
	case c.EscrowEpoch:
		return protocol.Change{Kind: protocol.ChangeEscrowEpoch}, nil
	}
	return protocol.Change{Kind: protocol.ChangeParameters, Arguments: c.Set}, nil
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
	network, networkErr := config.ReadNetwork(c.Network)
	amendment, amendmentErr := readLiveAmendment(c.File)
	key, keyErr := keyfile.Read(c.Key)
	if err := errors.Join(networkErr, amendmentErr, keyErr); err != nil {
		return err
	}
	if c.CheckWith != "" {
		state, err := c.syncNetwork(ctx, network)
		if err = cmp.Or(err, amendment.ValidateProposal(network, state.Amendments, state.Batch)); err != nil {
			return err
		}
		warnOfCompetitors(state, amendment)
	}
	if err := amendment.Sign(network, key); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.writeAmendment(jsonfile.Write, network, amendment)
}

type amendmentApplyCommand struct {
	Files   []string `arg:"" help:"The submitted amendments that the network file lacks. Live amendments may be in any order."`
	Network string   `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
	JSON    bool     `help:"Print the amended network as JSON."`
}

// sortBySequence orders the paths of live amendments, which a shell sorts as text. Other files precede them, in their given order.
func sortBySequence(paths []string) {
	sequences := map[string]uint32{}
	for _, path := range paths {
		if amendment, err := readLiveAmendment(path); err == nil {
			sequences[path] = amendment.Sequence
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(sequences[a], sequences[b]) })
}

func (c *amendmentApplyCommand) Run() error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	sortBySequence(c.Files)
	if network, err = config.ApplyAmendmentFiles(network, c.Files); err != nil {
		return err
	}
	for _, path := range c.Files {
		if amendment, err := config.ReadAmendment(path); err == nil && amendment.IsScheduled() {
			fmt.Fprintf(os.Stderr, "warning: %s has no confirmations, so it was not added to %s. Pass it again after 'kiwara amendment submit' has added them.\n", path, c.Network)
		}
	}
	file := network.BuildFile()
	if err := jsonfile.Write(c.Network, file); err != nil {
		return err
	}
	for _, omitted := range network.LiveAmendments()[len(file.Confirmed):] {
		fmt.Fprintf(os.Stderr, "warning: amendment %d changes no member, so it was not added to %s; clients get it from a gateway. Pass it again before a later change of a member.\n",
			omitted.Sequence, c.Network)
	}
	return printNetwork(network, c.JSON)
}
