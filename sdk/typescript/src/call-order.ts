/**
 * From rules 6, a GOOD_TILL_TIME order with an expiry in a reserved range is a call order: it expires after the auction
 * that ends its market's call.
 */

import type { Integer } from "./bytes.js";
import type { NetworkParameters } from "./network.js";
import type { Operation } from "./operations.js";

const CALL_ORDER_RULES_VERSION = 6;
const FIRST_CALL_EXPIRY_MS = 200_000_000_000_000n;
const CALL_EXPIRY_RANGE_MS = 1n << 43n;
/** How long an emulated call order waits for a late batch. */
const CALL_GRACE_MS = 2000n;

/** Returns the expiry of an order for the call whose published end is `endMs`. */
export function computeCallExpiry(endMs: bigint): bigint {
  return FIRST_CALL_EXPIRY_MS + (endMs < CALL_EXPIRY_RANGE_MS ? endMs : CALL_EXPIRY_RANGE_MS - 1n);
}

/** Reports whether `expiryMs` is that of a call order, and so is no time. */
export function isCallExpiry(expiryMs: Integer): boolean {
  return expiryMs >= FIRST_CALL_EXPIRY_MS && expiryMs < FIRST_CALL_EXPIRY_MS + CALL_EXPIRY_RANGE_MS;
}

/** Gives each call order an expiry after its call's scheduled end, unless `parameters` have call orders. */
export function emulateCallOrders(operations: Operation[], parameters: NetworkParameters): void {
  if ((parameters.rules_version ?? 1) >= CALL_ORDER_RULES_VERSION) {
    return;
  }
  for (const operation of operations) {
    const order = "order" in operation ? operation.order : undefined;
    if (order?.expiryMs !== undefined && isCallExpiry(order.expiryMs)) {
      const endMs = BigInt(order.expiryMs) - FIRST_CALL_EXPIRY_MS;
      order.expiryMs = endMs + BigInt(parameters.batch_interval_ms) + CALL_GRACE_MS;
    }
  }
}
