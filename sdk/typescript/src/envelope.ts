import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { FORMAT_VERSION, KEY_BYTES, Writer } from "./bytes.js";
import { computeUnits } from "./credit.js";
import { applyKeystream, type Subkeys } from "./escrow.js";
import { TimeInForce } from "./generated/kiwara/v1/records_pb.js";
import type { PrivateKey } from "./key.js";
import type { Network } from "./network.js";
import { encodeBody, getAnnotations, isCancel, type Operation } from "./operations.js";

export const SALT_BYTES = 16;
const ESCROW_ENVELOPE_VERSION = 2;
const SHORT_SLOT_BYTES = 32;
const LONG_SLOT_BYTES = 96;
/** Holds the salt, the body's version and the padding marker. */
const CIPHERTEXT_OVERHEAD_BYTES = SALT_BYTES + 2;
const PADDING_MARKER = 0x80;

/** A trader's ID with one of its registered keys. */
export interface Signer {
  id: number;
  key: PrivateKey;
}

export interface SealParameters {
  nonce: bigint;
  expiryBatch: bigint;
  salt: Uint8Array;
  /** Absent if the trader reveals. */
  subkeys?: Subkeys;
}

export interface SealedEnvelope {
  id: string;
  /** The signed commitment, which is public. */
  envelope: Uint8Array;
  /** The escrow epoch, or 0. */
  epoch: number;
  creditUnits: number;
  /** The salt and the body, which are secret until the envelope is acknowledged. Absent under escrow. */
  reveal?: Uint8Array;
}

export interface Body {
  bytes: Uint8Array;
  operationCount: number;
  isCancelOnly: boolean;
  hasLongKind: boolean;
}

export function sealEnvelope(
  network: Network,
  trader: Signer,
  operations: Operation[],
  parameters: SealParameters,
): SealedEnvelope {
  const body = {
    bytes: encodeBody(operations),
    operationCount: operations.length,
    isCancelOnly: operations.every(isCancel),
    hasLongKind: operations.some(isLongKind),
  };
  return sealBody(network, trader, body, parameters);
}

export function sealBody(
  network: Network,
  trader: Signer,
  body: Body,
  { nonce, expiryBatch, salt, subkeys }: SealParameters,
): SealedEnvelope {
  const writePrefix = () => new Writer().writeUint("trader", trader.id, 4).writeUint("nonce", nonce, 8).writeRaw(salt);
  const commitment = network.computeDigest("commitment", writePrefix().writeRaw(body.bytes));
  const sizeClass = 32 - Math.clz32(Math.max(body.operationCount, Math.ceil(body.bytes.length / LONG_SLOT_BYTES)) - 1);
  const envelope = new Writer()
    .writeRaw([subkeys ? ESCROW_ENVELOPE_VERSION : FORMAT_VERSION])
    .writeUint("trader", trader.id, 4)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUint("expiryBatch", expiryBatch, 8)
    .writeUint("sizeClass", sizeClass, 1)
    .writeBool(body.isCancelOnly)
    .writeRaw(commitment);
  const signEnvelope = (id: Uint8Array) => ({
    id: bytesToHex(id),
    envelope: envelope.writeRaw(trader.key.signDigest(id)).toBytes(),
  });
  if (!subkeys) {
    return {
      ...signEnvelope(network.computeDigest("envelope", envelope)),
      epoch: 0,
      creditUnits: computeUnits(2 ** sizeClass),
      reveal: writePrefix().writeBytes(body.bytes).toBytes(),
    };
  }
  const { slotBytes, text } = padOpening(salt, body, sizeClass);
  applyKeystream(subkeys, commitment, text);
  envelope.writeUint("epoch", subkeys.epoch, 4).writeUint("slotBytes", slotBytes, 1);
  const id = network.computeDigest("envelope", new Writer().writeRaw(envelope.toBytes()).writeRaw(sha256(text)));
  envelope.writeRaw(text);
  const creditUnits = computeUnits(2 ** sizeClass, slotBytes / SHORT_SLOT_BYTES);
  return { ...signEnvelope(id), epoch: subkeys.epoch, creditUnits };
}

/**
 * Reports whether some valid values make an operation of this kind longer than a short slot.
 * The actual length must not decide, since it depends on prices and quantities.
 */
function isLongKind(operation: Operation): boolean {
  switch (operation.kind) {
    case "placeOrder":
      return operation.order.timeInForce === TimeInForce.GOOD_TILL_TIME;
    case "transfer":
    case "issue":
    case "redeem":
      return getAnnotations(operation) !== undefined;
    default:
      return !isCancel(operation) && operation.kind !== "createAccount";
  }
}

function padOpening(salt: Uint8Array, body: Body, sizeClass: number): { slotBytes: number; text: Uint8Array } {
  const opening = [...salt, ...body.bytes, PADDING_MARKER];
  const computeLength = (slotBytes: number) => CIPHERTEXT_OVERHEAD_BYTES + (slotBytes << sizeClass);
  const isLong = body.hasLongKind || opening.length > computeLength(SHORT_SLOT_BYTES);
  const slotBytes = isLong ? LONG_SLOT_BYTES : SHORT_SLOT_BYTES;
  const text = new Uint8Array(computeLength(slotBytes));
  text.set(opening);
  return { slotBytes, text };
}
