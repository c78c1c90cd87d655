/** Streams of settled batches that survive a failover. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import { maxBatch, minBatch } from "./chain-view.js";
import { Deferred } from "./deferred.js";
import { GatewayError } from "./errors.js";
import { ErrorCode, type ServerMessage, type SubscribeSchema } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Link } from "./link.js";
import { UndecodableRecordsError } from "./records.js";
import { checkTraders, joinFragment, RECORD_FEATURES } from "./requests.js";
import type { Channel, Session } from "./session.js";

const RETRIES_PER_GATEWAY_ROUND = 12;
const MAX_RETRY_DELAY_MS = 10_000;

/** A stream of settled batches in strictly increasing order. */
export interface Stream {
  /** Resolves when a gateway has first accepted the stream. */
  opened: Promise<void>;
  /** Resolves after `close`, and rejects if the stream fails or the client stops. */
  closed: Promise<void>;
  close(): void;
}

export interface StreamHandler {
  /** Returns false if the next gateway is to repeat `batch`. An exception makes the session fail over. */
  deliverBatch(batch: SettledBatch): boolean;
  /** Returns `batch` with only its proven records. */
  verifyBatch?(batch: SettledBatch): Promise<SettledBatch>;
}

/**
 * Resumes after its last batch on each new connection. It delivers a batch only once a certificate shows that the
 * batch exists, since a false number would make every later gateway skip the true batches up to it.
 */
export class Subscription implements Channel {
  readonly stream: Stream;
  /** The current gateway has sent the batches after `#openedBatch`, up to `#receivedBatch`. */
  #openedBatch = 0n;
  #receivedBatch = 0n;
  readonly #opened = new Deferred<void>();
  readonly #closed = new Deferred<void>();
  readonly #request: MessageInitShape<typeof SubscribeSchema>;
  /** What the client had seen settle when it opened the stream without a cursor. Only later batches are delivered. */
  readonly #minBatch: bigint;
  #requestId = 0n;
  #isSubscribed = false;
  #subscriptionCount = 0;
  /** The OVERLOADED answers since the last batch. */
  #refusalCount = 0;
  #partial?: SettledBatch;
  /** The received batches that await a certificate, oldest first. */
  #uncertified: { batch: SettledBatch; receivedAtMs: number }[] = [];

  constructor(
    private readonly session: Session,
    selection: MessageInitShape<typeof SubscribeSchema>,
    private readonly handler: StreamHandler,
  ) {
    this.#request = { ...selection, ...RECORD_FEATURES, proofs: Boolean(handler.verifyBatch), certificates: true };
    this.#minBatch = selection.afterBatch === undefined ? session.view.settledBatch : 0n;
    this.stream = { opened: this.#opened.promise, closed: this.#closed.promise, close: () => this.#close() };
    session.openChannel((requestId) => {
      this.#requestId = requestId;
      return this;
    });
  }

  /** The batch after which the next gateway resumes. */
  get deliveredBatch(): bigint {
    return this.#request.afterBatch ?? 0n;
  }

  /** The last batch that the current gateway has sent. */
  get receivedBatch(): bigint {
    return this.#receivedBatch;
  }

  /** Whether the current gateway has sent or skipped every batch from `firstBatch` to `lastBatch`. */
  hasReceived(firstBatch: bigint, lastBatch: bigint): boolean {
    return this.#openedBatch < firstBatch && lastBatch <= this.#receivedBatch;
  }

  resend(): void {
    this.#isSubscribed = false;
    this.#subscriptionCount++;
    this.#partial = undefined;
    this.#uncertified = [];
    this.#openedBatch = this.#receivedBatch = this.deliveredBatch;
    this.session.sendMessage({ requestId: this.#requestId, body: { case: "subscribe", value: this.#request } });
  }

  withdraw(): void {
    this.session.sendMessage({ requestId: this.#requestId, body: { case: "unsubscribe", value: {} } });
  }

  abort(error: Error): void {
    this.#uncertified = [];
    this.#opened.reject(error);
    this.#closed.reject(error);
  }

  async handleMessage(body: ServerMessage["body"], source: Link): Promise<void> {
    if (source !== this.session.primary) {
      return;
    }
    if (body.case === "subscribed") {
      this.#handleSubscribed(body.value.afterBatch);
    } else if (body.case === "settledBatch" && this.#isSubscribed) {
      this.#refusalCount = 0;
      await this.#handleFragment(body.value).catch((error: unknown) => {
        // Only proven records are decoded, so every gateway would repeat them.
        if (!(error instanceof UndecodableRecordsError)) {
          throw error;
        }
        this.session.stop(error);
      });
    } else if (body.case === "error") {
      const error = new GatewayError(body.value);
      if (this.#tryDefer(error)) {
        return;
      }
      if (error.isTransient) {
        throw error;
      }
      this.session.channels.delete(this.#requestId);
      this.abort(error);
    }
  }

  /**
   * Keeps the link of a market stream once every gateway has refused it, and subscribes again after the retry delay.
   * The handshakes of such clients would otherwise take the time of the gateways' own.
   */
  #tryDefer(error: GatewayError): boolean {
    if (error.code !== ErrorCode.OVERLOADED || !error.retryAfterMs || this.#request.traders?.length) {
      return false;
    }
    const { failover, channels } = this.session;
    const moveCount = failover.gateways.usableEndpoints.length - 1;
    const isMoveDue = this.#refusalCount % (moveCount + RETRIES_PER_GATEWAY_ROUND) < moveCount;
    this.#refusalCount++;
    if (isMoveDue) {
      return false;
    }
    const subscriptionCount = this.#subscriptionCount;
    failover.timers.schedule(Math.min(error.retryAfterMs, MAX_RETRY_DELAY_MS) * (1 + Math.random()), () => {
      if (subscriptionCount === this.#subscriptionCount && channels.get(this.#requestId) === this) {
        this.resend();
      }
    });
    return true;
  }

  deliverBatches(): number | undefined {
    const { view } = this.session;
    while (this.#uncertified[0] && this.#uncertified[0].batch.batch <= view.certifiedBatch) {
      const { batch } = this.#uncertified[0];
      this.#uncertified.shift();
      view.advanceSettled(batch.batch);
      const { primary } = this.session;
      if (this.handler.deliverBatch(batch)) {
        this.#request.afterBatch = batch.batch;
        if (primary && batch.traders.length > 0) {
          primary.hasDeliveredRecords = true;
        }
      }
    }
    return this.#uncertified[0]?.receivedAtMs;
  }

  #handleSubscribed(afterBatch: bigint): void {
    const { view } = this.session;
    if (this.#request.afterBatch === undefined) {
      this.#openedBatch = this.#receivedBatch = afterBatch;
      this.#request.afterBatch = maxBatch(minBatch(afterBatch, view.certifiedBatch), this.#minBatch);
      view.advanceSettled(this.#request.afterBatch);
    }
    this.#isSubscribed = true;
    this.session.reportConnection();
    this.#opened.resolve();
  }

  async #handleFragment(fragment: SettledBatch): Promise<void> {
    if (fragment.batch <= this.#receivedBatch) {
      throw new Error(`gateway sent batch ${fragment.batch} after batch ${this.#receivedBatch}`);
    }
    checkTraders(fragment, this.#request.traders ?? []);
    const joined = joinFragment(this.#partial, fragment);
    this.#partial = joined.hasMore ? joined : undefined;
    if (joined.hasMore) {
      return;
    }
    const { view } = this.session;
    const subscriptionCount = this.#subscriptionCount;
    await view.observeResultCertificate(joined);
    const batch = (await this.handler.verifyBatch?.(joined)) ?? joined;
    view.checkSettledClaim(batch.batch);
    // A failover during the verification repeats the batch.
    if (subscriptionCount === this.#subscriptionCount) {
      this.#receivedBatch = batch.batch;
      if (batch.batch > this.#minBatch) {
        this.#uncertified.push({ batch, receivedAtMs: performance.now() });
      }
    }
  }

  #close(): void {
    this.session.channels.delete(this.#requestId);
    this.withdraw();
    this.#opened.reject(new Error("the stream is closed"));
    this.#closed.resolve();
  }
}
