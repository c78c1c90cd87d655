/** The browser's replacement of aes.js. Web Crypto is asynchronous, so it uses a table-based library. */

import { ctr, ecb } from "@noble/ciphers/aes.js";

const BLOCK_BYTES = 16;

export function encryptBlock(key: Uint8Array, block: Uint8Array): Uint8Array {
  return ecb(key, { disablePadding: true }).encrypt(block);
}

export function encryptStream(key: Uint8Array, text: Uint8Array): Uint8Array {
  return ctr(key, new Uint8Array(BLOCK_BYTES)).encrypt(text);
}
