import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { checkRange } from "./bytes.js";
import { ChainView, maxBatch } from "./chain-view.js";
import { type GatewayOption, listEndpoints } from "./endpoints.js";
import type { Signer } from "./key.js";
import { GatewayError } from "./errors.js";
import { Failover, type FailoverHandler } from "./failover.js";
import { GatewayOrder } from "./gateway-order.js";
import type { Hello, ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import { encodeFrame, type Link, PROBE_ID_FLAG, type Request } from "./link.js";
import { applyLiveAmendments } from "./live-amendments.js";
import { type Network, OutdatedFileError } from "./network.js";
import { OverdueMonitor } from "./overdue-monitor.js";
import { readElapsedMs } from "./timers.js";
import { classifyFailure, ContradictionError } from "./seen-cut.js";

const OUTBOX_MESSAGE_KINDS = ["acknowledgments", "refusal", "revealRetry", "subkeyResponses"];
const LINK_CHECK_INTERVAL_MS = 400;

export interface SessionOptions {
  network: Network;
  /** Without a trader, a client reads public data only. */
  trader?: Signer;
  /**
   * The gateways to use, in order of preference. The default is every index: those of the nearest site first, and
   * otherwise from a random one.
   */
  gateways?: GatewayOption[];
  /** Keeps no idle connection to a second gateway. A silent gateway then delays operations and queries by 2 s. */
  disableStandby?: boolean;
  /**
   * Stops a busy gateway from sending an acknowledgment together with its outcome, up to one batch interval late. It is
   * off by default because it doubles the packets to this client; see journal/gateway-writes.md. Set it if the caller
   * acts on an acknowledgment before the outcome.
   */
  immediateAcknowledgments?: boolean;
  /** Reports that a connection is ready, or why one failed. */
  onConnection?(error?: Error): void;
}

/** Something that outlives a connection: a query, a stream or the pending envelopes. */
export interface Channel {
  /** Sends on a new primary whatever the previous one may have lost. */
  resend(): void;
  /** `source` may be the standby. An exception fails it. */
  handleMessage(body: ServerMessage["body"], source: Link): void | Promise<void>;
  /** Ends the request on a primary that becomes the standby. */
  withdraw?(): void;
  abort(error: Error): void;
  /** Delivers the batches that are certified. Returns the time of arrival of the oldest one that is not. */
  deliverBatches?(): number | undefined;
}

/** Greets and authenticates each link of a Failover, and routes its messages to channels by request ID. */
export class Session implements FailoverHandler {
  /** By request ID. Acknowledgments and refusals have the ID 0. */
  readonly channels = new Map<bigint, Channel>();
  readonly view: ChainView;
  readonly failover: Failover;
  readonly overdueMonitor: OverdueMonitor;

  readonly #options: SessionOptions;
  /** The gateways whose hello has failed with an OutdatedFileError since the last accepted one. */
  readonly #newFileWitnesses = new Set<number | undefined>();
  #isReadyReported = false;
  #lastRequestId = 0n;
  #stopReason?: Error;

  constructor(
    options: SessionOptions,
    readonly verifiesSettlements = false,
  ) {
    const { network, gateways, trader, disableStandby } = options;
    const hasTrader = Boolean(trader);
    this.#options = options;
    this.view = new ChainView(network);
    const order = new GatewayOrder(listEndpoints(network, gateways, hasTrader), !gateways?.length, this.view);
    this.failover = new Failover(order, { allowsStandby: !disableStandby, hasTrader }, this);
    this.overdueMonitor = new OverdueMonitor(this.failover, this.view);
  }

  /** The connection that carries the traffic. */
  get primary(): Link | undefined {
    return this.failover.primary;
  }

  /** Dials the first gateways. */
  start(): void {
    this.failover.start();
    this.#scheduleLinkCheck();
  }

  /** Closes the connections for good, and aborts every channel with `reason`. */
  stop(reason: Error): void {
    this.#stopReason ??= reason;
    this.failover.stop();
    for (const channel of this.channels.values()) {
      channel.abort(reason);
    }
    this.channels.clear();
  }

  /** Awaits `work`, and stops the session if it rejects with a ContradictionError. */
  async stopOnContradiction(work: Promise<void>): Promise<void> {
    try {
      await work;
    } catch (error) {
      if (error instanceof ContradictionError) {
        this.stop(error);
      }
      throw error;
    }
  }

  throwIfStopped(): void {
    if (this.#stopReason) {
      throw this.#stopReason;
    }
  }

  /** Registers the channel that `createChannel` returns for a new request ID, and sends its request. */
  openChannel(createChannel: (requestId: bigint) => Channel): void {
    this.throwIfStopped();
    this.#lastRequestId++;
    const channel = createChannel(this.#lastRequestId);
    channel.resend();
    this.channels.set(this.#lastRequestId, channel);
  }

  /** Returns false, and drops `message`, while there is no primary. */
  sendMessage(message: Request): boolean {
    // Encoding comes first, so that an invalid request fails in its caller and not during a later handshake.
    const frame = encodeFrame(message);
    this.primary?.sendFrame(frame);
    return Boolean(this.primary);
  }

  reportConnection(error?: Error): void {
    const { primary } = this;
    if (error) {
      this.#isReadyReported = false;
    } else if (primary && !this.#isReadyReported) {
      primary.isReady = this.#isReadyReported = true;
      this.failover.scheduleStandby();
    } else {
      return;
    }
    queueMicrotask(() => this.#options.onConnection?.(...(error ? [error] : [])));
  }

  withdrawFromPrimary(): void {
    for (const channel of this.channels.values()) {
      channel.withdraw?.();
    }
  }

  resumeOnPrimary(primary: Link): void {
    this.#isReadyReported = false;
    this.view.resetCut(primary.cutBatch);
    for (const channel of this.channels.values()) {
      channel.resend();
    }
  }

  async handleMessage(link: Link, message: ServerMessage): Promise<void> {
    await this.stopOnContradiction(this.#dispatchMessage(link, message));
    const { primary } = this;
    try {
      if (primary) {
        this.#deliverBatches(primary);
      }
    } catch (error) {
      primary?.fail(error as Error);
    }
  }

  /** Delivers the batches that have become certified, and asks for a certificate if one lacks it. */
  #deliverBatches(primary: Link): void {
    for (const channel of this.channels.values()) {
      const receivedAtMs = channel.deliverBatches?.();
      if (receivedAtMs === undefined) {
        continue;
      }
      if (receivedAtMs <= primary.answeredProbeAtMs) {
        throw new Error(`gateway sent a settled batch after its last certified cut, ${this.view.certifiedBatch}`);
      }
      primary.needsCertificate = true;
      primary.sendProbe();
    }
  }

  async #dispatchMessage(link: Link, { requestId, body }: ServerMessage): Promise<void> {
    if (body.case === "error" && (requestId === 0n || !link.hasHello)) {
      throw await classifyFailure(this.view.network, link.seenCut, body.value);
    } else if ((body.case === "hello") === link.hasHello) {
      throw new Error(`gateway sent ${body.case} ${link.hasHello ? "again" : "before its hello"}`);
    } else if (body.case === "hello") {
      await this.#handleHello(link, body.value);
    } else if (requestId >= PROBE_ID_FLAG) {
      await this.#handleProbeReply(link, requestId, body);
    } else if (requestId !== 0n || OUTBOX_MESSAGE_KINDS.includes(body.case ?? "")) {
      await this.channels.get(requestId)?.handleMessage(body, link);
    } else if (body.case === "liveAmendments") {
      await applyLiveAmendments(this.view, body.value.amendments, undefined, body.value.historyConfirmations);
      this.#closeUnusableLinks();
    } else if (body.case === "progress") {
      await this.view.observeProgress(body.value, link === this.primary, false);
    } else if (body.case === "authenticated" && body.value.failures[0]) {
      const error = new GatewayError(body.value.failures[0].error);
      if (error.isTransient || link !== this.primary) {
        throw error;
      }
      this.stop(error);
    } else if (body.case === "authenticated") {
      link.isKeyReadOnly = body.value.readOnlyTraders.length > 0;
      if (link === this.primary) {
        await this.channels.get(0n)?.handleMessage(body, link);
      }
    }
  }

  /** Returns an error if the client must have no link to the gateway of `link`. */
  #checkGateway({ endpoint }: Link): Error | undefined {
    const isRevoked = endpoint.index !== undefined && this.view.isGatewayRevoked(endpoint.index);
    if (isRevoked || !this.failover.gateways.usableEndpoints.includes(endpoint)) {
      return new Error(`gateway ${endpoint.index} is revoked, or its addition is still pending`);
    }
    return undefined;
  }

  /** Ends the standby first, so that it cannot replace the primary. `#handleHello` checks the links without a role. */
  #closeUnusableLinks(): void {
    for (const link of [this.failover.standby, this.primary]) {
      const error = link && this.#checkGateway(link);
      if (error) {
        link.fail(error);
      }
    }
  }

  /** Another client can amend a shared network, and an effective batch passes without a message. */
  #scheduleLinkCheck(): void {
    this.failover.timers.schedule(LINK_CHECK_INTERVAL_MS, () => {
      this.#scheduleLinkCheck();
      this.#closeUnusableLinks();
    });
  }

  /** Retired keys can sign the amendments of a hello, so one of several gateways cannot stop the client. */
  #stopIfFileIsOutdated(link: Link, error: unknown): void {
    if (!(error instanceof OutdatedFileError)) {
      return;
    }
    this.#newFileWitnesses.add(link.endpoint.index);
    if (!this.primary && (this.#newFileWitnesses.size > 1 || !this.failover.gateways.hasSecondGateway)) {
      this.stop(error);
    }
  }

  async #handleProbeReply(link: Link, requestId: bigint, body: ServerMessage["body"]): Promise<void> {
    link.observeProbeReply(requestId, this.#options.trader ? this.view.revealWindowMs : 0);
    const sentAtMs = performance.now() - link.latestRoundTripMs;
    const sentAtElapsedMs = readElapsedMs() - link.latestRoundTripMs;
    if (body.case === "progress") {
      link.cutBatch = body.value.cutBatch;
      link.settledBatch = body.value.settledBatch;
      link.isLimited = body.value.credit?.limited ?? false;
      link.isReady ||= link.isStandby;
      await this.view.observeProgress(body.value, link === this.primary, link.needsCertificate);
      link.needsCertificate = false;
      this.view.markProbed(sentAtElapsedMs);
      this.overdueMonitor.observeProbeReply(link);
      await this.channels.get(0n)?.handleMessage(body, link);
    } else if (body.case === "error" && link !== this.primary && this.primary?.stallError) {
      // A saturated gateway's standby stays, unless the client needs one that can replace its primary.
      throw new GatewayError(body.value);
    }
    link.answeredProbeAtMs = sentAtMs;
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
    try {
      await applyLiveAmendments(
        this.view,
        hello.liveAmendments,
        hello.progress?.cutCertificate,
        hello.historyConfirmations,
      );
    } catch (error) {
      this.#stopIfFileIsOutdated(link, error);
      throw error;
    }
    this.#newFileWitnesses.clear();
    this.#closeUnusableLinks();
    try {
      this.view.checkNotLost(this.view.settledBatch);
    } catch (error) {
      this.stop(error as Error);
      return;
    }
    if (!hello.progress?.cutCertificate.length) {
      throw new Error("hello has no cut_certificate, expected a gateway of release 0.3.0 or later");
    }
    link.cutBatch = hello.progress.cutBatch;
    await this.view.observeProgress(hello.progress, false, !this.primary);
    if (link.isClosed) {
      return;
    }
    const refusal = this.#checkGateway(link);
    if (refusal) {
      throw refusal;
    }
    this.#authenticate(link, hello);
    this.failover.assignRole(link);
    if (link === this.primary) {
      this.resumeOnPrimary(link);
      await this.channels.get(0n)?.handleMessage({ case: "progress", value: hello.progress }, link);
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
    checkRange("afterBatch", this.view.settledBatch, 0, maxBatch(this.view.cutBatch, link.cutBatch));
    link.hasHello = true;
    link.sendProbe(this.view.seenCut);
    if (trader) {
      const { id, key } = trader;
      const signature = key.signDigest(
        network.computeAuthenticationDigest(hello.gateway, hello.challenge, id, key.publicKey),
      );
      const credentials = [{ trader: id, key: hexToBytes(key.publicKey), signature }];
      const value = { credentials, immediateAcknowledgments: this.#options.immediateAcknowledgments ?? false };
      link.sendFrame(encodeFrame({ minBatch: this.view.settledBatch, body: { case: "authenticate", value } }));
    }
  }
}
