import type { Network } from "./network.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** The part of an envelope's expiry margin that a pause or a disconnection may use up. */
const MAX_GAP_BATCHES = 5;
const HEARTBEAT_BATCHES = 2;

/**
 * Tracks whether `session.cutBatch` is recent enough to base an expiry on. It is not after a blocked event loop, a
 * suspension or a disconnection. A received message proves nothing then, since it may have waited in a buffer.
 */
export class CutMonitor {
  #heartbeat?: ReturnType<typeof setTimeout>;
  #batchIntervalMs = 0;
  /** The last time at which the client was following the network. Unlike a monotonic clock, Date counts suspensions. */
  #currentAtMs = Date.now();

  constructor(
    private readonly session: Session,
    private readonly network: Network,
  ) {
    this.#scheduleHeartbeat();
  }

  #scheduleHeartbeat(): void {
    this.#batchIntervalMs = this.network.getParameters(this.session.cutBatch).batch_interval_ms;
    this.#heartbeat = setTimeout(() => {
      if (this.session.isConnected && !this.isStale) {
        this.#currentAtMs = Date.now();
      }
      this.#scheduleHeartbeat();
    }, HEARTBEAT_BATCHES * this.#batchIntervalMs);
  }

  get isStale(): boolean {
    return Date.now() - this.#currentAtMs > MAX_GAP_BATCHES * this.#batchIntervalMs;
  }

  /** Resolves once a gateway has reported its last cut. */
  async refreshCut(): Promise<void> {
    const requestedAtMs = Date.now();
    const { cutBatch } = await runQuery(this.session, { case: "getProgress", value: {} }, "progress");
    this.session.observeCut(cutBatch);
    this.#currentAtMs = requestedAtMs;
  }

  stop(): void {
    clearTimeout(this.#heartbeat);
  }
}
