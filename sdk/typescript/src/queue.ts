import { Bundle, usesLongSlot } from "./bundle.js";
import { CreditAccount, computeSlots, computeUnits, MAX_BUNDLE_BATCHES } from "./credit.js";
import { LONG_SLOT_WEIGHT } from "./envelope.js";
import { createReadOnlyKeyError, createUnavailableError } from "./errors.js";
import { FlushSchedule } from "./flush-schedule.js";
import { isCancel, MAX_BODY_OPERATIONS, type Operation } from "./operations.js";
import { QuotaWindow } from "./quota.js";
import type { Session } from "./session.js";
import type { SubkeyFetcher } from "./subkey-fetcher.js";
import type { SubmissionOrder } from "./submission-order.js";
import { readElapsedMs } from "./timers.js";

/** Bounds the wait for a gateway, so that an order is not placed long after an outage began. */
const DELIVERY_TIMEOUT_MS = 5000;
/** Bounds the wait for a flush, so that a long batch interval does not use up DELIVERY_TIMEOUT_MS. */
const MAX_FLUSH_DELAY_MS = 2000;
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
 * schedule decides when to flush.
 */
export class Queue {
  bundles: Bundle[] = [];
  readonly credit: CreditAccount;
  readonly quota: QuotaWindow;
  readonly schedule = new FlushSchedule();
  #queuedUnits = 0;
  /** Why the first bundle had to wait at the last flush. */
  #obstacle: Error | undefined;
  /** Set while a flush is scheduled. */
  #cancelFlush?: () => void;
  /** Set while the queue keeps a second link for its probes. */
  #hasSecondLink = false;

  /** `sealBundle` charges `credit` and `quota`. */
  constructor(
    private readonly session: Session,
    trader: number,
    private readonly subkeyFetcher: SubkeyFetcher,
    private readonly order: SubmissionOrder,
    private readonly sealBundle: (bundle: Bundle) => void,
  ) {
    this.credit = new CreditAccount(session.view.parameters.batch_interval_ms);
    this.quota = new QuotaWindow(session, trader, () => this.retryFlush());
  }

  /** Returns the bundle that now ends with `operations`. It has failed if they are refused. */
  addOperations(operations: Operation[]): Bundle {
    const last = this.bundles.at(-1);
    const hasRoom = last && this.#canAppend(last, operations);
    const bundle = hasRoom ? last : new Bundle();
    const firstIndex = bundle.operationCount;
    const addedUnits = computeUnits(firstIndex + operations.length) - computeUnits(firstIndex);
    const isCancelOnly = operations.every(isCancel);
    // An operation that fits the padding is paid for, unless the bundle was accepted only as a cancel.
    const cause =
      addedUnits > 0 || (bundle.isCancelOnly && !isCancelOnly) ? this.#checkAdmission(isCancelOnly) : undefined;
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
    bundle.addOperations(operations);
    this.#queuedUnits += addedUnits;
    if (firstIndex < FLUSH_OPERATION_COUNT && bundle.operationCount >= FLUSH_OPERATION_COUNT) {
      this.#scheduleFlush(0);
    } else if (!this.#cancelFlush) {
      const { credit, intervalMs } = this.credit;
      this.#scheduleFlush(this.schedule.computeDelayMs(Math.min(credit.bundleBatches, MAX_BUNDLE_BATCHES), intervalMs));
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
    if (this.#obstacle && readElapsedMs() - bundle.queuedAtMs > MAX_JOIN_AGE_MS) {
      return false;
    }
    const count = bundle.operationCount + operations.length;
    const hasLongKind = bundle.hasLongKind || operations.some(usesLongSlot);
    return count <= MAX_BODY_OPERATIONS && this.#estimateSlots(count, hasLongKind) <= this.quota.slots;
  }

  /** Returns an upper bound on the slots of an unsealed bundle. */
  #estimateSlots(operationCount: number, hasLongKind: boolean): number {
    return computeSlots(operationCount) * (hasLongKind && this.session.view.header?.epoch ? LONG_SLOT_WEIGHT : 1);
  }

  #refillCredit(): void {
    this.credit.refill(this.session.view.cutBatch, this.quota.usedSlots > 0);
  }

  #checkOutage(isCancelOnly: boolean): Error | undefined {
    return this.credit.checkOutage(isCancelOnly, this.quota.usedSlots > 0);
  }

  /** Refuses what cannot be sealed at once during an overload. Otherwise operations wait for their credit. */
  #checkAdmission(isCancelOnly: boolean): Error | undefined {
    const outage = this.#checkOutage(isCancelOnly);
    if (outage || !this.credit.isOverloaded) {
      return outage;
    }
    this.#refillCredit();
    return this.credit.checkBalance(this.credit.balance - this.#queuedUnits, isCancelOnly);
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
    this.#refillCredit();
    this.#refuseExcess();
    this.#refuseDuringOutage();
    let maxOperationCount = 0;
    for (let bundle = this.bundles[0]; bundle; bundle = this.bundles[0]) {
      const obstacle = this.#findObstacle(bundle);
      if (primary?.isKeyReadOnly) {
        bundle.fail({ status: "refused", cause: createReadOnlyKeyError() });
      } else if (isUndeliverable(bundle) || (primary?.isTooSlow && view.revealWindowMs > 0)) {
        bundle.fail({ status: "refused", cause: obstacle ?? this.#obstacle ?? createDeliveryError() });
      } else if (obstacle) {
        this.#obstacle = obstacle;
        break;
      } else {
        this.sealBundle(bundle);
        maxOperationCount = Math.max(maxOperationCount, bundle.operationCount);
      }
      this.#queuedUnits -= computeUnits(bundle.operationCount);
      this.bundles.shift();
    }
    this.schedule.observeFlush(maxOperationCount);
    if (this.bundles.length > 0) {
      this.#scheduleFlush(this.credit.intervalMs / RETRIES_PER_BATCH);
    } else {
      this.#obstacle = undefined;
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
      this.credit.checkBalance(this.credit.balance, isCancelOnly) ??
      this.quota.checkSlots(this.#estimateSlots(operationCount, hasLongKind))
    );
  }

  /** Refuses, during an overload, the bundles that the next batch's credit does not cover. */
  #refuseExcess(): void {
    if (!this.credit.isOverloaded) {
      return;
    }
    let availableUnits = this.credit.balance + this.credit.share;
    this.bundles = this.bundles.flatMap((bundle) => {
      const cause = this.credit.checkBalance(availableUnits, bundle.isCancelOnly);
      if (cause && this.credit.checkBalance(availableUnits, true)) {
        bundle.fail({ status: "refused", cause });
        this.#queuedUnits -= computeUnits(bundle.operationCount);
        return [];
      }
      const kept = cause ? this.#refuseExceptCancels(bundle, cause) : bundle;
      availableUnits -= computeUnits(kept?.operationCount ?? 0);
      return kept ?? [];
    });
  }

  /** Also refuses the orders behind a cancel that waits, which would otherwise accumulate. */
  #refuseDuringOutage(): void {
    const cause = this.#checkOutage(false);
    if (cause) {
      this.bundles = this.bundles.flatMap((bundle) =>
        bundle.isCancelOnly ? bundle : (this.#refuseExceptCancels(bundle, cause) ?? []),
      );
    }
  }

  /** Returns the bundle that takes the position of `bundle`, if it has any cancels. */
  #refuseExceptCancels(bundle: Bundle, cause: Error): Bundle | undefined {
    const cancels = bundle.refuseExceptCancels(cause);
    this.#queuedUnits += computeUnits(cancels?.operationCount ?? 0) - computeUnits(bundle.operationCount);
    return cancels;
  }
}
