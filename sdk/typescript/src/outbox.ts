import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { type Acknowledgment, type ProvenVerdict, verifyVerdicts } from "./acknowledgment.js";
import { splitHashes } from "./bytes.js";
import { CutMonitor } from "./cut-monitor.js";
import { Deferred } from "./deferred.js";
import { SALT_BYTES, type SealedEnvelope, type Signer, sealEnvelope } from "./envelope.js";
import { EnvelopeError, type FailureStatus, GatewayError } from "./errors.js";
import { ErrorCode, type Refusal, type ServerMessage, Verdict } from "./generated/kiwara/v1/gateway_pb.js";
import { OutcomeStatus, type SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import { createNonceGenerator } from "./identifiers.js";
import type { Network } from "./network.js";
import { encodeBody, MAX_BODY_OPERATIONS, type Operation } from "./operations.js";
import { RevealHealth } from "./reveal-health.js";
import type { Channel, Session } from "./session.js";
import { type AppliedEnvelope, extractResult, type Result, type Submission } from "./submission.js";

/** Covers the 10 batches that an idle stream may skip, and one failover. */
const EXPIRY_MARGIN_BATCHES = 15;
/** Bounds the wait for a gateway, so that an order is not placed long after an outage began. */
const DELIVERY_TIMEOUT_MS = 5000;
const RETRY_INTERVAL_MS = 250;
const MAX_PENDING_ENVELOPES = 1 << 16;
/** An outcome names its envelope by this many hexadecimal digits of the ID. */
const ID_PREFIX_DIGITS = 32;

interface Bundle {
  operations: Operation[];
  submittedAtMs: number;
  acknowledged: Deferred<Acknowledgment>;
  applied: Deferred<AppliedEnvelope>;
}

interface PendingEnvelope extends Bundle, SealedEnvelope {
  expiryBatch: bigint;
  sealedAtMs: number;
  /** The copies that were sent and not refused. */
  copyCount: number;
  /** When to send another copy. */
  retryAtMs: number;
  /** Set by a verified acknowledgment. */
  admittedBatch?: bigint;
}

/** Bundles and seals one trader's operations, and follows each envelope until its status is final. */
export class Outbox implements Channel {
  /** By ID prefix, in nonce order. */
  readonly #pending = new Map<string, PendingEnvelope>();
  readonly #generateNonce = createNonceGenerator();
  readonly #retryTimer = setInterval(() => this.#retryEnvelopes(), RETRY_INTERVAL_MS);
  readonly #revealHealth = new RevealHealth();
  readonly #cutMonitor: CutMonitor;
  #openBundle?: Bundle;
  /** The closed bundles that wait for a recent cut to base their expiry on, oldest first. */
  readonly #heldBundles = new Set<Bundle>();
  #isRefreshingCut = false;

  constructor(
    private readonly session: Session,
    private readonly network: Network,
    private readonly trader: Signer,
  ) {
    this.#cutMonitor = new CutMonitor(session, network);
  }

  /** Adds `submitted` to the bundle that is sealed at the end of the current task. */
  submitOperations(submitted: Operation[]): Submission {
    this.session.throwIfStopped();
    const pendingCount = this.#pending.size + this.#heldBundles.size;
    if (pendingCount >= MAX_PENDING_ENVELOPES) {
      throw new GatewayError({ code: ErrorCode.OVERLOADED, message: `${pendingCount} envelopes are pending` });
    }
    const operations = structuredClone(submitted);
    encodeBody(operations); // An invalid operation must fail its own submission, not the bundle.
    if ((this.#openBundle?.operations.length ?? 0) + operations.length > MAX_BODY_OPERATIONS) {
      this.#closeOpenBundle();
    }
    if (!this.#openBundle) {
      this.#openBundle = {
        operations: [],
        submittedAtMs: Date.now(),
        acknowledged: new Deferred(),
        applied: new Deferred(),
      };
      queueMicrotask(() => this.#closeOpenBundle());
    }
    const bundle = this.#openBundle;
    const firstIndex = bundle.operations.push(...operations) - operations.length;
    const settled = new Deferred<Result>();
    settled.resolve(bundle.applied.promise.then((applied) => extractResult(applied, firstIndex, operations)));
    return { acknowledged: bundle.acknowledged.promise, settled: settled.promise };
  }

  resend(): void {
    this.#revealHealth.pauseRating();
    for (const envelope of this.#pending.values()) {
      this.#sendNextStep(envelope);
    }
  }

  async handleMessage(body: ServerMessage["body"]): Promise<void> {
    if (body.case === "refusal") {
      this.#handleRefusal(body.value);
    } else if (body.case === "acknowledgments") {
      for (const proven of await verifyVerdicts(this.network, body.value)) {
        this.#handleVerdict(proven);
      }
    }
  }

  /** Ends the envelopes that have an outcome in the batch, or would have had one by then. Throws to fail over. */
  handleSettlement({ batch, traders }: SettledBatch): void {
    const records = traders[0]?.records ?? [];
    for (const { record } of records) {
      if (record.case === "outcome") {
        this.#handleOutcome({ batch, outcome: record.value, records });
      }
    }
    for (const envelope of this.#pending.values()) {
      if (envelope.admittedBatch !== undefined && envelope.admittedBatch <= batch) {
        const cause = new Error(`the gateway omitted the outcome from batch ${envelope.admittedBatch}`);
        this.#failEnvelope(envelope, "unknown", undefined, cause);
      } else if (envelope.expiryBatch <= batch) {
        this.#failEnvelope(envelope, "expired", envelope.expiryBatch);
      }
    }
    this.#revealHealth.throwIfUnhealthy();
  }

  abort(error: Error): void {
    this.#closeOpenBundle();
    this.#refuseHeldBundles(error);
    this.#cutMonitor.stop();
    clearInterval(this.#retryTimer);
    for (const envelope of this.#pending.values()) {
      this.#failEnvelope(envelope, envelope.copyCount === 0 ? "refused" : "unknown", undefined, error);
    }
  }

  #closeOpenBundle(): void {
    const bundle = this.#openBundle;
    if (!bundle) {
      return;
    }
    this.#openBundle = undefined;
    if (this.#isRefreshingCut) {
      this.#heldBundles.add(bundle);
    } else if (this.#cutMonitor.isStale) {
      this.#heldBundles.add(bundle);
      void this.#sealAfterRefresh();
    } else {
      this.#sealBundle(bundle);
    }
  }

  async #sealAfterRefresh(): Promise<void> {
    this.#isRefreshingCut = true;
    await this.#cutMonitor.refreshCut().catch((error) => this.#refuseHeldBundles(error));
    this.#isRefreshingCut = false;
    this.#refuseOverdue();
    for (const bundle of this.#heldBundles) {
      this.#sealBundle(bundle);
    }
    this.#heldBundles.clear();
  }

  #refuseHeldBundles(cause: Error, bundles: Iterable<Bundle> = this.#heldBundles): void {
    for (const bundle of bundles) {
      this.#heldBundles.delete(bundle);
      rejectBundle(bundle, new EnvelopeError("refused", undefined, cause));
    }
  }

  #sealBundle(bundle: Bundle): void {
    const { parameters } = this.network.file;
    const distance = Math.min(parameters.max_unsettled_batches + EXPIRY_MARGIN_BATCHES, parameters.max_expiry_batches);
    const expiryBatch = this.session.cutBatch + BigInt(distance);
    const nonce = this.#generateNonce();
    const salt = randomBytes(SALT_BYTES);
    const sealed = sealEnvelope(this.network, this.trader, bundle.operations, { nonce, expiryBatch, salt });
    const envelope = { ...bundle, ...sealed, expiryBatch, sealedAtMs: Date.now(), copyCount: 0, retryAtMs: Infinity };
    this.#pending.set(envelope.id.slice(0, ID_PREFIX_DIGITS), envelope);
    this.#sendNextStep(envelope);
  }

  /** Sends the reveal if the envelope is acknowledged, and otherwise the envelope. No other method sends a reveal. */
  #sendNextStep(pending: PendingEnvelope): void {
    const { admittedBatch, envelope, reveal } = pending;
    pending.retryAtMs = Infinity;
    if (admittedBatch !== undefined) {
      this.session.sendMessage({ body: { case: "reveal", value: { batch: admittedBatch, reveals: reveal } } });
    } else if (this.session.sendMessage({ body: { case: "submit", value: { envelopes: envelope } } })) {
      pending.copyCount++;
    }
  }

  /** Refuses the operations that no gateway has taken within DELIVERY_TIMEOUT_MS. */
  #refuseOverdue(): void {
    const isOverdue = (bundle: Bundle) => Date.now() - bundle.submittedAtMs >= DELIVERY_TIMEOUT_MS;
    const message = `no gateway was reached for ${DELIVERY_TIMEOUT_MS} ms`;
    const cause = new GatewayError({ code: ErrorCode.UNAVAILABLE, message });
    this.#refuseHeldBundles(cause, [...this.#heldBundles].filter(isOverdue));
    for (const envelope of this.#pending.values()) {
      if (envelope.copyCount === 0 && isOverdue(envelope)) {
        this.#failEnvelope(envelope, "refused", undefined, cause);
      }
    }
  }

  #retryEnvelopes(): void {
    this.#refuseOverdue();
    for (const envelope of this.#pending.values()) {
      if (envelope.retryAtMs <= Date.now()) {
        this.#sendNextStep(envelope);
      }
    }
  }

  #handleVerdict({ verdict, proof }: ProvenVerdict): void {
    this.session.observeCut(BigInt(proof.gateway_proof.certificate.header.batch));
    const envelope = this.#findUnacknowledged(proof.envelope_id);
    if (!envelope) {
      return;
    }
    if (verdict === Verdict.ADMITTED) {
      envelope.admittedBatch = BigInt(proof.batch);
      this.#sendNextStep(envelope);
      envelope.acknowledged.resolve(proof);
    } else if (verdict === Verdict.OVER_QUOTA || verdict === Verdict.NONCE_REUSED) {
      this.#failEnvelope(envelope, verdict === Verdict.OVER_QUOTA ? "over_quota" : "nonce_reused", BigInt(proof.batch));
    } else if (verdict === Verdict.UNKNOWN_KEY) {
      // Verdicts use the keys of max_unsettled_batches ago, so a new key becomes known soon.
      envelope.retryAtMs = Date.now();
    }
  }

  /** Makes a refusal final only if no other copy can still be admitted. */
  #handleRefusal(refusal: Refusal): void {
    const error = new GatewayError(refusal.error);
    const needsFailover = error.code === ErrorCode.UNAVAILABLE;
    if (error.code === ErrorCode.OVERLOADED) {
      this.#revealHealth.pauseRating();
    }
    for (const envelope of splitHashes(refusal.envelopeIds).flatMap((id) => this.#findUnacknowledged(id) ?? [])) {
      envelope.retryAtMs = Date.now() + error.retryAfterMs;
      if (--envelope.copyCount === 0 && !needsFailover) {
        this.#failEnvelope(envelope, "refused", undefined, error);
      }
    }
    if (needsFailover) {
      throw error;
    }
  }

  #handleOutcome(applied: AppliedEnvelope): void {
    const { envelopeIdPrefix, status } = applied.outcome;
    const envelope = this.#pending.get(bytesToHex(envelopeIdPrefix));
    if (!envelope) {
      return;
    }
    const isRevealed = status !== OutcomeStatus.UNREVEALED;
    this.#revealHealth.observeOutcome(applied.batch, envelope.sealedAtMs, envelope.operations.length, isRevealed);
    if (status === OutcomeStatus.APPLIED) {
      this.#pending.delete(bytesToHex(envelopeIdPrefix));
      envelope.applied.resolve(applied);
    } else {
      this.#failEnvelope(envelope, (OutcomeStatus[status]?.toLowerCase() ?? "unknown") as FailureStatus, applied.batch);
    }
  }

  #findUnacknowledged(id: string): PendingEnvelope | undefined {
    const envelope = this.#pending.get(id.slice(0, ID_PREFIX_DIGITS));
    return envelope?.id === id && envelope.admittedBatch === undefined ? envelope : undefined;
  }

  #failEnvelope(envelope: PendingEnvelope, status: FailureStatus, batch?: bigint, cause?: Error): void {
    this.#pending.delete(envelope.id.slice(0, ID_PREFIX_DIGITS));
    rejectBundle(envelope, new EnvelopeError(status, batch, cause));
  }
}

function rejectBundle(bundle: Bundle, error: EnvelopeError): void {
  bundle.acknowledged.reject(error);
  bundle.applied.reject(error);
}
