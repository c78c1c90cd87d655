import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { TimeoutBackoff } from "./backoff.js";
import { checkRange } from "./bytes.js";
import type { Endpoint } from "./endpoints.js";
import { createUnavailableError } from "./errors.js";
import {
  ClientFrameSchema,
  type ClientMessageSchema,
  ServerFrameSchema,
  type ServerMessage,
} from "./generated/kiwara/v1/gateway_pb.js";
import type { SeenCut } from "./seen-cut.js";
import { openSocket } from "./socket.js";

const MAX_FRAME_BYTES = 1 << 20;

// Silence is counted in ticks, so that a suspended page or process is not taken for a stalled gateway.
const TICK_MS = 500;
const PROBE_TICKS = 2;
const MIN_STANDBY_PROBE_TICKS = 30;
const STANDBY_PROBE_SPREAD_TICKS = 60;
const PROBE_TIMEOUT_TICKS = 2;
const HANDSHAKE_TIMEOUT_TICKS = 10;

/** Marks the request ID of a probe, whose other bits are its time in microseconds. */
export const PROBE_ID_FLAG = 1n << 63n;
/** Marks the request ID of a query that is bound to one link. */
const LINK_QUERY_ID_FLAG = 1n << 62n;
/** This many consecutive round trips that cannot meet the reveal window show that a link is too slow. */
const SLOW_SAMPLE_COUNT = 3;
/** The nodes need the rest of the reveal window. */
const USABLE_WINDOW_SHARE = 0.75;

export type Request = MessageInitShape<typeof ClientMessageSchema>;

export interface LinkHandler {
  /** Called for one message at a time, in order. An exception fails the link. */
  handleMessage(message: ServerMessage): Promise<void>;
  /** Called at most once, and not after `Link.close`. */
  handleFailure(error: Error): void;
  /** Called repeatedly while an established primary is silent. */
  handleStall(error: Error, isFirst: boolean): void;
  handleRecovery(): void;
}

export function encodeFrame(message: Request): Uint8Array<ArrayBuffer> {
  const frame = toBinary(ClientFrameSchema, create(ClientFrameSchema, { messages: [message] }));
  checkRange("the size of the request in bytes", frame.length, 0, MAX_FRAME_BYTES);
  return frame;
}

/** One WebSocket to one gateway. Silence fails it, unless it is an established primary. */
export class Link {
  /** Set by the owner once the session is established, which starts the probes. */
  isReady = false;
  hasHello = false;
  isStandby = false;
  isKeyReadOnly = false;
  /** `limited` of the gateway's last Credit. */
  isLimited = false;
  /** Set once a stream has advanced here by a batch with a trader's records. */
  hasDeliveredRecords = false;
  readonly openedAtMs = performance.now();
  frameCount = 0;
  /** The `performance.now()` of the last frame. */
  receivedAtMs = -Infinity;
  /** How long the client stays away, because the gateway answered probes while cuts passed without its envelopes. */
  dropPenaltyMs = 0;
  /** The last cut and settled batch that a probe's reply named. */
  cutBatch = 0n;
  settledBatch = 0n;
  shortestRoundTripMs = 0;
  latestRoundTripMs = 0;
  slowSampleCount = 0;
  /** Set from a primary's stall timeout until its next frame. */
  stallError?: Error;
  /** Whether a timeout caused the probe that was answered last. */
  wasSuspected = false;
  /** Set if a batch awaits the certificate in the next probe's reply. */
  needsCertificate = false;
  /** When the last probe that has been answered was sent. */
  answeredProbeAtMs = 0;
  /** What the first probe has asked the gateway to compare. */
  seenCut?: SeenCut;
  /** Takes the replies of `runQuery`, by request ID. */
  readonly #queries = new Map<bigint, (reply?: ServerMessage["body"]) => void>();
  #lastQueryId = LINK_QUERY_ID_FLAG;
  #isSuspected = false;
  #probedAtMs?: number;
  readonly #backoff: TimeoutBackoff;
  /** Random, so that clients return to a gateway gradually. */
  readonly #standbyProbeTicks = MIN_STANDBY_PROBE_TICKS + Math.random() * STANDBY_PROBE_SPREAD_TICKS;
  readonly #socket: WebSocket;
  readonly #handler: LinkHandler;
  readonly #ticker: ReturnType<typeof setInterval>;
  #isClosed = false;
  #silentTicks = 0;
  /** The silent ticks with an unanswered probe. */
  #probeTicks = 0;

  constructor(
    readonly endpoint: Endpoint,
    url: URL,
    backoff: TimeoutBackoff,
    handler: LinkHandler,
  ) {
    this.#backoff = backoff;
    this.#handler = handler;
    this.#socket = openSocket(url, endpoint.pinnedKey);
    this.#socket.binaryType = "arraybuffer";
    let queue = Promise.resolve();
    const enqueueEvent = (handleEvent: () => Promise<void>) => {
      queue = queue.then(handleEvent).catch((error) => this.fail(error));
    };
    this.#socket.onmessage = (event) => enqueueEvent(() => this.#handleFrame(new Uint8Array(event.data)));
    this.#socket.onerror = (event) =>
      enqueueEvent(() => Promise.reject((event as ErrorEvent).error ?? new Error("the connection failed")));
    this.#socket.onclose = () => enqueueEvent(() => Promise.reject(new Error("the connection closed")));
    this.#ticker = setInterval(() => this.#countTick(), TICK_MS);
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /** Whether a probe that a timeout caused is unanswered. */
  get isSuspected(): boolean {
    return this.#isSuspected;
  }

  get isTooSlow(): boolean {
    return this.slowSampleCount >= SLOW_SAMPLE_COUNT;
  }

  /** The age of the unanswered probe, and 0 if there is none. */
  get probeWaitMs(): number {
    return this.#probedAtMs === undefined ? 0 : performance.now() - this.#probedAtMs;
  }

  /** Whether other frames have been handled since the unanswered probe was sent. */
  get isProbeBehindFrames(): boolean {
    return this.#probedAtMs !== undefined && this.receivedAtMs > this.#probedAtMs;
  }

  get queueingDelayMs(): number {
    return this.latestRoundTripMs - this.shortestRoundTripMs;
  }

  /** Returns an error if the latest round trip was too long for `revealWindowMs`, which is 0 under escrow. */
  checkRoundTrip(revealWindowMs: number): Error | undefined {
    if (this.slowSampleCount === 0 || revealWindowMs === 0) {
      return undefined;
    }
    return createUnavailableError(
      `the round trip to gateway ${this.endpoint.index} takes ${Math.round(this.latestRoundTripMs)} ms, so a reveal would miss the reveal window of ${revealWindowMs} ms; nothing was sent`,
    );
  }

  /** Asks for the gateway's progress, unless a probe is unanswered. Only the first probe has `seenCut`. */
  sendProbe(seenCut?: SeenCut): void {
    if (this.hasHello && this.#probedAtMs === undefined) {
      this.seenCut ??= seenCut;
      this.#probedAtMs = performance.now();
      const requestId = PROBE_ID_FLAG | BigInt(Math.floor(this.#probedAtMs * 1000));
      this.sendFrame(encodeFrame({ requestId, body: { case: "getProgress", value: { certificate: true, seenCut } } }));
    }
  }

  /** Sends `body` to this gateway only. The result is undefined if the link closes or `timeoutMs` passes first. */
  runQuery(body: Request["body"], timeoutMs: number): Promise<ServerMessage["body"] | undefined> {
    const requestId = ++this.#lastQueryId;
    return new Promise((resolve) => {
      const finish = (reply?: ServerMessage["body"]) => {
        clearTimeout(timer);
        this.#queries.delete(requestId);
        resolve(reply);
      };
      const timer = setTimeout(finish, this.#isClosed ? 0 : timeoutMs);
      this.#queries.set(requestId, finish);
      this.sendFrame(encodeFrame({ requestId, body }));
    });
  }

  probeAfterTimeout(): void {
    this.#isSuspected = true;
    this.sendProbe();
  }

  /** Measures the round trip, again if it may be too long. A `revealWindowMs` of 0 means that none applies. */
  observeProbeReply(requestId: bigint, revealWindowMs: number): void {
    [this.#probedAtMs, this.wasSuspected, this.#isSuspected] = [undefined, this.#isSuspected, false];
    this.latestRoundTripMs = Math.max(0, performance.now() - Number(requestId ^ PROBE_ID_FLAG) / 1000);
    this.shortestRoundTripMs = Math.min(this.shortestRoundTripMs || Infinity, this.latestRoundTripMs);
    const isSlow = revealWindowMs > 0 && this.latestRoundTripMs >= revealWindowMs * USABLE_WINDOW_SHARE;
    this.slowSampleCount = isSlow ? this.slowSampleCount + 1 : 0;
    if (isSlow && !this.isTooSlow) {
      this.sendProbe();
    }
  }

  sendFrame(frame: Uint8Array<ArrayBuffer>): void {
    this.#socket.send(frame);
  }

  promote(): void {
    this.isStandby = false;
    this.#silentTicks = 0;
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#ticker);
    this.#socket.close();
    for (const finish of this.#queries.values()) {
      finish();
    }
  }

  async #handleFrame(frame: Uint8Array): Promise<void> {
    this.#silentTicks = this.#probeTicks = 0;
    this.frameCount++;
    this.receivedAtMs = performance.now();
    if (this.stallError && !this.#isClosed) {
      this.stallError = undefined;
      this.#handler.handleRecovery();
    }
    for (const message of fromBinary(ServerFrameSchema, frame).messages) {
      const finishQuery = this.#queries.get(message.requestId);
      if (finishQuery) {
        finishQuery(message.body);
      } else if (!this.#isClosed) {
        await this.#handler.handleMessage(message);
      }
    }
  }

  #countTick(): void {
    const extensionTicks = Math.floor(this.#backoff.extensionMs / TICK_MS);
    const describeSilence = () => new Error(`gateway sent nothing for ${(this.#silentTicks - 1) * TICK_MS} ms`);
    this.#silentTicks++;
    this.#probeTicks += Number(this.#probedAtMs !== undefined);
    if (this.isReady && !this.isStandby && this.#probeTicks >= PROBE_TIMEOUT_TICKS + extensionTicks) {
      const isFirst = !this.stallError;
      [this.stallError, this.#probeTicks] = [this.#addUrl(describeSilence()), 0];
      this.#handler.handleStall(this.stallError, isFirst);
    } else if ((this.isReady ? this.#probeTicks : this.#silentTicks) >= HANDSHAKE_TIMEOUT_TICKS + extensionTicks) {
      this.#backoff.raiseExtension();
      this.fail(describeSilence());
    } else if (
      this.isReady &&
      this.#silentTicks >= (this.isStandby ? this.#standbyProbeTicks : PROBE_TICKS + extensionTicks)
    ) {
      this.sendProbe();
    }
  }

  #addUrl(error: Error): Error {
    return new Error(`${this.#socket.url}: ${error.message}`, { cause: error });
  }

  fail(error: Error): void {
    if (!this.#isClosed) {
      this.close();
      this.#handler.handleFailure(this.#addUrl(error));
    }
  }
}
