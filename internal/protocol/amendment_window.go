package protocol

import (
	"cmp"
	"errors"
	"fmt"
)

// defaultAmendmentWindowMS is five minutes.
const defaultAmendmentWindowMS = 5 * 60 * 1000

// GetEntryBatch returns the first cut after which a block may carry a, as the successor of previous. Until then a is
// only scheduled, and another amendment can take its sequence number.
func (a *LiveAmendment) GetEntryBatch(network *Network, previous []LiveAmendment) uint64 {
	periods := replaySchedule(&network.NetworkFile, previous).periods
	parameters := &periods[len(periods)-1].Parameters
	windowBatches := cmp.Or(parameters.AmendmentWindowMS, defaultAmendmentWindowMS) / int64(parameters.BatchIntervalMS)
	maxLeadBatches := network.GetMinEffectiveBatch(0) + uint64(windowBatches)
	return max(a.EffectiveBatch, maxLeadBatches) - maxLeadBatches
}

// CheckDue returns an error if cutBatch precedes GetEntryBatch.
func (a *LiveAmendment) CheckDue(network *Network, previous []LiveAmendment, cutBatch uint64) error {
	if entryBatch := a.GetEntryBatch(network, previous); cutBatch < entryBatch {
		return fmt.Errorf("effective_batch is %d, so no block may carry it before batch %d, but the cut is %d", a.EffectiveBatch, entryBatch, cutBatch)
	}
	return nil
}

// CheckBlockDue is CheckDue as a condition of a block's validity. It holds before rules 5, whose networks have finalized earlier blocks.
func (a *LiveAmendment) CheckBlockDue(network *Network, previous []LiveAmendment, cutBatch uint64) error {
	if replaySchedule(&network.NetworkFile, previous).findPeriod(cutBatch).Parameters.RulesVersion < Rules5 {
		return nil
	}
	return a.CheckDue(network, previous, cutBatch)
}

// ValidateScheduled returns an error unless the block after GetEntryBatch may carry a. It does not depend on the current batch.
func (a *LiveAmendment) ValidateScheduled(network *Network, previous []LiveAmendment) error {
	entryBatch := max(a.GetEntryBatch(network, previous), a.KeyBatch)
	return errors.Join(a.ValidateProposal(network, previous, entryBatch), a.VerifyApproval(network, entryBatch))
}

// NewEmptyChange returns a change that has no effect after the amendments of n, and that the clients of every release can apply.
func (n *Network) NewEmptyChange() Change {
	return SetParameters("batch_interval_ms", fmt.Sprint(n.getLatestPeriod().Parameters.BatchIntervalMS))
}
