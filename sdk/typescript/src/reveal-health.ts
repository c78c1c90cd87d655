/** Below the number of free withholding incidents by default. */
const MAX_LATE_REVEAL_BATCHES = 2;
/** Excludes the reveals that an earlier connection made late, and bounds the failovers when every gateway is slow. */
export const RATING_PAUSE_MS = 5000;

/** Detects a gateway that answers, but too slowly for the reveal window. */
export class RevealHealth {
  #ratedFromMs = Infinity;
  /** The batches in which a reveal was late, since one was in time. */
  #lateBatchCount = 0;
  #ratedBatch = 0n;

  /** Called on a new connection, and on an overload, which reconnecting would deepen. */
  pauseRating(): void {
    this.#ratedFromMs = Date.now() + RATING_PAUSE_MS;
    this.#lateBatchCount = 0;
  }

  observeOutcome(batch: bigint, sealedAtMs: number, isRevealed: boolean): void {
    if (isRevealed || (batch > this.#ratedBatch && sealedAtMs >= this.#ratedFromMs)) {
      this.#lateBatchCount = isRevealed ? 0 : this.#lateBatchCount + 1;
      this.#ratedBatch = batch;
    }
  }

  throwIfUnhealthy(): void {
    if (this.#lateBatchCount >= MAX_LATE_REVEAL_BATCHES) {
      throw new Error(`reveals were late in ${this.#lateBatchCount} consecutive batches`);
    }
  }
}
