import { type BackoffPolicy, drawRetryDelayMs } from "./backoff.js";

const IDLE_BACKOFF: BackoffPolicy = { initialMs: 100, maxMs: 1000 };
const URGENT_BACKOFF: BackoffPolicy = { initialMs: 100, maxMs: 400 };
/** The time without a dial after which the backoff starts again. It exceeds the longest delay. */
const MEMORY_MS = 3000;

/**
 * Spaces all dials of a client, whatever their cause. One for each gateway may follow at once, and then they back off
 * to less than one a second. A hello does not reset that, because a gateway can accept a connection and then fail it.
 */
export class DialPacer {
  #dialCount = 0;
  #dialedAtMs = -Infinity;
  #nextDialAtMs = -Infinity;

  /** The time until the next dial may start. */
  get delayMs(): number {
    return Math.max(this.#nextDialAtMs - performance.now(), 0);
  }

  recordDial(gatewayCount: number, isUrgent: boolean): void {
    const nowMs = performance.now();
    if (nowMs - this.#dialedAtMs > MEMORY_MS) {
      this.#dialCount = 0;
    }
    this.#dialCount++;
    this.#dialedAtMs = nowMs;
    if (this.#dialCount >= gatewayCount) {
      this.#nextDialAtMs =
        nowMs + drawRetryDelayMs(isUrgent ? URGENT_BACKOFF : IDLE_BACKOFF, this.#dialCount - gatewayCount);
    }
  }
}
