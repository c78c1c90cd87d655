package protocol

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// Configuration is the replicas of each shard after a live amendment. A replica is a ledger index and a key
// generation, so a key replacement is a move from one generation to the next. It is read-only.
//
// A configuration is in force from the effective batch of its amendment, but settles batches only once Voters names it.
type Configuration struct {
	// Number is the sequence of the amendment, or 0 for the genesis. Only a change of the placement or of a ledger key has one.
	Number uint32
	// Replicas is indexed by shard, and has the order of Placement.Hosts.
	Replicas [][]internode.ID

	// generations holds the generation of each ledger index whose key has been replaced.
	generations    map[int]uint32
	revokedLedgers []int
}

func newConfiguration(number uint32, placement *Placement, generations map[int]uint32) *Configuration {
	c := &Configuration{Number: number, Replicas: make([][]internode.ID, len(placement.Hosts)), generations: generations, revokedLedgers: placement.RevokedLedgers}
	for shard, hosts := range placement.Hosts {
		for _, host := range hosts {
			c.Replicas[shard] = append(c.Replicas[shard], c.GetReplica(host))
		}
	}
	return c
}

// deriveConfiguration returns the configuration of next, which the amendment with sequence has derived from previous.
func deriveConfiguration(topology *Topology, sequence uint32, previous, next *Period) *Configuration {
	generations := map[int]uint32{}
	maps.Copy(generations, previous.configuration.generations)
	for id, member := range next.members {
		if id.Role == internode.RoleLedger && member.Key != previous.getMember(topology, id).Key {
			generations[id.Index]++
		}
	}
	if next.placement == previous.placement && maps.Equal(generations, previous.configuration.generations) {
		return previous.configuration
	}
	return newConfiguration(sequence, next.getPlacement(topology), generations)
}

// GetReplica returns the ID, with its generation in c, of the ledger node at index ledger.
func (c *Configuration) GetReplica(ledger int) internode.ID {
	return internode.Ledger(ledger).WithGeneration(c.generations[ledger])
}

// HasReplica reports whether replica is one of those of shard.
func (c *Configuration) HasReplica(shard int, replica internode.ID) bool {
	return slices.Contains(c.Replicas[shard], replica)
}

// ListShards returns the increasing shards of replica.
func (c *Configuration) ListShards(replica internode.ID) (shards []int) {
	for shard := range c.Replicas {
		if c.HasReplica(shard, replica) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// CountReplicas returns the number of replicas of shard that satisfy isCounted.
func (c *Configuration) CountReplicas(shard int, isCounted func(replica internode.ID) bool) (count int) {
	for _, replica := range c.Replicas[shard] {
		if isCounted(replica) {
			count++
		}
	}
	return count
}

// IsReplaced reports whether c has a later key of the ledger node id.
func (c *Configuration) IsReplaced(id internode.ID) bool {
	return id.Role == internode.RoleLedger && id.Generation < c.generations[id.Index]
}

// IsRetired reports whether c replaces or revokes the key of id. No later configuration uses that key.
func (c *Configuration) IsRetired(id internode.ID) bool {
	return c.IsReplaced(id) || id.Role == internode.RoleLedger && slices.Contains(c.revokedLedgers, id.Index)
}

// LedgerLayout tells which ledger replicas store each shard, and which of them settle a batch. It follows its Schedule without caching.
type LedgerLayout struct {
	file     *NetworkFile
	schedule *Schedule
}

// GetConfiguration returns the configuration with number, or nil if the network has not adopted its amendment.
func (l *LedgerLayout) GetConfiguration(number uint32) *Configuration {
	periods := l.schedule.snapshot.Load().periods
	if uint64(number) >= uint64(len(periods)) || periods[number].configuration.Number != number {
		return nil
	}
	return periods[number].configuration
}

// GetEffectiveBatch returns the batch from which the configuration with number, which the network must have adopted, is in force.
func (l *LedgerLayout) GetEffectiveBatch(number uint32) uint64 {
	return l.schedule.snapshot.Load().periods[number].FirstBatch
}

// ConfigurationAt returns the configuration that is in force in batch. The Voters of batch may name an earlier one.
func (l *LedgerLayout) ConfigurationAt(batch uint64) *Configuration {
	return l.schedule.PeriodAt(batch).configuration
}

// LatestConfiguration returns the last of ListConfigurations, which may be pending.
func (l *LedgerLayout) LatestConfiguration() *Configuration {
	return l.schedule.getLatestPeriod().configuration
}

// ListConfigurations returns every configuration, oldest first.
func (l *LedgerLayout) ListConfigurations() (configurations []*Configuration) {
	for _, period := range l.schedule.snapshot.Load().periods {
		configurations = append(configurations, period.configuration)
	}
	return slices.Compact(configurations)
}

// ListGenerations returns id with each generation, pending ones included, oldest first.
func (l *LedgerLayout) ListGenerations(id internode.ID) (ids []internode.ID) {
	if id.Role != internode.RoleLedger {
		return []internode.ID{id}
	}
	for generation := range l.LatestConfiguration().generations[id.Index] + 1 {
		ids = append(ids, id.WithGeneration(generation))
	}
	return ids
}

// ListKnownGenerations is ListKnownNodes with every generation of each ledger node.
func (m *Membership) ListKnownGenerations() (ids []internode.ID) {
	for _, id := range m.ListKnownNodes() {
		ids = append(ids, m.layout.ListGenerations(id)...)
	}
	return ids
}

// IdentifyKey returns id with the generation that has key. That is 0 for a key that no live amendment has introduced.
func (l *LedgerLayout) IdentifyKey(id internode.ID, key PublicKey) internode.ID {
	if id.Role != internode.RoleLedger {
		return id
	}
	for _, period := range l.schedule.snapshot.Load().periods {
		if period.getMember(&l.file.Topology, id).Key == key {
			return period.configuration.GetReplica(id.Index)
		}
	}
	return id.WithGeneration(0)
}
