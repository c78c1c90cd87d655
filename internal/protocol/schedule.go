package protocol

import "slices"

// Period is a range of batches between two live amendments. It is read-only.
type Period struct {
	// FirstBatch is the effective batch of the amendment that starts the period, or 0 for the genesis.
	FirstBatch uint64
	Parameters Parameters

	startsEpochSetup bool
}

// schedule is a network's live amendments and the periods that they define. It is immutable.
type schedule struct {
	amendments []*LiveAmendment
	// periods starts with that of the genesis.
	periods []*Period
}

func newSchedule(parameters Parameters) *schedule {
	parameters.RulesVersion = max(parameters.RulesVersion, Rules1)
	return &schedule{periods: []*Period{{Parameters: parameters, startsEpochSetup: parameters.RevealMode == RevealEscrow}}}
}

// PeriodAt returns the period that contains batch. It neither locks nor allocates.
func (n *Network) PeriodAt(batch uint64) *Period {
	periods := n.schedule.Load().periods
	index := len(periods) - 1
	for periods[index].FirstBatch > batch {
		index--
	}
	return periods[index]
}

// ParametersAt returns the parameters as of batch, which are read-only. The result for a batch
// that has been cut never changes. That for a later one can, so callers do not cache it.
func (n *Network) ParametersAt(batch uint64) *Parameters { return &n.PeriodAt(batch).Parameters }

// RulesAt returns the rules version of batch.
func (n *Network) RulesAt(batch uint64) RulesVersion { return n.ParametersAt(batch).RulesVersion }

// RevealModeAt returns the reveal mode that the genesis and the amendments select for batch.
// A switch to RevealEscrow also waits for its epoch, which only the cut header shows.
func (n *Network) RevealModeAt(batch uint64) RevealMode { return n.ParametersAt(batch).RevealMode }

// EscrowSetupAt returns the latest escrow epoch whose setup starts by batch, and the batch at which
// it starts. A setup starts when escrow is enabled, when an amendment requests one, and when a
// matcher's key is replaced under escrow. Epochs count from 1; epoch is 0 under RevealTrader.
func (n *Network) EscrowSetupAt(batch uint64) (epoch uint32, setupBatch uint64) {
	if n.RevealModeAt(batch) != RevealEscrow {
		return 0, 0
	}
	started := slices.DeleteFunc(n.listEpochSetups(), func(start uint64) bool { return start > batch })
	return uint32(len(started)), max(1, started[len(started)-1])
}

func (n *Network) listEpochSetups() (batches []uint64) {
	for _, period := range n.schedule.Load().periods {
		if period.startsEpochSetup {
			batches = append(batches, period.FirstBatch)
		}
	}
	for i := range n.Amendments {
		if a := &n.Amendments[i]; a.Member.Epoch != a.Previous.Epoch && n.RevealModeAt(a.EffectiveBatch) == RevealEscrow {
			batches = append(batches, a.EffectiveBatch)
		}
	}
	slices.Sort(batches)
	return slices.Compact(batches)
}

// Clone returns a Network that equals n and adopts amendments independently of it.
func (n *Network) Clone() *Network {
	clone := &Network{NetworkFile: n.NetworkFile, tags: n.tags}
	clone.schedule.Store(n.schedule.Load())
	return clone
}
