package cluster

import (
	"context"
	"fmt"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

// Amend signs change as every operator, and waits until the network has confirmed it. The change
// takes effect marginBatches after the earliest possible batch, which bounds the time for its submission.
func (c *Cluster) Amend(ctx context.Context, change protocol.Change, marginBatches uint64) (effectiveBatch uint64, err error) {
	target, network := c.Admin(node.Matcher(0)), c.Network()
	state, err := target.GetGovernance(ctx)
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
	amendment := &protocol.LiveAmendment{Sequence: uint32(len(state.Amendments) + 1), EffectiveBatch: effectiveBatch, Change: change}
	for _, id := range c.NodeIDs(node.RoleMatcher) {
		if err := c.signAmendment(id, amendment); err != nil {
			return 0, fmt.Errorf("sign as %v: %w", id, err)
		}
	}
	_, err = target.SubmitAmendment(ctx, amendment)
	return effectiveBatch, err
}

func (c *Cluster) signAmendment(id node.ID, amendment *protocol.LiveAmendment) error {
	configuration, err := config.ReadNode(c.ConfigPath(id))
	if err != nil {
		return err
	}
	key, err := keyfile.Read(configuration.KeyFile)
	if err != nil {
		return err
	}
	return amendment.Sign(c.Network(), key)
}
