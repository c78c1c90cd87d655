import { randomBytes } from "@noble/hashes/utils.js";
import { type ProvenVerdict, verifyVerdicts } from "./acknowledgment.js";
import { type Bundle, Bundler, type Failure } from "./bundler.js";
import { CreditAccount } from "./credit.js";
import { splitHashes } from "./bytes.js";
import { Deferred } from "./deferred.js";
import { SALT_BYTES, type SealedEnvelope, type Signer, sealEnvelope } from "./envelope.js";
import { createUnavailableError, EnvelopeError, type FailureStatus, GatewayError } from "./errors.js";
import { confirmExpiries } from "./expiry.js";
import { ErrorCode, type Refusal, type ServerMessage, Verdict } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import { type EnvelopeLocation, formatHandle, formatStatus, ID_PREFIX_BYTES, matchesOutcome } from "./handle.js";
import { createNonceGenerator } from "./identifiers.js";
import { encodeFrame, type Link } from "./link.js";
import type { Network } from "./network.js";
import { checkRules, encodeBody, type Operation } from "./operations.js";
import { OverdueMonitor, type Wait } from "./overdue-monitor.js";
import { RevealHealth } from "./reveal-health.js";
import { createDeliveryError, isUndeliverable, SealGate } from "./seal-gate.js";
import type { Channel, Session } from "./session.js";
import type { Subscription } from "./stream.js";
import { SubkeyFetcher } from "./subkey-fetcher.js";
import { type AppliedEnvelope, extractResult, type Submission } from "./submission.js";

const RETRY_INTERVAL_MS = 250;
const MAX_PENDING_ENVELOPES = 1 << 16;
const MAX_SEALS = 4;
const LATE_ACKNOWLEDGMENT_TIMEOUT_MS = 5000;

interface PendingEnvelope extends EnvelopeLocation, Wait {
  bundle: Bundle;
  /** One for each reveal mode or epoch that was tried, the current one first. All have one nonce, which takes effect once. */
  seals: [SealedEnvelope, ...SealedEnvelope[]];
  sealedAtMs: number;
  /** The sent copies that may take effect. */
  copyCount: number;
  /** The gateway of the last copy. */
  gateway?: number;
  /** When to send another copy. */
  retryAtMs: number;
  hasWrongEpoch?: boolean;
  lastRefusal?: Error;
  hasExpiryCheck?: boolean;
  /** The batch from which a gateway has omitted the outcome. */
  omittedBatch?: bigint;
}

/** Includes an envelope that a gateway has refused and forwarded nevertheless. */
function mayTakeEffect({ copyCount, admittedBatch }: PendingEnvelope): boolean {
  return copyCount > 0 || admittedBatch !== undefined;
}

/** Whether a sent seal of the envelope needs no reveal. */
function mayExecuteUnacknowledged({ copyCount, seals }: PendingEnvelope): boolean {
  return copyCount > 0 && seals.some(({ epoch }) => epoch !== 0);
}

/** Seals one trader's operations, and follows each envelope until its status is final. */
export class Outbox implements Channel {
  /** By nonce, in increasing order. */
  readonly #pending = new Map<bigint, PendingEnvelope>();
  /** By the ID of each seal. */
  readonly #pendingById = new Map<string, PendingEnvelope>();
  /** The applied envelopes whose outcomes have overtaken their acknowledgments, with the deadline of each. */
  readonly #unacknowledged = new Map<PendingEnvelope, number>();
  readonly #generateNonce = createNonceGenerator();
  readonly #retryTimer = setInterval(() => this.#retryEnvelopes(), RETRY_INTERVAL_MS);
  readonly #revealHealth = new RevealHealth();
  readonly #credit: CreditAccount;
  readonly #bundler: Bundler;
  readonly #gate: SealGate;
  readonly #subkeyFetcher: SubkeyFetcher;
  readonly #overdueMonitor: OverdueMonitor;

  constructor(
    private readonly session: Session,
    private readonly settlements: Subscription,
    private readonly network: Network,
    private readonly trader: Signer,
    private readonly expiryBatches: bigint,
  ) {
    this.#subkeyFetcher = new SubkeyFetcher(session, network, trader);
    this.#credit = new CreditAccount(session.view.parameters.batch_interval_ms);
    this.#gate = new SealGate(session, network, this.#subkeyFetcher, this.#credit, (bundle) =>
      this.#sealBundle(bundle),
    );
    this.#bundler = new Bundler(this.#credit, (bundles) => this.#gate.addBundles(bundles));
    this.#overdueMonitor = new OverdueMonitor(session, this.#pending);
  }

  submitOperations(submitted: Operation[]): Submission {
    this.session.throwIfStopped();
    const pendingCount = this.#pending.size + this.#gate.held.size;
    if (pendingCount >= MAX_PENDING_ENVELOPES) {
      throw new GatewayError({ code: ErrorCode.OVERLOADED, message: `${pendingCount} envelopes are pending` });
    }
    const operations = structuredClone(submitted);
    encodeBody(operations); // An invalid operation must fail its own submission, not the bundle.
    checkRules(operations, this.session.view.parameters.rules_version);
    const bundle = this.#bundler.addOperations(operations);
    const endIndex = bundle.operations.length;
    const firstIndex = endIndex - operations.length;
    const throwFailure = ({ status, batch, cause, location }: Failure): never => {
      const handle = location && formatHandle(this.network, { ...location, firstIndex, endIndex });
      throw new EnvelopeError(status, batch, cause, handle);
    };
    return {
      acknowledged: allowIgnoring(
        bundle.acknowledged.promise.then((value) => ("status" in value ? throwFailure(value) : value)),
      ),
      settled: allowIgnoring(
        bundle.applied.promise.then((value) =>
          "status" in value ? throwFailure(value) : extractResult(value, firstIndex, operations),
        ),
      ),
    };
  }

  resend(): void {
    this.#revealHealth.pauseRating();
    for (const envelope of this.#pending.values()) {
      this.#sendNextStep(envelope);
    }
    this.#subkeyFetcher.expireRequest();
    this.#releaseEnvelopes();
  }

  async handleMessage(body: ServerMessage["body"], source: Link): Promise<void> {
    if (body.case === "refusal") {
      this.#handleRefusal(body.value);
    } else if (body.case === "acknowledgments") {
      for (const proven of await verifyVerdicts(this.network, body.value)) {
        this.#handleVerdict(proven);
        this.#sendReveal(this.#pendingById.get(proven.proof.envelope_id), source);
      }
    } else if (body.case === "subkeyResponses") {
      await this.#subkeyFetcher.addResponses(body.value.responses);
    }
    if (source === this.session.primary) {
      this.#observeCredit(body, source);
    } else if (body.case === "progress") {
      this.#overdueMonitor.compareLinks(source);
    }
    this.#releaseEnvelopes();
  }

  /**
   * Ends the envelopes that have an outcome in the batch, or would have had one by then. Throws to fail over. Returns
   * false for an empty batch that may hide an outcome, so that the next gateway repeats it.
   */
  handleSettlement({ batch, traders }: SettledBatch): boolean {
    const records = traders[0]?.records ?? [];
    for (const { record } of records) {
      if (record.case === "outcome") {
        this.#handleOutcome({ batch, outcome: record.value, records });
      }
    }
    this.#expireEnvelopes(batch);
    const mayLackOutcome = (envelope: PendingEnvelope) =>
      envelope.firstBatch <= batch && envelope.admittedBatch === undefined && mayExecuteUnacknowledged(envelope);
    this.#revealHealth.failIfUnhealthy(this.session.primary);
    return records.length > 0 || ![...this.#pending.values()].some(mayLackOutcome);
  }

  #expireEnvelopes(settledBatch: bigint): void {
    const unconfirmed: PendingEnvelope[] = [];
    let omissionError: Error | undefined;
    for (const envelope of this.#pending.values()) {
      const outcomeBatch = envelope.admittedBatch ?? envelope.omittedBatch;
      if (envelope.admittedBatch !== undefined && this.network.findRecovery(envelope.admittedBatch)) {
        const message = `batch ${envelope.admittedBatch}, which admitted the envelope, was lost in a disaster`;
        const cause = new GatewayError({ code: ErrorCode.BATCH_LOST, message });
        this.#failEnvelope(envelope, "expired", envelope.expiryBatch, cause);
      } else if (outcomeBatch !== undefined && outcomeBatch <= settledBatch) {
        omissionError = this.#handleOmission(envelope, outcomeBatch) ?? omissionError;
      } else if (envelope.expiryBatch > settledBatch || envelope.hasExpiryCheck) {
        continue;
      } else if (mayExecuteUnacknowledged(envelope)) {
        envelope.hasExpiryCheck = true;
        unconfirmed.push(envelope);
      } else {
        this.#failEnvelope(envelope, "expired", envelope.expiryBatch, envelope.lastRefusal);
      }
    }
    if (unconfirmed.length > 0) {
      void this.#confirmExpiries(unconfirmed);
    }
    if (omissionError) {
      throw omissionError;
    }
  }

  async #confirmExpiries(envelopes: PendingEnvelope[]): Promise<void> {
    const { primary } = this.session;
    const isWitness = envelopes.every(({ firstBatch }) => this.settlements.openedBatch < firstBatch);
    const firstWitness = isWitness ? primary?.endpoint.index : undefined;
    const { found, error } = await confirmExpiries(this.session, envelopes, firstWitness);
    let omissionError: Error | undefined;
    for (const envelope of envelopes.filter(({ nonce }) => this.#pending.has(nonce))) {
      const omitted = found.get(envelope);
      if (omitted) {
        omissionError = this.#handleOmission(envelope, omitted.batch) ?? omissionError;
      } else if (error) {
        this.#failEnvelope(envelope, "unknown", undefined, error);
      } else {
        this.#failEnvelope(envelope, "expired", envelope.expiryBatch, envelope.lastRefusal);
      }
    }
    if (omissionError) {
      primary?.fail(omissionError);
    }
  }

  /** Returns an error if the next gateway can still deliver `batch`, which is tried once. Otherwise the status is unknown. */
  #handleOmission(envelope: PendingEnvelope, batch: bigint): Error | undefined {
    const error = new Error(`the gateway omitted the outcome from batch ${batch}`);
    if (envelope.omittedBatch === undefined && this.settlements.deliveredBatch < batch) {
      envelope.omittedBatch = batch;
      return error;
    }
    this.#failEnvelope(envelope, "unknown", undefined, error);
    return undefined;
  }

  abort(error: Error): void {
    this.#bundler.flushBundles();
    this.#gate.abort(error);
    this.#overdueMonitor.stop();
    clearInterval(this.#retryTimer);
    this.#expireAcknowledgments(Infinity);
    for (const envelope of this.#pending.values()) {
      this.#failEnvelope(envelope, mayTakeEffect(envelope) ? "unknown" : "refused", undefined, error);
    }
  }

  #observeCredit(body: ServerMessage["body"], source: Link): void {
    if (body.case === "refusal" || body.case === "acknowledgments" || body.case === "progress") {
      this.#credit.setCredit(body.value.credit, this.session.view.parameters.batch_interval_ms);
      this.#bundler.observeNextCut(
        body.case === "refusal" ? undefined : body.value.nextCut,
        source.shortestRoundTripMs,
      );
    }
  }

  #createSeal({ operations }: Bundle, nonce: bigint, expiryBatch: bigint): SealedEnvelope {
    const parameters = { nonce, expiryBatch, salt: randomBytes(SALT_BYTES), subkeys: this.#subkeyFetcher.subkeys };
    const rulesVersion = this.network.getParameters(this.session.view.header?.batch ?? 0).rules_version;
    return sealEnvelope(this.network, this.trader, operations, { ...parameters, rulesVersion });
  }

  #sealBundle(bundle: Bundle): void {
    const nonce = this.#generateNonce();
    const expiryBatch = this.session.view.cutBatch + this.expiryBatches;
    const envelope: PendingEnvelope = {
      bundle,
      trader: this.trader.id,
      nonce,
      firstBatch: this.session.view.certifiedBatch + 1n,
      expiryBatch,
      idPrefixes: [],
      seals: [this.#createSeal(bundle, nonce, expiryBatch)],
      sealedAtMs: Date.now(),
      copyCount: 0,
      retryAtMs: Infinity,
      waitStartMs: Infinity,
    };
    this.#credit.chargeUnits(envelope.seals[0].creditUnits);
    this.#pending.set(nonce, envelope);
    this.#sendNewSeal(envelope);
    this.#overdueMonitor.start();
  }

  #sendNewSeal(envelope: PendingEnvelope): void {
    const { id } = envelope.seals[0];
    envelope.idPrefixes.unshift(id.slice(0, 2 * ID_PREFIX_BYTES));
    this.#pendingById.set(id, envelope);
    this.#sendNextStep(envelope);
  }

  /** Sends the reveal if the envelope is acknowledged, and otherwise the envelope. */
  #sendNextStep(pending: PendingEnvelope): void {
    const { envelope } = pending.seals[0];
    pending.retryAtMs = Infinity;
    if (pending.admittedBatch === undefined) {
      const gateway = this.session.primary?.endpoint.index;
      const previousGateway = pending.gateway === gateway ? undefined : pending.gateway;
      if (this.session.sendMessage({ body: { case: "submit", value: { envelopes: envelope, previousGateway } } })) {
        pending.copyCount++;
        pending.gateway = gateway;
        pending.waitStartMs = performance.now();
      }
    } else {
      this.#sendReveal(pending, this.session.primary);
    }
  }

  /** No other method sends a reveal. Each gateway that carried an envelope attests a miss unless it gets one. */
  #sendReveal(pending: PendingEnvelope | undefined, target: Link | undefined): void {
    const reveals = pending?.seals[0].reveal;
    if (reveals && pending.admittedBatch !== undefined) {
      target?.sendFrame(encodeFrame({ body: { case: "reveal", value: { batch: pending.admittedBatch, reveals } } }));
    }
  }

  /** Sends what waited for an epoch, subkeys or a recent cut, oldest first. */
  #releaseEnvelopes(): void {
    this.#subkeyFetcher.sendRequest();
    if (!this.#subkeyFetcher.obstacle) {
      this.#resealEnvelopes(this.#subkeyFetcher.subkeys?.epoch ?? 0);
    }
    this.#gate.releaseBundles();
  }

  /** Includes the envelopes that follow a rejected one, since new envelopes would otherwise overtake them. */
  #resealEnvelopes(epoch: number): void {
    let followsRejection = false;
    for (const envelope of this.#pending.values()) {
      const { bundle, nonce, expiryBatch, seals, admittedBatch, hasWrongEpoch = false } = envelope;
      followsRejection ||= hasWrongEpoch;
      const canReseal = admittedBatch === undefined && !envelope.hasExpiryCheck;
      if (followsRejection && canReseal && seals[0].epoch !== epoch && seals.length < MAX_SEALS) {
        envelope.hasWrongEpoch = false;
        seals.unshift(this.#createSeal(bundle, nonce, expiryBatch));
        this.#sendNewSeal(envelope);
      }
    }
  }

  #retryEnvelopes(): void {
    this.#expireAcknowledgments(performance.now());
    this.session.refreshMeasurements();
    if (this.#subkeyFetcher.obstacle) {
      // The epoch whose subkeys are awaited may have ended.
      this.session.primary?.sendProbe();
    }
    this.#releaseEnvelopes();
    for (const envelope of this.#pending.values()) {
      if (!mayTakeEffect(envelope) && isUndeliverable(envelope.bundle)) {
        this.#failEnvelope(envelope, "refused", undefined, createDeliveryError());
      } else if (envelope.retryAtMs <= Date.now()) {
        this.#sendNextStep(envelope);
      }
    }
  }

  #expireAcknowledgments(nowMs: number): void {
    for (const [envelope, deadlineMs] of this.#unacknowledged) {
      if (deadlineMs <= nowMs) {
        const cause = new Error("the envelope was applied, but its acknowledgment was lost");
        this.#failEnvelope(envelope, "unknown", undefined, cause);
      }
    }
  }

  #handleVerdict({ verdict, proof }: ProvenVerdict): void {
    this.session.view.observeHeader(proof.gateway_proof.certificate.header);
    const envelope = this.#findUnacknowledged(proof.envelope_id);
    if (!envelope || (verdict !== Verdict.ADMITTED && envelope.seals[0].id !== proof.envelope_id)) {
      return;
    }
    const { seals } = envelope;
    envelope.waitStartMs = Infinity;
    if (verdict === Verdict.ADMITTED) {
      seals.unshift(
        ...seals.splice(
          seals.findIndex(({ id }) => id === proof.envelope_id),
          1,
        ),
      );
      envelope.admittedBatch = BigInt(proof.batch);
      envelope.waitStartMs = performance.now() + this.session.view.revealWindowMs;
      envelope.bundle.acknowledged.resolve(proof);
      if (this.#unacknowledged.has(envelope)) {
        this.#forgetEnvelope(envelope);
      }
    } else if ((verdict === Verdict.OVER_QUOTA || verdict === Verdict.NONCE_REUSED) && seals.length === 1) {
      this.#failEnvelope(envelope, verdict === Verdict.OVER_QUOTA ? "over_quota" : "nonce_reused", BigInt(proof.batch));
    } else if (verdict === Verdict.EXPIRY_TOO_FAR && seals.every(({ epoch }) => epoch === 0)) {
      // A later copy may be admitted, but has no effect without its reveal.
      const message = `a gateway named a false last cut: the expiry batch ${envelope.expiryBatch} is too far after batch ${proof.batch}`;
      this.#failEnvelope(envelope, "refused", undefined, createUnavailableError(message));
    } else if (verdict === Verdict.UNKNOWN_KEY) {
      // Verdicts use the keys of max_unsettled_batches ago, so a new key becomes known soon.
      envelope.retryAtMs = Date.now();
    } else if (verdict === Verdict.WRONG_EPOCH) {
      // A new network admits nothing before its first epoch, of which the retry's verdict tells.
      envelope.retryAtMs = Date.now();
      envelope.hasWrongEpoch = true;
      this.#subkeyFetcher.retireEpoch(seals[0].epoch);
    }
  }

  /**
   * Makes a refusal final only if no copy can still take effect. That is never so for an escrowed envelope, which
   * needs no reveal: the gateway may forward it whatever it says.
   */
  #handleRefusal(refusal: Refusal): void {
    const error = new GatewayError(refusal.error);
    const needsFailover = error.code === ErrorCode.UNAVAILABLE;
    if (error.code === ErrorCode.OVERLOADED) {
      this.#revealHealth.pauseRating();
    }
    for (const id of splitHashes(refusal.envelopeIds)) {
      const envelope = this.#findUnacknowledged(id);
      if (envelope?.seals[0].id !== id) {
        continue;
      }
      // Retries until the expiry would use up the credit, and keep an overload going.
      const hasRetried = error.code === ErrorCode.OVERLOADED && envelope.lastRefusal !== undefined;
      envelope.retryAtMs = hasRetried ? Infinity : Date.now() + error.retryAfterMs;
      envelope.waitStartMs = Infinity;
      envelope.lastRefusal = error;
      if (!mayExecuteUnacknowledged(envelope)) {
        envelope.copyCount = Math.max(envelope.copyCount - 1, 0);
      }
      if (envelope.copyCount === 0 && !needsFailover) {
        this.#failEnvelope(envelope, "refused", undefined, error);
      }
    }
    if (needsFailover) {
      throw error;
    }
  }

  #handleOutcome(applied: AppliedEnvelope): void {
    const envelope = this.#pending.get(applied.outcome.nonce);
    if (!envelope || !matchesOutcome(envelope, applied.outcome)) {
      return;
    }
    const { bundle, sealedAtMs } = envelope;
    const status = formatStatus(applied.outcome.status);
    this.#revealHealth.observeOutcome(applied.batch, sealedAtMs, bundle.operations.length, status !== "unrevealed");
    if (status === "unrevealed") {
      this.session.primary?.sendProbe();
    }
    if (status !== "applied") {
      this.#failEnvelope(envelope, status, applied.batch);
      return;
    }
    if (applied.outcome.results.length !== bundle.operations.length) {
      const message = `the outcome in batch ${applied.batch} has ${applied.outcome.results.length} results, expected ${bundle.operations.length}`;
      this.#failEnvelope(envelope, "unknown", undefined, new Error(message));
      return;
    }
    bundle.applied.resolve(applied);
    if (envelope.admittedBatch === undefined) {
      this.#pending.delete(envelope.nonce);
      this.#unacknowledged.set(envelope, performance.now() + LATE_ACKNOWLEDGMENT_TIMEOUT_MS);
    } else {
      this.#forgetEnvelope(envelope);
    }
  }

  #findUnacknowledged(id: string): PendingEnvelope | undefined {
    const envelope = this.#pendingById.get(id);
    return envelope?.admittedBatch === undefined ? envelope : undefined;
  }

  /** Forgets `envelope`, and fails those of its promises that are pending. */
  #failEnvelope(envelope: PendingEnvelope, status: FailureStatus, batch?: bigint, cause?: Error): void {
    this.#forgetEnvelope(envelope);
    envelope.bundle.fail({ status, batch, cause, location: status === "unknown" ? envelope : undefined });
  }

  #forgetEnvelope(envelope: PendingEnvelope): void {
    this.#pending.delete(envelope.nonce);
    this.#unacknowledged.delete(envelope);
    for (const { id } of envelope.seals) {
      this.#pendingById.delete(id);
    }
  }
}

/** Returns `promise` in a form whose rejection need not be handled. */
function allowIgnoring<Value>(promise: Promise<Value>): Promise<Value> {
  const deferred = new Deferred<Value>();
  deferred.resolve(promise);
  return deferred.promise;
}
