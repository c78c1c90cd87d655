/** The delay after the first failure and the longest delay, both without jitter. */
export interface BackoffPolicy {
  initialMs: number;
  maxMs: number;
}

const MAX_JITTER_SHARE = 0.5;

/**
 * Returns the delay after a failure that `retryCount` consecutive failures preceded. It doubles up to `maxMs`, and up to
 * half of it is added, so that loops which failed together do not retry together.
 */
export function drawRetryDelayMs({ initialMs, maxMs }: BackoffPolicy, retryCount: number): number {
  return Math.min(initialMs * 2 ** retryCount, maxMs) * (1 + MAX_JITTER_SHARE * Math.random());
}

export const BACKOFF_STEP_MS = 100;
const MAX_EXTENSION_MS = 3000;
const HALF_LIFE_MS = 5000;

/**
 * Extends every timeout by which a client judges a gateway. Like TCP's retransmission timeout, it doubles when one
 * expires needlessly. Otherwise a slow network would get more probes than envelopes.
 */
export class TimeoutBackoff {
  #peakMs = 0;
  #raisedAtMs = 0;

  get extensionMs(): number {
    return this.#peakMs / 2 ** Math.floor((performance.now() - this.#raisedAtMs) / HALF_LIFE_MS);
  }

  raiseExtension(queueingDelayMs = 0): void {
    this.#peakMs = Math.min(Math.max(2 * this.extensionMs + BACKOFF_STEP_MS, queueingDelayMs), MAX_EXTENSION_MS);
    this.#raisedAtMs = performance.now();
  }
}
