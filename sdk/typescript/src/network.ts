import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Amendment, encodeAmendment, encodeLiveAmendment, type LiveAmendment, parseNodeId } from "./amendment.js";
import { checkRange, decodeHex, FORMAT_VERSION, HASH_BYTES, KEY_BYTES, Writer } from "./bytes.js";
import { verifySignature } from "./key.js";
import type { MatcherSignature, Member } from "./member.js";

/** The parameters that a client uses. */
export interface NetworkParameters {
  shard_count: number;
  batch_interval_ms: number;
  reveal_window_ms: number;
  max_unsettled_batches: number;
  max_expiry_batches: number;
  trader_quota_slots?: number;
  /** Absent means 1. */
  rules_version?: number;
  /** Absent means "trader". */
  reveal_mode?: "trader" | "escrow";
}

/** The fields of a network file that a client uses. */
export interface NetworkFile {
  version: number;
  id: string;
  name: string;
  parameters: NetworkParameters;
  matchers: Member[];
  ledgers?: Member[];
  gateways: Member[];
  /** By node ID, such as "gateway:0". */
  sites?: Record<string, string>;
  amendments?: Amendment[];
  live_amendments?: LiveAmendment[];
}

export type Domain =
  | "envelope"
  | "commitment"
  | "gateway-binding"
  | "cut-leaf"
  | "cut-gateway"
  | "cut"
  | "result"
  | "slice"
  | "shard-state"
  | "authentication"
  | "outcome-list"
  | "amendment"
  | "live-amendment"
  | "escrow-request"
  | "escrow-response";

/** A restart after a disaster. The batches between these two have no result, and any that they had is void. */
export interface Recovery {
  lastBatch: bigint;
  resumeBatch: bigint;
}

/** The address of a revoked gateway. */
const REVOKED_ADDRESS = "revoked.invalid:1";
const NEW_FILE_ADVICE = "connect again with a current network file";

/** An amendment that a client cannot verify with its network file. */
export class OutdatedFileError extends Error {}
const CHANGE_KINDS = ["parameters", "escrow-epoch", "placement", "member", "trader-key", "recovery"];

/** What holds from the effective batch of one live amendment. */
interface Period {
  amendment: LiveAmendment;
  firstBatch: number;
  keyBatch: number;
  parameters: NetworkParameters;
  /** The nodes that live amendments have changed or added so far, by an ID such as "gateway:0". */
  members: ReadonlyMap<string, Member>;
  recovery?: Recovery;
}

/** Hashes and verifies under the identity of one network. Its file is everything that a client trusts. */
export class Network {
  readonly #tagPrefix: Uint8Array;
  #file: NetworkFile;
  /** The parameters after each live amendment. */
  readonly #periods: Period[] = [];
  /** The number of live amendments in the file that the caller supplied. No gateway can replace them. */
  #fileAmendmentCount: number;
  /** A matcher key that is replaced by this batch no longer vouches for a new amendment. */
  #retiredBatch: number;

  constructor(file: NetworkFile) {
    this.#file = file;
    checkRange("version", file.version, 1, FORMAT_VERSION);
    checkRange("the length of matchers", file.matchers?.length, 4, 64);
    checkRange("the length of gateways", file.gateways?.length, 1, 256);
    const id = decodeHex("id", file.id, HASH_BYTES);
    this.#tagPrefix = new Writer().writeRaw(utf8ToBytes("kiwara")).writeVersion().writeRaw(id).toBytes();
    for (const amendment of file.live_amendments ?? []) {
      this.#appendPeriod(amendment);
    }
    this.#fileAmendmentCount = this.#periods.length;
    // Any replacement in the file may have taken effect.
    const amendments = [...(file.amendments ?? []), ...(file.live_amendments ?? [])];
    const retiresKey = (batch: number) =>
      file.matchers.some((_, index) => this.#getMatcher(index, batch).key !== this.#getMatcher(index, batch - 1).key);
    this.#retiredBatch = Math.max(0, ...amendments.map(({ effective_batch }) => effective_batch).filter(retiresKey));
  }

  /** Parses the contents of a network file. */
  static fromJson(text: string): Network {
    return new Network(JSON.parse(text.replace(/^\uFEFF/, "")));
  }

  /** The network file, with the amendments that have been applied since it was loaded. */
  get file(): NetworkFile {
    return this.#file;
  }

  /** The number of signatures in a certificate: 5 of 7. */
  get quorum(): number {
    return this.file.matchers.length - Math.floor((this.file.matchers.length - 1) / 3);
  }

  /** The number f of matchers that may be faulty: 2 of 7. */
  get maxFaulty(): number {
    return this.file.matchers.length - this.quorum;
  }

  /** The known live amendments, oldest first. */
  get liveAmendments(): LiveAmendment[] {
    return this.#periods.map(({ amendment }) => amendment);
  }

  /** Returns an equal network that applies amendments independently. */
  clone(): Network {
    const clone = new Network({ ...this.#file, live_amendments: this.liveAmendments });
    [clone.#fileAmendmentCount, clone.#retiredBatch] = [this.#fileAmendmentCount, this.#retiredBatch];
    return clone;
  }

  /** Takes the batch of a verified certificate. */
  retireKeys(batch: bigint): void {
    this.#retiredBatch = Math.max(this.#retiredBatch, Number(batch));
  }

  /** Returns the parameters as of `batch`. Those in `file` are the genesis's. */
  getParameters(batch: bigint | number): NetworkParameters {
    return this.#periods.findLast(({ firstBatch }) => firstBatch <= batch)?.parameters ?? this.file.parameters;
  }

  /** The gateways after every known amendment. */
  get gateways(): Member[] {
    const gateways = [...this.file.gateways];
    for (const [node, member] of this.#periods.at(-1)?.members ?? []) {
      const { role, index } = parseNodeId(node);
      if (role === "gateway") {
        gateways[index] = member;
      }
    }
    return gateways;
  }

  getGateway(index: number): Member {
    return getMember("gateway", this.gateways, index);
  }

  /** Returns a gateway's address as of `batch`, or its first one, followed by its later ones. */
  listGatewayAddresses(index: number, batch: bigint | number): string[] {
    let members = this.file.gateways.slice(index, index + 1);
    for (const period of this.#periods) {
      const member = period.members.get(`gateway:${index}`);
      if (member) {
        members = period.firstBatch <= batch ? [member] : [...members, member];
      }
    }
    const earlier = (this.file.amendments ?? []).filter(
      (amendment) => amendment.node === `gateway:${index}` && batch < amendment.effective_batch,
    );
    const all = [...earlier.flatMap(({ previous }) => previous ?? []), ...members];
    return [...new Set(all.map(({ client_address }) => String(client_address)))];
  }

  /** Returns whether a live amendment has revoked a gateway by `batch`. */
  isGatewayRevoked(index: number, batch: bigint | number): boolean {
    return this.listGatewayAddresses(index, batch)[0] === REVOKED_ADDRESS;
  }

  /** Returns the indexes of the gateways, without those that a live amendment adds after `batch` or revokes. */
  listServingGateways(batch: bigint | number): number[] {
    const members = this.#periods.findLast(({ firstBatch }) => firstBatch <= batch)?.members;
    const isAdded = (index: number) => index < this.file.gateways.length || members?.has(`gateway:${index}`);
    return this.gateways.flatMap(({ client_address }, index) =>
      isAdded(index) && client_address !== REVOKED_ADDRESS ? [index] : [],
    );
  }

  /** Returns the length of `listServingGateways`. */
  countGateways(batch: bigint | number): number {
    return this.listServingGateways(batch).length;
  }

  /** Returns the key of each ledger node that has been added by `batch` and is not revoked in it. */
  listLedgerKeys(batch: bigint): string[] {
    const keys = new Map((this.file.ledgers ?? []).map(({ key }, index) => [`ledger:${index}`, key]));
    for (const { amendment } of this.#periods.filter(({ firstBatch }) => firstBatch <= batch)) {
      const { kind, arguments: values = {} } = amendment.change;
      if (kind === "member" && values.node && values.key && keys.has(values.node)) {
        keys.set(values.node, values.key);
      }
      for (const [name, value] of Object.entries(kind === "placement" ? values : {})) {
        const [action, index] = name.split("-");
        if (action === "add") {
          keys.set(`ledger:${index}`, value.slice(0, 2 * KEY_BYTES).toLowerCase());
        } else if (action === "revoke") {
          keys.delete(`ledger:${index}`);
        }
      }
    }
    return [...keys.values()];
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
    await this.verifySignatures(batch, digest, signatures, this.quorum);
  }

  /** Rejects unless `minCount` distinct matchers, with their keys as of `batch`, signed `digest`. */
  async verifySignatures(
    batch: number,
    digest: Uint8Array,
    signatures: MatcherSignature[],
    minCount: number,
  ): Promise<void> {
    const matcherCount = this.file.matchers.length;
    checkRange("signature count", signatures.length, minCount, matcherCount);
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
        throw new Error(
          `signature of matcher ${signer} is invalid for batch ${batch} on network ${this.file.id}${this.#describeUnknownAmendment(batch)}`,
        );
      }
    });
    await Promise.all(verifications);
  }

  /** Verifies the quorum of the network's next amendment, and applies it. */
  async applyAmendment(amendment: Amendment): Promise<void> {
    const file = this.#file;
    const { amendments = [] } = file;
    checkRange("sequence", amendment.sequence, amendments.length + 1, amendments.length + 1);
    checkRange(
      "effective_batch",
      amendment.effective_batch,
      amendments.at(-1)?.effective_batch ?? 1,
      Number.MAX_SAFE_INTEGER,
    );
    // The effective batch selects the keys that verify the amendment, and may precede every live amendment.
    for (const { signer } of amendment.signatures) {
      if (this.#getMatcher(signer, Infinity).key !== file.matchers[signer]?.key) {
        throw new Error(
          `amendment ${amendment.sequence}: a live amendment replaces the key of its signer matcher:${signer}, so only a network file can supply it`,
        );
      }
    }
    const digest = this.computeDigest("amendment", encodeAmendment(amendment));
    await this.verifyQuorum(amendment.effective_batch - 1, digest, amendment.signatures);
    // Another client of this network may have applied it in the meantime.
    if (this.#file === file) {
      const { role, index } = parseNodeId(amendment.node);
      const members = (file[`${role}s`] ?? []).toSpliced(index, 1, amendment.member);
      this.#file = { ...file, [`${role}s`]: members, amendments: [...amendments, amendment] };
    }
  }

  /**
   * Verifies and applies the network's next live amendment, and ignores one that it has. A disaster recovery that resumes
   * after `certifiedBatch` replaces the amendments from its sequence number on, which it has lost.
   */
  async applyLiveAmendment(amendment: LiveAmendment, certifiedBatch = 0n): Promise<void> {
    const { sequence, key_batch, signatures, confirmations = [] } = amendment;
    const knownCount = this.#periods.length;
    if (checkRange("sequence", sequence, 1, knownCount + 1) <= knownCount) {
      if (!this.hasAmendment(amendment)) {
        await this.#replaceLostAmendments(amendment, certifiedBatch);
      }
      return;
    }
    // An earlier key_batch would select replaced keys. Only a recovery may precede a pending amendment.
    const previous = this.#periods.at(-1);
    const lastEffectiveBatch = amendment.change.kind === "recovery" ? 0 : (previous?.firstBatch ?? 0);
    checkRange("key_batch", key_batch, previous?.keyBatch ?? 0, Number.MAX_SAFE_INTEGER);
    checkRange("effective_batch", amendment.effective_batch, lastEffectiveBatch + 1, Number.MAX_SAFE_INTEGER);
    const computeDigest = (isConfirmation: boolean) =>
      this.computeDigest("live-amendment", encodeLiveAmendment(amendment, isConfirmation));
    await this.verifyQuorum(key_batch, computeDigest(false), signatures);
    await this.verifySignatures(
      key_batch,
      computeDigest(true),
      confirmations,
      this.file.matchers.length - this.quorum + 1,
    );
    // Another client of this network may have applied it in the meantime.
    if (this.#periods.length === knownCount) {
      this.#checkRemainingSigners(amendment, this);
      this.#appendPeriod(amendment);
    }
  }

  /**
   * Throws unless f + 1 signers have keys that are not retired. Keys that were replaced together all verify under the
   * key_batch of the last replacement. `signing` is the network under which the signatures are valid.
   */
  #checkRemainingSigners({ sequence, key_batch, signatures }: LiveAmendment, signing: Network): void {
    const remainingCount = this.countRemainingSigners(signatures, key_batch, signing);
    const minCount = this.maxFaulty + 1;
    if (remainingCount < minCount) {
      throw new OutdatedFileError(
        `live amendment ${sequence}: too few of its signers' keys remain: ${remainingCount} are not replaced by batch ${this.#retiredBatch}, expected at least ${minCount}; if the network has it, ${NEW_FILE_ADVICE}`,
      );
    }
  }

  /** Counts the `signatures` whose keys, as of `keyBatch` in `signing`, this network has not retired. */
  countRemainingSigners(signatures: MatcherSignature[], keyBatch: number, signing: Network): number {
    const getEpoch = (network: Network, signer: number, batch: number) => network.#getMatcher(signer, batch).epoch ?? 0;
    return signatures.filter(
      ({ signer }) => getEpoch(signing, signer, keyBatch) >= getEpoch(this, signer, this.#retiredBatch),
    ).length;
  }

  /** Reports whether the network has a live amendment that differs from `amendment` at most in its signatures. */
  hasAmendment(amendment: LiveAmendment): boolean {
    const encode = (encoded: LiveAmendment) => bytesToHex(encodeLiveAmendment(encoded, false).toBytes());
    const held = this.#periods[amendment.sequence - 1];
    return held !== undefined && encode(held.amendment) === encode(amendment);
  }

  async #replaceLostAmendments(recovery: LiveAmendment, certifiedBatch: bigint): Promise<void> {
    const { sequence, effective_batch, change } = recovery;
    const isSuperseded = this.#periods
      .slice(sequence - 1)
      .some((period) => period.recovery && period.firstBatch >= effective_batch);
    // The plan of a recovery that never happened has valid signatures too.
    if (change.kind !== "recovery" || isSuperseded || certifiedBatch >= effective_batch) {
      throw new Error(
        `live amendment ${sequence} is ${change.kind} from batch ${effective_batch}, expected the known one or a recovery after batch ${certifiedBatch}`,
      );
    }
    if (sequence <= this.#fileAmendmentCount) {
      throw new OutdatedFileError(
        `live amendment ${sequence} is a recovery, but the network file has another; if the network has been recovered, ${NEW_FILE_ADVICE}`,
      );
    }
    const kept = this.#periods.slice(0, sequence - 1).map(({ amendment }) => amendment);
    const recovered = new Network({ ...this.#file, live_amendments: kept });
    recovered.#retiredBatch = this.#retiredBatch;
    await recovered.applyLiveAmendment(recovery);
    this.#checkRemainingSigners(recovery, recovered);
    if (recovered.gateways.length < this.gateways.length) {
      throw new OutdatedFileError(
        `a disaster recovery has lost the addition of a gateway: live amendment ${sequence} leaves ${recovered.gateways.length} of ${this.gateways.length} gateways; ${NEW_FILE_ADVICE}`,
      );
    }
    // Another client of this network may have applied it in the meantime.
    if (!this.hasAmendment(recovery)) {
      this.#periods.splice(0, Infinity, ...recovered.#periods);
      this.#file = { ...this.#file, live_amendments: [...kept, recovery] };
    }
  }

  /** Returns the end of an error message if an amendment of a later release may have changed the keys of `batch`. */
  #describeUnknownAmendment(batch: number): string {
    const unknown = this.#periods.find(
      ({ firstBatch, amendment }) => firstBatch <= batch && !CHANGE_KINDS.includes(amendment.change.kind),
    )?.amendment;
    return unknown
      ? `; this client is too old for live amendment ${unknown.sequence} of kind ${unknown.change.kind}, so upgrade it`
      : "";
  }

  #appendPeriod(amendment: LiveAmendment): void {
    const { key_batch, effective_batch, change } = amendment;
    const previous = this.#periods.at(-1);
    const entries = Object.entries((change.kind === "parameters" && change.arguments) || {});
    const changed = Object.fromEntries(entries.map(([name, text]) => [name, /^\d+$/.test(text) ? Number(text) : text]));
    const lastBatch = change.kind === "recovery" ? change.arguments?.last_batch : undefined;
    const members = new Map(previous?.members);
    if (change.kind === "member") {
      const { node = "", epoch, name = "", key = "", address } = change.arguments ?? {};
      const endpoint = parseNodeId(node).role === "gateway" ? { client_address: address } : { address };
      members.set(node, { name, key, epoch: Number(epoch), ...endpoint });
    }
    this.#periods.push({
      amendment,
      firstBatch: effective_batch,
      keyBatch: key_batch,
      members,
      parameters: { ...(previous?.parameters ?? this.file.parameters), ...changed },
      recovery: lastBatch ? { lastBatch: BigInt(lastBatch), resumeBatch: BigInt(effective_batch) } : undefined,
    });
  }

  /** The known recoveries, oldest first. */
  get recoveries(): Recovery[] {
    return this.#periods.flatMap(({ recovery }) => recovery ?? []);
  }

  /** Returns the latest recovery that skips `batch`, among those that a gateway has sent. */
  findRecovery(batch: bigint): Recovery | undefined {
    return this.#periods.findLast(
      ({ recovery }) => recovery && recovery.lastBatch < batch && batch < recovery.resumeBatch,
    )?.recovery;
  }

  #getMatcher(index: number, batch: number): Member {
    const changed = this.#periods.findLast(({ firstBatch }) => firstBatch <= batch)?.members.get(`matcher:${index}`);
    if (changed) {
      return changed;
    }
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
