import type { Link } from "./link.js";

/** A client leaves after this many late batches if they held MIN_BUSY_LATE_OPERATIONS. */
const BUSY_LATE_BATCHES = 2;
const MIN_BUSY_LATE_OPERATIONS = 16;
/** One stall must not make thousands of lighter clients reconnect, so their late batches must span longer. */
const LIGHT_LATE_BATCHES = 3;
const MIN_LIGHT_LATE_SPAN_BATCHES = 15;
const MIN_LIGHT_LATE_SPAN_MS = 3000;
/** Excludes the reveals that an earlier connection made late, and bounds the failovers when every gateway is slow. */
export const RATING_PAUSE_MS = 5000;

/** Detects a gateway that answers, but too slowly for the reveal window. */
export class RevealHealth {
  #ratedFromMs = Infinity;
  /** The batches in which a reveal was late, since one was in time. */
  #lateBatchCount = 0;
  #lateOperationCount = 0;
  #firstLateBatch = 0n;
  #ratedBatch = 0n;

  /** Called on a new connection, and on an overload, which reconnecting would deepen. */
  pauseRating(): void {
    this.#ratedFromMs = Date.now() + RATING_PAUSE_MS;
    this.#lateBatchCount = this.#lateOperationCount = 0;
  }

  observeOutcome(batch: bigint, sealedAtMs: number, operationCount: number, isRevealed: boolean): void {
    if (isRevealed) {
      this.#lateBatchCount = this.#lateOperationCount = 0;
      this.#ratedBatch = batch;
    } else if (sealedAtMs >= this.#ratedFromMs) {
      this.#lateOperationCount += operationCount;
      if (batch > this.#ratedBatch) {
        this.#firstLateBatch = this.#lateBatchCount === 0 ? batch : this.#firstLateBatch;
        this.#lateBatchCount++;
        this.#ratedBatch = batch;
      }
    }
  }

  #isGatewaySlow(batchIntervalMs: number): boolean {
    if (this.#lateOperationCount >= MIN_BUSY_LATE_OPERATIONS) {
      return this.#lateBatchCount >= BUSY_LATE_BATCHES;
    }
    const spanBatches = Number(this.#ratedBatch - this.#firstLateBatch);
    const minSpanBatches = Math.max(MIN_LIGHT_LATE_SPAN_BATCHES, Math.floor(MIN_LIGHT_LATE_SPAN_MS / batchIntervalMs));
    return this.#lateBatchCount >= LIGHT_LATE_BATCHES && spanBatches >= minSpanBatches;
  }

  failIfUnhealthy(batchIntervalMs: number, link?: Link): void {
    if (this.#isGatewaySlow(batchIntervalMs)) {
      link?.fail(new Error(`reveals were late in ${this.#lateBatchCount} consecutive batches`));
    }
  }
}
