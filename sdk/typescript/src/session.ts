import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { type CutHeader, readCutCertificate, verifyCutCertificate } from "./acknowledgment.js";
import { TimeoutBackoff } from "./backoff.js";
import { checkRange, Reader } from "./bytes.js";
import { type Endpoint, type GatewayOption, listEndpoints } from "./endpoints.js";
import type { Signer } from "./envelope.js";
import { createUnavailableError, GatewayError } from "./errors.js";
import { FailoverOrder } from "./failover-order.js";
import { ErrorCode, type Hello, type ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import type { Progress } from "./generated/kiwara/v1/queries_pb.js";
import { encodeFrame, Link, PROBE_ID_FLAG, type Request } from "./link.js";
import type { Network, NetworkParameters } from "./network.js";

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
/** Spaces the requests for a newer header during an outage. */
const HEADER_RETRY_MS = 5000;
/** Bounds how long a gateway can keep a client sealing for an epoch that has ended. */
export const MAX_HEADER_AGE_MS = 60_000;
/** How far a cut usually is ahead of the settlement stream. */
const MAX_STANDBY_LEAD_BATCHES = 2n;
/** The part of an envelope's expiry margin that a pause or a disconnection may use up. */
export const MAX_GAP_BATCHES = 5;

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
}

/**
 * Routes the messages of a primary connection to channels by request ID. With a trader it also keeps an idle,
 * authenticated standby at another gateway, so that changing gateways needs no handshake. An established primary is never
 * closed for its silence until another link has answered, since the handshakes would keep slow gateways slow.
 */
export class Session {
  /** By request ID. Acknowledgments and refusals have the ID 0. */
  readonly channels = new Map<bigint, Channel>();
  /** A lower bound on the network's last cut, unless the primary lies. */
  cutBatch = 0n;
  /** The last time at which `cutBatch` was following the network. Unlike a monotonic clock, Date counts suspensions. */
  cutCurrentAtMs = Date.now();
  /** The highest settled batch that any stream or reply has shown. */
  settledBatch = 0n;
  /** The latest certified cut header, and the latest of the epoch before it. */
  header?: CutHeader;
  previousHeader?: CutHeader;

  readonly #options: SessionOptions;
  readonly #endpoints: Endpoint[];
  readonly #failover = new FailoverOrder();
  #link?: Link;
  #standby?: Link;
  readonly #backoff = new TimeoutBackoff();
  /** The time of `header`, or that of its arrival if this machine's clock is behind. */
  #headerCutAtMs = 0;
  #progressAtMs = 0;
  /** The time of the standby's last late reply, which explains the primary's silence until then. */
  #standbyLateAtMs = -Infinity;
  /** Set while a full gateway's retry delay runs. */
  #isStandbyEvicted = false;
  #standbyFailureCount = 0;
  #standbyTimer?: ReturnType<typeof setTimeout>;
  #isReadyReported = false;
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

  /** `cutBatch` without the primary's uncertified claim. */
  get confirmedBatch(): bigint {
    const certifiedBatch = BigInt(this.header?.batch ?? 0);
    return certifiedBatch > this.settledBatch ? certifiedBatch : this.settledBatch;
  }

  get parameters(): NetworkParameters {
    return this.#options.network.getParameters(this.cutBatch + 1n);
  }

  /** 0 under escrow. */
  get revealWindowMs(): number {
    return this.header?.epoch ? 0 : this.parameters.reveal_window_ms;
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
    const marginMs = this.header?.epoch ? ESCROW_ANSWER_MARGIN_MS : ANSWER_MARGIN_MS;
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
    const progressAgeMs = Date.now() - this.#progressAtMs;
    if (this.#needsHeader && progressAgeMs > HEADER_RETRY_MS) {
      this.primary?.sendProbe();
    }
    if (this.primary?.isTooSlow && progressAgeMs >= this.#backoff.extensionMs) {
      this.primary.sendProbe();
      this.probeStandby();
    }
  }

  /** Returns an error if the latest round trip was too long for a reveal. */
  checkRoundTrip(): Error | undefined {
    const { primary, revealWindowMs } = this;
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

  /** Takes a verified header. */
  observeHeader(header: CutHeader): void {
    if (header.batch > (this.header?.batch ?? 0)) {
      this.previousHeader = header.epoch === this.header?.epoch ? this.previousHeader : this.header;
      [this.header, this.#headerCutAtMs] = [header, Math.min(header.time_ms, Date.now())];
      this.observeCut(BigInt(header.batch));
    }
  }

  observeCut(batch: bigint): void {
    this.cutBatch = batch > this.cutBatch ? batch : this.cutBatch;
  }

  /** Throws for a batch that cannot exist yet. No other gateway could serve a client that had accepted it. */
  observeSettled(batch: bigint): void {
    if (this.header && batch > this.confirmedBatch) {
      const maxBatch = this.#estimateLastCut(this.header) + this.parameters.max_unsettled_batches;
      checkRange(`the settled batch after the certified cut ${this.header.batch}`, batch, 0, maxBatch);
    }
    this.observeCut(batch);
    if (batch > this.settledBatch) {
      this.settledBatch = batch;
      this.#failureCount = 0;
    }
  }

  /** The greater of the ages by the clock and by `cutBatch`, which bounds how far a gateway can postpone an expiry. */
  computeHeaderAgeMs({ batch, time_ms }: CutHeader): number {
    return Math.max(Date.now() - time_ms, (Number(this.cutBatch) - batch) * this.parameters.batch_interval_ms);
  }

  get #needsHeader(): boolean {
    return Boolean(this.header && this.computeHeaderAgeMs(this.header) > MAX_HEADER_AGE_MS / 2);
  }

  /** Assumes that every cut since `header` was punctual, by clocks that are up to a sixteenth faster. */
  #estimateLastCut({ batch }: CutHeader): number {
    const getIntervalMs = (at: bigint) => this.#options.network.getParameters(at).batch_interval_ms;
    const intervalMs = Math.min(...[BigInt(batch), this.cutBatch + 1n, 1n << 62n].map(getIntervalMs));
    return batch + 1 + Math.floor(((Math.max(0, Date.now() - this.#headerCutAtMs) / intervalMs) * 17) / 16);
  }

  /**
   * Accepts an uncertified cut from the primary only. Verifies the certificate only if it has another epoch, is ahead
   * of `cutBatch` or the clock, or the known header is aging.
   */
  async #observeProgress(link: Link, progress?: Progress): Promise<void> {
    this.#progressAtMs = Date.now();
    if (link === this.#link) {
      this.observeCut(progress?.cutBatch ?? 0n);
    }
    if (progress?.cutCertificate.length) {
      const certificate = readCutCertificate(new Reader(progress.cutCertificate));
      const { batch } = certificate.header;
      const isAhead =
        !this.header || batch > this.cutBatch + MAX_STANDBY_LEAD_BATCHES || batch > this.#estimateLastCut(this.header);
      if (certificate.header.epoch !== this.header?.epoch || isAhead || this.#needsHeader) {
        await verifyCutCertificate(this.#options.network, certificate);
        this.observeHeader(certificate.header);
      }
    }
  }

  #openLink(endpoint: Endpoint): Link | undefined {
    try {
      const link: Link = new Link(endpoint, this.#backoff, {
        handleMessage: (message) => this.#handleMessage(link, message),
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
    if (!this.usesStandby) {
      this.#standby?.close();
      this.#standby = undefined;
    }
    this.markReady();
  }

  #connectStandby(): void {
    const { primary } = this;
    if (primary && (this.usesStandby || primary.stallError) && !this.#standby) {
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
      link.observeProbeReply(requestId, this.#options.trader ? this.revealWindowMs : 0);
      await this.#handleProbeReply(link, body);
    } else if (requestId !== 0n) {
      await (link === this.#link ? this.channels.get(requestId)?.handleMessage(body, link) : undefined);
    } else if (body.case === "acknowledgments" || body.case === "refusal" || body.case === "subkeyResponses") {
      await this.channels.get(0n)?.handleMessage(body, link);
    } else if (body.case === "hello") {
      await this.#handleHello(link, body.value);
    } else if (body.case === "liveAmendments") {
      await this.#applyLiveAmendments(body.value.amendments);
    } else if (body.case === "progress") {
      await this.#observeProgress(link, body.value);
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
      await this.#observeProgress(link, body.value);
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
    // The last skipped batch names the recovered state until the next one settles.
    const recovery = network.findRecovery(this.settledBatch);
    if (recovery && this.settledBatch + 1n < recovery.resumeBatch) {
      const message = `batch ${this.settledBatch} was lost: a disaster recovery restored batch ${recovery.lastBatch} and resumed at batch ${recovery.resumeBatch}`;
      this.stop(new GatewayError({ code: ErrorCode.BATCH_LOST, message }));
      return;
    }
    link.cutBatch = hello.progress?.cutBatch ?? 0n;
    // Only a gateway that predates rules version 2 may omit the certificate, which bounds its other claims.
    if (!hello.progress?.cutCertificate.length && (network.getParameters(link.cutBatch).rules_version ?? 1) >= 2) {
      throw new Error("hello has no cut_certificate");
    }
    await this.#observeProgress(link, hello.progress);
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
    checkRange("afterBatch", this.settledBatch, 0, this.cutBatch);
    link.hasHello = true;
    link.sendProbe();
    if (trader) {
      const { id, key } = trader;
      const signature = key.signDigest(
        network.computeAuthenticationDigest(hello.gateway, hello.challenge, id, key.publicKey),
      );
      const credentials = [{ trader: id, key: hexToBytes(key.publicKey), signature }];
      link.sendFrame(
        encodeFrame({ minBatch: this.settledBatch, body: { case: "authenticate", value: { credentials } } }),
      );
    }
  }

  /** Drops the previous primary's claim of the last cut. If the new one differs much, the next seal asks again. */
  #resumeOn(primary: Link): void {
    const previousBatch = this.cutBatch;
    this.cutBatch = this.confirmedBatch;
    this.observeCut(primary.cutBatch);
    if (previousBatch - this.cutBatch > MAX_GAP_BATCHES) {
      this.cutCurrentAtMs = 0;
    }
    for (const channel of this.channels.values()) {
      channel.resend();
    }
  }
}
