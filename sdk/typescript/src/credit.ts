import { create } from "@bufbuild/protobuf";
import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { type Credit, CreditSchema } from "./generated/kiwara/v1/queries_pb.js";

const ENVELOPE_UNITS = 3;
const DEFAULT_CREDIT = create(CreditSchema, { orderUnits: 12288, cancelUnits: 2048 });
/** Lets a light trader save for an envelope that covers two batches. */
const MAX_EXTRA_BURST_UNITS = 32;
/** The credit for which operations may wait outside an overload. */
const HELD_INTERVALS = 4;
/** What may wait at the rate that all traders have. It covers a heavy trader during a pause. */
const COMMON_HELD_UNITS = 1 << 17;

/** The cost of an envelope with `operationCount` operations, in slots of `slotUnits`. */
export function computeUnits(operationCount: number, slotUnits = 1): number {
  return operationCount === 0 ? 0 : ENVELOPE_UNITS + slotUnits * 2 ** Math.ceil(Math.log2(operationCount));
}

/** A trader's token buckets. */
export class CreditAccount {
  /** The cost of the accepted operations that the balance does not include yet. */
  unsealedUnits = 0;
  #announced = DEFAULT_CREDIT;
  #expiresAtMs = 0;
  #refilledAtMs = 0;
  #balance = Infinity;
  #cancelReserve = Infinity;

  constructor(public intervalMs: number) {}

  get credit(): Credit {
    return Date.now() < this.#expiresAtMs ? this.#announced : DEFAULT_CREDIT;
  }

  setCredit(credit: Credit | undefined, intervalMs: number): void {
    this.#announced = credit ?? DEFAULT_CREDIT;
    this.#expiresAtMs = Date.now() + this.#announced.validMs;
    this.intervalMs = intervalMs;
  }

  get hasReserve(): boolean {
    return this.#cancelReserve > 0;
  }

  drawReserve(unitCount: number): void {
    this.#cancelReserve -= unitCount;
    this.#balance += unitCount;
  }

  /**
   * Decides on an envelope that follows `precedingUnits` of unsealed ones. Returns whether there is credit for it now,
   * or an error if it may not wait for that either.
   */
  checkCredit(precedingUnits: number): boolean | GatewayError {
    const { orderUnits, cancelUnits, overloaded, traderCredits } = this.credit;
    // The connection has one trader.
    const rate = traderCredits[0]?.orderUnits ?? orderUnits;
    const intervalCount = Math.max(0, Date.now() - this.#refilledAtMs) / this.intervalMs;
    // What was accepted before the rate fell keeps its credit.
    const burstUnits = rate + Math.min(2 * rate, MAX_EXTRA_BURST_UNITS) + this.unsealedUnits;
    this.#balance = Math.min(this.#balance + rate * intervalCount, burstUnits);
    this.#cancelReserve = Math.min(this.#cancelReserve + cancelUnits * intervalCount, cancelUnits);
    this.#refilledAtMs = Date.now();
    const availableUnits = this.#balance - precedingUnits;
    const heldUnits =
      rate === orderUnits ? COMMON_HELD_UNITS : HELD_INTERVALS * Math.max(rate, DEFAULT_CREDIT.orderUnits);
    const canWait = rate > 0 && availableUnits + (overloaded ? 0 : heldUnits) > 0;
    return canWait ? availableUnits > 0 : this.createError();
  }

  chargeUnits(unitCount: number): void {
    this.#balance -= unitCount;
  }

  createError(): GatewayError {
    const message =
      this.credit.orderUnits === 0
        ? "the gateway reports that batches do not settle"
        : "the trader has used its credit";
    return new GatewayError({ code: ErrorCode.OVERLOADED, message, retryAfterMs: this.intervalMs });
  }
}
