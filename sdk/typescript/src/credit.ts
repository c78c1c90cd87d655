import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import type { Credit } from "./generated/kiwara/v1/queries_pb.js";

const ENVELOPE_UNITS = 3;

export type Bucket = "orders" | "cancels";

/** The cost of an envelope with `operationCount` operations in short slots. */
export function computeUnits(operationCount: number): number {
  return operationCount === 0 ? 0 : ENVELOPE_UNITS + 2 ** Math.ceil(Math.log2(operationCount));
}

/** A trader's two token buckets, which apply while its gateway announces an overload. */
export class CreditAccount {
  #credit?: Credit;
  #intervalMs = 1;
  #expiresAtMs = 0;
  #refilledAtMs = 0;
  readonly #balances = { orders: 0, cancels: 0 };

  get isLimited(): boolean {
    return Date.now() < this.#expiresAtMs;
  }

  /** An absent `credit` lifts the limit. */
  setCredit(credit: Credit | undefined, intervalMs: number): void {
    if (this.isLimited) {
      this.#refillBuckets();
    } else {
      this.#balances.orders = this.#balances.cancels = Infinity;
    }
    this.#credit = credit;
    this.#intervalMs = intervalMs;
    this.#expiresAtMs = credit ? Date.now() + credit.validMs : 0;
  }

  hasUnits(bucket: Bucket): boolean {
    this.#refillBuckets();
    return !this.isLimited || this.#balances[bucket] > 0;
  }

  chargeUnits(bucket: Bucket, unitCount: number): void {
    this.#balances[bucket] -= unitCount;
  }

  createError(bucket: Bucket): GatewayError {
    const debtMs = (Math.max(1, -this.#balances[bucket]) / this.#getRate(bucket)) * this.#intervalMs;
    return new GatewayError({
      code: ErrorCode.OVERLOADED,
      message: `the trader has used its credit of ${this.#getRate(bucket)} units per batch for ${bucket}`,
      retryAfterMs: Math.ceil(Math.min(Math.max(debtMs, this.#intervalMs), this.#expiresAtMs - Date.now())),
    });
  }

  #getRate(bucket: Bucket): number {
    return (bucket === "orders" ? this.#credit?.orderUnits : this.#credit?.cancelUnits) ?? 0;
  }

  #refillBuckets(): void {
    const intervalCount = Math.max(0, Date.now() - this.#refilledAtMs) / this.#intervalMs;
    this.#refilledAtMs = Date.now();
    for (const bucket of ["orders", "cancels"] as const) {
      const rate = this.#getRate(bucket);
      this.#balances[bucket] = Math.min(rate, this.#balances[bucket] + rate * intervalCount);
    }
  }
}
