/** The trader's side of escrowed reveals: obtaining subkeys, and encrypting an opening under them. */

import { Aes128Gcm, CipherSuite, HkdfSha256 } from "@hpke/core";
import { DhkemX25519HkdfSha256 } from "@hpke/dhkem-x25519";
import { x25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { encryptBlock, encryptStream } from "./aes.js";
import { checkRange, FORMAT_VERSION, HASH_BYTES, KEY_BYTES, Reader, SIGNATURE_BYTES, Writer } from "./bytes.js";
import type { Signer } from "./key.js";
import type { Network } from "./network.js";

const SUBKEY_BYTES = 16;
const MAX_ESCROW_MATCHERS = 10;
const STATUS_NAMES = ["granted", "invalid_request", "unknown_key", "unknown_epoch", "overloaded"];

/** Lets one key of one trader seal envelopes in one epoch. */
export interface Subkeys {
  epoch: number;
  /** One for each set of f matchers. */
  keys: Uint8Array[];
}

export interface SubkeyResponse {
  requestDigest: string;
  matcher: number;
  status: number;
  grant?: { encryptedKeys: Uint8Array; signature: string };
}

/** Encrypts `text` in place with AES-128-CTR under the key of the envelope with `keyInput`. */
export function applyKeystream(subkeys: Subkeys, keyInput: Uint8Array, text: Uint8Array): void {
  const key = new Uint8Array(SUBKEY_BYTES);
  for (const subkey of subkeys.keys) {
    encryptBlock(subkey, keyInput.subarray(0, SUBKEY_BYTES)).forEach((byte, index) => {
      key[index] = (key[index] as number) ^ byte;
    });
  }
  text.set(encryptStream(key, text));
}

export function* decodeSubkeyResponses(encoded: Uint8Array): Generator<SubkeyResponse> {
  const reader = new Reader(encoded);
  while (!reader.isAtEnd) {
    checkRange("version", reader.readUint(1), 1, FORMAT_VERSION);
    reader.readUint(4); // The request's digest covers the trader.
    const fields = {
      requestDigest: reader.readHex(HASH_BYTES),
      matcher: reader.readUint(1),
      status: reader.readUint(1),
    };
    yield fields.status === 0
      ? { ...fields, grant: { encryptedKeys: reader.readBytes(), signature: reader.readHex(SIGNATURE_BYTES) } }
      : fields;
  }
}

/** Assembles a trader's subkeys from the responses to one request. It accepts a subkey on which f + 1 holders agree. */
export class SubkeyCollector {
  /** The signed request, which may be sent any number of times. */
  readonly request: Uint8Array;
  readonly #requestDigest: Uint8Array;
  readonly #maxFaulty: number;
  /** For each set, as a bit mask in increasing order, the subkey that each holder has sent. */
  readonly #candidates = new Map<number, Map<number, string>>();

  constructor(
    private readonly network: Network,
    trader: Signer,
    readonly epoch: number,
    private readonly secret: Uint8Array = randomBytes(KEY_BYTES),
  ) {
    const matcherCount = network.file.matchers.length;
    checkRange("the number of matchers", matcherCount, 4, MAX_ESCROW_MATCHERS);
    this.#maxFaulty = matcherCount - network.quorum;
    for (let set = 0; set < 1 << matcherCount; set++) {
      if (set.toString(2).replaceAll("0", "").length === this.#maxFaulty) {
        this.#candidates.set(set, new Map());
      }
    }
    const fields = new Writer()
      .writeUint("epoch", epoch, 4)
      .writeUint("trader", trader.id, 4)
      .writeHex("key", trader.key.publicKey, KEY_BYTES)
      .writeRaw(x25519.getPublicKey(secret));
    this.#requestDigest = network.computeDigest("escrow-request", fields);
    this.request = concatBytes(
      Uint8Array.of(FORMAT_VERSION),
      fields.toBytes(),
      trader.key.signDigest(this.#requestDigest),
    );
  }

  /**
   * Counts `response` if its matcher's key as of `batch` signed it, and returns the subkeys once all are accepted.
   * Rejects if the response is a refusal or invalid.
   */
  async addResponse(
    batch: number,
    { requestDigest, matcher, status, grant }: SubkeyResponse,
  ): Promise<Subkeys | undefined> {
    if (requestDigest !== bytesToHex(this.#requestDigest)) {
      return undefined;
    }
    if (!grant) {
      const hint = STATUS_NAMES[status] === "unknown_key" ? " (the key is read-only, revoked or too new)" : "";
      throw new Error(`matcher ${matcher} refused the subkey request: ${STATUS_NAMES[status]}${hint}`);
    }
    const preimage = new Writer().writeRaw(this.#requestDigest).writeRaw([matcher]).writeRaw(grant.encryptedKeys);
    const digest = this.network.computeDigest("escrow-response", preimage);
    await this.network.verifySignatures(batch, digest, [{ signer: matcher, signature: grant.signature }], 1);
    const reader = new Reader(await this.#decryptKeys(grant.encryptedKeys));
    for (const [set, candidates] of this.#candidates) {
      if ((set & (1 << matcher)) === 0) {
        candidates.set(matcher, reader.readHex(SUBKEY_BYTES));
      }
    }
    const keys = [...this.#candidates.values()].flatMap(
      (candidates) => this.#findAccepted([...candidates.values()]) ?? [],
    );
    return keys.length === this.#candidates.size ? { epoch: this.epoch, keys: keys.map(hexToBytes) } : undefined;
  }

  #findAccepted(candidates: string[]): string | undefined {
    return candidates.find((key) => candidates.filter((other) => other === key).length > this.#maxFaulty);
  }

  async #decryptKeys(encrypted: Uint8Array): Promise<Uint8Array> {
    const suite = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });
    const recipientKey = await suite.kem.deserializePrivateKey(this.secret);
    const parameters = { recipientKey, enc: encrypted.slice(0, KEY_BYTES), info: this.#requestDigest };
    return new Uint8Array(await suite.open(parameters, encrypted.slice(KEY_BYTES)));
  }
}
