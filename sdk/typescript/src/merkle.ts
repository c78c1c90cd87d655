/** Merkle multiproofs over hexadecimal hashes. docs/formats.md specifies the tree. */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { checkRange, HASH_BYTES, Writer } from "./bytes.js";

export interface Leaf {
  index: number;
  hash: string;
}

interface TreeNode extends Leaf {
  /** The paths, so far, of the proven leaves below this node. */
  paths: string[][];
}

/**
 * Throws unless `leaves`, in increasing index order, belong to the tree of `leafCount` leaves under `root`.
 * Returns the Merkle path of each leaf.
 */
export function verifyMultiproof(root: string, leafCount: number, leaves: Leaf[], proof: string[]): string[][] {
  checkRange("the number of leaves", leaves.length, 1, leafCount);
  let level = leaves.map((leaf, position): TreeNode => {
    checkRange("leaf index", leaf.index, (leaves[position - 1]?.index ?? -1) + 1, leafCount - 1);
    return { ...leaf, paths: [[]] };
  });
  const unusedHashes = proof.toReversed();
  for (let width = leafCount; width > 1; width = Math.ceil(width / 2)) {
    level = computeParents(level, width, unusedHashes);
  }
  checkRange("the number of unused proof hashes", unusedHashes.length, 0, 0);
  if (!level[0] || level[0].hash !== root) {
    throw new Error(`proof leads to root ${level[0]?.hash}, expected ${root}`);
  }
  return level[0].paths;
}

function computeParents(level: TreeNode[], width: number, unusedHashes: string[]): TreeNode[] {
  const known = new Map(level.map((node) => [node.index, node]));
  const takeNode = (index: number): TreeNode => {
    const hash = known.get(index)?.hash ?? unusedHashes.pop();
    if (hash === undefined) {
      throw new Error("proof is too short");
    }
    return { index, hash, paths: known.get(index)?.paths ?? [] };
  };
  return Array.from(new Set(level.map((node) => Math.floor(node.index / 2))), (index) => {
    const left = takeNode(2 * index);
    if (2 * index + 1 === width) {
      return { ...left, index };
    }
    const right = takeNode(2 * index + 1);
    for (const path of left.paths) path.push(right.hash);
    for (const path of right.paths) path.push(left.hash);
    const preimage = new Writer()
      .writeRaw([1])
      .writeHex("path", left.hash, HASH_BYTES)
      .writeHex("path", right.hash, HASH_BYTES);
    return { index, hash: bytesToHex(sha256(preimage.toBytes())), paths: left.paths.concat(right.paths) };
  });
}
