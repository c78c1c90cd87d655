package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

// Amend signs change as every operator, and waits until the network has confirmed it. The change
// takes effect marginBatches after the earliest possible batch, which bounds the time for its submission.
func (c *Cluster) Amend(ctx context.Context, change protocol.Change, marginBatches uint64) (effectiveBatch uint64, err error) {
	network, state, err := c.ReadAmendedNetwork(ctx)
	if err != nil {
		return 0, err
	}
	// After a fault, the target can be ready and still lag by more than the margin.
	batch := state.Batch
	for _, id := range c.NodeIDs(node.RoleGateway) {
		if status, err := c.Admin(id).GetStatus(ctx); err == nil {
			batch = max(batch, status.Batch)
		}
	}
	effectiveBatch = network.GetMinEffectiveBatch(batch) + marginBatches
	amendment := network.ProposeLiveAmendment(state.Amendments, batch, change, effectiveBatch)
	for _, id := range c.NodeIDs(node.RoleMatcher) {
		if err := c.signAmendment(id, network, amendment); err != nil {
			return 0, fmt.Errorf("sign as %v: %w", id, err)
		}
	}
	_, err = c.Admin(node.Matcher(0)).SubmitAmendment(ctx, amendment)
	return effectiveBatch, err
}

// ReadAmendedNetwork returns a copy of Network with the live amendments that matcher 0 has.
func (c *Cluster) ReadAmendedNetwork(ctx context.Context) (*protocol.Network, admin.Governance, error) {
	state, err := c.Admin(node.Matcher(0)).GetGovernance(ctx)
	if err != nil {
		return nil, state, err
	}
	network, err := c.genesis.NewNetwork()
	for index := 0; err == nil && index < len(state.Amendments); index++ {
		err = network.Adopt(&state.Amendments[index])
	}
	return network, state, err
}

// ReplaceKey amends the key of a matcher or ledger node as Amend does. Then it restarts the node with that key and an empty disk.
// Call Amend again only once the replacement is in force.
func (c *Cluster) ReplaceKey(ctx context.Context, id node.ID, marginBatches uint64) (effectiveBatch uint64, err error) {
	network, _, err := c.ReadAmendedNetwork(ctx)
	if err != nil {
		return 0, err
	}
	key, member := signature.GeneratePrivateKey(), network.GetMember(id)
	member.Key = key.PublicKey()
	if effectiveBatch, err = c.Amend(ctx, network.ProposeMemberChange(id, member), marginBatches); err != nil {
		return 0, err
	}
	amendmentPaths, err := c.WriteAmendments(ctx)
	if err != nil {
		return 0, err
	}
	return effectiveBatch, c.controlNode(id, "replace the key of", func(local *localNode) error {
		keyPath := local.getPath(setup.KeyFileName)
		configuration, err := config.ReadNode(c.ConfigPath(id))
		if err != nil {
			return err
		}
		configuration.AmendmentFiles = amendmentPaths
		err = errors.Join(local.wipeData(), os.Remove(keyPath), keyfile.Write(keyPath, key), jsonfile.Write(c.ConfigPath(id), configuration))
		if err != nil {
			return err
		}
		return local.startProcess()
	})
}

// WriteAmendments writes each live amendment that matcher 0 has to a file, and returns the absolute paths in order.
func (c *Cluster) WriteAmendments(ctx context.Context) (paths []string, err error) {
	state, err := c.Admin(node.Matcher(0)).GetGovernance(ctx)
	for index := range state.Amendments {
		path, pathErr := filepath.Abs(filepath.Join(c.Directory(), fmt.Sprintf("amendment-%d.json", index+1)))
		paths, err = append(paths, path), errors.Join(err, pathErr, jsonfile.Write(path, &state.Amendments[index]))
	}
	return paths, err
}

func (c *Cluster) signAmendment(id node.ID, network *protocol.Network, amendment *protocol.LiveAmendment) error {
	configuration, err := config.ReadNode(c.ConfigPath(id))
	if err != nil {
		return err
	}
	key, err := keyfile.Read(configuration.KeyFile)
	if err != nil {
		return err
	}
	return amendment.Sign(network, key)
}
