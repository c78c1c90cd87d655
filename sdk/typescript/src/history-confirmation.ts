import { encodeLiveAmendment, type LiveAmendment } from "./amendment.js";
import { checkRange, Reader, Writer } from "./bytes.js";
import type { Network } from "./network.js";

const HISTORY_PREFIX = 2;
const SIGNATURE_BYTES = 64;

/** Returns the digest by which a matcher states that the network runs with `amendments`. */
export function computeHistoryDigest(network: Network, amendments: LiveAmendment[]): Uint8Array {
  const preimage = new Writer().writeUint("prefix", HISTORY_PREFIX, 1);
  for (const amendment of amendments) {
    preimage.writeRaw(network.computeDigest("live-amendment", encodeLiveAmendment(amendment, false)));
  }
  return network.computeDigest("live-amendment", preimage);
}

/**
 * Rejects unless f + 1 matchers confirm at least the first `minCount` of the live amendments of `amended`, with keys that
 * neither it nor `held` has retired. It ignores invalid signatures, which a faulty matcher can give any gateway.
 */
export async function verifyHistory(
  amended: Network,
  held: Network,
  confirmations: Uint8Array[],
  minCount: number,
): Promise<void> {
  const matcherCount = amended.file.matchers.length;
  checkRange("history confirmation count", confirmations.length, 0, matcherCount);
  const amendments = amended.liveAmendments;
  const signers = new Set<number>();
  for (const encoded of confirmations) {
    const reader = new Reader(encoded);
    const [count, keyBatch] = [reader.readUint(4), Number(reader.readBigUint(8))];
    const signed = { signer: reader.readUint(1), signature: reader.readHex(SIGNATURE_BYTES) };
    const isRemaining = (under: Network) => under.countRemainingSigners([signed], keyBatch, amended) > 0;
    if (count >= minCount && count <= amendments.length && isRemaining(amended) && isRemaining(held)) {
      const digest = computeHistoryDigest(amended, amendments.slice(0, count));
      await amended.verifySignatures(keyBatch, digest, [signed], 1).then(
        () => signers.add(signed.signer),
        () => {},
      );
    }
  }
  if (signers.size <= amended.maxFaulty) {
    throw new Error(
      `${signers.size} matchers with current keys confirm that the network runs with live amendment ${minCount}, expected at least ${amended.maxFaulty + 1}; it may be an abandoned plan, or never submitted`,
    );
  }
}
