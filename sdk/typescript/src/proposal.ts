/** Builds proposals, and decodes the operations in the log of administrative actions. */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Integer, KEY_BYTES, Reader } from "./bytes.js";
import { ACCOUNT_FLAGS, ANNOTATED_KIND_FLAG, encodeBody, KIND_CODES, type Operation } from "./operations.js";

/**
 * Returns an approval followed by `operations`, which must all need one role. They run once, when enough holders have
 * each submitted them with the same `deadlineMs`, which is at most 24 hours ahead.
 */
export function buildProposal(deadlineMs: Integer, ...operations: Operation[]): Operation[] {
  return [{ kind: "approve", deadlineMs, operationCount: operations.length }, ...operations];
}

/** Returns the `AdminAction.proposalId` of the result of `buildProposal`. */
export function computeProposalId(proposal: Operation[]): Uint8Array {
  return sha256(encodeBody(proposal));
}

/** Decodes an `AdminAction.operation`. Submitting the operations of a logged proposal approves it. */
export function decodeAdminOperation(encoded: Uint8Array): Operation {
  const reader = new Reader(encoded);
  const operation = readOperation(reader);
  if (!reader.isAtEnd) {
    throw new RangeError(`the ${operation.kind} has trailing bytes`);
  }
  return operation;
}

function readOperation(reader: Reader): Operation {
  const readBig = () => reader.readUvarint();
  const readNumber = () => Number(reader.readUvarint());
  const readByte = () => Number(reader.readBigUint(1));
  const readBoolean = () => readByte() === 1;
  const readText = () => new TextDecoder("utf-8", { ignoreBOM: true }).decode(reader.readBytes());
  const code = readByte();
  switch (code) {
    case KIND_CODES.registerTrader:
      return { kind: "registerTrader", key: bytesToHex(reader.readRaw(KEY_BYTES)) };
    case KIND_CODES.registerAsset:
    case KIND_CODES.registerAsset + ANNOTATED_KIND_FLAG: {
      const restricted = code !== KIND_CODES.registerAsset;
      return { kind: "registerAsset", symbol: readText(), decimals: readByte(), issuerAccount: readBig(), restricted };
    }
    case KIND_CODES.setAccountStatus: {
      const [account, flag] = [readBig(), ACCOUNT_FLAGS[readByte() - 1]];
      if (flag === undefined) {
        throw new RangeError("the flag of a setAccountStatus is undefined");
      }
      return { kind: "setAccountStatus", account, flag, enabled: readBoolean() };
    }
    case KIND_CODES.forceTransfer: {
      const head = { source: readBig(), destination: readBig(), asset: readNumber() };
      return { kind: "forceTransfer", ...head, amount: readBig(), reference: readText() };
    }
    case KIND_CODES.listInstrument: {
      const head = { symbol: readText(), base: readNumber(), quote: readNumber() };
      return { kind: "listInstrument", ...head, lotUnits: readBig(), tickUnits: readBig(), feeRatePpm: readNumber() };
    }
    case KIND_CODES.setHalt:
      return { kind: "setHalt", instrument: readNumber(), halted: readBoolean() };
    case KIND_CODES.setLimit:
      return { kind: "setLimit", trader: readNumber(), limit: readByte(), value: readNumber() };
    case KIND_CODES.setMarket:
      return { kind: "setMarket", instrument: readNumber(), setting: readByte(), value: readBig() };
    case KIND_CODES.setHaltAll:
      return { kind: "setHaltAll", halted: readBoolean() };
    case KIND_CODES.setSuspension:
      return { kind: "setSuspension", trader: readNumber(), suspended: readBoolean() };
    case KIND_CODES.schedulePhase:
      return { kind: "schedulePhase", calendar: readByte(), timeMs: readBig(), phase: readByte() };
    case KIND_CODES.setRole:
      return { kind: "setRole", trader: readNumber(), role: readByte(), held: readBoolean() };
    case KIND_CODES.setThreshold:
      return { kind: "setThreshold", role: readByte(), threshold: readBig() };
    case KIND_CODES.approve:
      return { kind: "approve", deadlineMs: readBig(), operationCount: readNumber() };
    default:
      throw new RangeError(`operation kind is ${code}, expected an administrative one that this release knows`);
  }
}
