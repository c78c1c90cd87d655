import type { CutHeader } from "./acknowledgment.js";
import type { OwnCut } from "./generated/kiwara/v1/queries_pb.js";

type Cut = Pick<CutHeader, "batch" | "time_ms">;

/** How far this machine's clock may be ahead of the matchers' clocks before a wait for a cut is overdue. */
export const MAX_CLOCK_LEAD_MS = 60_000;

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
  /** Included a chunk that a gateway sent after the start. */
  #ownBatch?: bigint;
  /** The highest that `isOverdue` has seen, and the `elapsedMs` at which it first did. */
  #settledBatch = 0n;
  #settledAtMs = 0;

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

  /**
   * Takes a gateway's reply to a query that was sent at `queriedAtMs`, a value of `performance.now()`. Returns a bound
   * that needs no wall clock, if it is known. It rests on that gateway's word, as its history does.
   */
  observeOwnCut({ batch, chunkAgeUs }: OwnCut, queriedAtMs: number): bigint | undefined {
    if (batch > 0n && Number(chunkAgeUs) / 1000 <= queriedAtMs - this.#startedAtMs) {
      this.#ownBatch ??= batch;
    }
    return this.#ownBatch;
  }

  /**
   * Reports whether the gateway's `settledBatch` has not risen for `timeoutMs`, or the wait has outlasted
   * MAX_CLOCK_LEAD_MS by `timeoutMs`. A clock that is ahead cannot be told from a gateway that is behind by as much, so
   * the wait continues while batches settle.
   */
  isOverdue(settledBatch: bigint, timeoutMs: number): boolean {
    const { elapsedMs } = this;
    if (settledBatch > this.#settledBatch) {
      [this.#settledBatch, this.#settledAtMs] = [settledBatch, elapsedMs];
    }
    return elapsedMs >= Math.min(this.#settledAtMs, MAX_CLOCK_LEAD_MS) + timeoutMs;
  }
}
