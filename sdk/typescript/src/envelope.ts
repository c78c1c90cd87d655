import { bytesToHex } from "@noble/hashes/utils.js";
import { KEY_BYTES, Writer } from "./bytes.js";
import type { PrivateKey } from "./key.js";
import type { Network } from "./network.js";
import { encodeBody, isCancel, type Operation } from "./operations.js";

export const SALT_BYTES = 16;

/** A trader's ID with one of its registered keys. */
export interface Signer {
  id: number;
  key: PrivateKey;
}

export interface SealParameters {
  nonce: bigint;
  expiryBatch: bigint;
  salt: Uint8Array;
}

export interface SealedEnvelope {
  id: string;
  /** The signed commitment, which is public. */
  envelope: Uint8Array;
  /** The salt and the body, which are secret until the envelope is acknowledged. */
  reveal: Uint8Array;
}

export function sealEnvelope(
  network: Network,
  trader: Signer,
  operations: Operation[],
  { nonce, expiryBatch, salt }: SealParameters,
): SealedEnvelope {
  const body = encodeBody(operations);
  const writePrefix = () => new Writer().writeUint("trader", trader.id, 4).writeUint("nonce", nonce, 8).writeRaw(salt);
  const envelope = new Writer()
    .writeVersion()
    .writeUint("trader", trader.id, 4)
    .writeHex("key", trader.key.publicKey, KEY_BYTES)
    .writeUint("nonce", nonce, 8)
    .writeUint("expiryBatch", expiryBatch, 8)
    .writeUint("sizeClass", 32 - Math.clz32(operations.length - 1), 1)
    .writeBool(operations.every(isCancel))
    .writeRaw(network.computeDigest("commitment", writePrefix().writeRaw(body)));
  const id = network.computeDigest("envelope", envelope);
  return {
    id: bytesToHex(id),
    envelope: envelope.writeRaw(trader.key.signDigest(id)).toBytes(),
    reveal: writePrefix().writeBytes(body).toBytes(),
  };
}
