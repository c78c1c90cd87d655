import type { Link } from "./link.js";
import type { Session } from "./session.js";

/** This many cuts that pass an overdue envelope show that its gateway does not forward it. */
const DROPPED_CUT_COUNT = 2n;
/** Bounds the rate of the swaps that are not caused by a silent primary. */
const MIN_SWAP_INTERVAL_MS = 5000;

export interface Wait {
  /** The `performance.now()` from which an answer is awaited, and Infinity if none is. */
  waitStartMs: number;
  /** Set by a verified acknowledgment. */
  admittedBatch?: bigint;
}

function awaitsVerdict({ waitStartMs, admittedBatch }: Wait): boolean {
  return waitStartMs !== Infinity && admittedBatch === undefined;
}

/**
 * Decides when the standby replaces a primary that is still connected. Once an answer is overdue, it probes the primary
 * and then the standby. It swaps them only on evidence that the standby is better, so a stalled network causes no resend.
 */
export class OverdueMonitor {
  #timer?: ReturnType<typeof setTimeout>;
  #swappedAtMs = -Infinity;
  /** The oldest overdue envelope without an answer, and the primary's last cut when it was found. */
  #unacknowledged?: { nonce: bigint; cutBatch: bigint };

  constructor(
    private readonly session: Session,
    private readonly pending: ReadonlyMap<bigint, Wait>,
  ) {}

  start(): void {
    if (this.session.usesStandby && !this.#timer) {
      this.#checkEnvelopes();
    }
  }

  stop(): void {
    clearTimeout(this.#timer);
  }

  /** Called when `standby` has answered a probe. */
  compareLinks(standby: Link): void {
    const { primary } = this.session;
    if (
      !primary ||
      standby !== this.session.standby ||
      standby.slowSampleCount > 0 ||
      standby.isLate ||
      !this.session.usesStandby
    ) {
      return;
    }
    if (this.session.isPrimarySilent) {
      this.#swapLinks(new Error(`an answer is overdue, and gateway ${primary.endpoint.index} is silent`));
    } else if (performance.now() - this.#swappedAtMs < MIN_SWAP_INTERVAL_MS) {
      return;
    } else if (this.#isEnvelopeDropped(standby.cutBatch)) {
      primary.hasDroppedEnvelopes = true;
      this.#swapLinks(
        new Error(`${DROPPED_CUT_COUNT} cuts passed an envelope sent to gateway ${primary.endpoint.index}`),
      );
    } else if (primary.isTooSlow || this.#canReturnTo(standby)) {
      this.#swapLinks(this.session.checkRoundTrip());
    }
  }

  get #probeTimeoutMs(): number {
    return this.session.getProbeTimeoutMs(this.session.primary);
  }

  #canReturnTo(standby: Link): boolean {
    return (
      this.session.isFirstChoice(standby) &&
      !standby.hasDroppedEnvelopes &&
      standby.cutBatch + 1n >= this.session.view.cutBatch
    );
  }

  #checkEnvelopes(): void {
    const timeoutMs = this.session.view.parameters.batch_interval_ms + this.#probeTimeoutMs;
    let oldest = { nonce: 0n, waitStartMs: performance.now() };
    for (const [nonce, { waitStartMs }] of this.pending) {
      oldest = waitStartMs < oldest.waitStartMs ? { nonce, waitStartMs } : oldest;
    }
    const remainingMs = oldest.waitStartMs + timeoutMs - performance.now();
    if (this.pending.size === 0) {
      this.#timer = undefined;
    } else if (remainingMs > 0) {
      this.#timer = setTimeout(() => this.#checkEnvelopes(), remainingMs);
    } else {
      this.session.primary?.probeAfterTimeout();
      // A timer can fire a millisecond early.
      this.#timer = setTimeout(() => this.#checkProbe(oldest.nonce), this.#probeTimeoutMs + 2);
    }
  }

  #checkProbe(nonce: bigint): void {
    const { primary } = this.session;
    this.#timer = setTimeout(() => this.#checkEnvelopes(), this.session.view.parameters.batch_interval_ms);
    if (primary && (primary.probeWaitMs >= this.#probeTimeoutMs || this.#unacknowledged?.nonce === nonce)) {
      this.session.probeStandby();
    } else if (primary) {
      this.#unacknowledged = { nonce, cutBatch: primary.cutBatch };
    }
  }

  #isEnvelopeDropped(cutBatch: bigint): boolean {
    const overdue = this.#unacknowledged;
    const wait = overdue && this.pending.get(overdue.nonce);
    return Boolean(overdue && wait && awaitsVerdict(wait) && cutBatch >= overdue.cutBatch + DROPPED_CUT_COUNT);
  }

  #swapLinks(cause?: Error): void {
    this.#swappedAtMs = performance.now();
    this.#unacknowledged = undefined;
    this.session.swapLinks(cause);
  }
}
