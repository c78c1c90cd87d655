import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { WebSocketServer } from "ws";
import { encodeCutHeader } from "../src/acknowledgment.js";
import { encodeLiveAmendment, type LiveAmendment } from "../src/amendment.js";
import { Writer } from "../src/bytes.js";
import {
  ClientFrameSchema,
  type ClientMessage,
  ErrorCode,
  ServerFrameSchema,
  type ServerMessageSchema,
} from "../src/generated/kiwara/v1/gateway_pb.js";
import type { CatalogSchema, OrderStatusSchema } from "../src/generated/kiwara/v1/queries_pb.js";
import { Network, PrivateKey } from "../src/index.js";
import type { MatcherSignature } from "../src/member.js";

type Reply = MessageInitShape<typeof ServerMessageSchema>["body"];

export function readFixture(path: string): Buffer {
  return readFileSync(new URL(`../../../internal/${path}`, import.meta.url));
}

const vectors = JSON.parse(readFixture("trader/clientcore/testdata/vectors.json").toString());
export const fixtureTrader = { id: vectors.trader.id as number, key: new PrivateKey(vectors.trader.seed) };

export function createFixtureNetwork(): Network {
  const timing = { batch_interval_ms: 200, reveal_window_ms: 150, max_unsettled_batches: 10, max_expiry_batches: 50 };
  return new Network({ ...vectors.network, parameters: { ...timing, shard_count: 4 } });
}

/** Signs with the keys of Go's protocoltest.DeriveKey. */
export function signQuorum(network: Network, digest: Uint8Array): MatcherSignature[] {
  const message = sha256(new Writer().writeRaw(digest).writeUint("epoch", 0, 4).toBytes());
  return Array.from({ length: network.quorum }, (_, signer) => {
    const key = new PrivateKey(bytesToHex(sha256(Buffer.from(`matcher:${signer}`))));
    return { signer, signature: bytesToHex(key.signDigest(message)) };
  });
}

export function signAmendment(
  sequence: number,
  effectiveBatch: number,
  change: LiveAmendment["change"],
): LiveAmendment {
  const network = createFixtureNetwork();
  const amendment = { sequence, key_batch: 0, effective_batch: effectiveBatch, change, signatures: [] };
  const sign = (isConfirmation: boolean) =>
    signQuorum(network, network.computeDigest("live-amendment", encodeLiveAmendment(amendment, isConfirmation)));
  return { ...amendment, signatures: sign(false), confirmations: sign(true) };
}

export function certifyCut(
  network: Network,
  batch: number,
  timeMs = Date.now(),
  epoch?: number,
  root = "00".repeat(32),
): Uint8Array {
  const header = encodeCutHeader({ batch, time_ms: timeMs, root, epoch });
  return appendSignatures(network, "cut", header);
}

function appendSignatures(network: Network, domain: "cut" | "result", header: Writer): Uint8Array {
  const signatures = signQuorum(network, network.computeDigest(domain, header));
  header.writeUint("count", network.quorum, 1);
  for (const { signer, signature } of signatures) {
    header.writeUint("signer", signer, 1).writeRaw(Buffer.from(signature, "hex"));
  }
  return header.toBytes();
}

export function certifyResult(network: Network, batch: number, timeMs: number): Uint8Array {
  const hashBytes = 4 * 32;
  const header = new Writer().writeUint("version", 1, 1).writeUint("batch", batch, 8).writeUint("time_ms", timeMs, 8);
  header.writeRaw(new Uint8Array(hashBytes).fill(1));
  return appendSignatures(network, "result", header);
}

export interface Script {
  index?: number;
  cutBatch?: number;
  /** The time of that cut. The default is the time of each reply. */
  cutTimeMs?: number;
  ownCut?: { batch: bigint; chunkAgeUs: bigint };
  liveAmendments?: Uint8Array[];
  catalog?: Pick<MessageInitShape<typeof CatalogSchema>, "assets" | "instruments">;
  orderStatus?: Pick<MessageInitShape<typeof OrderStatusSchema>, "state" | "nextBatch">;
  /** Closes with this certificate once the client names the cut that it has seen. */
  contradiction?: Uint8Array;
  /** Delays every message to the client. Infinity makes the gateway silent. */
  delayMs?: number;
  /** Follows the reply to each subscription. */
  streamedReply?: Reply;
  onMessage?(message: ClientMessage): void;
  /** Replaces the usual reply to a message, unless it returns undefined. */
  overrideReply?(message: ClientMessage): Reply | undefined;
}

/** Starts a gateway of the fixture network that answers queries with empty replies. It reads `script` on every message. */
export async function startScriptedGateway(
  context: TestContext,
  script: Script,
): Promise<{ url: string; index: number }> {
  const { index = 0, liveAmendments } = script;
  const network = createFixtureNetwork();
  const describeProgress = () => {
    const { cutBatch = 100, cutTimeMs, ownCut } = script;
    const batch = BigInt(cutBatch);
    return { cutBatch: batch, settledBatch: batch, cutCertificate: certifyCut(network, cutBatch, cutTimeMs), ownCut };
  };
  const buildReply = (kind = ""): Reply => {
    const batch = BigInt(script.cutBatch ?? 100);
    const replies: Partial<Record<string, Reply>> = {
      subscribe: { case: "subscribed", value: { afterBatch: batch } },
      getCatalog: { case: "catalog", value: { batch, ...script.catalog } },
      getNetworkStatus: { case: "networkStatus", value: { progress: { settledBatch: batch } } },
      getHistory: { case: "history", value: { batch } },
      getOrderStatus: { case: "orderStatus", value: { batch, ...script.orderStatus } },
      getTrades: { case: "trades", value: { batch, nextBatch: batch - 20n } },
    };
    return kind === "getProgress" ? { case: "progress", value: describeProgress() } : replies[kind];
  };
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) => {
    context.after(() => socket.terminate());
    const sendReply = (requestId: bigint, body: Reply) => {
      const frame = toBinary(ServerFrameSchema, create(ServerFrameSchema, { messages: [{ requestId, body }] }));
      if (body && script.delayMs !== Infinity) {
        setTimeout(() => socket.send(frame), script.delayMs);
      }
    };
    const networkId = Buffer.from(network.file.id, "hex");
    const challenge = new Uint8Array(32);
    const progress = describeProgress();
    sendReply(0n, { case: "hello", value: { networkId, gateway: index, challenge, liveAmendments, progress } });
    socket.on("message", (frame: Buffer) => {
      for (const message of fromBinary(ClientFrameSchema, frame).messages) {
        script.onMessage?.(message);
        const { body } = message;
        if (script.contradiction && body.case === "getProgress" && body.value.seenCut) {
          sendReply(0n, { case: "error", value: { code: ErrorCode.BATCH_LOST, certificate: script.contradiction } });
        }
        sendReply(message.requestId, script.overrideReply?.(message) ?? buildReply(body.case));
        if (body.case === "subscribe") {
          sendReply(message.requestId, script.streamedReply);
        }
      }
    });
  });
  await once(server, "listening");
  return { url: `ws://127.0.0.1:${(server.address() as AddressInfo).port}`, index };
}
