/** The body of a compact envelope, in which an entry's length depends on its operation's kind, and on a request's reference. */

import { Writer } from "./bytes.js";
import {
  getAnnotations,
  isCancel,
  isGoodTillTime,
  isSessionKind,
  type LimitOrder,
  type Operation,
  writeOperation,
} from "./operations.js";

export const LONG_SLOT_BYTES = 96;
const CANCEL_TAG = 0x60;
const ORDER_TAG = 0x80;
const REPLACEMENT_TAG = 0xc0;
const ACCOUNT_BITS = 30n;
const INSTRUMENT_BITS = 24n;
const SIDE_SHIFT = 63n;
const POST_ONLY_BIT = 1n << 62n;
const MAX_ORDER_LOTS = 2n ** 32n;
const MAX_ORDER_UNITS = 2n ** 62n;
const CANCEL_BYTES = 9;
const ORDER_BYTES = 24;
const EXPIRY_BYTES = 8;
const TARGET_BYTES = 13;
const UNIQUE_ORDER_BYTES = 33;
const LITERAL_EXPIRY_BYTES = 9;
const AMEND_ORDER_BYTES = 40;
const SESSION_REQUEST_BYTES = 11;

/** Reports whether some valid values make an operation of this kind longer than a short slot. */
export function isLongKind(operation: Operation): boolean {
  switch (operation.kind) {
    case "placeOrder":
      return isGoodTillTime(operation.order);
    case "transfer":
    case "issue":
    case "redeem":
      return getAnnotations(operation) !== undefined;
    default:
      return isSessionKind(operation) || (!isCancel(operation) && operation.kind !== "createAccount");
  }
}

/** Returns the packed form of `operations`, which `encodeBody` must accept. */
export function packBody(operations: Operation[]): Uint8Array {
  const writer = new Writer();
  for (const operation of operations) {
    const entry = packEntry(operation).toBytes();
    writer.writeRaw(entry).writeRaw(new Uint8Array(Math.max(0, getEntryLength(operation) - entry.length)));
  }
  return writer.toBytes();
}

function getEntryLength(operation: Operation): number {
  if (operation.kind === "placeOrder" || operation.kind === "replaceOrder") {
    const expiryLength = isGoodTillTime(operation.order) ? EXPIRY_BYTES : 0;
    return ORDER_BYTES + expiryLength + (operation.kind === "replaceOrder" ? TARGET_BYTES : 0);
  }
  switch (operation.kind) {
    case "cancelOrder":
      return CANCEL_BYTES;
    case "placeUniqueOrder":
      return UNIQUE_ORDER_BYTES + (isGoodTillTime(operation.order) ? LITERAL_EXPIRY_BYTES : 0);
    case "amendOrder":
      return AMEND_ORDER_BYTES;
    case "sessionRequest":
      return SESSION_REQUEST_BYTES + operation.reference.length;
    default:
      return isLongKind(operation) ? LONG_SLOT_BYTES : ORDER_BYTES;
  }
}

function packEntry(operation: Operation): Writer {
  if (operation.kind === "cancelOrder") {
    return new Writer().writeRaw([CANCEL_TAG]).writeUint("clientOrderId", operation.clientOrderId, 8);
  }
  if (operation.kind === "placeOrder" && isPackable(operation.order)) {
    return packOrder(ORDER_TAG, operation.order);
  }
  if (operation.kind === "replaceOrder" && isPackable(operation.order)) {
    const openQuantity = BigInt(operation.openQuantity ?? 0);
    if (openQuantity <= MAX_ORDER_LOTS) {
      return packOrder(REPLACEMENT_TAG, operation.order)
        .writeUint("clientOrderId", operation.clientOrderId, 8)
        .writeUint("openQuantity", openQuantity, 5);
    }
  }
  return new Writer().writeBytes(writeOperation(new Writer(), operation).toBytes());
}

/** Holds for every valid order. */
function isPackable(order: LimitOrder): boolean {
  const [price, quantity] = [BigInt(order.price), BigInt(order.quantity)];
  const hasValidSize =
    price >= 1n && quantity >= 1n && quantity <= MAX_ORDER_LOTS && price * quantity <= MAX_ORDER_UNITS;
  return hasValidSize && order.account < 1n << ACCOUNT_BITS && order.instrument < 1n << INSTRUMENT_BITS;
}

function packOrder(tag: number, order: LimitOrder): Writer {
  const [price, quantity] = [BigInt(order.price), BigInt(order.quantity)];
  const width = BigInt(quantity.toString(2).length - 1);
  const flags = (BigInt(order.side) << SIDE_SHIFT) | (order.postOnly ? POST_ONLY_BIT : 0n);
  const writer = new Writer()
    .writeRaw([tag + Number(width)])
    .writeUint("clientOrderId", order.clientOrderId, 8)
    .writeUint("account", (BigInt(order.timeInForce) << ACCOUNT_BITS) | BigInt(order.account), 4)
    .writeUint("instrument", order.instrument, 3)
    .writeUint("price", flags | ((price - 1n) << width) | (quantity - (1n << width)), 8);
  return isGoodTillTime(order) ? writer.writeUint("expiryMs", order.expiryMs ?? 0, 8) : writer;
}
