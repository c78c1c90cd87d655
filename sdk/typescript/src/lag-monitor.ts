import { type ChainView, minBatch } from "./chain-view.js";
import type { Failover } from "./failover.js";
import type { Link } from "./link.js";

const CHECK_INTERVAL_MS = 400;
/** Exceeds the ten batches after which an idle stream has a message. */
const MAX_IDLE_BATCHES = 12;
const MIN_IDLE_TIMEOUT_MS = 1500;
/** The idle timeout doubles up to this many times, because a stop of the network makes every client probe. */
const MAX_IDLE_SHIFT = 2;

/**
 * Leaves a primary that answers, but lacks batches that another gateway has settled, as at a partitioned site. While the
 * settlement stream is idle for too long, it compares the two. If the whole network has stopped, neither is ahead.
 */
export class LagMonitor {
  /** The stream of `#primary` has been at `#receivedBatch` for `#idleMs`, or since the last probe of the standby. */
  #primary?: Link;
  #receivedBatch = 0n;
  #idleMs = 0;
  #timeoutCount = 0;
  /** 0, or a batch that the standby had settled before the primary's latest probe. */
  #aheadBatch = 0n;
  /** Set while the primary is suspected. */
  #releaseSecondLink?: () => void;

  constructor(
    private readonly failover: Failover,
    private readonly view: ChainView,
    private readonly stream: { readonly receivedBatch: bigint },
  ) {}

  start(): void {
    this.failover.timers.schedule(CHECK_INTERVAL_MS, () => {
      this.start();
      this.#checkProgress();
    });
  }

  #checkProgress(): void {
    const { primary, standby, gateways } = this.failover;
    if (primary !== this.#primary || this.stream.receivedBatch !== this.#receivedBatch) {
      [this.#primary, this.#receivedBatch, this.#aheadBatch] = [primary, this.stream.receivedBatch, 0n];
      this.#idleMs = this.#timeoutCount = 0;
      this.#releaseSecondLink?.();
      this.#releaseSecondLink = undefined;
    }
    if (!primary || primary.stallError || gateways.usableEndpoints.length < 2) {
      return;
    }
    if (this.#releaseSecondLink && standby) {
      this.#compareLinks(primary, standby);
    }
    this.#idleMs += CHECK_INTERVAL_MS;
    const timeoutMs = Math.max(MAX_IDLE_BATCHES * this.view.parameters.batch_interval_ms, MIN_IDLE_TIMEOUT_MS);
    if (this.#idleMs > timeoutMs << Math.min(this.#timeoutCount, MAX_IDLE_SHIFT)) {
      this.#timeoutCount++;
      this.#idleMs = 0;
      this.#releaseSecondLink ??= this.failover.retainSecondLink();
      this.#probeStandby();
    }
  }

  #probeStandby(): void {
    const { standby, isStandbyEvicted } = this.failover;
    if (standby) {
      standby.needsCertificate = true;
      standby.sendProbe();
    } else if (!isStandbyEvicted) {
      this.failover.dialSecondLink();
    }
  }

  #compareLinks(primary: Link, standby: Link): void {
    const standbyBatch = minBatch(standby.settledBatch, this.view.certifiedBatch);
    if (primary.probeWaitMs > 0) {
      return;
    }
    if (primary.settledBatch < this.#aheadBatch) {
      const message = `gateway is at batch ${primary.settledBatch}, but gateway ${standby.endpoint.index} has settled batch ${this.#aheadBatch}`;
      primary.fail(new Error(message));
    } else if (primary.settledBatch < standbyBatch) {
      this.#aheadBatch = standbyBatch;
      primary.sendProbe();
    }
  }
}
