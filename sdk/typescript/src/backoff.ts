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
