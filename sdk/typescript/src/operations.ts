import { checkBoolean, checkProperties, type PropertySet } from "./arguments.js";
import { checkRange, checkUint, type Integer, KEY_BYTES, Writer } from "./bytes.js";
import { LimitKind, SettingKind, Side, TimeInForce } from "./generated/kiwara/v1/records_pb.js";

export const MAX_BODY_OPERATIONS = 1024;
const MAX_SYMBOL_BYTES = 24;
const MAX_REFERENCE_BYTES = 48;
/** Added to the kind of a movement that is followed by its ID and reference. */
const ANNOTATED_KIND_FLAG = 0x80;
const READ_ONLY_KEY_BYTE = 2;

/** A limit order in ticks and lots. `Client.buildOrder` converts decimal strings to it. */
export interface LimitOrder {
  /** Unique among the trader's open orders. */
  clientOrderId: bigint;
  account: Integer;
  instrument: number;
  side: Side;
  timeInForce: TimeInForce;
  price: Integer;
  quantity: Integer;
  /** Unix milliseconds, for GOOD_TILL_TIME. */
  expiryMs?: Integer;
}

/** The optional properties of a transfer, an issuance or a redemption. */
export interface MovementAnnotations {
  /** Not 0. The movement takes effect at most once within 24 hours; a repetition succeeds with ALREADY_APPLIED. */
  id?: Integer;
  /** Up to 48 bytes of text for the statements of both parties. */
  reference?: string;
}

/** An order, a cancel or an account action. Amounts are in units and keys are hexadecimal. */
export type Operation =
  | { kind: "placeOrder"; order: LimitOrder }
  | { kind: "cancelOrder"; clientOrderId: Integer }
  /** Atomic. If `openQuantity` is given and not 0, it must equal the lots of `clientOrderId` that are open. */
  | { kind: "replaceOrder"; clientOrderId: Integer; openQuantity?: Integer; order: LimitOrder }
  | { kind: "cancelAll"; account?: Integer; instrument?: number }
  /** A `timeoutMs` of 0 disarms the switch. */
  | { kind: "setDeadManSwitch"; timeoutMs: Integer }
  | ({ kind: "transfer"; source: Integer; destination: Integer; asset: number; amount: Integer } & MovementAnnotations)
  | ({ kind: "issue"; destination: Integer; asset: number; amount: Integer } & MovementAnnotations)
  | ({ kind: "redeem"; source: Integer; asset: number; amount: Integer } & MovementAnnotations)
  | { kind: "createAccount" }
  | { kind: "addKey"; key: string; tradeOnly: boolean }
  | { kind: "addReadOnlyKey"; key: string }
  | { kind: "revokeKey" | "registerTrader"; key: string }
  | { kind: "registerAsset"; symbol: string; decimals: number; issuerAccount: Integer }
  | {
      kind: "listInstrument";
      symbol: string;
      base: number;
      quote: number;
      lotUnits: Integer;
      tickUnits: Integer;
      feeRatePpm: number;
    }
  | { kind: "setHalt"; instrument: number; halted: boolean }
  /** A `value` of 0 restores the default. */
  | { kind: "setLimit"; trader: number; limit: LimitKind; value: number }
  | { kind: "setMarket"; instrument: number; setting: SettingKind; value: Integer }
  /** `halted: false` resumes only the instruments that this operation halted. */
  | { kind: "setHaltAll"; halted: boolean }
  | { kind: "setSuspension"; trader: number; suspended: boolean }
  /** Objects to the operators' pending replacement of the trader's keys. */
  | { kind: "cancelKeyReplacement" };

const KIND_CODES: Record<Operation["kind"], number> = {
  placeOrder: 1,
  cancelOrder: 2,
  replaceOrder: 3,
  cancelAll: 4,
  setDeadManSwitch: 5,
  transfer: 6,
  issue: 7,
  redeem: 8,
  createAccount: 9,
  addKey: 10,
  addReadOnlyKey: 10,
  revokeKey: 11,
  registerTrader: 12,
  registerAsset: 13,
  listInstrument: 14,
  setHalt: 15,
  setLimit: 16,
  setMarket: 17,
  setHaltAll: 18,
  setSuspension: 19,
  cancelKeyReplacement: 20,
};

export const ORDER_PROPERTIES: PropertySet<LimitOrder> = {
  clientOrderId: true,
  account: true,
  instrument: true,
  side: true,
  timeInForce: true,
  price: true,
  quantity: true,
  expiryMs: true,
};

const KIND_PROPERTIES: { [Variant in Operation as Variant["kind"]]: PropertySet<Variant> } = {
  placeOrder: { kind: true, order: true },
  cancelOrder: { kind: true, clientOrderId: true },
  replaceOrder: { kind: true, clientOrderId: true, openQuantity: true, order: true },
  cancelAll: { kind: true, account: true, instrument: true },
  setDeadManSwitch: { kind: true, timeoutMs: true },
  transfer: { kind: true, source: true, destination: true, asset: true, amount: true, id: true, reference: true },
  issue: { kind: true, destination: true, asset: true, amount: true, id: true, reference: true },
  redeem: { kind: true, source: true, asset: true, amount: true, id: true, reference: true },
  createAccount: { kind: true },
  addKey: { kind: true, key: true, tradeOnly: true },
  addReadOnlyKey: { kind: true, key: true },
  revokeKey: { kind: true, key: true },
  registerTrader: { kind: true, key: true },
  registerAsset: { kind: true, symbol: true, decimals: true, issuerAccount: true },
  listInstrument: {
    kind: true,
    symbol: true,
    base: true,
    quote: true,
    lotUnits: true,
    tickUnits: true,
    feeRatePpm: true,
  },
  setHalt: { kind: true, instrument: true, halted: true },
  setLimit: { kind: true, trader: true, limit: true, value: true },
  setMarket: { kind: true, instrument: true, setting: true, value: true },
  setHaltAll: { kind: true, halted: true },
  setSuspension: { kind: true, trader: true, suspended: true },
  cancelKeyReplacement: { kind: true },
};

/** Reports whether a cancel-only envelope may hold the operation. */
export function isCancel({ kind }: Operation): boolean {
  return kind === "cancelOrder" || kind === "cancelAll" || kind === "setDeadManSwitch";
}

/** Compares by value, since the range check also accepts a bigint. */
export function isGoodTillTime({ timeInForce }: LimitOrder): boolean {
  return BigInt(timeInForce) === BigInt(TimeInForce.GOOD_TILL_TIME);
}

/** Protects a queued operation from changes by its caller. Only an order is nested. */
export function copyOperation(operation: Operation): Operation {
  const { order } = operation as { order?: LimitOrder };
  return (order && typeof order === "object" ? { ...operation, order: { ...order } } : { ...operation }) as Operation;
}

export function getAnnotations(operation: Operation): MovementAnnotations | undefined {
  const { id, reference } = operation as MovementAnnotations;
  return id !== undefined || (reference ?? "") !== "" ? (operation as MovementAnnotations) : undefined;
}

/** Throws a RangeError if one of `operations` would make its whole envelope malformed under `rulesVersion`. */
export function checkRules(operations: Operation[], rulesVersion = 1): void {
  for (const operation of rulesVersion < 2 ? operations : []) {
    const { kind } = operation;
    if (KIND_CODES[kind] >= KIND_CODES.setLimit || kind === "addReadOnlyKey" || getAnnotations(operation)) {
      throw new RangeError(`the fields of ${kind} need rules version 2, but the network has ${rulesVersion}`);
    }
  }
}

function writeAnnotations(writer: Writer, { id, reference = "" }: MovementAnnotations): void {
  if (id !== undefined && !checkUint("id", id, 64)) {
    throw new RangeError("id is 0, expected a positive integer");
  }
  if (typeof reference !== "string" || /[\p{Cc}\p{Cs}]/u.test(reference)) {
    throw new RangeError(`reference is ${JSON.stringify(reference)}, expected text without control characters`);
  }
  writer.writeUvarints({ id: id ?? 0 }).writeText("reference", reference, MAX_REFERENCE_BYTES);
}

/** Returns the canonical body of `operations`, or throws a RangeError that names the invalid field. */
export function encodeBody(operations: Operation[]): Uint8Array {
  checkRange("the number of operations", operations.length, 1, MAX_BODY_OPERATIONS);
  const writer = new Writer().writeVersion();
  for (const operation of operations) {
    if (!Object.hasOwn(KIND_CODES, operation.kind)) {
      throw new RangeError(`kind is ${operation.kind}, expected one of ${Object.keys(KIND_CODES).join(", ")}`);
    }
    checkProperties<object>(operation.kind, operation, KIND_PROPERTIES[operation.kind]);
    const annotations = getAnnotations(operation);
    writeFields(writer.writeRaw([KIND_CODES[operation.kind] + (annotations ? ANNOTATED_KIND_FLAG : 0)]), operation);
    if (annotations) {
      writeAnnotations(writer, annotations);
    }
  }
  return writer.toBytes();
}

function writeFields(writer: Writer, operation: Operation): Writer {
  switch (operation.kind) {
    case "placeOrder":
      return writeOrder(writer, operation.order);
    case "cancelOrder":
      return writer.writeUvarints({ clientOrderId: operation.clientOrderId });
    case "replaceOrder": {
      const { clientOrderId, openQuantity = 0, order } = operation;
      return writeOrder(writer.writeUvarints({ clientOrderId, openQuantity }), order);
    }
    case "cancelAll": {
      const { account, instrument } = operation;
      writer.writeBool(account !== undefined).writeUvarints(account === undefined ? {} : { account });
      return writer
        .writeBool(instrument !== undefined)
        .writeUvarints(instrument === undefined ? {} : { instrument }, 32);
    }
    case "setDeadManSwitch":
      return writer.writeUvarints({ timeoutMs: operation.timeoutMs });
    case "transfer":
    case "issue":
    case "redeem":
      return writer
        .writeUvarints(operation.kind === "issue" ? {} : { source: operation.source })
        .writeUvarints(operation.kind === "redeem" ? {} : { destination: operation.destination })
        .writeUvarints({ asset: operation.asset }, 32)
        .writeUvarints({ amount: operation.amount });
    case "createAccount":
    case "cancelKeyReplacement":
      return writer;
    case "addKey":
      return writer.writeHex("key", operation.key, KEY_BYTES).writeBool(checkBoolean("tradeOnly", operation.tradeOnly));
    case "addReadOnlyKey":
      return writer.writeHex("key", operation.key, KEY_BYTES).writeRaw([READ_ONLY_KEY_BYTE]);
    case "revokeKey":
    case "registerTrader":
      return writer.writeHex("key", operation.key, KEY_BYTES);
    case "registerAsset":
      return writer
        .writeText("symbol", operation.symbol, MAX_SYMBOL_BYTES)
        .writeUint("decimals", operation.decimals, 1)
        .writeUvarints({ issuerAccount: operation.issuerAccount });
    case "listInstrument":
      return writer
        .writeText("symbol", operation.symbol, MAX_SYMBOL_BYTES)
        .writeUvarints({ base: operation.base, quote: operation.quote }, 32)
        .writeUvarints({ lotUnits: operation.lotUnits, tickUnits: operation.tickUnits })
        .writeUvarints({ feeRatePpm: operation.feeRatePpm }, 32);
    case "setHalt":
      return writer
        .writeUvarints({ instrument: operation.instrument }, 32)
        .writeBool(checkBoolean("halted", operation.halted));
    case "setLimit":
      checkRange("limit", operation.limit, LimitKind.QUOTA_SLOTS, LimitKind.HISTORY_RATE);
      return writer.writeUvarints({ trader: operation.trader, limit: operation.limit, value: operation.value }, 32);
    case "setMarket":
      checkRange("setting", operation.setting, SettingKind.FEE_RATE_PPM, SettingKind.DELISTED);
      return writer
        .writeUvarints({ instrument: operation.instrument, setting: operation.setting }, 32)
        .writeUvarints({ value: operation.value });
    case "setHaltAll":
      return writer.writeBool(checkBoolean("halted", operation.halted));
    case "setSuspension":
      return writer
        .writeUvarints({ trader: operation.trader }, 32)
        .writeBool(checkBoolean("suspended", operation.suspended));
  }
}

function writeOrder(writer: Writer, order: LimitOrder): Writer {
  checkProperties("order", order, ORDER_PROPERTIES);
  const { clientOrderId, account, instrument, side, timeInForce, price, quantity, expiryMs = 0 } = order;
  checkRange("side", side, Side.BUY, Side.SELL);
  checkRange("timeInForce", timeInForce, TimeInForce.ONE_BATCH, TimeInForce.GOOD_TILL_TIME);
  if (Boolean(checkUint("expiryMs", expiryMs, 64)) !== isGoodTillTime(order)) {
    throw new RangeError(`expiryMs is ${expiryMs}, but timeInForce is ${TimeInForce[timeInForce]}`);
  }
  return writer
    .writeUvarints({ clientOrderId, account })
    .writeUvarints({ instrument }, 32)
    .writeRaw([Number(side), Number(timeInForce)])
    .writeUvarints(expiryMs ? { price, quantity, expiryMs } : { price, quantity });
}
