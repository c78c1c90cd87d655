import { Bundle, usesLongSlot } from "./bundle.js";
import { CreditAccount, computeSlots, computeUnits } from "./credit.js";
import { LONG_SLOT_WEIGHT } from "./envelope.js";
import { createReadOnlyKeyError, createUnavailableError } from "./errors.js";
import { FlushSchedule } from "./flush-schedule.js";
import { isCancel, isOrderCancel, MAX_BODY_OPERATIONS, type Operation } from "./operations.js";
import { createQuotaError, QuotaWindow } from "./quota.js";
import type { Session } from "./session.js";
import type { SubkeyFetcher } from "./subkey-fetcher.js";
import type { SubmissionOrder } from "./submission-order.js";
import { readElapsedMs } from "./timers.js";

/** Bounds the wait for a gateway, so that an order is not placed long after an outage began. */
export const DELIVERY_TIMEOUT_MS = 5000;
/** Bounds the wait for a flush, so that a long batch interval does not use up DELIVERY_TIMEOUT_MS. */
const MAX_FLUSH_DELAY_MS = 2000;
/** Bounds the wait of held cancels behind each other. */
const MAX_CANCEL_DELAY_MS = 60_000;
/** The age up to which a bundle that waits accepts operations. Each restarts its DELIVERY_TIMEOUT_MS. */
const MAX_JOIN_AGE_MS = 250;
/** How long a stale cut waits for a busy primary's reply before the standby is asked too. */
const MAX_PRIMARY_PROBE_WAIT_MS = 500;
/** How long a link that was opened for such probes is kept. A failed one is replaced before a bundle times out. */
const SECOND_LINK_LIFETIME_MS = 3000;
/** At this size a bundle leaves at the end of the task, so that a heavy sender's bytes do not all arrive just before a cut. */
const FLUSH_OPERATION_COUNT = 128;
/** How often the queue examines the bundles that wait for credit. */
const RETRIES_PER_BATCH = 8;

export function isUndeliverable(bundle: Bundle): boolean {
  return readElapsedMs() - bundle.joinedAtMs >= DELIVERY_TIMEOUT_MS;
}

export function createDeliveryError(): Error {
  return createUnavailableError(`no gateway was reached for ${DELIVERY_TIMEOUT_MS} ms`);
}

/**
 * The only component that holds operations. They wait in order, in unsealed bundles. A flush seals the bundles up to the
 * first that has an obstacle: no recent cut, no subkeys, an earlier envelope's retry, no credit or no quota. The
 * schedule decides when to flush, and when a small bundle may leave.
 */
export class Queue {
  bundles: Bundle[] = [];
  readonly credit: CreditAccount;
  readonly quota: QuotaWindow;
  readonly schedule = new FlushSchedule();
  /** Why the first bundle had to wait at the last flush. */
  #obstacle: Error | undefined;
  /** Set while a flush is scheduled. */
  #cancelFlush?: () => void;
  /** Set while the queue keeps a second link for its probes. */
  #hasSecondLink = false;
  /** Set from when a bundle lacks quota until the queue is empty. */
  #isWaitingForQuota = false;
  /** When a bundle last left such a queue. */
  #advancedAtMs = -Infinity;
  /** When a bundle last lacked room while the estimate was below the quota. */
  #limitedAtMs = -Infinity;
  /** When #handleLackOfQuota examines the queue again. A new cancel clears it. */
  #nextScanAtMs = -Infinity;

  /** `sealBundle` charges `credit` and `quota`. */
  constructor(
    private readonly session: Session,
    trader: number,
    private readonly subkeyFetcher: SubkeyFetcher,
    private readonly order: SubmissionOrder,
    private readonly holdsDuringOverload: boolean,
    private readonly sealBundle: (bundle: Bundle) => void,
  ) {
    this.quota = new QuotaWindow(session, trader, () => this.retryFlush());
    this.credit = new CreditAccount(session.view.parameters.batch_interval_ms, this.quota, () =>
      Boolean(session.primary),
    );
  }

  /**
   * Returns the bundle that now ends with `operations`. It has failed if they are refused. If their call began long
   * ago, at `calledAtMs`, they get a bundle of their own, whose DELIVERY_TIMEOUT_MS counts from then.
   */
  addOperations(operations: Operation[], calledAtMs?: number): Bundle {
    if (!this.session.primary) {
      this.session.failover.urgentUntilMs = performance.now() + DELIVERY_TIMEOUT_MS;
    }
    const last = this.bundles.at(-1);
    const isLate = calledAtMs !== undefined && readElapsedMs() - calledAtMs > MAX_JOIN_AGE_MS;
    const hasRoom = last && !isLate && !last.isBackdated && this.#canAppend(last, operations);
    const bundle = hasRoom ? last : new Bundle(readElapsedMs(), isLate ? calledAtMs : undefined);
    const firstIndex = bundle.operationCount;
    const addedUnits = computeUnits(firstIndex + operations.length) - computeUnits(firstIndex);
    const isCancelOnly = operations.every(isCancel);
    // An operation that fits the padding is paid for, unless the bundle was accepted only as a cancel.
    const needsCredit = !isCancelOnly && (addedUnits > 0 || bundle.isCancelOnly);
    const cause = needsCredit && !this.holdsDuringOverload && this.credit.checkAdmission();
    if (cause) {
      const refused = new Bundle();
      refused.fail({ status: "refused", cause });
      return refused;
    }
    if (!hasRoom) {
      this.bundles.push(bundle);
    } else if (this.#obstacle) {
      bundle.joinedAtMs = readElapsedMs();
    }
    bundle.isOffline ||= !hasRoom && !isLate && !this.session.primary;
    bundle.addOperations(operations);
    if (isCancelOnly && operations.some(isOrderCancel)) {
      this.#nextScanAtMs = -Infinity;
    }
    this.credit.queuedUnits += addedUnits;
    if (firstIndex < FLUSH_OPERATION_COUNT && bundle.operationCount >= FLUSH_OPERATION_COUNT) {
      this.#scheduleFlush(0);
    } else if (!this.#cancelFlush) {
      this.#scheduleFlush(this.schedule.computeDelayMs(this.credit.bundlePeriodMs));
    }
    return bundle;
  }

  /** Follows an event that may have removed an obstacle. */
  retryFlush(): void {
    if (this.#obstacle) {
      this.#flush();
    }
  }

  abort(cause: Error): void {
    for (const bundle of this.bundles.splice(0)) {
      bundle.fail({ status: "refused", cause });
    }
  }

  /** Whether `bundle` is recent and, with its padding, still fits the trader's quota after `operations`. */
  #canAppend(bundle: Bundle, operations: Operation[]): boolean {
    const maxAgeMs = this.credit.bundlePeriodMs > 0 ? this.credit.holdTimeoutMs : MAX_JOIN_AGE_MS;
    if (this.#obstacle && readElapsedMs() - bundle.queuedAtMs > maxAgeMs) {
      return false;
    }
    const count = bundle.operationCount + operations.length;
    const hasLongKind = bundle.hasLongKind || operations.some(usesLongSlot);
    return count <= MAX_BODY_OPERATIONS && this.#estimateSlots(count, hasLongKind) <= this.quota.slots;
  }

  /**
   * Merges into `first`, which is about to be sealed, the following bundles that were opened without a connection. The
   * backlog of all traders arrives at once after an outage, and an envelope costs several times what an operation does.
   */
  #mergeOfflineBundles(first: Bundle): void {
    for (let next = this.bundles[1]; next?.isOffline && this.session.primary; next = this.bundles[1]) {
      const count = first.operationCount + next.operationCount;
      const slots = this.#estimateSlots(count, first.hasLongKind || next.hasLongKind);
      const hasRoom = count <= MAX_BODY_OPERATIONS && slots <= this.quota.slots && this.quota.hasRoom(slots);
      if (!hasRoom || this.credit.checkBundle(first.isCancelOnly && next.isCancelOnly)) {
        return;
      }
      this.credit.queuedUnits +=
        computeUnits(count) - computeUnits(first.operationCount) - computeUnits(next.operationCount);
      first.mergeBundle(next);
      this.bundles.splice(1, 1);
    }
  }

  /** Returns an upper bound on the slots of an unsealed bundle, unless PaddingChoice finds room to raise its class. */
  #estimateSlots(operationCount: number, hasLongKind: boolean): number {
    return computeSlots(operationCount) * (hasLongKind && this.session.view.header?.epoch ? LONG_SLOT_WEIGHT : 1);
  }

  /** Without a delay, the flush follows the current task, whose operations therefore share an envelope. */
  #scheduleFlush(delayMs: number): void {
    this.#cancelFlush?.();
    if (delayMs > 0) {
      this.#cancelFlush = this.session.failover.timers.schedule(Math.min(delayMs, MAX_FLUSH_DELAY_MS), () =>
        this.#flush(),
      );
      return;
    }
    let isCancelled = false;
    this.#cancelFlush = () => {
      isCancelled = true;
    };
    queueMicrotask(() => isCancelled || this.#flush());
  }

  #flush(): void {
    const { primary, view } = this.session;
    this.#cancelFlush?.();
    this.#cancelFlush = undefined;
    if (view.isCutStale) {
      primary?.sendProbe();
      // The primary's reply can wait behind a replay for longer than DELIVERY_TIMEOUT_MS. The standby carries no stream.
      if (primary?.isProbeBehindFrames && primary.probeWaitMs > MAX_PRIMARY_PROBE_WAIT_MS) {
        this.#probeSecondLink();
      }
    }
    const { bundlePeriodMs } = this.credit;
    const bundleDelayMs = this.schedule.computeBundleDelayMs(bundlePeriodMs);
    const previousObstacle = this.#obstacle;
    let hasSealed = false;
    this.#obstacle = undefined;
    this.credit.refill();
    for (let bundle = this.bundles[0]; bundle; bundle = this.bundles[0]) {
      if (bundleDelayMs > 0 && this.bundles.length === 1 && bundle.operationCount < FLUSH_OPERATION_COUNT) {
        break;
      }
      this.#handleLackOfCredit(bundle);
      this.#handleLackOfQuota();
      if (bundle !== this.bundles[0]) {
        continue;
      }
      const obstacle = this.#findObstacle(bundle);
      if (primary?.isKeyReadOnly) {
        bundle.fail({ status: "refused", cause: createReadOnlyKeyError() });
      } else if (this.#isOverdue(bundle) || (primary?.isTooSlow && view.revealWindowMs > 0)) {
        bundle.fail({ status: "refused", cause: obstacle ?? previousObstacle ?? createDeliveryError() });
      } else if (obstacle) {
        this.#obstacle = obstacle;
        break;
      } else {
        this.#mergeOfflineBundles(bundle);
        this.sealBundle(bundle);
        hasSealed = true;
        this.#advancedAtMs = this.#isWaitingForQuota ? readElapsedMs() : this.#advancedAtMs;
      }
      this.credit.queuedUnits -= computeUnits(bundle.operationCount);
      this.bundles.shift();
    }
    this.#isWaitingForQuota &&= this.bundles.length > 0;
    this.schedule.observeFlush(hasSealed && bundleDelayMs === 0, bundlePeriodMs);
    if (this.bundles.length > 0) {
      this.#scheduleFlush(this.#obstacle ? this.credit.intervalMs / RETRIES_PER_BATCH : bundleDelayMs);
    }
  }

  /**
   * Opens a second link if there is no standby, but only under escrow. The acknowledgment waits behind the replay too,
   * so a trader's reveal would be late.
   */
  #probeSecondLink(): void {
    const { failover, view } = this.session;
    if (failover.standby) {
      failover.standby.sendProbe();
    } else if (view.header?.epoch && !failover.isStandbyEvicted && !this.#hasSecondLink) {
      const releaseSecondLink = failover.retainSecondLink();
      this.#hasSecondLink = true;
      failover.timers.schedule(SECOND_LINK_LIFETIME_MS, () => {
        this.#hasSecondLink = false;
        releaseSecondLink();
      });
      failover.dialSecondLink();
    }
  }

  /** Spares cancels while the quota admits earlier bundles, if the queue holds or the estimate has delayed them. */
  #isOverdue(bundle: Bundle): boolean {
    const nowMs = readElapsedMs();
    const mayWait = this.holdsDuringOverload || nowMs - this.#limitedAtMs < DELIVERY_TIMEOUT_MS;
    if (mayWait && bundle.isCancelOnly && nowMs - this.#advancedAtMs < DELIVERY_TIMEOUT_MS) {
      return nowMs - bundle.joinedAtMs >= MAX_CANCEL_DELAY_MS;
    }
    return isUndeliverable(bundle);
  }

  /** Returns the reason why `bundle` cannot be sealed now. */
  #findObstacle({ queuedAtMs, isCancelOnly, operationCount, hasLongKind }: Bundle): Error | undefined {
    const { primary, view } = this.session;
    // The reply to a probe that followed the bundle is as recent as the round trip allows.
    if (view.isCutStale && queuedAtMs - view.cutCurrentAtMs > 1) {
      return createDeliveryError();
    }
    return (
      primary?.checkRoundTrip(view.revealWindowMs) ??
      this.subkeyFetcher.obstacle ??
      this.order.checkNewBundle(view.cutBatch, Boolean(view.header?.epoch)) ??
      this.credit.checkBundle(isCancelOnly) ??
      this.quota.checkSlots(this.#estimateSlots(operationCount, hasLongKind))
    );
  }

  /**
   * If the `first` bundle lacks credit, refuses the orders that have waited too long, and all during a stall. A queue
   * that holds refuses only those that delay a cancel.
   */
  #handleLackOfCredit(first: Bundle): void {
    const { credit } = this;
    const cause = credit.checkBundle(first.isCancelOnly);
    if (!cause) {
      return;
    }
    if (!credit.isCurrent) {
      this.session.primary?.sendProbe();
    }
    const lastIndex = this.holdsDuringOverload
      ? this.bundles.findLastIndex((bundle) => bundle.cancelParts.length > 0)
      : Infinity;
    this.bundles = this.bundles.flatMap((bundle, index) => {
      const mayWait = !credit.isStalled && !credit.hasWaitedTooLong(bundle.queuedAtMs);
      if (mayWait || bundle.isCancelOnly || index > lastIndex) {
        return bundle;
      }
      credit.isShedding = true;
      return this.#refuseExceptCancels(bundle, cause) ?? [];
    });
  }

  /**
   * If the first bundle lacks quota, keeps of the orders before a cancel only those that fit one batch together with the
   * cancels. Also refuses the orders that are overdue behind cancels.
   */
  #handleLackOfQuota(): void {
    const estimateBundle = (bundle: Bundle) => this.#estimateSlots(bundle.operationCount, bundle.hasLongKind);
    if (!this.bundles[0] || this.quota.hasRoom(estimateBundle(this.bundles[0]))) {
      return;
    }
    const nowMs = readElapsedMs();
    this.#isWaitingForQuota = true;
    if (this.quota.isLimited) {
      this.#limitedAtMs = nowMs;
    }
    // Each acknowledgment and each refusal leads here, so a scan for each would be quadratic in the queue's length.
    if (nowMs < this.#nextScanAtMs) {
      return;
    }
    this.#nextScanAtMs = nowMs + this.credit.intervalMs / RETRIES_PER_BATCH;
    if (!this.bundles.some((bundle) => bundle.cancelParts.length > 0)) {
      return;
    }
    // A short burst has the hold timeout to leave before a cancel, unless the queue holds.
    const mayDisplaceOrders = (bundle: Bundle) =>
      this.holdsDuringOverload || nowMs - bundle.queuedAtMs >= this.credit.holdTimeoutMs;
    const lastCancelIndex = this.bundles.findLastIndex(
      (bundle) => mayDisplaceOrders(bundle) && bundle.parts.some((part) => part.isOrderCancel),
    );
    const cancelSlots = this.bundles.reduce(
      (sum, bundle) => sum + (bundle.isCancelOnly ? estimateBundle(bundle) : 0),
      0,
    );
    let freeSlots = this.quota.slots - cancelSlots;
    this.bundles = this.bundles.flatMap((bundle, index) => {
      if (bundle.isCancelOnly) {
        return bundle;
      }
      freeSlots -= estimateBundle(bundle);
      const mayWait = (index > lastCancelIndex || freeSlots >= 0) && !isUndeliverable(bundle);
      return mayWait ? bundle : (this.#refuseExceptCancels(bundle, createQuotaError()) ?? []);
    });
  }

  /** Returns the bundle that takes the position of `bundle`, if it has any cancels. */
  #refuseExceptCancels(bundle: Bundle, cause: Error): Bundle | undefined {
    const cancels = bundle.refuseExceptCancels(cause);
    this.credit.queuedUnits += computeUnits(cancels?.operationCount ?? 0) - computeUnits(bundle.operationCount);
    return cancels;
  }
}
