package protocol

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// A matcher's new process has no record of the old one's votes, so it abstains until three more blocks are final.
// Those need a quorum without it. So the old process keeps voting after its effective batch. It cannot certify
// those batches, and they prove that a quorum of other matchers runs and has had the time to end its own abstention.
const (
	// KeyHandoverBatches is how long the process of a replaced matcher key keeps running.
	KeyHandoverBatches = 8
	// KeyRetirementBatches is when its peers close its links, if it has not exited.
	KeyRetirementBatches = 2 * KeyHandoverBatches
	// MinKeyReplacementGapBatches keeps two handovers from overlapping.
	MinKeyReplacementGapBatches = 20
)

// keyChange is the replacement of a matcher's key by a live amendment.
type keyChange struct {
	matcher        int
	effectiveBatch uint64
}

func (s *scheduleSnapshot) listKeyChanges(topology *Topology) (changes []keyChange) {
	for index, period := range s.periods[1:] {
		for matcher := range topology.Matchers {
			if id := internode.Matcher(matcher); period.getMember(topology, id).Key != s.periods[index].getMember(topology, id).Key {
				changes = append(changes, keyChange{matcher, period.FirstBatch})
			}
		}
	}
	return changes
}

// GetVoterBatch returns batch or, if the key of matcher was replaced less than delayBatches before, the last batch of
// that key. At most f matchers are delayed at once, because a quorum of keys must be able to certify each batch.
// It is never below the resume batch of a recovery: a plan gives the new keys their vote logs, so they need no handover,
// and a vote of a previous key would make them abstain.
func (m *Membership) GetVoterBatch(matcher int, batch, delayBatches uint64) uint64 {
	var resumeBatch uint64
	for _, recovery := range m.schedule.ListRecoveries() {
		resumeBatch = recovery.ResumeBatch
	}
	batch = max(batch, resumeBatch)
	changes := m.schedule.snapshot.Load().listKeyChanges(&m.file.Topology)
	changes = slices.DeleteFunc(changes, func(change keyChange) bool {
		return change.effectiveBatch > batch+1 || change.effectiveBatch <= resumeBatch
	})
	for _, change := range changes[max(0, len(changes)-m.file.MaxFaulty()):] {
		if change.matcher == matcher && batch < change.effectiveBatch+delayBatches {
			return change.effectiveBatch - 1
		}
	}
	return batch
}

// CheckKeyReplacementGap returns an error if a, as the successor of previous, replaces a matcher's key before the last
// handover has ended. It is no condition of a block's validity, because release 0.4.0 has no such limit.
func (a *LiveAmendment) CheckKeyReplacementGap(network *Network, previous []LiveAmendment) error {
	replayed := replaySchedule(&network.NetworkFile, previous)
	earlier := replayed.listKeyChanges(&network.Topology)
	if len(earlier) == 0 || len(replayed.extend(&network.Topology, a).listKeyChanges(&network.Topology)) == len(earlier) {
		return nil
	}
	last := earlier[len(earlier)-1]
	if minBatch := last.effectiveBatch + MinKeyReplacementGapBatches; a.EffectiveBatch < minBatch {
		return fmt.Errorf("effective_batch is %d, expected at least %d: the key of %s is replaced in batch %d, and its new process cannot vote at once",
			a.EffectiveBatch, minBatch, internode.Matcher(last.matcher), last.effectiveBatch)
	}
	return nil
}

// HasOverlappingHandovers reports whether more than f matchers' keys are replaced so close to the cut after batch that their
// handovers overlap. Only release 0.4.0 finalizes such amendments.
func (m *Membership) HasOverlappingHandovers(batch uint64) bool {
	changes := m.schedule.snapshot.Load().listKeyChanges(&m.file.Topology)
	for last := m.file.MaxFaulty(); last < len(changes); last++ {
		firstBatch, lastBatch := changes[last-m.file.MaxFaulty()].effectiveBatch, changes[last].effectiveBatch
		if lastBatch < firstBatch+MinKeyReplacementGapBatches && firstBatch <= batch+1 && batch < lastBatch+KeyRetirementBatches {
			return true
		}
	}
	return false
}
