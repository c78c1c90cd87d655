package protocol

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// RevokedAddress is the address that a change of kind ChangeMember gives a gateway to revoke it. No name under
// .invalid resolves (RFC 6761), so a client that knows only such changes also stops reaching that gateway.
// The key stays in the network, because it verifies the gateway's past chunks.
const RevokedAddress = "revoked.invalid:1"

// IsGatewayRevoked reports whether the gateway at index is revoked in batch, which then includes none of its chunks.
func (m *Membership) IsGatewayRevoked(index int, batch uint64) bool {
	return m.schedule.PeriodAt(batch).isGatewayRevoked(index)
}

func (p *Period) isGatewayRevoked(index int) bool {
	return p.members[internode.Gateway(index)].ClientAddress == RevokedAddress
}

// ListServingGateways returns the indexes of the gateways that have been added by batch, and that no amendment revokes, not even a pending one.
func (m *Membership) ListServingGateways(batch uint64) []int {
	return m.schedule.getLatestPeriod().listUnrevokedGateways(m.GatewayCountAt(batch))
}

func (p *Period) listUnrevokedGateways(gatewayCount int) (indexes []int) {
	for index := range gatewayCount {
		if !p.isGatewayRevoked(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkRevocation returns an error unless member can follow p as the node id, as far as revocations go.
func (p *Period) checkRevocation(id internode.ID, member Member, gatewayCount int) error {
	switch {
	case id.Role != internode.RoleGateway:
		return nil
	case p.isGatewayRevoked(id.Index):
		return fmt.Errorf("%s is revoked; add a gateway instead", id)
	case member.ClientAddress == RevokedAddress && slices.Equal(p.listUnrevokedGateways(gatewayCount), []int{id.Index}):
		return fmt.Errorf("%s is the only gateway; add another before you revoke it", id)
	}
	return nil
}
