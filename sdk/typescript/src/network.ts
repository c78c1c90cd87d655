import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkRange, decodeHex, FORMAT_VERSION, HASH_BYTES, KEY_BYTES, Writer } from "./bytes.js";
import { verifySignature } from "./key.js";

export interface Member {
  name: string;
  key: string;
  epoch?: number;
  client_address?: string;
}

/** The fields of a network file that a client uses. */
export interface NetworkFile {
  version: number;
  id: string;
  name: string;
  parameters: { batch_interval_ms: number; max_unsettled_batches: number; max_expiry_batches: number };
  matchers: Member[];
  gateways: Member[];
  amendments?: { effective_batch: number; node: string; previous?: Member }[];
}

export interface MatcherSignature {
  signer: number;
  signature: string;
}

export type Domain = "envelope" | "commitment" | "cut-leaf" | "cut-gateway" | "cut" | "authentication";

/** Hashes and verifies under the identity of one network. Its file is everything that a client trusts. */
export class Network {
  readonly #tagPrefix: Uint8Array;

  constructor(readonly file: NetworkFile) {
    checkRange("version", file.version, 1, FORMAT_VERSION);
    checkRange("the length of matchers", file.matchers?.length, 4, 64);
    checkRange("the length of gateways", file.gateways?.length, 1, 256);
    const id = decodeHex("id", file.id, HASH_BYTES);
    this.#tagPrefix = new Writer().writeRaw(utf8ToBytes("kiwara")).writeVersion().writeRaw(id).toBytes();
  }

  /** Parses the contents of a network file. */
  static fromJson(text: string): Network {
    return new Network(JSON.parse(text.replace(/^\uFEFF/, "")));
  }

  /** The number of signatures in a certificate: 5 of 7. */
  get quorum(): number {
    return this.file.matchers.length - Math.floor((this.file.matchers.length - 1) / 3);
  }

  getGateway(index: number): Member {
    return getMember("gateway", this.file.gateways, index);
  }

  computeDigest(domain: Domain, preimage: Writer): Uint8Array {
    const tag = sha256(concatBytes(this.#tagPrefix, utf8ToBytes(domain)));
    return sha256(concatBytes(tag, preimage.toBytes()));
  }

  /** Returns the digest that `key` signs to act as `trader` on the connection that `challenge` belongs to. */
  computeAuthenticationDigest(gateway: number, challenge: Uint8Array, trader: number, key: string): Uint8Array {
    checkRange("the length of challenge", challenge.length, HASH_BYTES, HASH_BYTES);
    const preimage = new Writer().writeHex("key", this.getGateway(gateway).key, KEY_BYTES).writeRaw(challenge);
    return this.computeDigest(
      "authentication",
      preimage.writeUint("trader", trader, 4).writeHex("key", key, KEY_BYTES),
    );
  }

  /** Rejects unless a quorum of distinct matchers, with their keys as of `batch`, signed `digest`. */
  async verifyQuorum(batch: number, digest: Uint8Array, signatures: MatcherSignature[]): Promise<void> {
    const matcherCount = this.file.matchers.length;
    checkRange("signature count", signatures.length, this.quorum, matcherCount);
    const verifications = signatures.map(async ({ signer, signature }, index) => {
      checkRange("signer", signer, (signatures[index - 1]?.signer ?? -1) + 1, matcherCount - 1);
      const matcher = this.#getMatcher(signer, batch);
      const message = sha256(
        new Writer()
          .writeRaw(digest)
          .writeUint("epoch", matcher.epoch ?? 0, 4)
          .toBytes(),
      );
      if (!(await verifySignature(matcher.key, message, signature))) {
        throw new Error(`signature of matcher ${signer} is invalid for batch ${batch} on network ${this.file.id}`);
      }
    });
    await Promise.all(verifications);
  }

  #getMatcher(index: number, batch: number): Member {
    const replacement = this.file.amendments?.find(
      (amendment) => amendment.node === `matcher:${index}` && batch < amendment.effective_batch,
    );
    return replacement?.previous ?? getMember("matcher", this.file.matchers, index);
  }
}

function getMember(role: string, members: Member[], index: number): Member {
  const member = members[index];
  if (!member) {
    throw new RangeError(`${role} is ${index}, expected 0 to ${members.length - 1}`);
  }
  return member;
}
