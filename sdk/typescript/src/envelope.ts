import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { FORMAT_VERSION, KEY_BYTES, SIGNATURE_BYTES, Writer } from "./bytes.js";
import { computeUnits } from "./credit.js";
import { applyKeystream, type Subkeys } from "./escrow.js";
import type { Signer } from "./key.js";
import type { Network } from "./network.js";
import { encodeBody, isCancel, type Operation } from "./operations.js";
import { isLongKind, LONG_SLOT_BYTES, packBody } from "./packed-body.js";

export const SALT_BYTES = 16;
const ESCROW_ENVELOPE_VERSION = 2;
const COMPACT_ENVELOPE_VERSION = 3;
/** The first rules version that admits compact envelopes. */
const COMPACT_RULES_VERSION = 3;
/** The first rules version that admits envelopes whose signature is valid at one gateway only. */
const BINDING_RULES_VERSION = 4;
const CANCEL_ONLY_FLAG = 0x80;
const BOUND_EXPIRY_BITS = 40n;
const GATEWAY_BOUND_FLAG = 0x10;
const KEY_SALT_BYTES = 8;
const KEY_CHECK_BYTES = 8;
const SHORT_SLOT_BYTES = 32;
/** The length of a packed order. */
const NARROW_SLOT_BYTES = 24;
const MAX_SIZE_CLASS = 10;
/** The most slots of the quota that one slot of a long kind uses. */
export const LONG_SLOT_WEIGHT = LONG_SLOT_BYTES / SHORT_SLOT_BYTES;
/** Holds the salt, the body's version and the padding marker. */
const CIPHERTEXT_OVERHEAD_BYTES = SALT_BYTES + 2;
const PADDING_MARKER = 0x80;

export interface SealParameters {
  nonce: bigint;
  expiryBatch: bigint;
  salt: Uint8Array;
  /** Absent if the trader reveals. */
  subkeys?: Subkeys;
  /** The rules version of a certified cut. */
  rulesVersion?: number;
  /** The index of the gateway that is to carry the envelope. The default is 0. */
  gateway?: number;
  /** From rules 4, no batch admits the envelope after a higher nonce with this ID, unless it is 0, the default. */
  clientId?: number;
  /** Pads a compact envelope to 24 bytes per slot, and raises its size class if it fits only 32. */
  hasNarrowPadding?: boolean;
  /** The lowest size class to use. The default is 0. */
  minSizeClass?: number;
}

export interface SealedEnvelope {
  id: string;
  /** The signed commitment, which is public. */
  envelope: Uint8Array;
  /** The only gateway for which the signature is valid. Absent if it is valid for all. */
  boundGateway?: number;
  /** The escrow epoch, or 0. */
  epoch: number;
  creditUnits: number;
  sizeClass: number;
  /** Says that narrow padding has raised the size class. */
  hasRaisedClass?: boolean;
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
  parameters: SealParameters & { subkeys: Subkeys },
): SealedEnvelope {
  const { nonce, salt, subkeys } = parameters;
  const expiryBatch = getExpiryField(parameters);
  const boundGateway = selectBoundGateway(parameters);
  const { sizeClass, slotBytes, length } = selectPaddedLength(packed, parameters);
  const keySalt = salt.subarray(0, KEY_SALT_BYTES);
  const text = new Uint8Array(KEY_CHECK_BYTES + length);
  text.set(packed.bytes, KEY_CHECK_BYTES);
  applyKeystream(subkeys, new Writer().writeUint("nonce", nonce, 8).writeRaw(keySalt).toBytes(), text);
  const envelope = new Writer()
    .writeRaw([COMPACT_ENVELOPE_VERSION])
    .writeUvarints({ trader: trader.id }, 32)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUvarints({ expiryBatch, epoch: subkeys.epoch })
    .writeRaw([encodeSizeClass(sizeClass, boundGateway) + (packed.isCancelOnly ? CANCEL_ONLY_FLAG : 0)])
    .writeRaw(keySalt)
    .writeUvarints({ length })
    .writeRaw(text);
  return {
    ...signEnvelope(network, trader, envelope.toBytes(), network.computeDigest("envelope", envelope), boundGateway),
    epoch: subkeys.epoch,
    creditUnits: Math.ceil(computeUnits(2 ** sizeClass, slotBytes / SHORT_SLOT_BYTES)),
    sizeClass,
    hasRaisedClass: sizeClass > computeSizeClass(packed, parameters),
  };
}

/** The length shows only the envelope's size class and use of the quota. */
function selectPaddedLength(
  packed: Body,
  parameters: SealParameters,
): { sizeClass: number; slotBytes: number; length: number } {
  const sizeClass = computeSizeClass(packed, parameters);
  const slotBytes = Math.max(SHORT_SLOT_BYTES, Math.ceil(packed.bytes.length / 2 ** sizeClass));
  // Only size class 0 is exempt from the quota, so it must not be raised.
  if (!parameters.hasNarrowPadding || sizeClass === 0 || slotBytes > SHORT_SLOT_BYTES) {
    const quotaSlots = Math.ceil((slotBytes * 2 ** sizeClass) / SHORT_SLOT_BYTES);
    return { sizeClass, slotBytes, length: quotaSlots * SHORT_SLOT_BYTES };
  }
  const narrowClass = packed.bytes.length > NARROW_SLOT_BYTES << sizeClass ? sizeClass + 1 : sizeClass;
  return narrowClass >= MAX_SIZE_CLASS
    ? { sizeClass: MAX_SIZE_CLASS, slotBytes, length: SHORT_SLOT_BYTES << MAX_SIZE_CLASS }
    : { sizeClass: narrowClass, slotBytes, length: NARROW_SLOT_BYTES << narrowClass };
}

function computeSizeClass(body: Body, { minSizeClass = 0 }: SealParameters): number {
  const slotCount = Math.max(body.operationCount, Math.ceil(body.bytes.length / LONG_SLOT_BYTES));
  return Math.max(minSizeClass, 32 - Math.clz32(slotCount - 1));
}

function selectBoundGateway({ rulesVersion = 1, gateway = 0 }: SealParameters): number | undefined {
  return rulesVersion >= BINDING_RULES_VERSION ? gateway : undefined;
}

function encodeSizeClass(sizeClass: number, boundGateway: number | undefined): number {
  return boundGateway === undefined ? sizeClass : sizeClass + GATEWAY_BOUND_FLAG;
}

/** An envelope that is bound to a gateway has the client ID in the high bits of its expiry. */
function getExpiryField(parameters: SealParameters): bigint {
  const clientId = selectBoundGateway(parameters) === undefined ? 0 : (parameters.clientId ?? 0);
  return (BigInt(clientId) << BOUND_EXPIRY_BITS) | BigInt(parameters.expiryBatch);
}

function signEnvelope(
  network: Network,
  trader: Signer,
  unsigned: Uint8Array,
  id: Uint8Array,
  boundGateway: number | undefined,
): Pick<SealedEnvelope, "id" | "envelope" | "boundGateway"> {
  const digest =
    boundGateway === undefined
      ? id
      : network.computeDigest("gateway-binding", new Writer().writeRaw(id).writeUint("gateway", boundGateway, 2));
  return { id: bytesToHex(id), envelope: concatBytes(unsigned, trader.key.signDigest(digest)), boundGateway };
}

/** Returns `seal` with a signature that is valid for `gateway`. Its ID stays the same. */
export function rebindEnvelope(
  network: Network,
  trader: Signer,
  seal: SealedEnvelope,
  gateway: number,
): SealedEnvelope {
  if (seal.boundGateway === undefined || seal.boundGateway === gateway) {
    return seal;
  }
  const unsigned = seal.envelope.subarray(0, -SIGNATURE_BYTES);
  return { ...seal, ...signEnvelope(network, trader, unsigned, hexToBytes(seal.id), gateway) };
}

export function sealBody(network: Network, trader: Signer, body: Body, parameters: SealParameters): SealedEnvelope {
  const { nonce, salt, subkeys } = parameters;
  const expiryBatch = getExpiryField(parameters);
  const boundGateway = selectBoundGateway(parameters);
  const writePrefix = () => new Writer().writeUint("trader", trader.id, 4).writeUint("nonce", nonce, 8).writeRaw(salt);
  const commitment = network.computeDigest("commitment", writePrefix().writeRaw(body.bytes));
  const sizeClass = computeSizeClass(body, parameters);
  const envelope = new Writer()
    .writeRaw([subkeys ? ESCROW_ENVELOPE_VERSION : FORMAT_VERSION])
    .writeUint("trader", trader.id, 4)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUint("expiryBatch", expiryBatch, 8)
    .writeUint("sizeClass", encodeSizeClass(sizeClass, boundGateway), 1)
    .writeBool(body.isCancelOnly)
    .writeRaw(commitment);
  if (!subkeys) {
    return {
      ...signEnvelope(network, trader, envelope.toBytes(), network.computeDigest("envelope", envelope), boundGateway),
      epoch: 0,
      creditUnits: computeUnits(2 ** sizeClass),
      sizeClass,
      reveal: writePrefix().writeBytes(body.bytes).toBytes(),
    };
  }
  const { slotBytes, text } = padOpening(salt, body, sizeClass);
  applyKeystream(subkeys, commitment, text);
  envelope.writeUint("epoch", subkeys.epoch, 4).writeUint("slotBytes", slotBytes, 1);
  const id = network.computeDigest("envelope", new Writer().writeRaw(envelope.toBytes()).writeRaw(sha256(text)));
  envelope.writeRaw(text);
  const creditUnits = computeUnits(2 ** sizeClass, slotBytes / SHORT_SLOT_BYTES);
  const signed = signEnvelope(network, trader, envelope.toBytes(), id, boundGateway);
  return { ...signed, epoch: subkeys.epoch, creditUnits, sizeClass };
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
