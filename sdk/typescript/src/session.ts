import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { checkRange } from "./bytes.js";
import { type Endpoint, type GatewayOption, listEndpoints } from "./endpoints.js";
import type { Signer } from "./envelope.js";
import { GatewayError } from "./errors.js";
import { FailoverOrder } from "./failover-order.js";
import type { Hello, ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import { encodeFrame, Link, type Request } from "./link.js";
import type { Network } from "./network.js";

const MIN_RECONNECT_MS = 25;
const MAX_RECONNECT_MS = 400;

export interface SessionOptions {
  network: Network;
  /** Without a trader, a client reads public data only. */
  trader?: Signer;
  /**
   * The gateways to use, in failover order. The default is every index, from a random one.
   * A client that loses another gateway tries the first one again.
   */
  gateways?: GatewayOption[];
  /** Reports that a connection is ready, or why one failed. */
  onConnection?(error?: Error): void;
}

/** Something that outlives a connection: a query, a stream or the pending envelopes. */
export interface Channel {
  /** Sends on a new connection whatever the previous one may have lost. */
  resend(): void;
  /** An exception makes the session fail over. */
  handleMessage(body: ServerMessage["body"]): void | Promise<void>;
  abort(error: Error): void;
}

/** An authenticated connection that fails over between gateways, and routes messages to channels by request ID. */
export class Session {
  /** By request ID. Acknowledgments and refusals have the ID 0. */
  readonly channels = new Map<bigint, Channel>();
  /** A lower bound on the network's last cut. */
  cutBatch = 0n;
  /** The highest settled batch that any stream or reply has shown. */
  settledBatch = 0n;

  readonly #options: SessionOptions;
  readonly #endpoints: Endpoint[];
  readonly #failover = new FailoverOrder();
  #link?: Link;
  #hasHello = false;
  #failureCount = 0;
  #lastRequestId = 0n;
  #lastFailure?: Error;
  #reconnectTimer?: ReturnType<typeof setTimeout>;
  #stopReason?: Error;

  constructor(options: SessionOptions) {
    this.#options = options;
    this.#endpoints = listEndpoints(options.network, options.gateways, Boolean(options.trader));
  }

  get isConnected(): boolean {
    return this.#hasHello;
  }

  /** The error of the latest connection that failed. */
  get lastFailure(): Error | undefined {
    return this.#lastFailure;
  }

  connect(): void {
    try {
      this.#link = new Link(this.#endpoints[this.#failover.index] as Endpoint, {
        handleMessage: (message) => this.#handleMessage(message),
        handleFailure: (error) => this.#failOver(error),
      });
    } catch (error) {
      this.stop(error as Error);
    }
  }

  /** Closes the connection for good, and aborts every channel with `reason`. */
  stop(reason: Error): void {
    this.#stopReason ??= reason;
    this.#hasHello = false;
    this.#link?.close();
    this.#link = undefined;
    clearTimeout(this.#reconnectTimer);
    for (const channel of this.channels.values()) {
      channel.abort(reason);
    }
    this.channels.clear();
  }

  throwIfStopped(): void {
    if (this.#stopReason) {
      throw this.#stopReason;
    }
  }

  /** Registers the channel that `createChannel` returns for a new request ID, and sends its request. */
  openChannel(createChannel: (requestId: bigint) => Channel): bigint {
    this.throwIfStopped();
    const requestId = ++this.#lastRequestId;
    const channel = createChannel(requestId);
    channel.resend();
    this.channels.set(requestId, channel);
    return requestId;
  }

  /** Returns false, and drops `message`, while there is no connection. */
  sendMessage(message: Request): boolean {
    // Encoding comes first, so that an invalid request fails in its caller and not during a later handshake.
    const frame = encodeFrame(message);
    if (this.#hasHello) {
      this.#link?.sendFrame(frame);
    }
    return this.#hasHello;
  }

  markReady(): void {
    if (this.#link && !this.#link.isReady) {
      this.#link.isReady = true;
      queueMicrotask(() => this.#options.onConnection?.());
    }
  }

  observeCut(batch: bigint): void {
    this.cutBatch = batch > this.cutBatch ? batch : this.cutBatch;
  }

  observeSettled(batch: bigint): void {
    this.observeCut(batch);
    if (batch > this.settledBatch) {
      this.settledBatch = batch;
      this.#failureCount = 0;
    }
  }

  /** Tries the next gateway: at once until each has failed, and then with a randomized exponential backoff. */
  #failOver(error: Error): void {
    this.#hasHello = false;
    this.#link = undefined;
    this.#lastFailure = error;
    this.#failover.advance(this.#endpoints.length, this.#failureCount === 0);
    const roundCount = Math.floor(++this.#failureCount / this.#endpoints.length);
    const delayMs = Math.min(MIN_RECONNECT_MS * (2 ** roundCount - 1), MAX_RECONNECT_MS);
    this.#reconnectTimer = setTimeout(() => this.connect(), delayMs * (0.5 + Math.random()));
    queueMicrotask(() => this.#options.onConnection?.(error));
  }

  async #handleMessage({ requestId, body }: ServerMessage): Promise<void> {
    if (requestId !== 0n || body.case === "acknowledgments" || body.case === "refusal") {
      await this.channels.get(requestId)?.handleMessage(body);
    } else if (body.case === "hello") {
      await this.#handleHello(body.value);
    } else if (body.case === "liveAmendments") {
      await this.#applyLiveAmendments(body.value.amendments);
    } else if (body.case === "progress") {
      this.observeCut(body.value.cutBatch);
    } else if (body.case === "error") {
      throw new GatewayError(body.value);
    } else if (body.case === "authenticated" && body.value.failures[0]) {
      const error = new GatewayError(body.value.failures[0].error);
      if (error.isTransient) {
        throw error;
      }
      this.stop(error);
    }
  }

  async #handleHello(hello: Hello): Promise<void> {
    const { network } = this.#options;
    const link = this.#link;
    if (bytesToHex(hello.networkId) !== network.file.id) {
      throw new Error(`gateway serves network ${bytesToHex(hello.networkId)}, expected ${network.file.id}`);
    }
    for (const encoded of hello.amendments) {
      const amendment = JSON.parse(new TextDecoder().decode(encoded));
      if (!network.file.amendments?.[amendment.sequence - 1]) {
        await network.applyAmendment(amendment);
      }
    }
    await this.#applyLiveAmendments(hello.liveAmendments);
    if (link === this.#link) {
      this.#resumeChannels(hello);
    }
  }

  async #applyLiveAmendments(amendments: Uint8Array[]): Promise<void> {
    for (const encoded of amendments) {
      await this.#options.network.applyLiveAmendment(JSON.parse(new TextDecoder().decode(encoded)));
    }
  }

  #resumeChannels(hello: Hello): void {
    const { network, trader } = this.#options;
    // An endpoint that relays another gateway's hello could use the credential there.
    const { index } = this.#endpoints[this.#failover.index] as Endpoint;
    if (index !== undefined && hello.gateway !== index) {
      throw new Error(`hello names gateway ${hello.gateway}, expected ${index}`);
    }
    this.observeCut(hello.progress?.cutBatch ?? 0n);
    // A stream that starts in the future would skip the outcomes of new envelopes.
    checkRange("afterBatch", this.settledBatch, 0, this.cutBatch);
    this.#hasHello = true;
    if (trader) {
      const { id, key } = trader;
      const signature = key.signDigest(
        network.computeAuthenticationDigest(hello.gateway, hello.challenge, id, key.publicKey),
      );
      const credentials = [{ trader: id, key: hexToBytes(key.publicKey), signature }];
      this.sendMessage({ minBatch: this.settledBatch, body: { case: "authenticate", value: { credentials } } });
    }
    for (const channel of this.channels.values()) {
      channel.resend();
    }
  }
}
