package protocol

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// Voters names, by Configuration.Number, the replicas that decide whether a batch is settled. The matchers fix it with the
// batch's cut, and certify it in the batch's slices.
//
// A configuration becomes Current only after MaxUnsettledBatches consecutive batches have named it as Next, and no batch
// is cut further above the watermark. So the first batch to settle after any batch H has H's Current or Next as its Current.
type Voters struct {
	// Current is the one configuration whose majorities settle the batch.
	Current uint32 `json:"current"`
	// Next exceeds Current during a transition, and otherwise equals it.
	Next uint32 `json:"next"`
}

// AppendSections appends the sections of kind SectionVoters that state v.
func (v Voters) AppendSections(buffer []byte) []byte {
	buffer = AppendSection(buffer, SectionVoters, v.Current)
	if v.Next != v.Current {
		buffer = AppendSection(buffer, SectionVoters, v.Next)
	}
	return buffer
}

// FindVoters returns what the sections of a certified slice state, and false if it has no SectionVoters.
func FindVoters(slice []byte) (voters Voters, isFound bool) {
	for sections := NewSliceReader(slice); sections.Next(); {
		if sections.Kind != SectionVoters {
			continue
		}
		if !isFound {
			voters.Current = sections.ID
		}
		voters.Next, isFound = sections.ID, true
	}
	return voters, isFound
}

// ReadVoters returns the voters of batch, given any of its certified slices.
func (l *LedgerLayout) ReadVoters(batch uint64, slice []byte) Voters {
	voters, isFound := FindVoters(slice)
	if !isFound {
		return l.GetImpliedVoters(batch)
	}
	return voters
}

// GetImpliedVoters returns the voters of a batch without a SectionVoters: batch 0, one before the first live amendment, a
// placeholder of a Recovery, or a batch of release 0.5.0 or earlier, in which configurations took over at their effective batch.
func (l *LedgerLayout) GetImpliedVoters(batch uint64) Voters {
	if recovery := l.schedule.FindRecovery(batch); recovery != nil {
		return l.getResumingVoters(recovery)
	}
	return Voters{l.ConfigurationAt(batch).Number, l.ConfigurationAt(batch + l.file.Parameters.MaxUnsettledBatches).Number}
}

func (l *LedgerLayout) getResumingVoters(recovery *Recovery) Voters {
	number := l.ConfigurationAt(recovery.ResumeBatch).Number
	return Voters{number, number}
}

// HasWriteQuorum reports whether shard has the batch with voters. hasBatch reports whether a replica has announced that
// batch, or a later one, for shard. The result is false until the network has adopted the configuration.
func (l *LedgerLayout) HasWriteQuorum(shard int, voters Voters, hasBatch func(replica internode.ID) bool) bool {
	return l.hasMajority(shard, voters.Current, hasBatch)
}

// HasReadQuorum reports whether shard can have settled no batch above highestBatch, whose voters are given. A witness is
// a replica that holds every batch of shard that it has ever announced, and whose last one is at most highestBatch.
// The result is false until the network has adopted the configurations.
func (l *LedgerLayout) HasReadQuorum(shard int, highestBatch uint64, voters Voters, isWitness func(replica internode.ID) bool) bool {
	voters = l.GetFollowingVoters(highestBatch, voters)
	return l.hasMajority(shard, voters.Current, isWitness) && l.hasMajority(shard, voters.Next, isWitness)
}

// ListReadVoters returns the sorted replicas that HasReadQuorum counts, without those of a configuration that the network has not adopted.
func (l *LedgerLayout) ListReadVoters(shard int, highestBatch uint64, voters Voters) (replicas []internode.ID) {
	voters = l.GetFollowingVoters(highestBatch, voters)
	for _, number := range []uint32{voters.Current, voters.Next} {
		if configuration := l.GetConfiguration(number); configuration != nil {
			replicas = append(replicas, configuration.Replicas[shard]...)
		}
	}
	slices.SortFunc(replicas, internode.ID.Compare)
	return slices.Compact(replicas)
}

// GetFollowingVoters returns the two configurations of which one settles the first batch above batch, whose voters are given.
// They are those voters, unless a Recovery has replaced them since.
func (l *LedgerLayout) GetFollowingVoters(batch uint64, voters Voters) Voters {
	recoveries := l.schedule.ListRecoveries()
	if len(recoveries) > 0 && batch < recoveries[len(recoveries)-1].ResumeBatch {
		return l.getResumingVoters(&recoveries[len(recoveries)-1])
	}
	return voters
}

func (l *LedgerLayout) hasMajority(shard int, number uint32, isCounted func(replica internode.ID) bool) bool {
	configuration := l.GetConfiguration(number)
	return configuration != nil && configuration.CountReplicas(shard, isCounted) >= l.file.ReplicaQuorum()
}
