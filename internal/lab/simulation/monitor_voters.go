package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The monitor derives the configurations from the text of the changes, and counts their majorities itself.
// It calls neither protocol.Configuration nor a quorum function.
//
// A run with changes of the voters checks these invariants:
//   - On every announcement: The replica has synced that batch. No node's watermark passes a batch before a majority of the Current of
//     that batch, or of a later one, has synced it.
//   - On every stored batch: Current changes only after max_unsettled_batches batches with that Next. A majority of each shard in Next
//     has been ready.
//   - When a matcher's survey ends: It covers every batch that any node's watermark had reached before that matcher started.
//   - After every step: The planner, given only the disks that are behind, refuses a recovery from lost matchers or keeps every settled
//     batch.
//   - On every release, exit and approved wipe: Two served copies remain of each settled batch that it removes. A process exits only if
//     its key is replaced and can never vote again.
//   - After healing, with one dead replica of each shard: Settlement resumes within 5 s, and clients replay the whole history.
//   - With all hosts running: The latest configuration votes, and each of its disks has every batch. Former voters release their shards
//     or exit, can-stop approves their wipes, and the planner accepts the remaining disks.

type replicaKey struct {
	host  node.ID
	shard int
}

// configuration is the ledger's members after a number of changes.
type configuration struct {
	// hosts holds the ledger indexes of each shard.
	hosts [][]int
	// generations counts the key replacements of each ledger index.
	generations map[int]uint32
	revoked     []int
	// number is the sequence of the last change of the placement or of a ledger key.
	number uint32
}

func (c configuration) listReplicas(shard int) (replicas []node.ID) {
	for _, host := range c.hosts[shard] {
		replicas = append(replicas, node.Ledger(host).WithGeneration(c.generations[host]))
	}
	return replicas
}

func (c configuration) listShards(replica node.ID) (shards []int) {
	for shard := range c.hosts {
		if slices.Contains(c.listReplicas(shard), replica) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (c configuration) countReplicas(shard int, isCounted func(node.ID) bool) int {
	return len(slices.DeleteFunc(c.listReplicas(shard), func(replica node.ID) bool { return !isCounted(replica) }))
}

func (c configuration) isReplaced(id node.ID) bool {
	return id.Role == node.RoleLedger && id.Generation < c.generations[id.Index]
}

func (c configuration) isRetired(id node.ID) bool {
	return c.isReplaced(id) || id.Role == node.RoleLedger && slices.Contains(c.revoked, id.Index)
}

// voterMonitor follows the voters of each batch.
type voterMonitor struct {
	simulation *simulation
	// configurations is indexed by the number of changes, which includes those that are not finalized.
	configurations []configuration
	batches        map[uint64]protocol.Voters
	// lastBatch is the highest key of batches.
	lastBatch uint64
	// wasReady holds each replica that has ever announced a shard as ready.
	wasReady map[replicaKey]bool
}

func newVoterMonitor(s *simulation) voterMonitor {
	genesis := configuration{hosts: s.network.GenesisPlacement().Hosts, generations: map[int]uint32{}}
	return voterMonitor{simulation: s, configurations: []configuration{genesis}, batches: map[uint64]protocol.Voters{}, wasReady: map[replicaKey]bool{}}
}

func (v *voterMonitor) getLatest() configuration { return v.configurations[len(v.configurations)-1] }

// getLastVoters returns the voters of the highest batch that any ledger node has announced.
func (v *voterMonitor) getLastVoters() protocol.Voters { return v.batches[v.lastBatch] }

// addChange requires that a protocol.ChangeMember of a ledger node replaces its key.
func (v *voterMonitor) addChange(change protocol.Change) {
	previous, sequence := v.getLatest(), uint32(len(v.configurations))
	next := configuration{slices.Clone(previous.hosts), maps.Clone(previous.generations), slices.Clone(previous.revoked), previous.number}
	if change.Kind == protocol.ChangePlacement {
		next.number = sequence
	}
	for name, value := range change.Arguments {
		if index, isKey := parseIndex(value, "ledger:"); isKey && name == "node" {
			next.generations[index]++
			next.number = sequence
		}
		if index, isRevocation := parseIndex(name, "revoke-"); isRevocation {
			next.revoked = append(next.revoked, index)
		}
		if shard, isMove := parseIndex(name, "shard-"); isMove {
			next.hosts[shard] = nil
			for text := range strings.SplitSeq(value, ",") {
				host, _ := parseIndex(text, "")
				next.hosts[shard] = append(next.hosts[shard], host)
			}
		}
	}
	v.configurations = append(v.configurations, next)
}

func parseIndex(text, prefix string) (index int, isFound bool) {
	digits, hasPrefix := strings.CutPrefix(text, prefix)
	index, err := strconv.Atoi(digits)
	return index, hasPrefix && err == nil
}

// recordBatch requires that a batch has one value of voters, and that Current changes only after max_unsettled_batches batches with that Next.
func (v *voterMonitor) recordBatch(batch uint64, voters protocol.Voters) {
	s := v.simulation
	if known, isKnown := v.batches[batch]; isKnown {
		if known != voters {
			s.reportViolation("batch %d has the voters %+v and %+v", batch, known, voters)
		}
		return
	}
	v.batches[batch], v.lastBatch = voters, max(v.lastBatch, batch)
	if s.network.FindRecovery(batch) != nil {
		return // A recovery needs no transition.
	}
	for earlierBatch := batch - min(batch, s.network.Parameters.MaxUnsettledBatches); earlierBatch < batch; earlierBatch++ {
		earlier, isKnown := v.batches[earlierBatch]
		if isKnown && (voters.Current != earlier.Current && voters.Current != earlier.Next || voters.Current < earlier.Current) {
			s.reportViolation("configuration %d settles batch %d, but batch %d has the voters %+v, expected %d batches that name it as Next",
				voters.Current, batch, earlierBatch, earlier, s.network.Parameters.MaxUnsettledBatches)
		}
	}
	if previous, isKnown := v.batches[batch-1]; isKnown && previous != voters {
		s.logger.Info("the voters changed", "batch", batch, "voters", fmt.Sprintf("%+v", voters))
		s.counters["voter_changes"]++
		if voters.Current == previous.Current && previous.Next != previous.Current {
			s.counters["cancelled_transitions"]++
		}
	}
	v.checkNextWasReady(batch, voters)
}

// checkNextWasReady requires that no lie starts a transition: a majority of each shard in Next must have announced that it is ready.
func (v *voterMonitor) checkNextWasReady(batch uint64, voters protocol.Voters) {
	if voters.Next == voters.Current {
		return
	}
	for shard := range v.simulation.network.Parameters.ShardCount {
		readyCount := v.configurations[voters.Next].countReplicas(shard, func(replica node.ID) bool { return v.wasReady[replicaKey{replica, shard}] })
		if readyCount < replicaQuorum {
			v.simulation.reportViolation("batch %d names configuration %d as Next, of which %d replicas of shard %d were ever ready, expected at least %d",
				batch, voters.Next, readyCount, shard, replicaQuorum)
		}
	}
}

// mayHaveVoted reports whether replica may be a voter in one of the batches from firstBatch to lastBatch.
func (v *voterMonitor) mayHaveVoted(replica replicaKey, firstBatch, lastBatch uint64) bool {
	for batch := firstBatch; batch <= lastBatch; batch++ {
		voters, isKnown := v.batches[batch]
		if !isKnown || slices.Contains(v.configurations[voters.Current].listReplicas(replica.shard), replica.host) {
			return true
		}
	}
	return false
}

// recordDurableBatch reports whether progress is new for one of its shards. A node's batch may fall only
// where it was no voter: a shard that returns to it starts in a new log, which may be behind the released one.
func (m *monitor) recordDurableBatch(from *machine, progress ledgerrpc.Progress) (isNew bool) {
	for _, shard := range progress.ReadyShards {
		m.voters.wasReady[replicaKey{from.id, shard}] = true
	}
	for _, shard := range progress.Shards {
		key := replicaKey{from.id, shard}
		promisedBatch := m.promisedBatches[key]
		if progress.DurableBatch < promisedBatch && !from.faulty && m.voters.mayHaveVoted(key, progress.DurableBatch+1, promisedBatch) {
			m.simulation.reportViolation("%s holds batch %d after it had announced batch %d as durable", from.id.Describe(), progress.DurableBatch, promisedBatch)
		}
		if progress.DurableBatch > promisedBatch {
			m.promisedBatches[key], m.durableBatches[key], isNew = progress.DurableBatch, max(m.durableBatches[key], progress.DurableBatch), true
		}
	}
	return isNew
}

func (m *monitor) recordDiskLoss(wiped *machine) {
	maps.DeleteFunc(m.promisedBatches, func(key replicaKey, _ uint64) bool { return key.host == wiped.id })
	if m.disks != nil {
		delete(m.disks.releasedCopies, wiped)
	}
}

func (m *monitor) isSettled(batch uint64) bool {
	for shard := range m.simulation.network.Parameters.ShardCount {
		if !m.hasShardSettled(shard, batch) {
			return false
		}
	}
	return true
}

// hasShardSettled reports whether a majority of the Current of batch, or of a later one, has announced that one.
func (m *monitor) hasShardSettled(shard int, batch uint64) bool {
	for ; batch <= m.voters.lastBatch; batch++ {
		voters, isKnown := m.voters.batches[batch]
		hasBatch := func(replica node.ID) bool { return m.durableBatches[replicaKey{replica, shard}] >= batch }
		if isKnown && m.voters.configurations[voters.Current].countReplicas(shard, hasBatch) >= replicaQuorum {
			return true
		}
	}
	return false
}

func (m *monitor) isLatestConfigurationCurrent() bool {
	return m.voters.getLastVoters().Current == m.voters.getLatest().number
}

// checkExit requires that a process exits only if its key is replaced and can never vote again, and that it leaves enough copies.
func (m *monitor) checkExit(exiting *machine) {
	current := m.voters.getLastVoters().Current
	mayVote := slices.ContainsFunc(m.voters.configurations[current:], func(c configuration) bool { return c.listShards(exiting.id) != nil })
	finalized := m.voters.configurations[min(len(m.simulation.network.LiveAmendments()), len(m.simulation.changes))]
	if mayVote || !finalized.isReplaced(exiting.id) {
		m.simulation.reportViolation("%s exited, but its key is not replaced, or has a shard in configuration %d, which votes, or in a later one", exiting.id.Describe(), current)
	}
	if m.disks != nil {
		m.disks.checkRemoval(exiting, "exit", func(copyKey) bool { return true })
	}
}
