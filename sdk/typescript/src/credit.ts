import { create } from "@bufbuild/protobuf";
import { createUnavailableError, GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { type Credit, CreditSchema } from "./generated/kiwara/v1/queries_pb.js";
import { readElapsedMs } from "./timers.js";

export const ENVELOPE_UNITS = 3;
const DEFAULT_CREDIT = create(CreditSchema, { orderUnits: 12288, cancelUnits: 2048, validMs: 60_000 });
/** Lets a light trader save for an envelope. */
const EXTRA_BURST_UNITS = 16;
/** Lets it send one before the previous is acknowledged. */
const EXTRA_WINDOW_SLOTS = 4;
/** Bounds the delay that a gateway can ask for. */
const MAX_BUNDLE_PERIOD_MS = 2000;
/** A trader's window without a connection. The next gateway gets all of it at once. */
const MAX_OFFLINE_UNITS = 2048;
/** An order waits for credit for this long, or HOLD_INTERVALS if that is longer, plus the bundle period. */
const MIN_HOLD_TIMEOUT_MS = 1000;
const HOLD_INTERVALS = 2;

/** The padded size of an envelope with `operationCount` operations. */
export function computeSlots(operationCount: number): number {
  return 1 << (32 - Math.clz32(operationCount - 1));
}

/** The cost of an envelope with `operationCount` operations, in slots of `slotUnits`. */
export function computeUnits(operationCount: number, slotUnits = 1): number {
  return operationCount === 0 ? 0 : ENVELOPE_UNITS + slotUnits * computeSlots(operationCount);
}

/**
 * A trader's token bucket, which earns the share that the gateway grants. An envelope may be sealed while the balance
 * is positive and the window has room, and one of cancels also while the reserve has room.
 */
export class CreditAccount {
  /** The cost of the unsealed bundles. */
  queuedUnits = 0;
  /** The cost of the unacknowledged cancels that were not charged to the balance. */
  reserveUnits = 0;
  /** Set from when an order has waited too long until the bucket is full. Orders then do not wait. */
  isShedding = false;
  #balance = Infinity;
  #announced = DEFAULT_CREDIT;
  #expiresAtMs = 0;
  #refilledAtMs = 0;
  /** When the bucket was last full and the window had room, unless `isShedding`. Any earlier wait was not for credit. */
  #fullAtMs = -Infinity;

  /** `window` counts the trader's unacknowledged slots. */
  constructor(
    public intervalMs: number,
    private readonly window: { usedSlots: number },
    private readonly isConnected: () => boolean,
  ) {}

  get isCurrent(): boolean {
    return Date.now() < this.#expiresAtMs;
  }

  get isStalled(): boolean {
    return this.#sharePerMs === 0 && this.isCurrent;
  }

  get bundlePeriodMs(): number {
    return this.isCurrent ? Math.min(this.#announced.bundleMs, MAX_BUNDLE_PERIOD_MS) : 0;
  }

  get holdTimeoutMs(): number {
    return Math.max(MIN_HOLD_TIMEOUT_MS, HOLD_INTERVALS * this.intervalMs) + this.bundlePeriodMs;
  }

  get #sharePerMs(): number {
    return this.#announced.unitsPerSecond / 1000 || this.#announced.orderUnits / this.intervalMs;
  }

  /** Is true if nothing is unacknowledged, so that a trader can always send one envelope. */
  get #hasWindowRoom(): boolean {
    if (!this.isConnected()) {
      return this.window.usedSlots + this.queuedUnits <= MAX_OFFLINE_UNITS;
    }
    const { windowMs, bundleMs } = this.#announced;
    return (
      windowMs === 0 ||
      this.window.usedSlots - this.reserveUnits <= this.#sharePerMs * (windowMs + bundleMs) + EXTRA_WINDOW_SLOTS
    );
  }

  setCredit(credit: Credit | undefined, intervalMs: number): void {
    this.#announced = credit ?? DEFAULT_CREDIT;
    this.#expiresAtMs = Date.now() + this.#announced.validMs;
    this.intervalMs = intervalMs;
  }

  refill(): void {
    const capacity = this.#sharePerMs * Math.max(this.intervalMs, this.bundlePeriodMs) + EXTRA_BURST_UNITS;
    const earnedUnits = this.#sharePerMs * Math.max(0, Date.now() - this.#refilledAtMs);
    this.#balance = Math.min(this.#balance + earnedUnits, capacity);
    this.#refilledAtMs = Date.now();
    if (this.#balance < capacity || !this.#hasWindowRoom) {
      return;
    }
    if (this.queuedUnits < capacity) {
      this.isShedding = false;
    }
    if (!this.isShedding) {
      this.#fullAtMs = readElapsedMs();
    }
  }

  /** Whether a bundle that was queued at `queuedAtMs` has waited for credit for the hold timeout. */
  hasWaitedTooLong(queuedAtMs: number): boolean {
    return readElapsedMs() - Math.max(queuedAtMs, this.#fullAtMs) >= this.holdTimeoutMs;
  }

  /** Returns an error if a new order must not wait for credit. */
  checkAdmission(): GatewayError | undefined {
    this.refill();
    // An old credit is renewed by an acknowledgment, or else once an order waits.
    const isKnown = this.isCurrent || this.window.usedSlots > 0;
    const isExhausted = (isKnown && this.#balance <= this.queuedUnits) || (!this.isConnected() && !this.#hasWindowRoom);
    return this.isStalled || (this.isShedding && isExhausted) ? this.#createRefusal() : undefined;
  }

  /** Returns an error if a bundle must wait for credit. */
  checkBundle(isCancelOnly: boolean): GatewayError | undefined {
    const hasCredit = this.#sharePerMs > 0 && this.#balance > 0 && this.#hasWindowRoom;
    return hasCredit || this.#canUseReserve(isCancelOnly) ? undefined : this.#createRefusal();
  }

  /** Returns the part of `units` that it has added to `reserveUnits`. */
  chargeEnvelope(units: number, isCancelOnly: boolean): number {
    const reserveUnits = this.#canUseReserve(isCancelOnly) ? units : 0;
    this.reserveUnits += reserveUnits;
    this.#balance -= units - reserveUnits;
    return reserveUnits;
  }

  #canUseReserve(isCancelOnly: boolean): boolean {
    return isCancelOnly && this.reserveUnits < this.#announced.cancelUnits;
  }

  #createRefusal(): GatewayError {
    if (!this.isConnected()) {
      const cause = `no gateway is connected, and more than ${MAX_OFFLINE_UNITS} units of the trader's operations wait`;
      return createUnavailableError(cause);
    }
    const message =
      this.#sharePerMs === 0 ? "the gateway reports that batches do not settle" : "the trader has used its credit";
    return new GatewayError({ code: ErrorCode.OVERLOADED, message, retryAfterMs: this.intervalMs });
  }
}
