/** The text that names an envelope with an unknown status. The Go SDK and the command line use the same format. */

import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { checkRange, Reader, Writer } from "./bytes.js";
import type { FailureStatus } from "./errors.js";
import {
  type Creation,
  type Outcome,
  OutcomeStatus,
  type ResultCode,
  type SettledBatch,
} from "./generated/kiwara/v1/records_pb.js";
import type { Network } from "./network.js";
import { isSuccess, selectResults } from "./result.js";

export const ID_PREFIX_BYTES = 16;
const CHECKSUM_BYTES = 4;
/** The Go SDK writes this version if the operations have different indexes in different seals. */
const VERSION_WITH_RANGES = 2;

/** Locates the outcome of a sent envelope in its trader's history. */
export interface EnvelopeLocation {
  trader: number;
  nonce: bigint;
  /** Only these batches and those between them can admit the envelope. */
  firstBatch: bigint;
  expiryBatch: bigint;
  /** One for each time that the envelope was sealed. */
  idPrefixes: string[];
}

/** Selects the operations of one submission in an envelope. */
export interface Handle extends EnvelopeLocation {
  firstIndex: number;
  endIndex: number;
  /** Replaces `firstIndex` and `endIndex` for each of `idPrefixes`. */
  ranges?: { firstIndex: number; endIndex: number }[];
}

/** What became of a submission. Unless `state` is "applied", it is safe to submit its operations again. */
export interface Resolution {
  /** "applied" if at least one operation took effect. */
  state: "applied" | "rejected" | "expired";
  /** The envelope's status, which `batch` decided. */
  status: "applied" | FailureStatus;
  batch: bigint;
  /** One per operation if `status` is "applied". */
  codes: ResultCode[];
  creations: Creation[];
}

function computeChecksum(network: Network, fields: Uint8Array): Uint8Array {
  return sha256(concatBytes(hexToBytes(network.file.id), fields)).subarray(0, CHECKSUM_BYTES);
}

export function formatHandle(network: Network, handle: Handle): string {
  const fields = new Writer()
    .writeVersion()
    .writeUint("trader", handle.trader, 4)
    .writeUint("nonce", handle.nonce, 8)
    .writeUint("firstBatch", handle.firstBatch, 8)
    .writeUint("expiryBatch", handle.expiryBatch, 8)
    .writeUint("firstIndex", handle.firstIndex, 2)
    .writeUint("endIndex", handle.endIndex, 2)
    .writeUint("idPrefixes.length", handle.idPrefixes.length, 1)
    .writeRaw(hexToBytes(handle.idPrefixes.join("")))
    .toBytes();
  return base64Encode(concatBytes(fields, computeChecksum(network, fields)), "url");
}

export function parseHandle(network: Network, text: string): Handle {
  const encoded =
    typeof text === "string" && /^([\w-]{4})*([\w-]{2,3})?$/.test(text) ? base64Decode(text) : new Uint8Array();
  const fields = encoded.subarray(0, -CHECKSUM_BYTES);
  if (bytesToHex(encoded.subarray(-CHECKSUM_BYTES)) !== bytesToHex(computeChecksum(network, fields))) {
    throw new RangeError(`handle ${JSON.stringify(text)} is mistyped or does not belong to network ${network.file.id}`);
  }
  const reader = new Reader(fields);
  const version = Number(checkRange("the version of handle", reader.readUint(1), 1, VERSION_WITH_RANGES));
  const readRange = () => ({ firstIndex: reader.readUint(2), endIndex: reader.readUint(2) });
  const handle = {
    trader: reader.readUint(4),
    nonce: reader.readBigUint(8),
    firstBatch: reader.readBigUint(8),
    expiryBatch: reader.readBigUint(8),
    ...readRange(),
    idPrefixes: reader.readList(() => reader.readHex(ID_PREFIX_BYTES)),
  };
  return version === VERSION_WITH_RANGES ? { ...handle, ranges: handle.idPrefixes.map(readRange) } : handle;
}

/** Whether `outcome` is the final answer to the envelope. NONCE_REUSED for one of several seals is not. */
export function matchesOutcome({ idPrefixes }: EnvelopeLocation, { envelopeIdPrefix, status }: Outcome): boolean {
  const concernsOneSeal = status === OutcomeStatus.NONCE_REUSED;
  return idPrefixes.includes(bytesToHex(envelopeIdPrefix)) && (idPrefixes.length === 1 || !concernsOneSeal);
}

export function formatStatus(status: OutcomeStatus): Resolution["status"] {
  return (OutcomeStatus[status]?.toLowerCase() ?? "unknown") as Resolution["status"];
}

export function buildResolution(handle: Handle, batch: bigint, outcome: Outcome): Resolution {
  const range = handle.ranges?.[handle.idPrefixes.indexOf(bytesToHex(outcome.envelopeIdPrefix))] ?? handle;
  const results = selectResults(outcome, range.firstIndex, range.endIndex);
  const state = results.codes.some(isSuccess) ? "applied" : "rejected";
  return { state, status: formatStatus(outcome.status), batch, ...results };
}

export function findResolution(handle: Handle, { batch, traders }: SettledBatch): Resolution | undefined {
  for (const { record } of traders[0]?.records ?? []) {
    if (record.case === "outcome" && matchesOutcome(handle, record.value)) {
      return buildResolution(handle, batch, record.value);
    }
  }
  return undefined;
}
