package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// Period is a range of batches between two live amendments. It is read-only.
type Period struct {
	// FirstBatch is the effective batch of the amendment that starts the period, or 0 for the genesis.
	FirstBatch uint64
	Parameters Parameters
	// KeyReplacement is the latest one up to FirstBatch, or zero.
	KeyReplacement KeyReplacement

	startsEpochSetup bool
	// placement is nil until an amendment changes that of the genesis.
	placement *Placement
	// configuration is shared by consecutive periods with the same placement and ledger keys.
	configuration *Configuration
	// members holds the nodes that amendments of kind ChangeMember up to FirstBatch have changed or added.
	members           map[internode.ID]Member
	addedGatewayCount int
	// formerMembers holds what those amendments and NetworkFile.Amendments have replaced.
	formerMembers []Member
	// recoveries holds those up to FirstBatch.
	recoveries []Recovery
}

// scheduleSnapshot is a network's live amendments and the periods that they define. It is immutable.
type scheduleSnapshot struct {
	amendments []LiveAmendment
	// periods starts with that of the genesis.
	periods []*Period
	// unsupported, if not nil, says why this release cannot apply the amendment that follows the
	// last period.
	unsupported error
}

func newSchedule(file *NetworkFile) *scheduleSnapshot {
	first := &Period{Parameters: file.Parameters, startsEpochSetup: file.Parameters.RevealMode == RevealEscrow}
	first.Parameters.RulesVersion = max(first.Parameters.RulesVersion, Rules1)
	for _, amendment := range file.Amendments {
		first.formerMembers = append(first.formerMembers, amendment.Previous)
	}
	first.configuration = newConfiguration(0, file.GenesisPlacement(), nil)
	return &scheduleSnapshot{periods: []*Period{first}}
}

func replaySchedule(file *NetworkFile, amendments []LiveAmendment) *scheduleSnapshot {
	replayed := newSchedule(file)
	for i := range amendments {
		replayed = replayed.extend(&file.Topology, &amendments[i])
	}
	return replayed
}

// checkOrder returns an error unless a can follow the amendments of s.
func (s *scheduleSnapshot) checkOrder(a *LiveAmendment) error {
	var last LiveAmendment
	if count := len(s.amendments); count > 0 {
		last = s.amendments[count-1]
	}
	if a.Sequence != last.Sequence+1 {
		return fmt.Errorf("sequence is %d, expected %d", a.Sequence, last.Sequence+1)
	}
	if a.Change.Kind == ChangeRecovery {
		last.EffectiveBatch = 0
	}
	return errors.Join(
		CheckRange("key_batch", a.KeyBatch, last.KeyBatch, maxEffectiveBatch),
		CheckRange("effective_batch", a.EffectiveBatch, last.EffectiveBatch+1, maxEffectiveBatch),
	)
}

// extend returns s followed by a.
func (s *scheduleSnapshot) extend(topology *Topology, a *LiveAmendment) *scheduleSnapshot {
	extended := &scheduleSnapshot{append(slices.Clip(s.amendments), *a), s.periods, s.unsupported}
	if s.unsupported != nil {
		return extended
	}
	previous := s.periods[len(s.periods)-1]
	next := *previous
	next.FirstBatch, next.startsEpochSetup = a.EffectiveBatch, false
	if extended.unsupported = a.Change.apply(topology, &next); extended.unsupported == nil {
		next.configuration = deriveConfiguration(topology, a.Sequence, previous, &next)
		extended.periods = advancePeriods(append(slices.Clip(s.periods), &next), next.FirstBatch)
	}
	return extended
}

// GetFirstBatchInForce returns the effective batch of the adopted amendment a, or that of a recovery that has put it in force earlier.
func (s *Schedule) GetFirstBatchInForce(a *LiveAmendment) uint64 {
	firstBatch := a.EffectiveBatch
	for _, later := range s.LiveAmendments() {
		if later.Sequence > a.Sequence {
			firstBatch = min(firstBatch, later.EffectiveBatch)
		}
	}
	return firstBatch
}

// Schedule holds the live amendments that a network has adopted, and gives the parameters and recoveries of each batch.
// It verifies no signature, and amendments are only ever appended to it.
type Schedule struct {
	file *NetworkFile
	// snapshot is replaced whole when a LiveAmendment is adopted.
	snapshot atomic.Pointer[scheduleSnapshot]
}

// LiveAmendments returns the live amendments that s has adopted, which are read-only.
func (s *Schedule) LiveAmendments() []LiveAmendment { return s.snapshot.Load().amendments }

// Adopt verifies the signatures and confirmations of amendment, and applies it to n in place.
// It accepts an amendment that n already has, and one that this release cannot apply: see CheckSupported.
func (n *Network) Adopt(amendment *LiveAmendment) error {
	if int(amendment.Sequence) > len(n.LiveAmendments()) {
		if err := amendment.VerifyConfirmed(n); err != nil {
			return fmt.Errorf("live amendment %d: %w", amendment.Sequence, err)
		}
	}
	return n.AdoptFinalized(amendment)
}

// AdoptFinalized is Adopt for an amendment from a finalized block, which needs no verification.
func (s *Schedule) AdoptFinalized(amendment *LiveAmendment) error {
	for {
		current := s.snapshot.Load()
		if index := amendment.Sequence - 1; index < uint32(len(current.amendments)) && current.amendments[index].HasSameContent(amendment) {
			return nil
		}
		if err := current.checkOrder(amendment); err != nil {
			return fmt.Errorf("live amendment %d: %w", amendment.Sequence, err)
		}
		if s.snapshot.CompareAndSwap(current, current.extend(&s.file.Topology, amendment)) {
			return nil
		}
	}
}

// CheckSupported returns an error if an amendment that this release cannot apply is in force in batch.
// The methods that take a batch ignore that amendment and all later ones.
func (s *Schedule) CheckSupported(batch uint64) error {
	current := s.snapshot.Load()
	if current.unsupported == nil {
		return nil
	}
	amendment := &current.amendments[len(current.periods)-1]
	if batch < amendment.EffectiveBatch {
		return nil
	}
	return fmt.Errorf("batch %d needs a release after %s that supports live amendment %d (%.200q): %w",
		amendment.EffectiveBatch, Release, amendment.Sequence, amendment.Change, current.unsupported)
}

// PeriodAt returns the period that contains batch. It neither locks nor allocates.
func (s *Schedule) PeriodAt(batch uint64) *Period { return s.snapshot.Load().findPeriod(batch) }

func (s *scheduleSnapshot) findPeriod(batch uint64) *Period {
	periods := s.periods
	index := len(periods) - 1
	for periods[index].FirstBatch > batch {
		index--
	}
	return periods[index]
}

// ParametersAt returns the parameters as of batch, which are read-only. The result for a batch
// that has been cut never changes. That for a later one can, so callers do not cache it.
func (s *Schedule) ParametersAt(batch uint64) *Parameters { return &s.PeriodAt(batch).Parameters }

// RulesAt returns the rules version of batch.
func (s *Schedule) RulesAt(batch uint64) RulesVersion { return s.ParametersAt(batch).RulesVersion }

// RevealModeAt returns the reveal mode that the genesis and the amendments select for batch.
// A switch to RevealEscrow also waits for its epoch, which only the cut header shows.
func (s *Schedule) RevealModeAt(batch uint64) RevealMode { return s.ParametersAt(batch).RevealMode }

// EscrowSetupAt returns the latest escrow epoch whose setup starts by batch, and the batch at which
// it starts. A setup starts when escrow is enabled, when an amendment requests one, and when a
// matcher's key is replaced under escrow. Epochs count from 1; epoch is 0 under RevealTrader.
func (s *Schedule) EscrowSetupAt(batch uint64) (epoch uint32, setupBatch uint64) {
	if s.RevealModeAt(batch) != RevealEscrow {
		return 0, 0
	}
	started := slices.DeleteFunc(s.listEpochSetups(), func(start uint64) bool { return start > batch })
	return uint32(len(started) + recoveryEpochStride*len(s.PeriodAt(batch).recoveries)), max(1, started[len(started)-1])
}

func (s *Schedule) listEpochSetups() (batches []uint64) {
	for _, period := range s.snapshot.Load().periods {
		if period.startsEpochSetup {
			batches = append(batches, period.FirstBatch)
		}
	}
	for i := range s.file.Amendments {
		if a := &s.file.Amendments[i]; a.Member.Epoch != a.Previous.Epoch && s.RevealModeAt(a.EffectiveBatch) == RevealEscrow {
			batches = append(batches, a.EffectiveBatch)
		}
	}
	slices.Sort(batches)
	return slices.Compact(batches)
}

// SetReachedBatch records the highest batch that this process knows to exist, for the checks of data that names no batch of its own.
func (n *Network) SetReachedBatch(batch uint64) { n.reachedBatch.Store(batch) }

// GetReachedBatch returns the batch of SetReachedBatch. Without one it returns math.MaxUint64, so that every replaced key counts as retired.
func (n *Network) GetReachedBatch() uint64 { return cmp.Or(n.reachedBatch.Load(), math.MaxUint64) }

// Clone returns a Network that equals n and adopts amendments independently of it.
func (n *Network) Clone() *Network {
	return assembleNetwork(n.NetworkFile, n.Hasher, n.snapshot.Load())
}
