package clientcore

// An estimate holds for minEstimateBatches, and twice as long after each that it replaces. It then doubles with each batch.
const minEstimateBatches, maxEstimateBatches = 4, 32

// quotaEstimate bounds a trader's slots after a verdict of over_quota. A throttle, a reduction for withholding and the
// trader's other clients all leave less than quota_slots, and only verdicts show by how much.
type quotaEstimate struct {
	// slots is 0 without an estimate. It holds for holdBatches after rejectedBatch, the last cut with over_quota.
	slots                      int
	rejectedBatch, holdBatches uint64
	// admittedSlots is what the cut admittedBatch has admitted of this client.
	admittedSlots int
	admittedBatch uint64
}

// limitQuota returns the part of quotaSlots that the estimate leaves after cutBatch.
func (e *quotaEstimate) limitQuota(quotaSlots int, cutBatch uint64) int {
	const maxDoublingCount = 24
	doublingCount := cutBatch - min(cutBatch, e.rejectedBatch+e.holdBatches)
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
	holdBatches := uint64(minEstimateBatches)
	if e.slots != 0 && batch <= e.rejectedBatch+e.holdBatches+maxEstimateBatches {
		holdBatches = min(2*e.holdBatches, maxEstimateBatches)
	}
	e.slots = max(e.admittedSlots, e.limitQuota(slots, batch)/2, 1)
	e.rejectedBatch, e.holdBatches = batch, holdBatches
}
