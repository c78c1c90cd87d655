import { checkRange, KEY_BYTES, Reader, Writer } from "./bytes.js";
import { minBatch } from "./chain-view.js";
import { verifySignature } from "./key.js";
import type { Network } from "./network.js";

const VERSION = 1;
const SIGNATURE_BYTES = 64;

/** Reads a ledger node's list of the nonces of a trader's outcomes, and rejects unless one of `ledgerKeys` signed it. */
async function readOutcomeList(network: Network, ledgerKeys: string[], encoded: Uint8Array) {
  const reader = new Reader(encoded);
  checkRange("outcome list version", reader.readUint(1), VERSION, VERSION);
  const signer = reader.readHex(KEY_BYTES);
  const list = {
    trader: reader.readUint(4),
    firstBatch: reader.readBigUint(8),
    lastBatch: reader.readBigUint(8),
    shards: reader.readList(() => reader.readUint(2)),
    nonces: reader.readList(() => reader.readBigUint(8)),
  };
  const digest = network.computeDigest("outcome-list", new Writer().writeRaw(reader.getBytesSince(0)));
  if (!ledgerKeys.includes(signer) || !(await verifySignature(signer, digest, reader.readHex(SIGNATURE_BYTES)))) {
    throw new Error(`signer ${signer} of an outcome list is no current ledger node, or its signature is invalid`);
  }
  return list;
}

/**
 * Rejects unless `encodedLists` cover every shard for `trader`, from `firstBatch` on. Returns the last batch that all
 * cover, and nonces that include those of every outcome up to it. `keyBatch` is the latest batch that is known to exist.
 */
export async function verifyOutcomeLists(
  network: Network,
  keyBatch: bigint,
  { trader, firstBatch }: { trader: number; firstBatch: bigint },
  encodedLists: Uint8Array[],
): Promise<{ nonces: bigint[]; lastBatch: bigint }> {
  const shardCount = network.file.parameters.shard_count;
  checkRange("outcome list count", encodedLists.length, 1, shardCount);
  const ledgerKeys = network.listLedgerKeys(keyBatch);
  const lists = await Promise.all(encodedLists.map((encoded) => readOutcomeList(network, ledgerKeys, encoded)));
  for (const list of lists) {
    checkRange("the trader of an outcome list", list.trader, trader, trader);
    checkRange("firstBatch", firstBatch, list.firstBatch, list.lastBatch);
  }
  const shards = new Set(lists.flatMap((list) => list.shards));
  for (let shard = 0; shard < shardCount; shard++) {
    if (!shards.has(shard)) {
      throw new Error(`no outcome list covers shard ${shard}`);
    }
  }
  return {
    nonces: lists.flatMap((list) => list.nonces),
    lastBatch: lists.map((list) => list.lastBatch).reduce(minBatch),
  };
}
