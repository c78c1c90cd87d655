package membership

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Link is this node's end of the link to a peer.
type Link struct {
	// Peer has the generation of a ledger node's key.
	Peer node.ID
	// IsDialer is set at one end, or at both or neither while they have different amendments or one reaches no matchers.
	IsDialer bool
	// Identities lists the members as which Peer may connect, the one in force first. It is empty for a retired key.
	Identities []protocol.Member
	// IsExpected is set if Peer should be running: it has been added, and has the key with which its node votes.
	IsExpected bool
}

// ListLinks returns a link to every other process, except that gateways do not link to each other,
// and ledger nodes only if they have ever shared a shard. It includes pending and retired keys.
func (m *Core) ListLinks() (links []Link) {
	shardHosts, latest := ledgerrpc.ListPossibleHosts(m.network), m.network.LatestConfiguration()
	addedNodes := m.network.ListNodesAt(m.progress.HighestBatch)
	for _, peer := range m.network.ListKnownGenerations() {
		if !m.hasLink(peer, shardHosts) {
			continue
		}
		isExpected := slices.Contains(addedNodes, peer.WithGeneration(0)) || len(m.voters.ListShards(peer)) > 0
		if peer.Role == node.RoleLedger {
			isExpected = isExpected && m.voters.GetReplica(peer.Index) == peer
		}
		links = append(links, Link{peer, m.isDialer(peer, latest), m.listIdentities(peer), isExpected})
	}
	return links
}

func (m *Core) hasLink(peer node.ID, shardHosts [][]int) bool {
	if peer.Role != m.id.Role {
		return true
	}
	// Any generation counts, because a new key also copies the shards that its index had earlier.
	hasBoth := func(hosts []int) bool {
		return slices.Contains(hosts, m.id.Index) && slices.Contains(hosts, peer.Index)
	}
	return peer != m.id && (peer.Role == node.RoleMatcher || peer.Role == node.RoleLedger && slices.ContainsFunc(shardHosts, hasBoth))
}

// isDialer reports whether this node dials peer. Gateways dial every peer, so they need no peer listener.
// A ledger key that will be retired dials its siblings, so that they do not dial its address for ever.
// So does one that the matchers may be refusing, because only a sibling can then send it the amendment that retires it.
func (m *Core) isDialer(peer node.ID, latest *protocol.Configuration) bool {
	self := m.id
	if self.Role == node.RoleLedger && peer.Role == node.RoleLedger && m.getTime()-m.matchersReachedAt >= matcherTimeout {
		return true
	}
	if self.Role == peer.Role && latest.IsRetired(self) != latest.IsRetired(peer) {
		return latest.IsRetired(self)
	}
	return self.Compare(peer) > 0
}

// listIdentities returns Link.Identities. A node that may lag behind the network accepts every later key, because its peers may have no other.
func (m *Core) listIdentities(peer node.ID) []protocol.Member {
	batch := m.progress.HighestBatch
	if m.retiredErr != nil || m.id.Role != node.RoleLedger && m.voters.IsRetired(peer) {
		return nil
	}
	// The link outlasts the revocation, so that a correct gateway sees its last batch settle, and exits.
	if peer.Role == node.RoleGateway && m.network.IsGatewayRevoked(peer.Index, batch-min(batch, m.network.Parameters.MaxUnsettledBatches)) {
		return nil
	}
	if peer.Role == node.RoleMatcher {
		batch = m.network.GetVoterBatch(peer.Index, batch, protocol.KeyRetirementBatches)
	}
	members := m.listMembers(peer, batch)
	reachableBatch := max(batch, m.progress.HighestBatch) + m.network.Parameters.MaxUnsettledBatches
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.Member) bool {
		return m.isCurrent && member.Key != members[0].Key && m.network.IsKeyPending(peer, member.Key, reachableBatch)
	})
}

// listMembers is protocol.Network.ListMembersSince for the generation of id. A replaced generation keeps its last member.
func (m *Core) listMembers(id node.ID, batch uint64) []protocol.Member {
	isOtherGeneration := func(member protocol.Member) bool { return m.network.IdentifyKey(id, member.Key) != id }
	members := slices.DeleteFunc(m.network.ListMembersSince(id, batch), isOtherGeneration)
	if len(members) > 0 {
		return members
	}
	members = slices.DeleteFunc(m.network.ListMembersSince(id, 0), isOtherGeneration)
	return members[max(0, len(members)-1):]
}
