import { base64Decode } from "@bufbuild/protobuf/wire";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { decodeHex, KEY_BYTES, SIGNATURE_BYTES } from "./bytes.js";

/** The DER bytes before the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** An Ed25519 signing key. */
export class PrivateKey {
  /** Hexadecimal. */
  readonly publicKey: string;
  readonly #seed: Uint8Array;

  /** Derives the key from its hexadecimal RFC 8032 seed. */
  constructor(seed: string) {
    this.#seed = decodeHex("seed", seed, KEY_BYTES);
    this.publicKey = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  static generate(): PrivateKey {
    return new PrivateKey(bytesToHex(randomBytes(KEY_BYTES)));
  }

  /** Parses the contents of a file from `kiwara key generate`. */
  static fromPem(text: string): PrivateKey {
    const base64 = /-----BEGIN PRIVATE KEY-----([\s\w+/=]+)-----END PRIVATE KEY-----/.exec(text)?.[1];
    const encoded = bytesToHex(base64Decode(base64 ?? ""));
    if (!encoded.startsWith(PKCS8_PREFIX)) {
      throw new Error("the text is not an unencrypted Ed25519 key in PKCS #8 PEM format");
    }
    return new PrivateKey(encoded.slice(PKCS8_PREFIX.length));
  }

  /** Returns the secret that the constructor accepts. */
  exportSeed(): string {
    return bytesToHex(this.#seed);
  }

  signDigest(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }
}

/** Verifies under ZIP-215. Web Crypto is faster and accepts a subset of those signatures, so it is tried first. */
export async function verifySignature(publicKey: string, digest: Uint8Array, signature: string): Promise<boolean> {
  const keyBytes = decodeHex("key", publicKey, KEY_BYTES).slice();
  const signatureBytes = decodeHex("signature", signature, SIGNATURE_BYTES).slice();
  try {
    const key = await crypto.subtle.importKey("raw", keyBytes, "Ed25519", false, ["verify"]);
    if (await crypto.subtle.verify("Ed25519", key, signatureBytes, digest.slice())) {
      return true;
    }
  } catch {
    // Older browsers and insecure origins have no Ed25519 in Web Crypto.
  }
  return ed25519.verify(signatureBytes, digest, keyBytes, { zip215: true });
}

/** A trader's ID with one of its registered keys. */
export interface Signer {
  id: number;
  key: PrivateKey;
}
