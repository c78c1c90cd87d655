import { bytesToHex } from "@noble/hashes/utils.js";
import { checkRange, FORMAT_VERSION, HASH_BYTES, Reader, SIGNATURE_BYTES, splitHashes, Writer } from "./bytes.js";
import { type Acknowledgments, Verdict } from "./generated/kiwara/v1/gateway_pb.js";
import { verifyMultiproof } from "./merkle.js";
import type { MatcherSignature } from "./member.js";
import type { Network } from "./network.js";

const ESCROW_CUT_VERSION = 2;

export interface CutHeader {
  batch: number;
  time_ms: number;
  root: string;
  /** The batch's escrow epoch. Absent if its traders reveal. */
  epoch?: number;
}

export interface CutCertificate {
  header: CutHeader;
  signatures: MatcherSignature[];
}

/** A cut certificate, and one gateway's Merkle root under it. */
export interface GatewayProof {
  certificate: CutCertificate;
  cut: {
    gateway: number;
    head: { incarnation: string; next_sequence: number };
    chunk_count: number;
    envelope_count: number;
    root: string;
  };
  gateway_count: number;
  path: string[];
}

/** Proves that an envelope was admitted to `batch`. Its JSON is the format of the Go SDK and the command line. */
export interface Acknowledgment {
  version: number;
  network_id: string;
  envelope_id: string;
  batch: number;
  leaf_index: number;
  path: string[];
  gateway_proof: GatewayProof;
}

/** A verified verdict. `proof` is a valid acknowledgment only if `verdict` is ADMITTED. */
export interface ProvenVerdict {
  verdict: Verdict;
  proof: Acknowledgment;
}

/** Rejects unless a quorum of matchers admitted the envelope to the batch. It needs no connection. */
export async function verifyAcknowledgment(network: Network, acknowledgment: Acknowledgment): Promise<void> {
  checkRange("version", acknowledgment.version, 1, FORMAT_VERSION);
  if (acknowledgment.network_id !== network.file.id) {
    throw new Error(`network_id is ${acknowledgment.network_id}, expected ${network.file.id}`);
  }
  await verifyGatewayProof(network, acknowledgment.gateway_proof);
  const { cut } = acknowledgment.gateway_proof;
  const hash = computeLeafHash(network, acknowledgment.envelope_id, Verdict.ADMITTED, acknowledgment.batch);
  verifyMultiproof(cut.root, cut.envelope_count, [{ index: acknowledgment.leaf_index, hash }], acknowledgment.path);
}

/** Verifies a gateway's message, and splits it into one proof per envelope. */
export async function verifyVerdicts(network: Network, message: Acknowledgments): Promise<ProvenVerdict[]> {
  const gatewayProof = decodeGatewayProof(message.gatewayProof);
  await verifyGatewayProof(network, gatewayProof);
  // An entry that is missing from a list becomes NaN, which fails a range check.
  const leaves = splitHashes(message.envelopeIds).map((id, position) => {
    const verdict: Verdict = Number(message.verdicts[position]);
    const batch = Number(message.verdictBatches[position]);
    const index = Number(message.leafIndexes[position]);
    return { id, verdict, batch, index, hash: computeLeafHash(network, id, verdict, batch) };
  });
  const { cut } = gatewayProof;
  const paths = verifyMultiproof(cut.root, cut.envelope_count, leaves, splitHashes(message.proof));
  return leaves.map(({ id, verdict, batch, index }, position) => ({
    verdict,
    proof: {
      version: FORMAT_VERSION,
      network_id: network.file.id,
      envelope_id: id,
      batch,
      leaf_index: index,
      path: paths[position] ?? [],
      gateway_proof: gatewayProof,
    },
  }));
}

function computeLeafHash(network: Network, envelopeId: string, verdict: Verdict, batch: number): string {
  const preimage = new Writer().writeHex("envelope_id", envelopeId, HASH_BYTES).writeUint("verdict", verdict, 1);
  return bytesToHex(network.computeDigest("cut-leaf", preimage.writeUint("batch", batch, 8)));
}

async function verifyGatewayProof(network: Network, proof: GatewayProof): Promise<void> {
  const { cut } = proof;
  const { header } = proof.certificate;
  const cutPreimage = new Writer()
    .writeUint("gateway", cut.gateway, 2)
    .writeUint("incarnation", BigInt(cut.head.incarnation), 8)
    .writeUint("next_sequence", cut.head.next_sequence, 8)
    .writeUint("chunk_count", cut.chunk_count, 4)
    .writeUint("envelope_count", cut.envelope_count, 4)
    .writeHex("root", cut.root, HASH_BYTES);
  const leaf = { index: cut.gateway, hash: bytesToHex(network.computeDigest("cut-gateway", cutPreimage)) };
  checkRange("gateway_count", proof.gateway_count, 1, 0xffff);
  verifyMultiproof(header.root, proof.gateway_count, [leaf], proof.path);
  await verifyCutCertificate(network, proof.certificate);
}

export async function verifyCutCertificate(network: Network, { header, signatures }: CutCertificate): Promise<void> {
  await network.verifyQuorum(header.batch, network.computeDigest("cut", encodeCutHeader(header)), signatures);
}

export function encodeCutHeader({ batch, time_ms, root, epoch }: CutHeader): Writer {
  const writer = new Writer()
    .writeRaw([epoch ? ESCROW_CUT_VERSION : FORMAT_VERSION])
    .writeUint("batch", batch, 8)
    .writeUint("time_ms", time_ms, 8)
    .writeHex("root", root, HASH_BYTES);
  return epoch ? writer.writeUint("epoch", epoch, 4) : writer;
}

export function readCutCertificate(reader: Reader): CutCertificate {
  const version = Number(checkRange("version", reader.readUint(1), 1, ESCROW_CUT_VERSION));
  const header: CutHeader = {
    batch: reader.readUint(8),
    time_ms: reader.readUint(8),
    root: reader.readHex(HASH_BYTES),
  };
  if (version === ESCROW_CUT_VERSION) {
    header.epoch = Number(checkRange("epoch", reader.readUint(4), 1, 0xffffffff));
  }
  return {
    header,
    signatures: reader.readList(() => ({ signer: reader.readUint(1), signature: reader.readHex(SIGNATURE_BYTES) })),
  };
}

function decodeGatewayProof(bytes: Uint8Array): GatewayProof {
  const reader = new Reader(bytes);
  const proof = {
    certificate: readCutCertificate(reader),
    cut: {
      gateway: reader.readUint(2),
      head: { incarnation: reader.readBigUint(8).toString(), next_sequence: reader.readUint(8) },
      chunk_count: reader.readUint(4),
      envelope_count: reader.readUint(4),
      root: reader.readHex(HASH_BYTES),
    },
    gateway_count: reader.readUint(2),
    path: reader.readList(() => reader.readHex(HASH_BYTES)),
  };
  reader.checkEnd();
  return proof;
}
