/** AES-128 on Node.js, in constant time. Bundlers replace this module with aes.browser.js. */

import { type Cipher, createCipheriv } from "node:crypto";

const BLOCK_BYTES = 16;

/** Creating a cipher costs more than using it, and each subkey encrypts one block per envelope. */
const blockCiphers = new WeakMap<Uint8Array, Cipher>();

/** Encrypts one block. `key` must not change afterwards. */
export function encryptBlock(key: Uint8Array, block: Uint8Array): Uint8Array {
  let cipher = blockCiphers.get(key);
  if (!cipher) {
    cipher = createCipheriv("aes-128-ecb", key, null).setAutoPadding(false);
    blockCiphers.set(key, cipher);
  }
  return cipher.update(block);
}

/** Encrypts `text` in counter mode, from the counter 0. */
export function encryptStream(key: Uint8Array, text: Uint8Array): Uint8Array {
  return createCipheriv("aes-128-ctr", key, new Uint8Array(BLOCK_BYTES)).update(text);
}
