/** Decodes a trader's canonical records, which docs/formats.md specifies. Properties are in the order of the bytes. */

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { checkRange, KEY_BYTES, Reader } from "./bytes.js";
import { RecordKind } from "./generated/kiwara/v1/queries_pb.js";
import {
  KeyScopeSchema,
  RecordSchema,
  TimeInForce,
  type Record as TraderRecord,
} from "./generated/kiwara/v1/records_pb.js";
import { readKeyScope } from "./key-scope.js";

const ID_PREFIX_BYTES = 16;
const PROPOSAL_ID_BYTES = 32;
const SESSION_ID_BYTES = 8;

/** The kinds of the extensions, which are part of a record. */
const KEY_SCOPE = 33;
const LATER_LIMIT = 34;
const RESULT_CODES = 35;
/** Each kind above this is followed by `bytes`, and is skipped. */
export const LAST_RECORD_KIND = RESULT_CODES;

/** Records that this release cannot decode. */
export class UndecodableRecordsError extends RangeError {}

export function decodeRecords(batch: bigint, trader: number, encoded: Uint8Array): TraderRecord[] {
  const records: TraderRecord[] = [];
  try {
    for (const reader = new Reader(encoded); !reader.isAtEnd;) {
      const kind = Number(reader.readUint(1));
      if (kind > LAST_RECORD_KIND) {
        reader.readBytes();
      } else if (kind === KEY_SCOPE || kind === RESULT_CODES) {
        readExtension(reader, kind, records.at(-1)?.record);
      } else {
        const recordKind = kind === LATER_LIMIT ? RecordKind.LIMIT_CHANGED : kind;
        records.push(create(RecordSchema, { record: readRecord(reader, recordKind, `${batch}-${trader}`) }));
      }
    }
  } catch (cause) {
    const message = `decode the records of trader ${trader} in batch ${batch}: ${(cause as Error).message}`;
    throw new UndecodableRecordsError(`${message}; this client may be too old for the network`, { cause });
  }
  return records;
}

/** Merges an extension into `record`, which precedes it. */
function readExtension(reader: Reader, kind: number, record?: TraderRecord["record"]): void {
  if (kind === KEY_SCOPE && (record?.case === "keyAdded" || record?.case === "keyRevoked")) {
    record.value.scope = create(KeyScopeSchema, readKeyScope(reader));
  } else if (kind === RESULT_CODES && record?.case === "outcome") {
    record.value.results = [...reader.readRaw(record.value.results.length)];
  } else if (kind === RESULT_CODES && record?.case === "orderRejected") {
    record.value.code = Number(reader.readUint(1));
  } else {
    throw new RangeError(`extension ${kind} follows the record ${record?.case}, which it does not extend`);
  }
}

function readRecord(
  reader: Reader,
  kind: RecordKind,
  fillIdPrefix: string,
): MessageInitShape<typeof RecordSchema>["record"] {
  const readBig = () => reader.readUvarint();
  const readNumber = () => Number(reader.readUvarint());
  const readOrderHead = () => ({
    clientOrderId: readBig(),
    account: readBig(),
    instrument: readNumber(),
    side: readNumber(),
  });
  switch (kind) {
    case RecordKind.OUTCOME: {
      const head = { nonce: readBig(), envelopeIdPrefix: reader.readRaw(ID_PREFIX_BYTES), status: readNumber() };
      const results = reader.readList(readNumber);
      const creations = reader.readList(() => ({ index: readNumber(), id: readBig(), account: readBig() }));
      return { case: "outcome", value: { ...head, results, creations } };
    }
    case RecordKind.ORDER_OPENED: {
      const head = readOrderHead();
      const timeInForce: TimeInForce = readNumber();
      const order = { ...head, timeInForce, price: readBig(), quantity: readBig() };
      return {
        case: "orderOpened",
        value: { ...order, expiryMs: timeInForce === TimeInForce.GOOD_TILL_TIME ? readBig() : 0n },
      };
    }
    case RecordKind.ORDER_REJECTED:
      return {
        case: "orderRejected",
        value: { clientOrderId: readBig(), operation: readNumber(), code: readNumber() },
      };
    case RecordKind.ORDER_CLOSED:
      return { case: "orderClosed", value: { clientOrderId: readBig(), reason: readNumber(), remaining: readBig() } };
    case RecordKind.FILL: {
      const fill = { ...readOrderHead(), price: readBig(), quantity: readBig(), remaining: readBig(), fee: readBig() };
      return { case: "fill", value: { ...fill, id: `${fillIdPrefix}-${fill.clientOrderId}` } };
    }
    case RecordKind.FEE_REFUND: {
      const head = { clientOrderId: readBig(), account: readBig(), asset: readNumber() };
      return { case: "feeRefund", value: { ...head, amount: readBig(), makerAmount: readBig() } };
    }
    case RecordKind.WITHHOLDING_CHARGE:
      return { case: "withholdingCharge", value: { due: readBig(), paid: readBig(), quotaSlots: readNumber() } };
    case RecordKind.KEY_ADDED:
    case RecordKind.KEY_REVOKED: {
      const [key, restriction] = [reader.readRaw(KEY_BYTES), readNumber()];
      checkRange("the key's restriction", restriction, 0, 2);
      const value = { key, tradeOnly: restriction === 1, readOnly: restriction === 2 };
      return { case: kind === RecordKind.KEY_ADDED ? "keyAdded" : "keyRevoked", value };
    }
    case RecordKind.ACCOUNT_CREATED:
      return { case: "accountCreated", value: readBig() };
    case RecordKind.POSTING:
      return {
        case: "posting",
        value: { account: readBig(), asset: readNumber(), delta: reader.readVarint(), balance: reader.readVarint() },
      };
    case RecordKind.MOVEMENT: {
      const head = { kind: readNumber(), account: readBig(), counterparty: readBig(), asset: readNumber() };
      const [amount, id] = [reader.readVarint(), readBig()];
      const reference = new TextDecoder("utf-8", { ignoreBOM: true }).decode(reader.readBytes());
      return { case: "movement", value: { ...head, amount, id, reference } };
    }
    case RecordKind.LIMIT_CHANGED:
      return { case: "limitChanged", value: { kind: readNumber(), value: readNumber() } };
    case RecordKind.EXCUSED_MISS:
      return { case: "excusedMiss", value: { nonce: readBig(), gateway: readNumber() } };
    case RecordKind.STATUS_CHANGED: {
      const status = { suspended: readNumber() === 1, replacementTimeMs: readBig() };
      return {
        case: "statusChanged",
        value: { ...status, replacementKey: reader.readRaw(status.replacementTimeMs ? KEY_BYTES : 0) },
      };
    }
    case RecordKind.ACCOUNT_STATUS_CHANGED:
      return {
        case: "accountStatusChanged",
        value: { account: readBig(), blocked: readNumber() === 1, frozen: readNumber() === 1 },
      };
    case RecordKind.HOLDER_CHANGED: {
      const head = { account: readBig(), asset: readNumber() };
      return { case: "holderChanged", value: { ...head, allowed: readNumber() === 1, ownAccount: readNumber() === 1 } };
    }
    case RecordKind.ADMIN_ACTION: {
      const head = { sender: readNumber(), role: readNumber(), result: readNumber() };
      const isProposed = readNumber() === 1;
      const proposal = isProposed ? { proposalId: reader.readRaw(PROPOSAL_ID_BYTES), approvalCount: readNumber() } : {};
      return { case: "adminAction", value: { ...head, ...proposal, operation: reader.readBytes() } };
    }
    case RecordKind.ORDER_ID_USED:
      return { case: "orderIdUsed", value: { clientOrderId: readBig(), firstBatch: readBig() } };
    case RecordKind.SESSION_OPENED:
      return {
        case: "sessionOpened",
        value: { id: reader.readBigUint(SESSION_ID_BYTES), generation: readBig(), requestCount: readBig() },
      };
    case RecordKind.SESSION_REQUEST: {
      const head = { sessionId: reader.readBigUint(SESSION_ID_BYTES), requestCount: readBig() };
      return {
        case: "sessionRequest",
        value: { ...head, operationCount: readNumber(), reference: reader.readBytes() },
      };
    }
    case RecordKind.PHASE_SCHEDULED:
      return {
        case: "phaseScheduled",
        value: { calendar: Number(reader.readBigUint(1)), timeMs: readBig(), phase: readNumber() },
      };
    default:
      throw new RangeError(`record kind is ${kind}, expected one that this release knows`);
  }
}
