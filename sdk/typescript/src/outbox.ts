import { randomBytes } from "@noble/hashes/utils.js";
import { type ProvenVerdict, verifyVerdicts } from "./acknowledgment.js";
import { type Bundle, BundlePart } from "./bundle.js";
import { splitHashes } from "./bytes.js";
import { emulateCallOrders } from "./call-order.js";
import { allowIgnoring } from "./deferred.js";
import { rebindEnvelope, SALT_BYTES, type SealedEnvelope, sealEnvelope } from "./envelope.js";
import type { Signer } from "./key.js";
import { createUnavailableError, type FailureStatus, GatewayError } from "./errors.js";
import { confirmExpiries } from "./expiry.js";
import { ErrorCode, type Refusal, type ServerMessage, Verdict } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import { formatStatus, ID_PREFIX_BYTES, matchesOutcome } from "./handle.js";
import { createNonceGenerator, drawClientId } from "./identifiers.js";
import { encodeFrame, type Link } from "./link.js";
import type { Network } from "./network.js";
import { checkRules, copyOperation, encodeBody, type Operation } from "./operations.js";
import { PaddingChoice } from "./padding.js";
import {
  canReseal,
  countQuotaSlots,
  mayExecuteUnacknowledged,
  mayTakeEffect,
  type PendingEnvelope,
} from "./pending-envelope.js";
import { createDeliveryError, isUndeliverable, Queue } from "./queue.js";
import { RevealHealth } from "./reveal-health.js";
import type { Channel, Session } from "./session.js";
import { SettledOrders } from "./settled-orders.js";
import type { Subscription } from "./stream.js";
import { SubkeyFetcher } from "./subkey-fetcher.js";
import type { Result } from "./result.js";
import type { AppliedEnvelope, Submission } from "./submission.js";
import { SubmissionOrder } from "./submission-order.js";
import { readElapsedMs } from "./timers.js";

const HEARTBEAT_BATCHES = 2;
const MAX_HEARTBEAT_MS = 400;
const MAX_PENDING_ENVELOPES = 1 << 16;
const LATE_ACKNOWLEDGMENT_TIMEOUT_MS = 5000;

/** Seals one trader's operations, and follows each envelope until its status is final. */
export class Outbox implements Channel {
  /** By nonce, in increasing order. */
  readonly #pending = new Map<bigint, PendingEnvelope>();
  readonly #order = new SubmissionOrder(this.#pending);
  /** By the ID of each seal. */
  readonly #pendingById = new Map<string, PendingEnvelope>();
  /** The applied envelopes whose outcomes have overtaken their acknowledgments, with the deadline of each. */
  readonly #unacknowledged = new Map<PendingEnvelope, number>();
  /** The envelopes whose expiry awaits the next search. */
  readonly #unconfirmed: PendingEnvelope[] = [];
  #isConfirming = false;
  readonly #generateNonce = createNonceGenerator();
  readonly #clientId = drawClientId();
  readonly #padding = new PaddingChoice();
  readonly #revealHealth = new RevealHealth();
  readonly #subkeyFetcher: SubkeyFetcher;
  readonly #queue: Queue;

  constructor(
    private readonly session: Session,
    private readonly settlements: Subscription,
    private readonly network: Network,
    private readonly trader: Signer,
    private readonly expiryBatches: bigint,
    holdsDuringOverload: boolean,
  ) {
    this.#subkeyFetcher = new SubkeyFetcher(session, network, trader);
    this.#queue = new Queue(session, trader.id, this.#subkeyFetcher, this.#order, holdsDuringOverload, (bundle) =>
      this.#sealBundle(bundle),
    );
    this.#scheduleHeartbeat();
  }

  submitOperations(operations: Operation[]): Submission {
    const part = this.#queueOperations(operations);
    return { acknowledged: allowIgnoring(part.waitAcknowledged()), settled: allowIgnoring(part.waitSettled()) };
  }

  /** `calledAtMs` is the start of a call that made a query first. */
  executeOperations(operations: Operation[], calledAtMs?: number): Promise<Result> {
    return this.#queueOperations(operations, calledAtMs).waitSettled();
  }

  #queueOperations(submitted: Operation[], calledAtMs?: number): BundlePart {
    this.session.throwIfStopped();
    const pendingCount = this.#pending.size + this.#queue.bundles.length;
    if (pendingCount >= MAX_PENDING_ENVELOPES) {
      throw new GatewayError({ code: ErrorCode.OVERLOADED, message: `${pendingCount} envelopes are pending` });
    }
    const operations = submitted.map(copyOperation);
    encodeBody(operations); // An invalid operation must fail its own submission, not the bundle.
    checkRules(operations, this.session.view.parameters.rules_version);
    emulateCallOrders(operations, this.session.view.parameters);
    return new BundlePart(this.network, this.#queue.addOperations(operations, calledAtMs), operations);
  }

  resend(): void {
    this.#revealHealth.pauseRating();
    for (const envelope of this.#order.keepOrder([...this.#pending.values()])) {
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
    } else if (body.case === "revealRetry") {
      this.#retryReveals(body.value.batch, source);
    } else if (body.case === "subkeyResponses") {
      await this.#subkeyFetcher.addResponses(body.value.responses);
    } else if (body.case === "authenticated" && body.value.quotas[0]) {
      this.#queue.quota.applyAnnouncement(body.value.quotas[0].quotaSlots);
    }
    if (source === this.session.primary) {
      this.#observeCredit(body, source);
    }
    this.#releaseEnvelopes();
  }

  /**
   * Ends the envelopes that have an outcome in the batch, or would have had one by then. Throws to fail over. Returns
   * false for an empty batch that may hide an outcome, so that the next gateway repeats it.
   */
  handleSettlement({ batch, traders }: SettledBatch): boolean {
    const records = traders[0]?.records ?? [];
    const orders = new SettledOrders(batch, records);
    for (const { record } of records) {
      if (record.case === "outcome") {
        this.#handleOutcome({ batch, outcome: record.value, orders });
      } else if (record.case === "limitChanged") {
        this.#queue.quota.observeLimit(record.value, batch);
      }
    }
    this.#expireEnvelopes(batch);
    const mayLackOutcome = (envelope: PendingEnvelope) =>
      envelope.firstBatch <= batch && envelope.admittedBatch === undefined && mayExecuteUnacknowledged(envelope);
    this.#revealHealth.failIfUnhealthy(this.session.view.parameters.batch_interval_ms, this.session.primary);
    return records.length > 0 || ![...this.#pending.values()].some(mayLackOutcome);
  }

  #expireEnvelopes(settledBatch: bigint): void {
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
        this.#releaseQuota(envelope); // No later batch can admit it.
        this.#unconfirmed.push(envelope);
      } else {
        this.#failEnvelope(envelope, "expired", envelope.expiryBatch, envelope.lastRefusal);
      }
    }
    void this.#confirmAllExpiries();
    if (omissionError) {
      throw omissionError;
    }
  }

  /** Runs one search at a time, so that a busy trader's envelopes share their pages. */
  async #confirmAllExpiries(): Promise<void> {
    while (!this.#isConfirming && this.#unconfirmed.length > 0) {
      this.#isConfirming = true;
      await this.#confirmExpiries(this.#unconfirmed.splice(0));
      this.#isConfirming = false;
    }
  }

  async #confirmExpiries(envelopes: PendingEnvelope[]): Promise<void> {
    const { primary } = this.session;
    const isWitness = envelopes.every(({ firstBatch, expiryBatch }) =>
      this.settlements.hasReceived(firstBatch, expiryBatch),
    );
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
    this.#queue.abort(error);
    this.#expireAcknowledgments(Infinity);
    for (const envelope of this.#pending.values()) {
      this.#failEnvelope(envelope, mayTakeEffect(envelope) ? "unknown" : "refused", undefined, error);
    }
  }

  #observeCredit(body: ServerMessage["body"], source: Link): void {
    if (body.case === "refusal" || body.case === "acknowledgments" || body.case === "progress") {
      source.isLimited = body.value.credit?.limited ?? false;
      this.#queue.credit.setCredit(body.value.credit, this.session.view.parameters.batch_interval_ms);
    }
    if (body.case === "acknowledgments") {
      this.#queue.schedule.observeNextCut(body.value.nextCut, source.shortestRoundTripMs);
    }
  }

  #createSeal(bundle: Bundle, nonce: bigint, expiryBatch: bigint, earlier?: SealedEnvelope): SealedEnvelope {
    const parameters = { nonce, expiryBatch, salt: randomBytes(SALT_BYTES), subkeys: this.#subkeyFetcher.subkeys };
    const certifiedBatch = BigInt(this.session.view.header?.batch ?? 0);
    const rulesVersion = this.network.getParameters(certifiedBatch).rules_version;
    const gateway = this.session.primary?.endpoint.index;
    const binding = { rulesVersion, gateway, clientId: this.#clientId };
    const { quota } = this.#queue;
    const padding = this.#padding.selectParameters(certifiedBatch, quota.slots - quota.usedSlots, earlier);
    const sealed = sealEnvelope(this.network, this.trader, bundle.operations, {
      ...parameters,
      ...binding,
      ...padding,
    });
    this.#padding.observeSeal(sealed, expiryBatch);
    return sealed;
  }

  #sealBundle(bundle: Bundle): void {
    const nonce = this.#generateNonce();
    const expiryBatch = this.session.view.cutBatch + this.expiryBatches;
    const seal = this.#createSeal(bundle, nonce, expiryBatch);
    const envelope: PendingEnvelope = {
      bundle,
      trader: this.trader.id,
      nonce,
      firstBatch: this.session.view.certifiedBatch + 1n,
      expiryBatch,
      idPrefixes: [],
      seals: [seal],
      quotaSlots: 0,
      reserveUnits: 0,
      sealedAtMs: Date.now(),
      copyCount: 0,
      unansweredCopyCount: 0,
      retryAtMs: Infinity,
      waitStartMs: Infinity,
    };
    this.#reserveQuota(envelope);
    envelope.reserveUnits = this.#queue.credit.chargeEnvelope(seal.creditUnits, bundle.isCancelOnly);
    this.#pending.set(nonce, envelope);
    this.#order.observeSeal(envelope);
    this.#sendNewSeal(envelope);
    this.session.overdueMonitor.monitorEnvelopes(this.#pending);
  }

  #sendNewSeal(envelope: PendingEnvelope): void {
    const { id } = envelope.seals[0];
    envelope.idPrefixes.unshift(id.slice(0, 2 * ID_PREFIX_BYTES));
    this.#pendingById.set(id, envelope);
    this.#sendNextStep(envelope);
  }

  /** Sends the reveal if the envelope is acknowledged, and otherwise the envelope, if a later cut can admit it. */
  #sendNextStep(pending: PendingEnvelope): void {
    pending.retryAtMs = Infinity;
    const isAdmissible = pending.expiryBatch > this.session.view.cutBatch;
    if (pending.admittedBatch !== undefined) {
      this.#sendReveal(pending, this.session.primary);
    } else if (isAdmissible && (pending.quotaSlots > 0 || this.#queue.quota.hasRoom(countQuotaSlots(pending)))) {
      this.#reserveQuota(pending);
      const gateway = this.session.primary?.endpoint.index;
      const previousGateway = pending.gateway === gateway ? undefined : pending.gateway;
      if (gateway !== undefined) {
        pending.seals[0] = rebindEnvelope(this.network, this.trader, pending.seals[0], gateway);
      }
      const { envelope } = pending.seals[0];
      if (this.session.sendMessage({ body: { case: "submit", value: { envelopes: envelope, previousGateway } } })) {
        pending.copyCount++;
        pending.unansweredCopyCount++;
        pending.isSkipped = false;
        pending.gateway = gateway;
        pending.waitStartMs = performance.now();
      }
    }
  }

  /** No other method sends a reveal. Each gateway that carried an envelope attests a miss unless it gets one. */
  #sendReveal(pending: PendingEnvelope | undefined, target: Link | undefined): void {
    const reveals = pending?.seals[0].reveal;
    if (reveals && pending.admittedBatch !== undefined) {
      target?.sendFrame(encodeFrame({ body: { case: "reveal", value: { batch: pending.admittedBatch, reveals } } }));
    }
  }

  /** Sends each reveal of `batch` on a link once, so that a faulty one cannot multiply the client's output. */
  #retryReveals(batch: bigint, source: Link): void {
    for (const envelope of this.#pending.values()) {
      if (envelope.admittedBatch === batch && !envelope.revealRetryLinks?.includes(source)) {
        envelope.revealRetryLinks = [...(envelope.revealRetryLinks ?? []), source];
        this.#sendReveal(envelope, source);
      }
    }
  }

  /** Sends what waited for an epoch, subkeys or a recent cut, oldest first. */
  #releaseEnvelopes(): void {
    this.#subkeyFetcher.sendRequest();
    if (!this.#subkeyFetcher.obstacle) {
      this.#resealEnvelopes(this.#subkeyFetcher.subkeys?.epoch ?? 0);
    }
    this.#queue.retryFlush();
  }

  /** Includes the envelopes that follow a rejected one, since new envelopes would otherwise overtake them. */
  #resealEnvelopes(epoch: number): void {
    const rejectedEpochs = new Set<number>();
    const candidates: PendingEnvelope[] = [];
    for (const envelope of this.#pending.values()) {
      const sealedEpoch = envelope.seals[0].epoch;
      if (envelope.hasWrongEpoch && sealedEpoch !== epoch) {
        rejectedEpochs.add(sealedEpoch);
      }
      if (rejectedEpochs.has(sealedEpoch) && canReseal(envelope) && !this.#order.isOvertaken(envelope)) {
        candidates.push(envelope);
      }
    }
    if (candidates.length === 0) {
      return;
    }
    const unansweredNonce = this.#order.findUnansweredNonce(({ seals }) => !rejectedEpochs.has(seals[0].epoch));
    for (const envelope of candidates.filter(({ nonce }) => nonce > unansweredNonce)) {
      envelope.hasWrongEpoch = false;
      envelope.seals.unshift(
        this.#createSeal(envelope.bundle, envelope.nonce, envelope.expiryBatch, envelope.seals[0]),
      );
      this.#order.clearRejection(envelope);
      this.#sendNewSeal(envelope);
    }
  }

  #scheduleHeartbeat(): void {
    const intervalMs = Math.min(HEARTBEAT_BATCHES * this.session.view.parameters.batch_interval_ms, MAX_HEARTBEAT_MS);
    this.session.failover.timers.schedule(intervalMs, () => {
      this.#scheduleHeartbeat();
      this.#refreshView();
      this.#retryEnvelopes();
    });
  }

  /**
   * Notes that the process is running, and asks for what an idle client needs to seal at once. During a stall the cut
   * becomes stale, so that new bundles wait and can be refused.
   */
  #refreshView(): void {
    const { primary, view, failover } = this.session;
    if (!primary || primary.stallError) {
      return;
    }
    if (!view.isCutStale) {
      view.cutCurrentAtMs = readElapsedMs();
    }
    // The epoch whose subkeys are awaited may have ended.
    if (this.#subkeyFetcher.obstacle || view.needsHeader) {
      primary.sendProbe();
    }
    if (primary.isTooSlow && Date.now() - view.progressAtMs >= failover.backoff.extensionMs) {
      primary.sendProbe();
      failover.probeStandby();
    }
  }

  #retryEnvelopes(): void {
    this.#expireAcknowledgments(performance.now());
    this.#releaseEnvelopes();
    for (const envelope of this.#pending.values()) {
      if (!mayTakeEffect(envelope) && isUndeliverable(envelope.bundle)) {
        this.#failEnvelope(envelope, "refused", undefined, createDeliveryError());
      } else if (this.#order.isOvertaken(envelope)) {
        this.#endRetries(envelope);
      }
    }
    const due = [...this.#pending.values()].filter(({ retryAtMs }) => retryAtMs <= Date.now());
    for (const envelope of this.#order.keepOrder(due)) {
      this.#sendNextStep(envelope);
    }
  }

  /** Takes an overtaken envelope. One that needs no reveal stays pending, because a gateway may have forwarded it. */
  #endRetries(envelope: PendingEnvelope): void {
    envelope.retryAtMs = envelope.waitStartMs = Infinity;
    if (envelope.unansweredCopyCount > 0) {
      return;
    }
    this.#releaseQuota(envelope);
    if (!mayExecuteUnacknowledged(envelope)) {
      const message = "a later envelope of the trader was admitted first, so this one was not sent again";
      this.#failEnvelope(envelope, "refused", undefined, createUnavailableError(message));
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
    envelope.isSkipped = verdict !== Verdict.ADMITTED;
    if (verdict === Verdict.ADMITTED) {
      this.#order.observeAdmission(envelope);
      seals.unshift(
        ...seals.splice(
          seals.findIndex(({ id }) => id === proof.envelope_id),
          1,
        ),
      );
      envelope.admittedBatch = BigInt(proof.batch);
      this.#queue.quota.estimate.observeAdmission(envelope.quotaSlots, envelope.admittedBatch);
      this.#releaseQuota(envelope);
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
      this.#order.observeRejection(envelope);
    } else if (verdict === Verdict.WRONG_EPOCH) {
      // A new network admits nothing before its first epoch, of which the retry's verdict tells.
      envelope.retryAtMs = Date.now();
      envelope.hasWrongEpoch = true;
      this.#order.observeRejection(envelope);
      this.#subkeyFetcher.retireEpoch(seals[0].epoch);
    }
    this.#discountCopy(envelope);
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
      // A cancel's copies in a stall use none, and without another the order would trade until the cancel's expiry.
      const isCounted = !(envelope.bundle.isCancelOnly && refusal.credit?.cancelUnits === 0);
      const hasRetried = error.code === ErrorCode.OVERLOADED && isCounted && envelope.hasCountedRefusal;
      envelope.hasCountedRefusal ||= isCounted;
      envelope.retryAtMs = hasRetried ? Infinity : Date.now() + error.retryAfterMs;
      envelope.waitStartMs = Infinity;
      envelope.lastRefusal = error;
      // A gateway that must be left refuses the connection's later envelopes too.
      envelope.isSkipped ||= !needsFailover;
      this.#order.clearRejection(envelope);
      this.#discountCopy(envelope);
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

  #handleOutcome(applied: Omit<AppliedEnvelope, "location">): void {
    const envelope = this.#pending.get(applied.outcome.nonce);
    if (!envelope || !matchesOutcome(envelope, applied.outcome)) {
      return;
    }
    const { bundle, sealedAtMs } = envelope;
    const status = formatStatus(applied.outcome.status);
    this.#revealHealth.observeOutcome(applied.batch, sealedAtMs, bundle.operationCount, status !== "unrevealed");
    if (status === "unrevealed") {
      this.session.primary?.sendProbe();
    }
    if (status !== "applied") {
      this.#failEnvelope(envelope, status, applied.batch);
      return;
    }
    if (applied.outcome.results.length !== bundle.operationCount) {
      const message = `the outcome in batch ${applied.batch} has ${applied.outcome.results.length} results, expected ${bundle.operationCount}`;
      this.#failEnvelope(envelope, "unknown", undefined, new Error(message));
      return;
    }
    this.#order.observeAdmission(envelope);
    applied.orders.addEnvelope(applied.outcome, bundle.operations);
    bundle.applied.resolve({ ...applied, location: envelope });
    if (envelope.admittedBatch === undefined) {
      this.#pending.delete(envelope.nonce);
      this.#queue.quota.estimate.observeAdmission(envelope.quotaSlots, applied.batch);
      this.#releaseQuota(envelope);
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
    if (status === "over_quota") {
      this.#queue.quota.estimate.observeRejection(countQuotaSlots(envelope), batch ?? this.session.view.cutBatch);
      this.#queue.quota.observeOverQuota();
    } else if (status === "unknown") {
      this.#order.observeAdmission(envelope);
    }
    envelope.bundle.fail({ status, batch, cause, location: status === "unknown" ? envelope : undefined });
  }

  #reserveQuota(envelope: PendingEnvelope): void {
    this.#queue.quota.usedSlots += countQuotaSlots(envelope) - envelope.quotaSlots;
    envelope.quotaSlots = countQuotaSlots(envelope);
  }

  /**
   * Follows the refusal or the rejection of one copy, and the decision on a retry. A copy without an answer may be in a
   * chunk of a gateway that has failed since.
   */
  #discountCopy(envelope: PendingEnvelope): void {
    envelope.unansweredCopyCount = Math.max(envelope.unansweredCopyCount - 1, 0);
    if (envelope.unansweredCopyCount === 0 && envelope.retryAtMs === Infinity) {
      this.#releaseQuota(envelope);
    }
  }

  /** Is called once no future cut can admit `envelope`. */
  #releaseQuota(envelope: PendingEnvelope): void {
    this.#queue.quota.usedSlots -= envelope.quotaSlots;
    this.#queue.credit.reserveUnits -= envelope.reserveUnits;
    envelope.quotaSlots = 0;
    envelope.reserveUnits = 0;
  }

  #forgetEnvelope(envelope: PendingEnvelope): void {
    this.#releaseQuota(envelope);
    this.#pending.delete(envelope.nonce);
    this.#unacknowledged.delete(envelope);
    for (const { id } of envelope.seals) {
      this.#pendingById.delete(id);
    }
  }
}
