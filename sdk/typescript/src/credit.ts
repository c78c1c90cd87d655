import { create } from "@bufbuild/protobuf";
import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { type Credit, CreditSchema } from "./generated/kiwara/v1/queries_pb.js";

export const ENVELOPE_UNITS = 3;
const DEFAULT_CREDIT = create(CreditSchema, { orderUnits: 12288, cancelUnits: 2048 });
/** Lets a light trader save for an envelope that covers two batches. */
const EXTRA_BURST_UNITS = 32;
/** Bounds the delay that a gateway can ask for. */
export const MAX_BUNDLE_BATCHES = 2;
/** Bounds what a trader earns while it awaits a cut. No new share reaches it while the exchange or the client lags. */
const MAX_INTERVALS_PER_CUT = 2;
/** The time after which a running gateway turns a limit into an overload or a stall. */
const MAX_HOLD_INTERVALS = 8;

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
 * is positive, and one of cancels while the debt is below `cancelUnits`.
 */
export class CreditAccount {
  balance = Infinity;
  #announced = DEFAULT_CREDIT;
  #announcedAtMs = 0;
  #expiresAtMs = 0;
  /** Whether the trader has run out of balance under `#announced`. */
  #isExhausted = false;
  #refilledAtMs = 0;
  /** `#earnedIntervals` have been credited since this cut, while the trader awaited an acknowledgment. */
  #cutBatch = 0n;
  #earnedIntervals = 0;

  constructor(public intervalMs: number) {}

  get credit(): Credit {
    return Date.now() < this.#expiresAtMs ? this.#announced : DEFAULT_CREDIT;
  }

  /** The units per batch interval. The connection has one trader. */
  get share(): number {
    const { orderUnits, traderCredits } = this.credit;
    return traderCredits[0]?.orderUnits ?? orderUnits;
  }

  get isOverloaded(): boolean {
    const { overloaded, orderUnits } = this.credit;
    return overloaded || orderUnits === 0;
  }

  setCredit(credit: Credit | undefined, intervalMs: number): void {
    this.#announced = credit ?? DEFAULT_CREDIT;
    this.#announcedAtMs = Date.now();
    this.#expiresAtMs = Date.now() + this.#announced.validMs;
    this.#isExhausted = false;
    this.intervalMs = intervalMs;
  }

  /** During a stall, the rate for cancels repays a debt. An overload does not expire while the trader awaits a cut. */
  refill(cutBatch: bigint, hasUnacknowledged: boolean): void {
    const { share } = this;
    let intervalCount = Math.max(0, Date.now() - this.#refilledAtMs) / this.intervalMs;
    if (!hasUnacknowledged || cutBatch !== this.#cutBatch) {
      this.#cutBatch = cutBatch;
      this.#earnedIntervals = 0;
    } else {
      intervalCount = Math.min(intervalCount, MAX_INTERVALS_PER_CUT - this.#earnedIntervals);
      this.#earnedIntervals += intervalCount;
      if (this.isOverloaded) {
        this.#expiresAtMs = Date.now() + this.#announced.validMs;
      }
    }
    const capacity = share + Math.min(MAX_BUNDLE_BATCHES * share, EXTRA_BURST_UNITS);
    this.balance = Math.min(this.balance + (share || this.credit.cancelUnits) * intervalCount, capacity);
    this.#refilledAtMs = Date.now();
  }

  /**
   * Refuses orders once the trader has exhausted a credit that no gateway replaces in time. They would otherwise
   * accumulate, and leave at once under the open share of a restarted gateway.
   */
  checkOutage(isCancelOnly: boolean, hasUnacknowledged: boolean): GatewayError | undefined {
    const timeoutMs = Math.max(this.#announced.validMs, MAX_HOLD_INTERVALS * this.intervalMs);
    if (isCancelOnly || !this.#isExhausted || !hasUnacknowledged || Date.now() - this.#announcedAtMs < timeoutMs) {
      return undefined;
    }
    const message = "the trader has used its credit, and no gateway has renewed it";
    return new GatewayError({ code: ErrorCode.OVERLOADED, message, retryAfterMs: this.intervalMs });
  }

  /** Returns an error unless `balance` allows another envelope. */
  checkBalance(balance: number, isCancelOnly: boolean): GatewayError | undefined {
    const { share } = this;
    if ((isCancelOnly && balance + this.credit.cancelUnits > 0) || (share > 0 && balance > 0)) {
      return undefined;
    }
    this.#isExhausted ||= share > 0 && Date.now() < this.#expiresAtMs;
    const message = share === 0 ? "the gateway reports that batches do not settle" : "the trader has used its credit";
    return new GatewayError({ code: ErrorCode.OVERLOADED, message, retryAfterMs: this.intervalMs });
  }
}
