/** The model that the header of failover_traces.txt specifies. Go's trace_test.go implements it too. */

import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Reader, SIGNATURE_BYTES, Writer } from "../src/bytes.js";
import {
  ClientFrameSchema,
  ErrorCode,
  ServerFrameSchema,
  type ServerMessageSchema,
  Verdict,
} from "../src/generated/kiwara/v1/gateway_pb.js";
import { OutcomeStatus } from "../src/generated/kiwara/v1/records_pb.js";
import { ID_PREFIX_BYTES } from "../src/handle.js";
import { Network } from "../src/index.js";
import { certifyCut, certifyResult, createFixtureNetwork, fixtureTrader } from "./scripted-gateway.js";
import { START_TIME_MS } from "./virtual-clock.js";

const START_BATCH = 100;
const INTERVAL_MS = 200;
const ROUND_TRIP_MS = 4;
const IDLE_BATCHES = 10;
const EVICTION_RETRY_AFTER_MS = 10_000;
const REFUSAL_RETRY_AFTER_MS = 200;
/** The nonce follows the version, the trader and the key in an envelope, and the trader in a reveal. */
const ENVELOPE_NONCE_OFFSET = 37;
const REVEAL_NONCE_OFFSET = 4;

type Reply = MessageInitShape<typeof ServerMessageSchema>["body"];

interface TraceEnvelope {
  id: Uint8Array;
  nonce: bigint;
  order: number;
  admittedBatch?: number;
  isRevealed?: boolean;
}

function getTimeMs(batch: number): number {
  return START_TIME_MS + (batch - START_BATCH) * INTERVAL_MS;
}

function readNonce(encoded: Uint8Array, offset: number): bigint {
  return new Reader(encoded.subarray(offset)).readBigUint(8);
}

/** Replaces the global WebSocket with connections to three modelled gateways. */
export class TraceNetwork {
  readonly network: Network;
  /** `frozenCut` is `lastCut` as of the last change of `state`. */
  readonly gateways = new Map<number, { state: string; frozenCut: number }>();
  /** By nonce. */
  readonly envelopes = new Map<bigint, TraceEnvelope>();
  lastCut = START_BATCH;
  lastOrder = 0;
  readonly #links: TraceLink[] = [];

  constructor(
    hasSeparateSites: boolean,
    readonly recordOutput: (text: string) => void,
  ) {
    const { file } = createFixtureNetwork();
    const gateways = [...file.gateways, ...file.gateways];
    const sites = gateways.map((_, index) => [`gateway:${index}`, String(hasSeparateSites ? index : 0)]);
    this.network = new Network({ ...file, gateways, sites: Object.fromEntries(sites) });
    const createLink = (url: URL) => {
      const link = new TraceLink(this, Number(/gateway-(\d+)/.exec(String(url))?.[1]), String(url));
      this.#links.push(link);
      return link;
    };
    Object.assign(globalThis, { WebSocket: new Proxy(TraceLink, { construct: (_, [url]) => createLink(url) }) });
    setInterval(() => {
      this.lastCut++;
      for (const link of this.#links) {
        link.acknowledgeEnvelopes();
        link.advanceStream();
      }
    }, INTERVAL_MS);
  }

  setGatewayState(gateway: number, state: string): void {
    this.gateways.set(gateway, { state, frozenCut: this.lastCut });
    for (const link of this.#links) {
      link.enforceState();
    }
  }

  /** Returns undefined for a batch that an idle stream skips. */
  buildSettledBatch(batch: number): Reply | undefined {
    const envelope = [...this.envelopes.values()].find(({ admittedBatch }) => admittedBatch === batch);
    if (!envelope && batch % IDLE_BATCHES !== 0) {
      return undefined;
    }
    const outcome = envelope && {
      nonce: envelope.nonce,
      envelopeIdPrefix: envelope.id.subarray(0, ID_PREFIX_BYTES),
      status: envelope.isRevealed ? OutcomeStatus.APPLIED : OutcomeStatus.UNREVEALED,
      results: [0],
    };
    const value = {
      batch: BigInt(batch),
      timeMs: BigInt(getTimeMs(batch)),
      certificate: certifyResult(this.network, batch, getTimeMs(batch)),
      traders: outcome
        ? [{ trader: fixtureTrader.id, records: [{ record: { case: "outcome" as const, value: outcome } }] }]
        : [],
    };
    return { case: "settledBatch", value };
  }

  /** Returns a certified cut of `lastCut` whose only leaf admits the envelope `id`. */
  buildAcknowledgment(id: Uint8Array): Reply {
    const { network, lastCut } = this;
    const leaf = new Writer().writeRaw(id).writeUint("verdict", Verdict.ADMITTED, 1).writeUint("batch", lastCut, 8);
    const cut = new Writer()
      .writeUint("gateway", 0, 2)
      .writeUint("incarnation", 1, 8)
      .writeUint("next_sequence", 1, 8)
      .writeUint("chunk_count", 1, 4)
      .writeUint("envelope_count", 1, 4)
      .writeRaw(network.computeDigest("cut-leaf", leaf));
    const root = bytesToHex(network.computeDigest("cut-gateway", cut));
    const gatewayProof = new Writer()
      .writeRaw(certifyCut(network, lastCut, getTimeMs(lastCut), undefined, root))
      .writeRaw(cut.toBytes())
      .writeUint("gateway_count", 1, 2)
      .writeUint("path_length", 0, 1)
      .toBytes();
    const verdicts = { verdicts: [Verdict.ADMITTED], verdictBatches: [BigInt(lastCut)], leafIndexes: [0] };
    return { case: "acknowledgments", value: { gatewayProof, envelopeIds: id, ...verdicts } };
  }
}

/** A gateway's end of a connection, with the members of a WebSocket that the SDK uses. */
class TraceLink {
  onmessage?: (event: { data: Uint8Array }) => void;
  onclose?: () => void;
  #isClosed = false;
  /** The envelopes of the next cut. */
  #forwarded: TraceEnvelope[] = [];
  /** 0 without a subscription. */
  #streamId = 0n;
  #streamedBatch = 0;

  constructor(
    private readonly model: TraceNetwork,
    private readonly gateway: number,
    readonly url: string,
  ) {
    model.recordOutput(`dial gateway ${gateway}`);
    setTimeout(() => {
      this.enforceState();
      const networkId = Buffer.from(model.network.file.id, "hex");
      const value = { networkId, gateway, challenge: new Uint8Array(32), progress: this.#buildProgress() };
      this.#sendReply(0n, { case: "hello", value });
    });
  }

  get #state(): string {
    return this.model.gateways.get(this.gateway)?.state ?? "healthy";
  }

  get #lastCut(): number {
    return this.#state === "behind" ? Number(this.model.gateways.get(this.gateway)?.frozenCut) : this.model.lastCut;
  }

  /** Closes the link if its gateway is down or full. */
  enforceState(): void {
    if (this.#state === "down" && !this.#isClosed) {
      this.#isClosed = true;
      setTimeout(() => this.onclose?.(), ROUND_TRIP_MS);
    } else if (this.#state === "full") {
      const value = { code: ErrorCode.OVERLOADED, retryAfterMs: EVICTION_RETRY_AFTER_MS };
      this.#sendReply(0n, { case: "error", value });
      this.#isClosed = true;
    }
  }

  #sendReply(requestId: bigint, body: Reply): void {
    if (body && !this.#isClosed && this.#state !== "silent") {
      const data = toBinary(ServerFrameSchema, create(ServerFrameSchema, { messages: [{ requestId, body }] }));
      setTimeout(() => this.onmessage?.({ data }), ROUND_TRIP_MS);
    }
  }

  #buildProgress() {
    const batch = this.#lastCut;
    const cutCertificate = certifyCut(this.model.network, batch, getTimeMs(batch));
    return { cutBatch: BigInt(batch), settledBatch: BigInt(batch - 1), cutCertificate };
  }

  close(): void {
    if (!this.#isClosed) {
      this.model.recordOutput(`close gateway ${this.gateway}`);
    }
    this.#isClosed = true;
  }

  send(frame: Uint8Array): void {
    for (const { requestId, body } of fromBinary(ClientFrameSchema, frame).messages) {
      if (body.case === "getProgress") {
        this.#sendReply(requestId, { case: "progress", value: this.#buildProgress() });
      } else if (body.case === "getCatalog") {
        this.#sendReply(requestId, { case: "catalog", value: { batch: BigInt(this.#lastCut - 1) } });
      } else if (body.case === "subscribe") {
        this.#handleSubscribe(requestId, body.value.afterBatch ?? BigInt(this.#lastCut - 1));
      } else if (body.case === "unsubscribe") {
        this.#streamId = 0n;
      } else if (body.case === "submit") {
        this.#handleSubmit(body.value.envelopes);
      } else if (body.case === "reveal") {
        this.#handleReveal(Number(body.value.batch), body.value.reveals);
      }
    }
  }

  #handleSubscribe(requestId: bigint, afterBatch: bigint): void {
    this.#streamId = requestId;
    this.#streamedBatch = Number(afterBatch);
    this.model.recordOutput(`subscribe at gateway ${this.gateway} after batch ${afterBatch}`);
    this.#sendReply(requestId, { case: "subscribed", value: { afterBatch } });
    this.advanceStream();
  }

  advanceStream(): void {
    while (this.#streamId !== 0n && this.#state !== "silent" && this.#streamedBatch < this.#lastCut - 1) {
      this.#streamedBatch++;
      this.#sendReply(this.#streamId, this.model.buildSettledBatch(this.#streamedBatch));
    }
  }

  /** The SDK sends one envelope in each message. */
  #handleSubmit(encoded: Uint8Array): void {
    const { model } = this;
    const nonce = readNonce(encoded, ENVELOPE_NONCE_OFFSET);
    const id = model.network.computeDigest("envelope", new Writer().writeRaw(encoded.subarray(0, -SIGNATURE_BYTES)));
    const envelope = model.envelopes.get(nonce) ?? { id, nonce, order: model.lastOrder };
    model.envelopes.set(nonce, envelope);
    model.recordOutput(`submit order ${envelope.order} to gateway ${this.gateway}`);
    if (this.#state === "healthy") {
      this.#forwarded.push(envelope);
    } else if (this.#state === "unavailable" || this.#state === "overloaded") {
      const code = this.#state === "unavailable" ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED;
      const error = { code, retryAfterMs: REFUSAL_RETRY_AFTER_MS };
      this.#sendReply(0n, { case: "refusal", value: { envelopeIds: envelope.id, error } });
    }
  }

  acknowledgeEnvelopes(): void {
    for (const envelope of this.#forwarded.splice(0)) {
      if (!this.#isClosed) {
        envelope.admittedBatch = this.model.lastCut;
        this.#sendReply(0n, this.model.buildAcknowledgment(envelope.id));
      }
    }
  }

  #handleReveal(batch: number, encoded: Uint8Array): void {
    const envelope = this.model.envelopes.get(readNonce(encoded, REVEAL_NONCE_OFFSET)) as TraceEnvelope;
    this.model.recordOutput(`reveal order ${envelope.order} to gateway ${this.gateway}`);
    envelope.isRevealed ||= !this.#isClosed && this.#state !== "silent" && batch === this.model.lastCut;
  }
}
