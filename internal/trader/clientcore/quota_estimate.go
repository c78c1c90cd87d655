package clientcore

import "math"

const (
	// An estimate holds for minEstimateBatches, or maxEstimateBatches if it replaces a recent one. It then doubles with each batch.
	minEstimateBatches, maxEstimateBatches = 4, 8
	// minCollisionSlots is the estimate below which only the rejection of a size that no batch has just admitted lowers it.
	minCollisionSlots = 16
)

// quotaEstimate bounds a trader's slots after a verdict of over_quota. A throttle, a reduction for withholding and the
// trader's other clients all leave less than quota_slots, and only verdicts show by how much.
type quotaEstimate struct {
	// slots is 0 without an estimate. It holds until holdEndBatch.
	slots        int
	holdEndBatch uint64
	// rejectedBatch is the last cut with over_quota, and peakSlots the most that one cut has admitted since.
	rejectedBatch uint64
	peakSlots     int
	// admittedSlots is what the cut admittedBatch has admitted of this client.
	admittedSlots int
	admittedBatch uint64
}

// limitQuota returns the part of quotaSlots that the estimate leaves after cutBatch.
func (e *quotaEstimate) limitQuota(quotaSlots int, cutBatch uint64) int {
	const maxDoublingCount = 24
	doublingCount := cutBatch - min(cutBatch, e.holdEndBatch)
	if e.slots == 0 || doublingCount > maxDoublingCount {
		return quotaSlots
	}
	return min(quotaSlots, e.slots<<doublingCount)
}

// observeAdmission also corrects an estimate that is too low.
func (e *quotaEstimate) observeAdmission(slots int, batch uint64) {
	if batch != e.admittedBatch {
		e.admittedSlots, e.admittedBatch = 0, batch
	}
	e.admittedSlots += slots
	e.peakSlots = max(e.peakSlots, e.admittedSlots)
	if e.slots != 0 {
		e.slots = max(e.slots, e.admittedSlots)
	}
}

// observeRejection takes the slots of an envelope with over_quota. The quota is at least what batch has admitted.
func (e *quotaEstimate) observeRejection(slots int, batch uint64) {
	e.observeAdmission(0, batch)
	if e.slots != 0 && batch == e.rejectedBatch {
		return
	}
	// A small envelope says little about the quota, and nothing if its size was admitted: another client may have used the batch.
	isSizeAdmitted := slots <= e.peakSlots
	minSlots := e.limitQuota(minCollisionSlots, batch)
	if !isSizeAdmitted {
		minSlots /= 2
	}
	e.rejectedBatch, e.peakSlots = batch, e.admittedSlots
	if isSizeAdmitted && e.limitQuota(math.MaxInt, batch) <= minCollisionSlots {
		return
	}
	holdBatches := uint64(minEstimateBatches)
	if e.slots != 0 && batch <= e.holdEndBatch+maxEstimateBatches {
		holdBatches = maxEstimateBatches
	}
	e.slots = max(e.admittedSlots, e.limitQuota(slots, batch)/2, minSlots, 1)
	e.holdEndBatch = batch + holdBatches
}
