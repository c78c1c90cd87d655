/** An estimate holds for the minimum, or the maximum if it replaces a recent one. It then doubles with each batch. */
const MIN_ESTIMATE_BATCHES = 4n;
const MAX_ESTIMATE_BATCHES = 8n;
/** The estimate below which only the rejection of a size that no batch has just admitted lowers it. */
const MIN_COLLISION_SLOTS = 16;

/**
 * Bounds a trader's slots after a verdict of over_quota. A throttle, a reduction for withholding and the trader's other
 * clients all leave less than quota_slots, and only verdicts show by how much.
 */
export class QuotaEstimate {
  /** Is 0 without an estimate. Holds until #holdEndBatch. */
  #slots = 0;
  #holdEndBatch = 0n;
  /** The last cut with over_quota, and the most that one cut has admitted since. */
  #rejectedBatch = 0n;
  #peakSlots = 0;
  /** What the cut #admittedBatch has admitted of this client. */
  #admittedSlots = 0;
  #admittedBatch = 0n;

  /** Returns the part of `quotaSlots` that the estimate leaves after `cutBatch`. */
  limitQuota(quotaSlots: number, cutBatch: bigint): number {
    if (this.#slots === 0) {
      return quotaSlots;
    }
    const doublingCount = Math.max(Number(cutBatch - this.#holdEndBatch), 0);
    return Math.min(quotaSlots, this.#slots * 2 ** doublingCount);
  }

  clear(): void {
    this.#slots = 0;
  }

  /** Also corrects an estimate that is too low. */
  observeAdmission(slots: number, batch: bigint): void {
    this.#admittedSlots = (batch === this.#admittedBatch ? this.#admittedSlots : 0) + slots;
    this.#admittedBatch = batch;
    this.#peakSlots = Math.max(this.#peakSlots, this.#admittedSlots);
    if (this.#slots !== 0) {
      this.#slots = Math.max(this.#slots, this.#admittedSlots);
    }
  }

  /** Takes the slots of an envelope with over_quota. The quota is at least what `batch` has admitted. */
  observeRejection(slots: number, batch: bigint): void {
    this.observeAdmission(0, batch);
    if (this.#slots !== 0 && batch === this.#rejectedBatch) {
      return;
    }
    // A small envelope says little about the quota, and nothing if its size was admitted: another client may have used the batch.
    const isSizeAdmitted = slots <= this.#peakSlots;
    const collisionSlots = this.limitQuota(MIN_COLLISION_SLOTS, batch);
    const minSlots = isSizeAdmitted ? collisionSlots : Math.floor(collisionSlots / 2);
    this.#rejectedBatch = batch;
    this.#peakSlots = this.#admittedSlots;
    if (isSizeAdmitted && this.limitQuota(Infinity, batch) <= MIN_COLLISION_SLOTS) {
      return;
    }
    const isRepeated = this.#slots !== 0 && batch <= this.#holdEndBatch + MAX_ESTIMATE_BATCHES;
    this.#slots = Math.max(this.#admittedSlots, Math.floor(this.limitQuota(slots, batch) / 2), minSlots, 1);
    this.#holdEndBatch = batch + (isRepeated ? MAX_ESTIMATE_BATCHES : MIN_ESTIMATE_BATCHES);
  }
}
