/** Proofs of a trader's records and balances. docs/formats.md specifies the bytes. */

import { create } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { checkRange, FORMAT_VERSION, HASH_BYTES, Reader, SIGNATURE_BYTES, Writer } from "./bytes.js";
import {
  type SettledBatch,
  type Record as TraderRecord,
  TraderRecordsSchema,
} from "./generated/kiwara/v1/records_pb.js";
import { verifyMultiproof } from "./merkle.js";
import type { Network } from "./network.js";
import { decodeRecords } from "./records.js";

const [KIND_RECORDS, KIND_BALANCES] = [1, 2];
const [SECTION_TRADER, SECTION_TRADER_PART] = [3, 4];
const PROVABLE_SLICE_VERSION = 2;
const ACCOUNT_ROW = 1;
const SALT_BYTES = 16;
const HEADER_BYTES = { result: 145, "shard-state": 113 };

/** A verified statement of the matchers: some of a trader's records in `batch`, or some of its balances after it. */
export interface Proof {
  batch: bigint;
  /** 0 in a proof of balances. */
  timeMs: bigint;
  trader: number;
  records: TraderRecord[];
  /** Each account has no other non-zero balance. */
  accounts: { id: bigint; balances: { asset: number; amount: bigint }[] }[];
  /** The content of a proof file, and the input of `verifyProof`. */
  encoded: Uint8Array;
}

interface Section {
  trader: number;
  /** Orders the sections of one trader. */
  rank: number;
  records: TraderRecord[];
  proven: Uint8Array;
}

/** Checks an untrusted proof against the matchers' keys in `network`. It needs no connection. */
export async function verifyProof(network: Network, encoded: Uint8Array): Promise<Proof> {
  const reader = new Reader(encoded);
  checkRange("the proof's version", reader.readUint(1), FORMAT_VERSION, FORMAT_VERSION);
  if (Number(checkRange("the proof's kind", reader.readUint(1), KIND_RECORDS, KIND_BALANCES)) === KIND_BALANCES) {
    return { ...(await verifyBalances(network, reader)), timeMs: 0n, records: [], encoded };
  }
  const { batch, timeMs, root } = await verifyCertificate(network, "result", reader);
  const sections = verifySections(network, batch, root, reader);
  return {
    batch,
    timeMs,
    trader: sections[0].trader,
    records: joinRecords(sections),
    accounts: [],
    encoded,
  };
}

/** A new account is in two sections if the trader and the account are on different shards. */
function joinRecords(sections: Section[]): TraderRecord[] {
  const createdAccounts = new Set<bigint>();
  return sections
    .flatMap(({ records }) => records)
    .filter(({ record }) => {
      if (record.case !== "accountCreated") {
        return true;
      }
      const isNew = !createdAccounts.has(record.value);
      createdAccounts.add(record.value);
      return isNew;
    });
}

/** Checks a batch of `trader` that was requested with proofs, and returns it with only the proven records. */
export async function verifySettlement(
  network: Network,
  trader: number | undefined,
  settled: SettledBatch,
): Promise<SettledBatch> {
  const sections = network.findRecovery(settled.batch) ? [] : await listSections(network, trader, settled);
  const records = joinRecords(sections);
  return {
    ...settled,
    markets: [],
    tickers: [],
    traders: records.length ? [create(TraderRecordsSchema, { trader, records })] : [],
  };
}

/** Returns the proof of the sections of `settled` that hold a selected record, unless there is none. */
export async function extractProof(
  network: Network,
  trader: number,
  settled: SettledBatch,
  isSelected: (record: TraderRecord) => boolean,
): Promise<Proof | undefined> {
  const sections = (await listSections(network, trader, settled)).filter(({ records }) => records.some(isSelected));
  const parts = [
    Uint8Array.of(FORMAT_VERSION, KIND_RECORDS),
    settled.certificate,
    ...sections.map(({ proven }) => proven),
  ];
  return sections.length ? verifyProof(network, concatBytes(...parts)) : undefined;
}

/** Checks the number and the time of `settled` against its certificate, and returns the root of its slices. */
export async function verifyResultCertificate(network: Network, settled: SettledBatch): Promise<string> {
  const { batch, timeMs, root } = await readVerifiedResult(network, settled.certificate);
  checkRange("batch", settled.batch, batch, batch);
  checkRange("time_ms", settled.timeMs, timeMs, timeMs);
  return root;
}

/** Returns the batch, the time and the slice root of a canonical result certificate. */
export function readVerifiedResult(
  network: Network,
  certificate: Uint8Array,
): Promise<{ batch: bigint; timeMs: bigint; root: string }> {
  return verifyCertificate(network, "result", new Reader(certificate));
}

async function listSections(network: Network, trader: number | undefined, settled: SettledBatch): Promise<Section[]> {
  const root = await verifyResultCertificate(network, settled);
  const reader = new Reader(settled.traders[0]?.provenSections ?? new Uint8Array());
  const sections = reader.isAtEnd ? [] : verifySections(network, settled.batch, root, reader);
  if (sections[0] && sections[0].trader !== trader) {
    throw new Error(`the sections belong to trader ${sections[0].trader}, expected ${trader}`);
  }
  return sections;
}

/** Both kinds of header start with the batch and end with their root. `timeMs` applies to a result only. */
async function verifyCertificate(network: Network, domain: keyof typeof HEADER_BYTES, reader: Reader) {
  const encoded = reader.readRaw(HEADER_BYTES[domain]);
  const signatures = reader.readList(() => ({
    signer: reader.readUint(1),
    signature: reader.readHex(SIGNATURE_BYTES),
  }));
  const header = new Reader(encoded.subarray(1));
  const batch = header.readUint(8);
  if (network.findRecovery(BigInt(batch))) {
    throw new Error(`batch ${batch} is void, because a disaster recovery skipped it`);
  }
  await network.verifyQuorum(batch, network.computeDigest(domain, new Writer().writeRaw(encoded)), signatures);
  return { batch: BigInt(batch), timeMs: header.readBigUint(8), root: bytesToHex(encoded.subarray(-HASH_BYTES)) };
}

function verifySections(network: Network, batch: bigint, root: string, reader: Reader): [Section, ...Section[]] {
  const sections: [Section, ...Section[]] = [verifySection(network, batch, root, reader)];
  for (let [previous] = sections; !reader.isAtEnd;) {
    const section = verifySection(network, batch, root, reader);
    if (section.trader !== previous.trader || section.rank <= previous.rank) {
      throw new Error(`sections[${sections.length}] is not the next section of trader ${previous.trader}`);
    }
    sections.push(section);
    previous = section;
  }
  return sections;
}

function verifySection(network: Network, batch: bigint, sliceRoot: string, reader: Reader): Section {
  const shardCount = network.file.parameters.shard_count;
  const start = reader.offset;
  const [shard, shardPath] = [Number(reader.readUvarint()), readPath(reader)];
  const { leafCount, root, verifyLeaf } = readLeafPath(reader);
  const kind = Number(checkRange("section kind", reader.readUint(1), SECTION_TRADER, SECTION_TRADER_PART));
  const [trader, records] = [Number(reader.readUvarint()), reader.readBytes()];
  verifyLeaf();
  const preimage = new Writer().writeUint("shard", shard, 2).writeRaw([PROVABLE_SLICE_VERSION]);
  const leaf = network.computeDigest(
    "slice",
    preimage.writeUint("section count", leafCount, 8).writeHex("root", root, HASH_BYTES),
  );
  verifyMultiproof(sliceRoot, shardCount, [{ index: shard, hash: bytesToHex(leaf) }], shardPath);
  const partIndex = (shard + shardCount - (trader % shardCount)) % shardCount;
  const wholeRank = partIndex === 0 ? shardCount : 2 * shardCount - shard;
  const rank = kind === SECTION_TRADER_PART ? partIndex : wholeRank;
  return { trader, rank, records: decodeRecords(batch, trader, records), proven: reader.getBytesSince(start) };
}

async function verifyBalances(network: Network, reader: Reader) {
  const shardCount = network.file.parameters.shard_count;
  const { batch, root: stateRoot } = await verifyCertificate(network, "shard-state", reader);
  const shardPath = readPath(reader);
  const { root, verifyLeaf } = readLeafPath(reader);
  const row = new Reader(reader.readRaw(reader.remainingLength));
  verifyLeaf();
  checkRange("row kind", row.readUint(1), ACCOUNT_ROW, ACCOUNT_ROW);
  let [id, trader] = [row.readUvarint(), 0];
  verifyMultiproof(stateRoot, shardCount, [{ index: Number(id % BigInt(shardCount)), hash: root }], shardPath);
  const accounts: Proof["accounts"] = [];
  for (; !row.isAtEnd; id += BigInt(shardCount)) {
    trader = Number(row.readUvarint());
    accounts.push({
      id,
      balances: row.readList(() => ({ asset: Number(row.readUvarint()), amount: row.readVarint() })),
    });
  }
  return { batch, trader, accounts };
}

function readPath(reader: Reader): string[] {
  return reader.readList(() => reader.readHex(HASH_BYTES));
}

/** Reads the position and the path of a salted leaf. `verifyLeaf` checks the bytes that have been read since. */
function readLeafPath(reader: Reader) {
  const [index, leafCount] = [Number(reader.readUvarint()), Number(reader.readUvarint())];
  const [salt, path, root] = [reader.readRaw(SALT_BYTES), readPath(reader), reader.readHex(HASH_BYTES)];
  const start = reader.offset;
  const verifyLeaf = () => {
    const hash = bytesToHex(sha256(concatBytes(Uint8Array.of(0), salt, reader.getBytesSince(start))));
    verifyMultiproof(root, leafCount, [{ index, hash }], path);
  };
  return { leafCount, root, verifyLeaf };
}
