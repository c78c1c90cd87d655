import { MAX_GAP_BATCHES } from "./chain-view.js";
import type { Network } from "./network.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

const HEARTBEAT_BATCHES = 2;

/**
 * Tracks whether `session.view.cutBatch` is recent enough to base an expiry on. It is not after a blocked event loop, a
 * suspension or a disconnection. A received message proves nothing then, since it may have waited in a buffer.
 */
export class CutMonitor {
  #heartbeat?: ReturnType<typeof setTimeout>;
  #batchIntervalMs = 0;

  constructor(
    private readonly session: Session,
    private readonly network: Network,
  ) {
    this.#scheduleHeartbeat();
  }

  #scheduleHeartbeat(): void {
    this.#batchIntervalMs = this.network.getParameters(this.session.view.cutBatch).batch_interval_ms;
    this.#heartbeat = setTimeout(() => {
      if (this.session.isConnected && !this.session.primary?.stallError && !this.isStale) {
        this.session.view.cutCurrentAtMs = Date.now();
      }
      this.#scheduleHeartbeat();
    }, HEARTBEAT_BATCHES * this.#batchIntervalMs);
  }

  get isStale(): boolean {
    return Date.now() - this.session.view.cutCurrentAtMs > MAX_GAP_BATCHES * this.#batchIntervalMs;
  }

  /** Resolves once a gateway has reported its last cut. */
  async refreshCut(): Promise<void> {
    const requestedAtMs = Date.now();
    const { cutBatch } = await runQuery(this.session, { case: "getProgress", value: {} }, "progress");
    this.session.view.advanceCut(cutBatch);
    this.session.view.cutCurrentAtMs = requestedAtMs;
  }

  stop(): void {
    clearTimeout(this.#heartbeat);
  }
}
