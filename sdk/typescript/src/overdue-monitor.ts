import { BACKOFF_STEP_MS, TimeoutBackoff } from "./backoff.js";
import type { ChainView } from "./chain-view.js";
import type { Failover } from "./failover.js";
import type { Link } from "./link.js";

/** The time that a healthy gateway may take beyond the round trip. With escrow, an acknowledgment may accompany its outcome. */
const ANSWER_MARGIN_MS = 40;
const ESCROW_ANSWER_MARGIN_MS = 100;
/** What a gateway that limits its traders may add for its queue. */
const QUEUEING_MARGIN_MS = 1000;
/** How many times shorter a standby's queueing delay must be than the primary's silence. */
const STANDBY_SPEED_RATIO = 4;
/** After this time even a slow standby replaces a silent primary. */
const MAX_SILENCE_MS = 15_000;
/** This many cuts that pass an overdue envelope show that its gateway does not forward it. */
const DROPPED_CUT_COUNT = 2n;
/** Bounds the rate of the swaps that are not caused by a silent primary. */
const MIN_SWAP_INTERVAL_MS = 5000;
/** Each further time that a gateway drops envelopes, the client stays away this many times longer. */
const DROP_PENALTY_FACTOR = 4;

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
  /** The envelopes without a final status, by nonce. */
  #pending: ReadonlyMap<bigint, Wait> = new Map();
  #isMonitoring = false;
  #swappedAtMs = -Infinity;
  /** Grows when an answer was overdue although the primary was healthy. */
  readonly #answerBackoff = new TimeoutBackoff();
  /** The time of the standby's last late reply, which explains the primary's silence until then. */
  #standbyLateAtMs = -Infinity;
  /** The oldest overdue envelope without an answer, and the primary's last cut when it was found. */
  #unacknowledged?: { nonce: bigint; cutBatch: bigint };

  constructor(
    private readonly failover: Failover,
    private readonly view: ChainView,
  ) {}

  /** Follows `pending` until it is empty. */
  monitorEnvelopes(pending: ReadonlyMap<bigint, Wait>): void {
    this.#pending = pending;
    if (this.failover.needsStandby && !this.#isMonitoring) {
      this.#isMonitoring = true;
      this.#checkEnvelopes();
    }
  }

  /** Calls `hedgeQuery` if a query becomes overdue, and checks a primary that has sent nothing meanwhile. Call the result at its end. */
  monitorQuery(hedgeQuery: () => void): () => void {
    const { primary, timers, mayUseStandby } = this.failover;
    const frameCount = primary?.frameCount;
    const checkQuery = () => {
      hedgeQuery();
      if (primary && primary === this.failover.primary && primary.frameCount === frameCount) {
        this.#probePrimary();
      }
    };
    return mayUseStandby ? timers.schedule(this.#answerTimeoutMs, checkQuery) : () => {};
  }

  /** A late reply does not speak for a standby: after a pause of both gateways, or of the client, either may answer first. */
  observeProbeReply(link: Link): void {
    const { failover } = this;
    const isLate =
      link.latestRoundTripMs > this.#getProbeTimeoutMs(link) ||
      (link.wasSuspected && link.queueingDelayMs > ANSWER_MARGIN_MS);
    if (link.wasSuspected) {
      this.#answerBackoff.raiseExtension();
    }
    if (isLate) {
      // One lost packet makes a reply late, so a single sample must not postpone a swap by its whole delay.
      failover.backoff.raiseExtension(link === failover.standby ? 0 : link.queueingDelayMs);
    }
    const { primary, standby } = failover;
    if (!primary || link !== standby) {
      failover.closeUnneededStandby();
      return;
    }
    this.#standbyLateAtMs = isLate ? performance.now() : this.#standbyLateAtMs;
    const missingMs = this.#computeMissingSilenceMs(primary, STANDBY_SPEED_RATIO * standby.queueingDelayMs);
    const isSilent = missingMs <= 0;
    if (!isSilent && primary.isSuspected) {
      // The standby is asked again as soon as its answer can decide.
      const delayMs = isLate ? Math.min(missingMs, this.#getProbeTimeoutMs(primary)) : missingMs;
      failover.timers.schedule(delayMs, () => this.#checkProbe());
    }
    if (primary.stallError && (isSilent || primary.probeWaitMs >= MAX_SILENCE_MS)) {
      failover.replaceStalledPrimary(primary);
    } else if (!isLate && standby.slowSampleCount === 0 && failover.mayUseStandby) {
      this.#compareLinks(primary, standby, isSilent);
    }
  }

  #compareLinks(primary: Link, standby: Link, isSilent: boolean): void {
    const { index } = primary.endpoint;
    if (isSilent) {
      this.#swapLinks(new Error(`an answer is overdue, and gateway ${index} is silent`));
    } else if (!this.failover.needsStandby || performance.now() - this.#swappedAtMs < MIN_SWAP_INTERVAL_MS) {
      return;
    } else if (this.#isEnvelopeDropped(primary, standby)) {
      primary.dropPenaltyMs = DROP_PENALTY_FACTOR * primary.dropPenaltyMs || MIN_SWAP_INTERVAL_MS;
      this.#swapLinks(new Error(`${DROPPED_CUT_COUNT} cuts passed an envelope sent to gateway ${index}`));
    } else if (primary.isTooSlow || this.#canReturnTo(standby, primary)) {
      this.#swapLinks(primary.checkRoundTrip(this.view.revealWindowMs));
    }
  }

  /** Only the first step of `#answerBackoff` applies, so that it delays a failover once. */
  #getProbeTimeoutMs(link?: Link): number {
    const firstStepMs = Math.min(this.#answerBackoff.extensionMs, BACKOFF_STEP_MS);
    return (
      (link?.shortestRoundTripMs ?? 0) + ANSWER_MARGIN_MS + Math.max(this.failover.backoff.extensionMs, firstStepMs)
    );
  }

  get #answerTimeoutMs(): number {
    const extensionMs = Math.max(this.failover.backoff.extensionMs, this.#answerBackoff.extensionMs);
    const marginMs = this.view.header?.epoch ? ESCROW_ANSWER_MARGIN_MS : ANSWER_MARGIN_MS;
    const roundTripMs = this.failover.primary?.shortestRoundTripMs ?? 0;
    const queueingMs = this.failover.primary?.isLimited ? QUEUEING_MARGIN_MS : 0;
    return this.view.parameters.batch_interval_ms + roundTripMs + marginMs + queueingMs + extensionMs;
  }

  /** How much longer the primary alone must leave its probe unanswered, to reach its timeout and `minSilenceMs`. */
  #computeMissingSilenceMs(primary: Link, minSilenceMs = 0): number {
    const silenceMs = Math.min(primary.probeWaitMs, performance.now() - this.#standbyLateAtMs);
    return Math.max(this.#getProbeTimeoutMs(primary), minSilenceMs) - silenceMs;
  }

  #canReturnTo(standby: Link, primary: Link): boolean {
    return (
      this.failover.gateways.isPreferred(standby.endpoint, primary.endpoint) &&
      performance.now() - this.#swappedAtMs >= standby.dropPenaltyMs &&
      standby.cutBatch + 1n >= this.view.cutBatch
    );
  }

  #checkEnvelopes(): void {
    const timeoutMs = this.#answerTimeoutMs;
    let oldest = { nonce: 0n, waitStartMs: performance.now() };
    for (const [nonce, { waitStartMs }] of this.#pending) {
      oldest = waitStartMs < oldest.waitStartMs ? { nonce, waitStartMs } : oldest;
    }
    this.#isMonitoring = this.#pending.size > 0;
    const remainingMs = oldest.waitStartMs + timeoutMs + this.#computeGraceMs(oldest.waitStartMs) - performance.now();
    if (this.#isMonitoring) {
      this.failover.timers.schedule(remainingMs > 0 ? remainingMs : timeoutMs, () => this.#checkEnvelopes());
    }
    if (remainingMs <= 0) {
      this.#probePrimary(oldest.nonce);
    }
  }

  /** Other frames from the primary postpone a timeout by up to a batch interval, which avoids needless probes. */
  #computeGraceMs(waitStartMs: number): number {
    const receivedAtMs = this.failover.primary?.receivedAtMs ?? -Infinity;
    return Math.min(Math.max(receivedAtMs - waitStartMs, 0), this.view.parameters.batch_interval_ms);
  }

  /** `nonce` is that of the overdue envelope, if any. */
  #probePrimary(nonce?: bigint): void {
    const { failover } = this;
    failover.primary?.probeAfterTimeout();
    if (nonce !== undefined && this.#unacknowledged?.nonce === nonce) {
      failover.probeStandby();
    }
    failover.timers.schedule(this.#getProbeTimeoutMs(failover.primary), () => this.#checkProbe(nonce));
  }

  #checkProbe(nonce?: bigint): void {
    const { primary } = this.failover;
    if (primary && this.#computeMissingSilenceMs(primary) <= 0) {
      this.failover.probeStandby();
    } else if (primary && nonce !== undefined && this.#unacknowledged?.nonce !== nonce) {
      const wait = this.#pending.get(nonce);
      this.#unacknowledged = wait && awaitsVerdict(wait) ? { nonce, cutBatch: primary.cutBatch } : undefined;
    }
  }

  /** Whether cuts have passed an envelope that the standby would forward sooner. */
  #isEnvelopeDropped(primary: Link, standby: Link): boolean {
    const overdue = this.#unacknowledged;
    const wait = overdue && this.#pending.get(overdue.nonce);
    if (!overdue || !wait || !awaitsVerdict(wait) || standby.cutBatch < overdue.cutBatch + DROPPED_CUT_COUNT) {
      return false;
    }
    return !primary.isLimited || (!standby.isLimited && performance.now() - wait.waitStartMs >= QUEUEING_MARGIN_MS);
  }

  #swapLinks(cause?: Error): void {
    this.#swappedAtMs = performance.now();
    this.#unacknowledged = undefined;
    this.failover.swapLinks(cause);
  }
}
