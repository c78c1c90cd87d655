import type { CutHeader } from "./acknowledgment.js";

type Cut = Pick<CutHeader, "batch" | "time_ms">;

/**
 * Finds a certified cut that is not before the network's last cut at the time of construction. The cut that a gateway
 * names at that time is no such bound, because the gateway may be behind by any number of batches.
 */
export class CutBound {
  readonly #startedAtMs = performance.now();
  /** The start by the matchers' clocks. A cut's time raises it if this machine's clock is behind. */
  #startMs = Date.now();
  /** That of the first observed cut, which does not show that the gateway receives new ones. */
  #firstBatch?: number;
  /** The later cuts from `#startMs` on, oldest first. */
  #cuts: Cut[] = [];

  get elapsedMs(): number {
    return performance.now() - this.#startedAtMs;
  }

  /** Takes the latest verified cut, and returns the bound if it is known. A later call may raise it. */
  observeCut(cut: Cut | undefined): bigint | undefined {
    if (cut) {
      this.#firstBatch ??= cut.batch;
      this.#startMs = Math.max(this.#startMs, cut.time_ms - this.elapsedMs);
      if (cut.batch > (this.#cuts.at(-1)?.batch ?? this.#firstBatch)) {
        this.#cuts.push(cut);
      }
      this.#cuts = this.#cuts.filter(({ time_ms }) => time_ms >= this.#startMs);
    }
    return this.#cuts[0] && BigInt(this.#cuts[0].batch);
  }
}
