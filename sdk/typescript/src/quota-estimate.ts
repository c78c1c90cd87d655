/** An estimate holds for the minimum, and twice as long after each that it replaces. It then doubles with each batch. */
const MIN_ESTIMATE_BATCHES = 4n;
const MAX_ESTIMATE_BATCHES = 32n;

/**
 * Bounds a trader's slots after a verdict of over_quota. A throttle, a reduction for withholding and the trader's other
 * clients all leave less than quota_slots, and only verdicts show by how much.
 */
export class QuotaEstimate {
  /** Is 0 without an estimate. Holds for #holdBatches after #rejectedBatch, the last cut with over_quota. */
  #slots = 0;
  #rejectedBatch = 0n;
  #holdBatches = 0n;
  /** What the cut #admittedBatch has admitted of this client. */
  #admittedSlots = 0;
  #admittedBatch = 0n;

  /** Returns the part of `quotaSlots` that the estimate leaves after `cutBatch`. */
  limitQuota(quotaSlots: number, cutBatch: bigint): number {
    if (this.#slots === 0) {
      return quotaSlots;
    }
    const doublingCount = Math.max(Number(cutBatch - this.#rejectedBatch - this.#holdBatches), 0);
    return Math.min(quotaSlots, this.#slots * 2 ** doublingCount);
  }

  clear(): void {
    this.#slots = 0;
  }

  /** Also corrects an estimate that is too low. */
  observeAdmission(slots: number, batch: bigint): void {
    this.#admittedSlots = (batch === this.#admittedBatch ? this.#admittedSlots : 0) + slots;
    this.#admittedBatch = batch;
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
    const isRepeated = this.#slots !== 0 && batch <= this.#rejectedBatch + this.#holdBatches + MAX_ESTIMATE_BATCHES;
    const holdBatches = isRepeated ? 2n * this.#holdBatches : MIN_ESTIMATE_BATCHES;
    this.#slots = Math.max(this.#admittedSlots, Math.floor(this.limitQuota(slots, batch) / 2), 1);
    this.#rejectedBatch = batch;
    this.#holdBatches = holdBatches < MAX_ESTIMATE_BATCHES ? holdBatches : MAX_ESTIMATE_BATCHES;
  }
}
