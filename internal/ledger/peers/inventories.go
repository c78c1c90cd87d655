package peers

import (
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

type receivedInventory struct {
	ledgerrpc.Inventory
	receivedAt time.Duration
}

// RecordInventory keeps the inventory of a sibling, or of this node, until its link closes or the contact timeout passes.
func (s *Set) RecordInventory(replica node.ID, inventory ledgerrpc.Inventory) {
	s.inventories[replica] = &receivedInventory{inventory, s.environment.Now()}
}

// GetInventory returns the read-only inventory of replica, or nil if it has expired.
func (s *Set) GetInventory(replica node.ID) *ledgerrpc.Inventory {
	received := s.inventories[replica]
	if received == nil || replica != s.id && s.environment.Now()-received.receivedAt >= s.getContactTimeout() {
		return nil
	}
	return &received.Inventory
}

// SendToSiblings sends message to every connected ledger node.
func (s *Set) SendToSiblings(message node.Message) {
	for _, peer := range slices.SortedFunc(maps.Keys(s.connected), node.ID.Compare) {
		if peer.Role == node.RoleLedger && s.connected[peer] {
			s.environment.Send(peer, message)
		}
	}
}

// IsRetired reports whether the voters of this node's last batch have replaced or revoked the key of peer.
func (s *Set) IsRetired(peer node.ID) bool {
	own := s.GetInventory(s.id)
	return own != nil && s.getKnownConfiguration(own.Voters.Current).IsRetired(peer)
}

// getKnownConfiguration returns the last adopted configuration up to number.
func (s *Set) getKnownConfiguration(number uint32) *protocol.Configuration {
	number = min(number, s.network.LatestConfiguration().Number)
	for s.network.GetConfiguration(number) == nil {
		number--
	}
	return s.network.GetConfiguration(number)
}

// getTrustedInventory is GetInventory, but returns nil for a retired sibling, whose key may be stolen.
func (s *Set) getTrustedInventory(replica node.ID) *ledgerrpc.Inventory {
	if replica != s.id && s.IsRetired(replica) {
		return nil
	}
	return s.GetInventory(replica)
}

// findHighestInventory returns the trusted inventory with the highest batch among those that satisfy isCounted, or an empty one.
func (s *Set) findHighestInventory(isCounted func(*ledgerrpc.Inventory) bool) *ledgerrpc.Inventory {
	highest := &ledgerrpc.Inventory{Voters: s.network.GetImpliedVoters(0)}
	for _, replica := range slices.SortedFunc(maps.Keys(s.inventories), node.ID.Compare) {
		if inventory := s.getTrustedInventory(replica); inventory != nil && inventory.DurableBatch > highest.DurableBatch && isCounted(inventory) {
			highest = inventory
		}
	}
	return highest
}

// FindVotingConfiguration returns the Current of the highest batch that this node or a sibling holds.
// It is an earlier one until this node has adopted that amendment.
func (s *Set) FindVotingConfiguration() *protocol.Configuration {
	return s.getKnownConfiguration(s.findHighestInventory(func(*ledgerrpc.Inventory) bool { return true }).Voters.Current)
}

// FindSettlementBound returns a batch above which none of shards had settled one when this node started.
// That takes a read quorum of each shard, or FindMatchersBound.
func (s *Set) FindSettlementBound(shards []int) (batch uint64, isProven bool) {
	batch, isProven = s.findWitnessedBatch(shards)
	if isProven {
		return batch, true
	}
	return s.FindMatchersBound()
}

// FindAnnouncementBound returns a batch above which this key had announced none of shards when this node started. That exceeds
// FindSettlementBound: a peer whose link to the previous process is still open counts its announcement once a sibling gets that batch.
func (s *Set) FindAnnouncementBound(shards []int) (batch uint64, isProven bool) {
	batch, isProven = s.findWitnessedBatch(shards)
	if isProven {
		return batch + s.network.Parameters.MaxUnsettledBatches, true
	}
	return s.FindMatchersBound()
}

// FindMatchersBound is either bound without the siblings. It takes certificates from a quorum of matchers. Such a quorum includes a correct
// signer of each certified batch, whose certificate is at most MaxUnsettledBatches older. Fewer matchers may be f liars and one that is cut off.
func (s *Set) FindMatchersBound() (batch uint64, isProven bool) {
	return s.CertifiedBatch() + s.network.Parameters.MaxUnsettledBatches, s.countMatcherContacts(math.MaxInt64) >= s.network.Quorum()
}

// FindLatestBatch returns the latest batch of shards according to the recent certificates of f + 1 matchers, or to a read quorum of each shard.
func (s *Set) FindLatestBatch(shards []int) (batch uint64, isConfirmed bool) {
	if s.IsConfirmedByMatchers() {
		return s.CertifiedBatch(), true
	}
	return s.findWitnessedBatch(shards)
}

// findWitnessedBatch returns the highest batch of a read quorum of each shard. This node is part of that only if it is a witness.
func (s *Set) findWitnessedBatch(shards []int) (batch uint64, hasQuorum bool) {
	// Every witness that counts must end at or below this batch.
	highest := s.findHighestInventory(func(inventory *ledgerrpc.Inventory) bool { return inventory.IsWitness })
	lacksQuorum := func(shard int) bool {
		return !s.network.HasReadQuorum(shard, highest.DurableBatch, highest.Voters, func(replica node.ID) bool { return s.getTrustedInventory(replica).IsWitnessOf(shard) })
	}
	return highest.DurableBatch, len(shards) > 0 && !slices.ContainsFunc(shards, lacksQuorum)
}

// IsCurrent reports whether CertifiedBatch can be taken for the latest batch of shards.
func (s *Set) IsCurrent(shards []int) bool {
	batch, isConfirmed := s.FindLatestBatch(shards)
	return isConfirmed && batch <= s.CertifiedBatch()
}
