package clientcore

import (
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
