import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { FORMAT_VERSION, KEY_BYTES, Writer } from "./bytes.js";
import { computeUnits } from "./credit.js";
import { applyKeystream, type Subkeys } from "./escrow.js";
import type { PrivateKey } from "./key.js";
import type { Network } from "./network.js";
import { encodeBody, isCancel, type Operation } from "./operations.js";
import { isLongKind, LONG_SLOT_BYTES, packBody } from "./packed-body.js";

export const SALT_BYTES = 16;
const ESCROW_ENVELOPE_VERSION = 2;
const COMPACT_ENVELOPE_VERSION = 3;
/** The first rules version that admits compact envelopes. */
const COMPACT_RULES_VERSION = 3;
const CANCEL_ONLY_FLAG = 0x80;
const KEY_SALT_BYTES = 8;
const KEY_CHECK_BYTES = 8;
const SHORT_SLOT_BYTES = 32;
/** The most slots of the quota that one slot of a long kind uses. */
export const LONG_SLOT_WEIGHT = LONG_SLOT_BYTES / SHORT_SLOT_BYTES;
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
  /** The rules version of a certified cut. */
  rulesVersion?: number;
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
    operationCount: operations.length,
    isCancelOnly: operations.every(isCancel),
    hasLongKind: operations.some(isLongKind),
  };
  const { subkeys, rulesVersion = 1 } = parameters;
  return subkeys && rulesVersion >= COMPACT_RULES_VERSION
    ? sealCompact(network, trader, { ...body, bytes: packBody(operations) }, { ...parameters, subkeys })
    : sealBody(network, trader, { ...body, bytes: encodeBody(operations) }, parameters);
}

function sealCompact(
  network: Network,
  trader: Signer,
  packed: Body,
  { nonce, expiryBatch, salt, subkeys }: SealParameters & { subkeys: Subkeys },
): SealedEnvelope {
  const sizeClass = computeSizeClass(packed);
  const keySalt = salt.subarray(0, KEY_SALT_BYTES);
  const text = concatBytes(new Uint8Array(KEY_CHECK_BYTES), packed.bytes);
  applyKeystream(subkeys, new Writer().writeUint("nonce", nonce, 8).writeRaw(keySalt).toBytes(), text);
  const envelope = new Writer()
    .writeRaw([COMPACT_ENVELOPE_VERSION])
    .writeUvarints({ trader: trader.id }, 32)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUvarints({ expiryBatch, epoch: subkeys.epoch })
    .writeRaw([sizeClass + (packed.isCancelOnly ? CANCEL_ONLY_FLAG : 0)])
    .writeRaw(keySalt)
    .writeUvarints({ length: packed.bytes.length })
    .writeRaw(text);
  const slotBytes = Math.max(SHORT_SLOT_BYTES, Math.ceil(packed.bytes.length / 2 ** sizeClass));
  return {
    ...signEnvelope(trader, envelope, network.computeDigest("envelope", envelope)),
    epoch: subkeys.epoch,
    creditUnits: Math.ceil(computeUnits(2 ** sizeClass, slotBytes / SHORT_SLOT_BYTES)),
  };
}

function computeSizeClass(body: Body): number {
  return 32 - Math.clz32(Math.max(body.operationCount, Math.ceil(body.bytes.length / LONG_SLOT_BYTES)) - 1);
}

function signEnvelope(trader: Signer, unsigned: Writer, id: Uint8Array): Pick<SealedEnvelope, "id" | "envelope"> {
  return { id: bytesToHex(id), envelope: unsigned.writeRaw(trader.key.signDigest(id)).toBytes() };
}

export function sealBody(
  network: Network,
  trader: Signer,
  body: Body,
  { nonce, expiryBatch, salt, subkeys }: SealParameters,
): SealedEnvelope {
  const writePrefix = () => new Writer().writeUint("trader", trader.id, 4).writeUint("nonce", nonce, 8).writeRaw(salt);
  const commitment = network.computeDigest("commitment", writePrefix().writeRaw(body.bytes));
  const sizeClass = computeSizeClass(body);
  const envelope = new Writer()
    .writeRaw([subkeys ? ESCROW_ENVELOPE_VERSION : FORMAT_VERSION])
    .writeUint("trader", trader.id, 4)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUint("expiryBatch", expiryBatch, 8)
    .writeUint("sizeClass", sizeClass, 1)
    .writeBool(body.isCancelOnly)
    .writeRaw(commitment);
  if (!subkeys) {
    return {
      ...signEnvelope(trader, envelope, network.computeDigest("envelope", envelope)),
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
  return { ...signEnvelope(trader, envelope, id), epoch: subkeys.epoch, creditUnits };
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
