package clientcore

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// ListGatewayAddresses returns the address of a gateway as of the last certified batch, and then its later ones.
// The client's batch may be old, and an operator may move a gateway early. Its key is the same at each.
func (c *Core) ListGatewayAddresses(gateway int) (addresses []string) {
	for _, member := range c.view.network.ListMembersSince(internode.Gateway(gateway), c.view.certifiedBatch) {
		if !slices.Contains(addresses, member.ClientAddress) {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	return addresses
}

// ListServingGateways leaves out every revoked gateway, and an added one only if a certified cut and the clock show that
// its effective batch is still to come. So a gateway cannot pass for the only one by reporting an old batch.
func (c *Core) ListServingGateways() []int {
	if c.view.header.Batch == 0 {
		return c.view.network.ListServingGateways(math.MaxUint64)
	}
	return c.view.network.ListServingGateways(c.view.estimateLastCut(c.clock.Now()))
}

// checkGateway returns an error if the client must have no link to gateway. A revocation counts as effective once the
// clock allows for its batch, so that the gateway cannot postpone it by reporting an old one.
func (c *Core) checkGateway(gateway int) error {
	isRevoked := c.view.header.Batch != 0 && c.view.network.IsGatewayRevoked(gateway, c.view.estimateLastCut(c.clock.Now()))
	if isRevoked || !slices.Contains(c.failover.gateways.listUsable(), gateway) {
		return fmt.Errorf("gateway %d is revoked, or its addition is still pending", gateway)
	}
	return nil
}

// closeUnusableLinks ends the standby first, so that it cannot replace the primary. handleHello checks the links without a role.
func (c *Core) closeUnusableLinks() {
	for _, open := range []*link{c.failover.standby, c.failover.primary} {
		if open == nil {
			continue
		}
		if err := c.checkGateway(open.gateway); err != nil {
			open.HandleDisconnect(err)
		}
	}
}
