import { checkBoolean, checkProperties, type PropertySet } from "./arguments.js";
import { checkRange, checkUint, type Integer, KEY_BYTES, Writer } from "./bytes.js";
import { splitDecimal } from "./decimal.js";
import { LimitKind, Phase, Role, SettingKind, Side, TimeInForce } from "./generated/kiwara/v1/records_pb.js";
import { type KeyScope, writeKeyScope } from "./key-scope.js";

export const MAX_BODY_OPERATIONS = 1024;
const MAX_SYMBOL_BYTES = 24;
const MAX_REFERENCE_BYTES = 48;
/** Added to the kind of a movement that is followed by its ID and reference, and to that of a restricted asset. */
export const ANNOTATED_KIND_FLAG = 0x80;
/** Added to the side of a post-only order. */
const POST_ONLY_FLAG = 2;
const READ_ONLY_KEY_BYTE = 2;
/** Added to the restriction of a key that a scope follows. */
const SCOPED_KEY_OFFSET = 2;
const MAX_SESSION_REFERENCE_BYTES = 84;
const MAX_CALENDARS = 255;
const GENERATION_BITS = 40;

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
  /**
   * Fails with WOULD_CROSS if the price reaches the best published opposite limit. The exchange does not store it, so each
   * replacement needs its own. It needs rules version 5.
   */
  postOnly?: boolean;
}

/** The optional properties of a transfer, an issuance or a redemption. */
export interface MovementAnnotations {
  /** Not 0. The movement takes effect at most once within 24 hours; a repetition succeeds with ALREADY_APPLIED. */
  id?: Integer;
  /** Up to 48 bytes of text for the statements of both parties. */
  reference?: string;
}

/** In the order of their bytes, from 1. */
export const ACCOUNT_FLAGS = ["blocked", "frozen"] as const;
export type AccountFlag = (typeof ACCOUNT_FLAGS)[number];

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
  | { kind: "addKey"; key: string; tradeOnly: boolean; scope?: KeyScope }
  | { kind: "addReadOnlyKey"; key: string; scope?: KeyScope }
  | { kind: "revokeKey" | "registerTrader"; key: string }
  /** Only the accounts of `setHolder` can buy or receive a `restricted` asset. */
  | { kind: "registerAsset"; symbol: string; decimals: number; issuerAccount: Integer; restricted?: boolean }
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
  /** The owner sets `blocked`, preferably with `buildAccountBlock`, and the compliance role `frozen`. */
  | { kind: "setAccountStatus"; account: Integer; flag: AccountFlag; enabled: boolean }
  /** The issuer adds an account to the allowlist of a restricted asset, or removes it. */
  | { kind: "setHolder"; asset: number; account: Integer; allowed: boolean }
  /** The compliance role moves a restricted asset from a frozen account to a listed one. `reference` has 1 to 48 bytes. */
  | { kind: "forceTransfer"; source: Integer; destination: Integer; asset: number; amount: Integer; reference: string }
  /** Losing a role also withdraws the trader's pending approvals. */
  | { kind: "setRole"; trader: number; role: Role; held: boolean }
  | { kind: "setThreshold"; role: Role; threshold: Integer }
  /** Approves the next `operationCount` operations of its submission. See `buildProposal`. */
  | { kind: "approve"; deadlineMs: Integer; operationCount: number }
  /** Objects to the operators' pending replacement of the trader's keys. */
  | { kind: "cancelKeyReplacement" }
  /**
   * Opens `order`, unless a unique order of the trader opened with its ID in the last hour. Such a repetition succeeds
   * with ALREADY_APPLIED, and `Result.firstBatches` names the batch of the opening.
   */
  | { kind: "placeUniqueOrder"; order: LimitOrder }
  /** A replacement that keeps all other fields of its target. The values are decimal strings, as for `buildOrder`. */
  | {
      kind: "amendOrder";
      clientOrderId: Integer;
      quantity: string;
      price: string;
      openQuantity?: string;
      postOnly?: boolean;
    }
  /** Fences the session's earlier generations. `generation` is a batch above all that the trader has used. */
  | { kind: "openSession"; sessionId: Integer; generation: Integer }
  /**
   * Runs the next `operationCount` orders or cancels of its submission only if a session has `generation`, and records
   * up to 84 bytes of `reference` before them.
   */
  | { kind: "sessionRequest"; generation: Integer; operationCount: number; reference: Uint8Array }
  /** Drops the transitions of `calendar` (1 to 255) from the future Unix time `timeMs` on, and adds this one. */
  | { kind: "schedulePhase"; calendar: number; timeMs: Integer; phase: Phase };

/** In `setMarket`, names the market that a preceding `listInstrument` of the same submission created. It needs rules 5. */
export const NEWEST_INSTRUMENT = 2 ** 32 - 1;

export const KIND_CODES: Record<Operation["kind"], number> = {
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
  amendOrder: 21,
  openSession: 22,
  sessionRequest: 23,
  schedulePhase: 24,
  setAccountStatus: 25,
  setHolder: 26,
  forceTransfer: 27,
  setRole: 28,
  setThreshold: 29,
  approve: 30,
  placeUniqueOrder: 129,
};

const KIND_ROLES: Partial<Record<Operation["kind"], Role>> = {
  setHalt: Role.OPERATIONS,
  setHaltAll: Role.OPERATIONS,
  schedulePhase: Role.OPERATIONS,
  registerTrader: Role.LISTING,
  registerAsset: Role.LISTING,
  listInstrument: Role.LISTING,
  setLimit: Role.LISTING,
  setMarket: Role.LISTING,
  setSuspension: Role.COMPLIANCE,
  forceTransfer: Role.COMPLIANCE,
  setRole: Role.GOVERNANCE,
  setThreshold: Role.GOVERNANCE,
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
  postOnly: true,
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
  addKey: { kind: true, key: true, tradeOnly: true, scope: true },
  addReadOnlyKey: { kind: true, key: true, scope: true },
  revokeKey: { kind: true, key: true },
  registerTrader: { kind: true, key: true },
  registerAsset: { kind: true, symbol: true, decimals: true, issuerAccount: true, restricted: true },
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
  setAccountStatus: { kind: true, account: true, flag: true, enabled: true },
  setHolder: { kind: true, asset: true, account: true, allowed: true },
  forceTransfer: { kind: true, source: true, destination: true, asset: true, amount: true, reference: true },
  setRole: { kind: true, trader: true, role: true, held: true },
  setThreshold: { kind: true, role: true, threshold: true },
  approve: { kind: true, deadlineMs: true, operationCount: true },
  cancelKeyReplacement: { kind: true },
  placeUniqueOrder: { kind: true, order: true },
  amendOrder: { kind: true, clientOrderId: true, quantity: true, price: true, openQuantity: true, postOnly: true },
  openSession: { kind: true, sessionId: true, generation: true },
  sessionRequest: { kind: true, generation: true, operationCount: true, reference: true },
  schedulePhase: { kind: true, calendar: true, timeMs: true, phase: true },
};

/** Reports whether a cancel-only envelope may hold the operation. */
export function isCancel(operation: Operation): boolean {
  const { kind } = operation;
  return kind === "cancelOrder" || kind === "cancelAll" || kind === "setDeadManSwitch" || isSessionKind(operation);
}

export function isOrderCancel({ kind }: Operation): boolean {
  return kind === "cancelOrder" || kind === "cancelAll";
}

export function isSessionKind({ kind }: Operation): boolean {
  return kind === "openSession" || kind === "sessionRequest";
}

/** What an operation tells of the order that it opens. */
export type ExpectedOrder = LimitOrder | { clientOrderId: Integer };

export function getExpectedOrder(operation: Operation): ExpectedOrder | undefined {
  if (operation.kind === "amendOrder") {
    return { clientOrderId: operation.clientOrderId };
  }
  return "order" in operation ? operation.order : undefined;
}

/** Compares by value, since the range check also accepts a bigint. */
export function isGoodTillTime({ timeInForce }: LimitOrder): boolean {
  return BigInt(timeInForce) === BigInt(TimeInForce.GOOD_TILL_TIME);
}

/** Protects a queued operation from changes by its caller. Only an order, a scope and a request's reference are nested. */
export function copyOperation(operation: Operation): Operation {
  if (operation.kind === "sessionRequest" && operation.reference instanceof Uint8Array) {
    return { ...operation, reference: Uint8Array.from(operation.reference) };
  }
  if ("scope" in operation && operation.scope) {
    return { ...operation, scope: structuredClone(operation.scope) };
  }
  const { order } = operation as { order?: LimitOrder };
  return (order && typeof order === "object" ? { ...operation, order: { ...order } } : { ...operation }) as Operation;
}

export function getAnnotations(operation: Operation): MovementAnnotations | undefined {
  if (operation.kind !== "transfer" && operation.kind !== "issue" && operation.kind !== "redeem") {
    return undefined;
  }
  return operation.id !== undefined || (operation.reference ?? "") !== "" ? operation : undefined;
}

function isRestrictedAsset(operation: Operation): boolean {
  return operation.kind === "registerAsset" && checkBoolean("restricted", operation.restricted ?? false);
}

/**
 * Returns the kill switch of one of the trader's accounts. It cancels the account's orders before this batch's auction,
 * and refuses its orders from the next batch on, under any key. Under rules 5, the orders close before the next batch's
 * auction instead. It is one operation, which no other key's use of the quota can refuse. It needs a full key.
 */
export function buildAccountBlock(account: Integer): Operation[] {
  return [{ kind: "setAccountStatus", account, flag: "blocked", enabled: true }];
}

function getMinRules(operation: Operation): number {
  if (isRestrictedAsset(operation)) {
    return 5;
  }
  const { kind } = operation;
  const isLaterLimit = kind === "setLimit" && operation.limit >= LimitKind.UNIQUE_ORDER_IDS;
  const isLaterSetting = kind === "setMarket" && operation.setting >= SettingKind.CALENDAR;
  if (
    KIND_CODES[kind] >= KIND_CODES.amendOrder ||
    isLaterLimit ||
    isLaterSetting ||
    ("scope" in operation && operation.scope) ||
    ("order" in operation && operation.order?.postOnly)
  ) {
    return 5;
  }
  return KIND_CODES[kind] >= KIND_CODES.setLimit || kind === "addReadOnlyKey" || getAnnotations(operation) ? 2 : 1;
}

/** Throws a RangeError if one of `operations` would make its whole envelope malformed under `rulesVersion`. */
export function checkRules(operations: Operation[], rulesVersion = 1): void {
  for (const operation of operations) {
    const minRules = getMinRules(operation);
    if (minRules > rulesVersion) {
      throw new RangeError(
        `the fields of ${operation.kind} need rules version ${minRules}, but the network has ${rulesVersion}`,
      );
    }
  }
}

/** Throws a RangeError unless the request at `index` guards only orders and cancels among `operations`. */
function checkGuard(operations: Operation[], index: number, operationCount: number): void {
  checkRange("operationCount", operationCount, 1, operations.length - 1 - index);
  for (const guarded of operations.slice(index + 1, index + 1 + Number(operationCount))) {
    if (!getExpectedOrder(guarded) && (!isCancel(guarded) || isSessionKind(guarded))) {
      throw new RangeError(`a sessionRequest guards ${guarded.kind}, expected only orders and cancels`);
    }
  }
}

/** Throws a RangeError unless the approval at `index` guards only operations of one role among `operations`. */
function checkProposal(operations: Operation[], index: number, operationCount: number): void {
  checkRange("operationCount", operationCount, 1, operations.length - 1 - index);
  let firstRole: Role | undefined;
  for (const guarded of operations.slice(index + 1, index + 1 + Number(operationCount))) {
    const isFreeze = guarded.kind === "setAccountStatus" && guarded.flag === "frozen";
    const role = isFreeze ? Role.COMPLIANCE : KIND_ROLES[guarded.kind];
    firstRole ??= role;
    if (role === undefined || role !== firstRole) {
      throw new RangeError(`an approve guards ${guarded.kind}, expected only the operations of one role`);
    }
  }
}

function writeRole(writer: Writer, role: Role): Writer {
  checkRange("role", role, Role.OPERATIONS, Role.GOVERNANCE);
  return writer.writeRaw([Number(role)]);
}

function writeAnnotations(writer: Writer, { id, reference = "" }: MovementAnnotations): void {
  if (id !== undefined && !checkUint("id", id, 64)) {
    throw new RangeError("id is 0, expected a positive integer");
  }
  writeReference(writer.writeUvarints({ id: id ?? 0 }), reference);
}

function writeReference(writer: Writer, reference: string): Writer {
  if (typeof reference !== "string" || /[\p{Cc}\p{Cs}]/u.test(reference)) {
    throw new RangeError(`reference is ${JSON.stringify(reference)}, expected text without control characters`);
  }
  return writer.writeText("reference", reference, MAX_REFERENCE_BYTES);
}

/** Returns the canonical body of `operations`, or throws a RangeError that names the invalid field. */
export function encodeBody(operations: Operation[]): Uint8Array {
  checkRange("the number of operations", operations.length, 1, MAX_BODY_OPERATIONS);
  const writer = new Writer().writeVersion();
  for (const [index, operation] of operations.entries()) {
    writeOperation(writer, operation);
    if (operation.kind === "sessionRequest") {
      checkGuard(operations, index, operation.operationCount);
    } else if (operation.kind === "approve") {
      checkProposal(operations, index, operation.operationCount);
    }
  }
  return writer.toBytes();
}

/** Writes the canonical bytes of `operation`, or throws as `encodeBody` does. */
export function writeOperation(writer: Writer, operation: Operation): Writer {
  if (!Object.hasOwn(KIND_CODES, operation.kind)) {
    throw new RangeError(`kind is ${operation.kind}, expected one of ${Object.keys(KIND_CODES).join(", ")}`);
  }
  checkProperties<object>(operation.kind, operation, KIND_PROPERTIES[operation.kind]);
  const annotations = getAnnotations(operation);
  writeFields(
    writer.writeRaw([
      KIND_CODES[operation.kind] + (annotations || isRestrictedAsset(operation) ? ANNOTATED_KIND_FLAG : 0),
    ]),
    operation,
  );
  if (annotations) {
    writeAnnotations(writer, annotations);
  }
  return writer;
}

function writeRevision(writer: Writer, revision: Operation & { kind: "amendOrder" }): Writer {
  const { quantity, price, openQuantity, postOnly = false } = revision;
  const anyQuantity = { mantissa: 0n, scale: 0 };
  const expected = openQuantity === undefined ? anyQuantity : splitDecimal("openQuantity", openQuantity);
  writer.writeBool(checkBoolean("postOnly", postOnly));
  for (const { mantissa, scale } of [splitDecimal("quantity", quantity), splitDecimal("price", price), expected]) {
    writer.writeUint("mantissa", mantissa, 8).writeRaw([scale]);
  }
  return writer;
}

function writeSessionReference(writer: Writer, reference: Uint8Array): Writer {
  if (!(reference instanceof Uint8Array)) {
    throw new RangeError(`reference is of type ${typeof reference}, expected a Uint8Array`);
  }
  checkRange("the length of reference", reference.length, 0, MAX_SESSION_REFERENCE_BYTES);
  return writer.writeBytes(reference);
}

function writeMovement(
  writer: Writer,
  operation: Operation & { kind: "transfer" | "issue" | "redeem" | "forceTransfer" },
): Writer {
  return writer
    .writeUvarints(operation.kind === "issue" ? {} : { source: operation.source })
    .writeUvarints(operation.kind === "redeem" ? {} : { destination: operation.destination })
    .writeUvarints({ asset: operation.asset }, 32)
    .writeUvarints({ amount: operation.amount });
}

function writeFields(writer: Writer, operation: Operation): Writer {
  switch (operation.kind) {
    case "placeOrder":
    case "placeUniqueOrder":
      return writeOrder(writer, operation.order);
    case "amendOrder":
      return writeRevision(writer.writeUvarints({ clientOrderId: operation.clientOrderId }), operation);
    case "openSession":
      return writer
        .writeUint("sessionId", operation.sessionId, 8)
        .writeUvarints({ generation: operation.generation }, GENERATION_BITS);
    case "sessionRequest": {
      const { generation, operationCount, reference } = operation;
      return writeSessionReference(writer.writeUvarints({ generation, operationCount }, GENERATION_BITS), reference);
    }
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
      return writeMovement(writer, operation);
    case "createAccount":
    case "cancelKeyReplacement":
      return writer;
    case "addKey":
      return writeKey(writer, operation, Number(checkBoolean("tradeOnly", operation.tradeOnly)));
    case "addReadOnlyKey":
      return writeKey(writer, operation, READ_ONLY_KEY_BYTE);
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
      checkRange("limit", operation.limit, LimitKind.QUOTA_SLOTS, LimitKind.MAKER_DISCOUNT_PPM);
      return writer.writeUvarints({ trader: operation.trader, limit: operation.limit, value: operation.value }, 32);
    case "setMarket":
      checkRange("setting", operation.setting, SettingKind.FEE_RATE_PPM, SettingKind.CALL_UNTIL_MS);
      return writer
        .writeUvarints({ instrument: operation.instrument, setting: operation.setting }, 32)
        .writeUvarints({ value: operation.value });
    case "schedulePhase":
      checkRange("calendar", operation.calendar, 1, MAX_CALENDARS);
      checkRange("phase", operation.phase, Phase.CONTINUOUS, Phase.CLOSED);
      return writer
        .writeRaw([Number(operation.calendar)])
        .writeUvarints({ timeMs: operation.timeMs, phase: operation.phase });
    case "setAccountStatus":
      if (!ACCOUNT_FLAGS.includes(operation.flag)) {
        throw new RangeError(`flag is ${operation.flag}, expected blocked or frozen`);
      }
      return writer
        .writeUvarints({ account: operation.account, flag: ACCOUNT_FLAGS.indexOf(operation.flag) + 1 })
        .writeBool(checkBoolean("enabled", operation.enabled));
    case "setHolder":
      return writer
        .writeUvarints({ asset: operation.asset }, 32)
        .writeUvarints({ account: operation.account })
        .writeBool(checkBoolean("allowed", operation.allowed));
    case "forceTransfer":
      if (operation.reference === "") {
        throw new RangeError(`reference is empty, expected 1 to ${MAX_REFERENCE_BYTES} bytes`);
      }
      return writeReference(writeMovement(writer, operation), operation.reference);
    case "setRole":
      writeRole(writer.writeUvarints({ trader: operation.trader }, 32), operation.role);
      return writer.writeBool(checkBoolean("held", operation.held));
    case "setThreshold":
      return writeRole(writer, operation.role).writeUvarints({ threshold: operation.threshold });
    case "approve":
      return writer.writeUvarints({ deadlineMs: operation.deadlineMs, operationCount: operation.operationCount });
    case "setHaltAll":
      return writer.writeBool(checkBoolean("halted", operation.halted));
    case "setSuspension":
      return writer
        .writeUvarints({ trader: operation.trader }, 32)
        .writeBool(checkBoolean("suspended", operation.suspended));
  }
}

function writeKey(writer: Writer, { key, scope }: { key: string; scope?: KeyScope }, restriction: number): Writer {
  writer.writeHex("key", key, KEY_BYTES);
  if (scope === undefined) {
    return writer.writeRaw([restriction]);
  }
  if (!restriction) {
    throw new RangeError("tradeOnly is false, but a full key cannot have a scope");
  }
  return writeKeyScope(writer.writeRaw([restriction + SCOPED_KEY_OFFSET]), scope);
}

function writeOrder(writer: Writer, order: LimitOrder): Writer {
  checkProperties("order", order, ORDER_PROPERTIES);
  const {
    clientOrderId,
    account,
    instrument,
    side,
    timeInForce,
    price,
    quantity,
    expiryMs = 0,
    postOnly = false,
  } = order;
  checkRange("side", side, Side.BUY, Side.SELL);
  checkRange("timeInForce", timeInForce, TimeInForce.ONE_BATCH, TimeInForce.GOOD_TILL_TIME);
  if (Boolean(checkUint("expiryMs", expiryMs, 64)) !== isGoodTillTime(order)) {
    throw new RangeError(`expiryMs is ${expiryMs}, but timeInForce is ${TimeInForce[timeInForce]}`);
  }
  return writer
    .writeUvarints({ clientOrderId, account })
    .writeUvarints({ instrument }, 32)
    .writeRaw([Number(side) + (checkBoolean("postOnly", postOnly) ? POST_ONLY_FLAG : 0), Number(timeInForce)])
    .writeUvarints(expiryMs ? { price, quantity, expiryMs } : { price, quantity });
}
