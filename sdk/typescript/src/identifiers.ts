/** Generates identifiers without stored state or coordination between the clients of one trader. */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

/** Generated order IDs are above Unix times in microseconds, and are safe integers. */
const MIN_ORDER_ID = 2n ** 52n;
const ORDER_ID_START_RANGE = 2n ** 51n;
/** The scale of the Go SDK's nonces: 1,024 per microsecond. */
const NONCES_PER_MS = 1_024_000n;
const MAX_CLIENT_ID = 2n ** 24n - 1n;

/** Returns a generator of consecutive client order IDs from a random start. */
export function createOrderIdGenerator(): () => bigint {
  let nextId = MIN_ORDER_ID + drawBelow(ORDER_ID_START_RANGE);
  return () => nextId++;
}

/** Returns a generator of strictly increasing nonces: the Unix time, with a random fraction of a millisecond. */
export function createNonceGenerator(): () => bigint {
  let lastNonce = 0n;
  return () => {
    const firstNonce = BigInt(Date.now()) * NONCES_PER_MS;
    lastNonce = lastNonce < firstNonce ? firstNonce + drawBelow(NONCES_PER_MS) : lastNonce + 1n;
    return lastNonce;
  };
}

/** Returns a random 24-bit ID other than 0, by which the matchers keep one client's envelopes in order. */
export function drawClientId(): number {
  return Number(1n + drawBelow(MAX_CLIENT_ID));
}

function drawBelow(limit: bigint): bigint {
  return BigInt(`0x${bytesToHex(randomBytes(8))}`) % limit;
}
