package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// ListGatewayAddresses returns the address of a gateway as of the last certified batch, and then its later ones.
// The client's batch may be old, and an operator may move a gateway early. Its key is the same at each.
func (c *Core) ListGatewayAddresses(gateway int) (addresses []string) {
	for _, member := range c.view.network.ListMembersSince(node.Gateway(gateway), c.view.certifiedBatch) {
		if !slices.Contains(addresses, member.ClientAddress) {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	return addresses
}

// CountServingGateways leaves out an added gateway only if a certified cut and the clock show that its
// effective batch is still to come. So a gateway cannot pass for the only one by reporting an old batch.
func (c *Core) CountServingGateways() int {
	if c.view.header.Batch == 0 {
		return c.view.network.CountGateways()
	}
	return c.view.network.GatewayCountAt(c.view.estimateLastCut(c.clock.Now()))
}
