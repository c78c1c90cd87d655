import type { Acknowledgment } from "./acknowledgment.js";
import { type CreditAccount, computeUnits } from "./credit.js";
import { Deferred } from "./deferred.js";
import type { FailureStatus } from "./errors.js";
import type { NextCut } from "./generated/kiwara/v1/queries_pb.js";
import type { EnvelopeLocation } from "./handle.js";
import { isCancel, MAX_BODY_OPERATIONS, type Operation } from "./operations.js";
import type { AppliedEnvelope } from "./submission.js";

/** Under overload, a bundle is sent this part of the batch interval before the deadline of the next cut. */
const CUT_MARGIN_SHARE = 0.2;
/** Bounds the delay that a gateway can ask for. */
const MAX_BUNDLE_BATCHES = 2;

export interface Failure {
  status: FailureStatus;
  batch?: bigint;
  cause?: Error;
  /** Accompanies the status "unknown". */
  location?: EnvelopeLocation;
}

/** The operations of one envelope, and the promises of their submissions. */
export class Bundle {
  readonly operations: Operation[] = [];
  readonly submittedAtMs = Date.now();
  readonly acknowledged = new Deferred<Acknowledgment | Failure>();
  readonly applied = new Deferred<AppliedEnvelope | Failure>();

  /** `usesReserve` is set if the trader's reserve for cancels pays for the envelope. */
  constructor(readonly usesReserve = false) {}

  fail(failure: Failure): void {
    this.acknowledged.resolve(failure);
    this.applied.resolve(failure);
  }
}

/**
 * Bundles the operations of one task. If the gateway asks for it, it bundles those of one or two batches instead.
 * It refuses what the trader has no credit for.
 */
export class Bundler {
  #openBundles: Bundle[] = [];
  #timer?: ReturnType<typeof setTimeout>;
  #cutDeadlineMs = 0;
  #cutIntervalMs: number;
  #cutBatch = 0;
  /** Selects the batches in which this client flushes. */
  readonly #phase = Math.floor(Math.random() * MAX_BUNDLE_BATCHES);

  constructor(
    private readonly account: CreditAccount,
    private readonly emitBundles: (bundles: Bundle[]) => void,
  ) {
    this.#cutIntervalMs = account.intervalMs;
  }

  observeNextCut(nextCut: NextCut | undefined, roundTripMs: number): void {
    if (nextCut?.intervalUs) {
      this.#cutDeadlineMs = performance.now() + nextCut.deadlineUs / 1000 - roundTripMs;
      this.#cutBatch = Number(nextCut.batch);
      this.#cutIntervalMs = nextCut.intervalUs / 1000;
    }
  }

  /** Returns the bundle that now ends with `operations`. It has failed if they are refused. */
  addOperations(operations: Operation[]): Bundle {
    const last = this.#openBundles.at(-1);
    const { account } = this;
    const hasRoom = last !== undefined && last.operations.length + operations.length <= MAX_BODY_OPERATIONS;
    const computeAddedUnits = ({ operations: { length } }: Bundle) =>
      computeUnits(length + operations.length) - computeUnits(length);
    const isPaid = hasRoom && computeAddedUnits(last) === 0;
    // Orders do not alternate with reserve cancels, which would cost an envelope each.
    const usesReserve = (!isPaid && account.checkCredit(account.unsealedUnits) instanceof Error) || !!last?.usesReserve;
    if (usesReserve && !(account.hasReserve && operations.every(isCancel))) {
      const refused = new Bundle();
      refused.fail({ status: "refused", cause: account.createError() });
      return refused;
    }
    const bundle = hasRoom && last.usesReserve === usesReserve ? last : new Bundle(usesReserve);
    account.unsealedUnits += computeAddedUnits(bundle);
    if (usesReserve) {
      account.drawReserve(computeAddedUnits(bundle));
    }
    bundle.operations.push(...operations);
    if (bundle !== last && this.#openBundles.push(bundle) === 1) {
      this.#scheduleFlush();
    }
    return bundle;
  }

  flushBundles(): void {
    clearTimeout(this.#timer);
    this.emitBundles(this.#openBundles.splice(0));
  }

  #scheduleFlush(): void {
    const batchCount = Math.min(this.account.credit.bundleBatches, MAX_BUNDLE_BATCHES);
    if (batchCount === 0) {
      queueMicrotask(() => this.flushBundles());
      return;
    }
    const periodMs = batchCount * this.#cutIntervalMs;
    const leadMs = (CUT_MARGIN_SHARE + ((this.#cutBatch + this.#phase) % batchCount)) * this.#cutIntervalMs;
    const offsetMs = (this.#cutDeadlineMs - leadMs - performance.now()) % periodMs;
    this.#timer = setTimeout(() => this.flushBundles(), (offsetMs + periodMs) % periodMs);
  }
}
