import type { NextCut } from "./generated/kiwara/v1/queries_pb.js";
import { drawBetween } from "./timers.js";

/** The minimum time between two flushes. */
const MIN_INTERVAL_MS = 5;
/** The part of the batch interval before a deadline in which nothing is held. */
const CUT_MARGIN_SHARE = 1 / 10;
/** The part before a deadline by which the operations of the first half of a batch are sent. */
const BURST_MARGIN_SHARE = 1 / 3;
/** The part after a deadline in which nothing is held, since the cut may be late. */
const LATE_CUT_SHARE = 1 / 20;
/** The part by which the deadline may be postponed per batch. */
const CUT_DRIFT_SHARE = 1 / 50;
/** How long an announcement is used. */
const MAX_AGE_BATCHES = 5;

/**
 * Decides how long the first operation after a flush waits for others. An envelope's time of arrival within a batch has
 * no effect on the result, so a busy client holds operations during the early part of a batch.
 */
export class FlushSchedule {
  /** The last time to send an envelope for the cut of `batch` is between `deadlineMs` and `uncertaintyMs` after it. */
  #cut = { batch: 0, deadlineMs: -Infinity, uncertaintyMs: 0, intervalMs: 0 };
  #flushedAtMs = -Infinity;
  /** When small bundles may next leave. It is undefined unless the gateway asks for bundling. */
  #bundleDueAtMs?: number;

  /** Postpones the deadline only gradually, because a message that waited in a buffer makes it appear later than it is. */
  observeNextCut(nextCut: NextCut | undefined, roundTripMs: number): void {
    const previous = this.#cut;
    const batch = Number(nextCut?.batch ?? 0);
    const intervalMs = (nextCut?.intervalUs ?? 0) / 1000;
    const announcedMs = performance.now() + (nextCut?.deadlineUs ?? 0) / 1000 - roundTripMs;
    const age = batch - previous.batch;
    const isRecent = intervalMs === previous.intervalMs && age >= 0 && age <= MAX_AGE_BATCHES;
    const delayMs = isRecent ? announcedMs - previous.deadlineMs - age * intervalMs * (1 + CUT_DRIFT_SHARE) : 0;
    const uncertaintyMs = Math.min(Math.max(delayMs, 0), intervalMs / 2);
    this.#cut = { batch, deadlineMs: announcedMs - uncertaintyMs, uncertaintyMs, intervalMs };
  }

  /** Starts another bundle period if the flush has sent the bundles. */
  observeFlush(hasSentBundles: boolean, bundlePeriodMs: number): void {
    this.#flushedAtMs = performance.now();
    if (hasSentBundles && this.#bundleDueAtMs !== undefined) {
      this.#bundleDueAtMs = performance.now() + bundlePeriodMs;
    }
  }

  /**
   * Returns for how long small bundles must still wait. It shortens the first period at random, since all clients learn
   * of it at once.
   */
  computeBundleDelayMs(bundlePeriodMs: number): number {
    if (bundlePeriodMs === 0) {
      this.#bundleDueAtMs = undefined;
      return 0;
    }
    this.#bundleDueAtMs ??= performance.now() + drawBetween(0, bundlePeriodMs);
    return Math.min(Math.max(this.#bundleDueAtMs - performance.now(), 0), bundlePeriodMs);
  }

  /**
   * Waits for the end of the bundle period, or else for MIN_INTERVAL_MS since the last flush, or for a random part of
   * the slack before the next cut.
   */
  computeDelayMs(bundlePeriodMs: number): number {
    if (bundlePeriodMs > 0) {
      return this.computeBundleDelayMs(bundlePeriodMs);
    }
    const slackMs = this.#computeSlackMs();
    return Math.max(MIN_INTERVAL_MS - (performance.now() - this.#flushedAtMs), drawBetween(slackMs / 2, slackMs));
  }

  /** Returns the time until the next deadline, if that is known. */
  #computeWaitMs(): number | undefined {
    const { deadlineMs, intervalMs } = this.#cut;
    const waitMs = deadlineMs - performance.now();
    const isKnown = intervalMs > 0 && waitMs >= -MAX_AGE_BATCHES * intervalMs;
    return isKnown ? ((waitMs % intervalMs) + intervalMs) % intervalMs : undefined;
  }

  /** Returns how long an operation can be held without changing its batch. */
  #computeSlackMs(): number {
    const { intervalMs, uncertaintyMs } = this.#cut;
    const waitMs = this.#computeWaitMs();
    if (waitMs === undefined || waitMs > intervalMs * (1 - LATE_CUT_SHARE) - uncertaintyMs) {
      return 0;
    }
    return Math.max(waitMs - intervalMs * BURST_MARGIN_SHARE, (waitMs - intervalMs * CUT_MARGIN_SHARE) / 2, 0);
  }
}
