import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { TimeoutBackoff } from "./backoff.js";
import { checkRange } from "./bytes.js";
import { ChainView } from "./chain-view.js";
import { type Endpoint, type GatewayOption, listEndpoints } from "./endpoints.js";
import type { Signer } from "./envelope.js";
import { createUnavailableError, GatewayError } from "./errors.js";
import { FailoverOrder } from "./failover-order.js";
import type { Hello, ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import { encodeFrame, Link, PROBE_ID_FLAG, type Request } from "./link.js";
import type { Network } from "./network.js";

const MIN_RECONNECT_MS = 25;
const MAX_RECONNECT_MS = 400;
/** A standby connects after a random delay, which spreads the handshakes that follow the loss of a gateway. */
const MIN_STANDBY_DELAY_MS = 500;
const FIRST_STANDBY_SPREAD_MS = 1000;
const REPLACEMENT_STANDBY_SPREAD_MS = 10_000;
/** Bounds how long a gateway can keep a client without a standby. */
const MAX_EVICTION_DELAY_MS = 600_000;
/** A client whose standby was evicted is one of many, so only this share of them dials at each stall timeout. */
const EVICTED_DIAL_SHARE = 0.25;
/** The time that a healthy gateway may take beyond the round trip. With escrow, an acknowledgment may accompany its outcome. */
const ANSWER_MARGIN_MS = 40;
const ESCROW_ANSWER_MARGIN_MS = 100;
/** How many times shorter a standby's queueing delay must be than the primary's silence. */
const STANDBY_SPEED_RATIO = 4;
/** After this time even a slow standby replaces a silent primary. */
const MAX_SILENCE_MS = 15_000;

export interface SessionOptions {
  network: Network;
  /** Without a trader, a client reads public data only. */
  trader?: Signer;
  /**
   * The gateways to use, in failover order. The default is every index, from a random one.
   * A client that loses another gateway tries the first one again.
   */
  gateways?: GatewayOption[];
  /** Keeps no idle connection to a second gateway. A silent gateway then delays operations by 2 s. */
  disableStandby?: boolean;
  /** Reports that a connection is ready, or why one failed. */
  onConnection?(error?: Error): void;
}

/** Something that outlives a connection: a query, a stream or the pending envelopes. */
export interface Channel {
  /** Sends on a new connection whatever the previous one may have lost. */
  resend(): void;
  /** An exception makes the session fail over. */
  handleMessage(body: ServerMessage["body"], source: Link): void | Promise<void>;
  /** Ends the request on a connection that becomes the standby. */
  withdraw?(): void;
  abort(error: Error): void;
  /** Delivers the batches that are certified. Returns the time of arrival of the oldest one that is not. */
  deliverBatches?(): number | undefined;
}

/**
 * Routes the messages of a primary connection to channels by request ID. With a trader it also keeps an idle,
 * authenticated standby at another gateway, so that changing gateways needs no handshake. An established primary is never
 * closed for its silence until another link has answered, since the handshakes would keep slow gateways slow.
 */
export class Session {
  /** By request ID. Acknowledgments and refusals have the ID 0. */
  readonly channels = new Map<bigint, Channel>();
  readonly view: ChainView;

  readonly #options: SessionOptions;
  readonly #endpoints: Endpoint[];
  readonly #failover = new FailoverOrder();
  #link?: Link;
  #standby?: Link;
  readonly #backoff = new TimeoutBackoff();
  /** The time of the standby's last late reply, which explains the primary's silence until then. */
  #standbyLateAtMs = -Infinity;
  /** Set while a full gateway's retry delay runs. */
  #isStandbyEvicted = false;
  #standbyFailureCount = 0;
  #secondLinkUserCount = 0;
  #standbyTimer?: ReturnType<typeof setTimeout>;
  #isReadyReported = false;
  #failureCount = 0;
  #lastRequestId = 0n;
  #lastFailure?: Error;
  #reconnectTimer?: ReturnType<typeof setTimeout>;
  #stopReason?: Error;

  constructor(options: SessionOptions) {
    this.#options = options;
    this.view = new ChainView(options.network);
    this.#endpoints = listEndpoints(options.network, options.gateways, Boolean(options.trader));
  }

  get isConnected(): boolean {
    return Boolean(this.primary);
  }

  /** The connection that carries the traffic, if it can send. */
  get primary(): Link | undefined {
    return this.#link?.hasHello ? this.#link : undefined;
  }

  get standby(): Link | undefined {
    return this.#standby;
  }

  get usesStandby(): boolean {
    const { trader, disableStandby } = this.#options;
    return Boolean(trader) && !disableStandby && this.#endpoints.length > 1 && !this.#isStandbyEvicted;
  }

  /** Whether the primary alone has left a probe unanswered, judged by the standby's latest reply. */
  get isPrimarySilent(): boolean {
    const silenceMs = Math.min(this.primary?.probeWaitMs ?? 0, performance.now() - this.#standbyLateAtMs);
    const standbyDelayMs = this.#standby?.queueingDelayMs ?? 0;
    return silenceMs >= Math.max(this.getProbeTimeoutMs(this.primary), STANDBY_SPEED_RATIO * standbyDelayMs);
  }

  get hasSecondGateway(): boolean {
    return this.#endpoints.some(({ index }) => index !== this.#endpoints[0]?.index);
  }

  /** The error of the latest connection that failed. */
  get lastFailure(): Error | undefined {
    return this.#lastFailure;
  }

  /** Promotes the standby, or else connects to the next gateway. */
  connect(): void {
    this.#isReadyReported = false;
    if (this.#standby) {
      this.#promoteStandby();
    } else {
      this.#link = this.#openLink(this.#endpoints[this.#failover.index] as Endpoint);
    }
  }

  getProbeTimeoutMs(link?: Link): number {
    const marginMs = this.view.header?.epoch ? ESCROW_ANSWER_MARGIN_MS : ANSWER_MARGIN_MS;
    return marginMs + (link?.shortestRoundTripMs ?? 0) + this.#backoff.extensionMs;
  }

  isFirstChoice(link: Link): boolean {
    return link.endpoint === this.#endpoints[0];
  }

  /** Exchanges the roles of the two connections. The previous primary still delivers its acknowledgments. */
  swapLinks(cause?: Error): void {
    for (const channel of this.channels.values()) {
      channel.withdraw?.();
    }
    this.#isReadyReported = false;
    this.#promoteStandby();
    this.probeStandby();
    if (cause) {
      this.#reportFailure(cause);
    }
  }

  /** Connects the first standby if necessary. A lost one keeps its delay: all clients of a failed gateway are overdue together. */
  probeStandby(): void {
    if (!this.#lastFailure && this.#standbyFailureCount === 0) {
      this.#connectStandby();
    }
    this.#standby?.sendProbe();
  }

  /** Asks for a newer header if the known one is aging, and measures a round trip that was too long again. */
  refreshMeasurements(): void {
    const progressAgeMs = Date.now() - this.view.progressAtMs;
    if (this.view.needsHeader) {
      this.primary?.sendProbe();
    }
    if (this.primary?.isTooSlow && progressAgeMs >= this.#backoff.extensionMs) {
      this.primary.sendProbe();
      this.probeStandby();
    }
  }

  /** Returns an error if the latest round trip was too long for a reveal. */
  checkRoundTrip(): Error | undefined {
    const { primary } = this;
    const { revealWindowMs } = this.view;
    if (!primary?.slowSampleCount || revealWindowMs === 0) {
      return undefined;
    }
    return createUnavailableError(
      `the round trip to gateway ${primary.endpoint.index} takes ${Math.round(primary.latestRoundTripMs)} ms, so a reveal would miss the reveal window of ${revealWindowMs} ms; nothing was sent`,
    );
  }

  /** Closes the connection for good, and aborts every channel with `reason`. */
  stop(reason: Error): void {
    this.#stopReason ??= reason;
    this.#link?.close();
    this.#standby?.close();
    this.#link = this.#standby = undefined;
    clearTimeout(this.#standbyTimer);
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
    this.primary?.sendFrame(frame);
    return this.isConnected;
  }

  markReady(): void {
    if (this.#link && !this.#isReadyReported) {
      this.#link.isReady = this.#isReadyReported = true;
      this.#scheduleStandby();
      queueMicrotask(() => this.#options.onConnection?.());
    }
  }

  /** Called when the primary has delivered a batch. */
  markWorking(): void {
    this.#failureCount = 0;
  }

  /** Keeps a standby, even if the client has none otherwise, until the result is called. */
  retainSecondLink(): () => void {
    this.#secondLinkUserCount++;
    return () => {
      this.#secondLinkUserCount--;
      this.#closeUnneededStandby();
    };
  }

  /** Returns a link that can send to a gateway that `isSelected` accepts. Connects a standby if one is missing. */
  findLink(isSelected: (endpoint: Endpoint) => boolean): Link | undefined {
    this.#connectStandby();
    return [this.#standby, this.#link].find((link) => link?.hasHello && isSelected(link.endpoint));
  }

  /** Delivers the batches that have become certified, and asks the primary for a certificate if one lacks it. */
  #deliverBatches(): void {
    const { primary } = this;
    try {
      for (const channel of primary ? this.channels.values() : []) {
        const receivedAtMs = channel.deliverBatches?.();
        if (primary && receivedAtMs !== undefined) {
          if (receivedAtMs <= primary.answeredProbeAtMs) {
            throw new Error(`gateway sent a settled batch after its last certified cut, ${this.view.certifiedBatch}`);
          }
          primary.needsCertificate = true;
          primary.sendProbe();
        }
      }
    } catch (error) {
      primary?.fail(error as Error);
    }
  }

  #openLink(endpoint: Endpoint): Link | undefined {
    try {
      const link: Link = new Link(endpoint, this.#backoff, {
        handleMessage: async (message) => {
          await this.#handleMessage(link, message);
          this.#deliverBatches();
        },
        handleFailure: (error) => (link === this.#link ? this.#failOver(error) : this.#replaceStandby(error.cause)),
        handleStall: (error, isFirst) => this.#handleStall(error, isFirst),
        handleRecovery: () => this.#handleRecovery(),
      });
      return link;
    } catch (error) {
      this.stop(error as Error);
      return undefined;
    }
  }

  #promoteStandby(): void {
    const promoted = this.#standby as Link;
    [this.#link, this.#standby] = [promoted, this.#link];
    if (this.#standby) {
      this.#standby.isStandby = true;
    }
    promoted.promote();
    this.#failover.index = this.#endpoints.indexOf(promoted.endpoint);
    if (promoted.hasHello) {
      this.#resumeOn(promoted);
    }
  }

  /** Asks a second link, even if the client keeps no standby. That link's answer replaces the primary. */
  #handleStall(error: Error, isFirst: boolean): void {
    if (isFirst) {
      this.#isReadyReported = false;
      this.#reportFailure(error);
    }
    if (!this.#isStandbyEvicted || Math.random() < EVICTED_DIAL_SHARE) {
      this.#connectStandby();
    }
    this.#standby?.sendProbe();
  }

  #handleRecovery(): void {
    this.#closeUnneededStandby();
    this.markReady();
  }

  get #needsStandby(): boolean {
    return this.usesStandby || Boolean(this.#link?.stallError) || this.#secondLinkUserCount > 0;
  }

  #closeUnneededStandby(): void {
    if (this.#link && !this.#needsStandby) {
      this.#standby?.close();
      this.#standby = undefined;
    }
  }

  #connectStandby(): void {
    const { primary } = this;
    if (primary && this.#needsStandby && !this.#standby) {
      const others = this.#endpoints.filter((endpoint) => endpoint !== primary.endpoint);
      this.#standby = this.#openLink(others[this.#standbyFailureCount % others.length] ?? primary.endpoint);
      if (this.#standby) {
        this.#standby.isStandby = true;
      }
    }
  }

  #scheduleStandby(): void {
    if (this.usesStandby && !this.#standby) {
      const spreadMs =
        this.#lastFailure || this.#standbyFailureCount ? REPLACEMENT_STANDBY_SPREAD_MS : FIRST_STANDBY_SPREAD_MS;
      clearTimeout(this.#standbyTimer);
      this.#standbyTimer = setTimeout(() => this.#connectStandby(), MIN_STANDBY_DELAY_MS + Math.random() * spreadMs);
    }
  }

  /** Waits for the retry delay of a gateway that needed the connection for another client. */
  #replaceStandby(cause: unknown): void {
    this.#standby = undefined;
    this.#standbyFailureCount++;
    if (cause instanceof GatewayError && cause.retryAfterMs > 0) {
      const delayMs = Math.min(cause.retryAfterMs, MAX_EVICTION_DELAY_MS) * (1 + Math.random());
      this.#isStandbyEvicted = true;
      clearTimeout(this.#standbyTimer);
      this.#standbyTimer = setTimeout(() => {
        this.#isStandbyEvicted = false;
        this.#connectStandby();
      }, delayMs);
    }
    this.#scheduleStandby();
  }

  #reportFailure(error: Error): void {
    this.#lastFailure = error;
    queueMicrotask(() => this.#options.onConnection?.(error));
  }

  /** Tries the next gateway: at once until each has failed, and then with a randomized exponential backoff. */
  #failOver(error: Error): void {
    this.#link = undefined;
    this.#standbyFailureCount = 0;
    this.#failover.advance(this.#endpoints.length, this.#failureCount === 0);
    const roundCount = Math.floor(++this.#failureCount / this.#endpoints.length);
    const delayMs = Math.min(MIN_RECONNECT_MS * (2 ** roundCount - 1), MAX_RECONNECT_MS);
    this.#reconnectTimer = setTimeout(() => this.connect(), delayMs * (0.5 + Math.random()));
    this.#reportFailure(error);
  }

  async #handleMessage(link: Link, { requestId, body }: ServerMessage): Promise<void> {
    if (requestId >= PROBE_ID_FLAG) {
      link.observeProbeReply(requestId, this.#options.trader ? this.view.revealWindowMs : 0);
      const sentAtMs = performance.now() - link.latestRoundTripMs;
      await this.#handleProbeReply(link, body);
      link.answeredProbeAtMs = sentAtMs;
    } else if (requestId !== 0n) {
      await (link === this.#link ? this.channels.get(requestId)?.handleMessage(body, link) : undefined);
    } else if (body.case === "acknowledgments" || body.case === "refusal" || body.case === "subkeyResponses") {
      await this.channels.get(0n)?.handleMessage(body, link);
    } else if (body.case === "hello") {
      await this.#handleHello(link, body.value);
    } else if (body.case === "liveAmendments") {
      await this.#applyLiveAmendments(body.value.amendments);
    } else if (body.case === "progress") {
      await this.view.observeProgress(body.value, link === this.#link, false);
    } else if (body.case === "error") {
      throw new GatewayError(body.value);
    } else if (body.case === "authenticated" && body.value.failures[0]) {
      const error = new GatewayError(body.value.failures[0].error);
      if (error.isTransient || link !== this.#link) {
        throw error;
      }
      this.stop(error);
    }
  }

  async #handleProbeReply(link: Link, body: ServerMessage["body"]): Promise<void> {
    if (body.case === "progress") {
      link.cutBatch = body.value.cutBatch;
      link.isReady ||= link.isStandby;
      await this.view.observeProgress(body.value, link === this.#link, link.needsCertificate);
      link.needsCertificate = false;
      this.#rateProbeReply(link);
      await this.channels.get(0n)?.handleMessage(body, link);
    }
  }

  /** A late reply does not speak for a standby: after a pause of both gateways, or of the client, either may answer first. */
  #rateProbeReply(link: Link): void {
    link.isLate = link.latestRoundTripMs > this.getProbeTimeoutMs(link);
    if (link.isLate || link.wasSuspected) {
      this.#backoff.raiseExtension(link.queueingDelayMs);
    }
    if (link !== this.#standby) {
      return;
    }
    this.#standbyLateAtMs = link.isLate ? performance.now() : this.#standbyLateAtMs;
    const { primary } = this;
    if (primary?.stallError && (this.isPrimarySilent || primary.probeWaitMs >= MAX_SILENCE_MS)) {
      primary.close();
      [this.#link, this.#standbyFailureCount] = [undefined, 0];
      this.connect();
    }
  }

  async #handleHello(link: Link, hello: Hello): Promise<void> {
    const { network } = this.#options;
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
    try {
      this.view.checkNotLost(this.view.settledBatch);
    } catch (error) {
      this.stop(error as Error);
      return;
    }
    if (!hello.progress?.cutCertificate.length) {
      throw new Error("hello has no cut_certificate");
    }
    link.cutBatch = hello.progress.cutBatch;
    await this.view.observeProgress(hello.progress, link === this.#link, link === this.#link);
    if (!link.isClosed) {
      this.#authenticate(link, hello);
    }
    if (link === this.#link) {
      this.#resumeOn(link);
    }
  }

  async #applyLiveAmendments(amendments: Uint8Array[]): Promise<void> {
    for (const encoded of amendments) {
      await this.#options.network.applyLiveAmendment(JSON.parse(new TextDecoder().decode(encoded)));
    }
  }

  #authenticate(link: Link, hello: Hello): void {
    const { network, trader } = this.#options;
    // An endpoint that relays another gateway's hello could use the credential there.
    const { index } = link.endpoint;
    if (index !== undefined && hello.gateway !== index) {
      throw new Error(`hello names gateway ${hello.gateway}, expected ${index}`);
    }
    // A stream that starts in the future would skip the outcomes of new envelopes.
    checkRange("afterBatch", this.view.settledBatch, 0, this.view.cutBatch);
    link.hasHello = true;
    link.sendProbe();
    if (trader) {
      const { id, key } = trader;
      const signature = key.signDigest(
        network.computeAuthenticationDigest(hello.gateway, hello.challenge, id, key.publicKey),
      );
      const credentials = [{ trader: id, key: hexToBytes(key.publicKey), signature }];
      link.sendFrame(
        encodeFrame({ minBatch: this.view.settledBatch, body: { case: "authenticate", value: { credentials } } }),
      );
    }
  }

  #resumeOn(primary: Link): void {
    this.view.resetCut(primary.cutBatch);
    for (const channel of this.channels.values()) {
      channel.resend();
    }
  }
}
