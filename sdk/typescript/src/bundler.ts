import type { Acknowledgment } from "./acknowledgment.js";
import { type Bucket, CreditAccount, computeUnits } from "./credit.js";
import { Deferred } from "./deferred.js";
import type { FailureStatus } from "./errors.js";
import type { NextCut } from "./generated/kiwara/v1/queries_pb.js";
import type { EnvelopeLocation } from "./handle.js";
import { isCancel, MAX_BODY_OPERATIONS, type Operation } from "./operations.js";
import type { AppliedEnvelope } from "./submission.js";

/** Under overload, a bundle is sent this part of the batch interval before the deadline of the next cut. */
const CUT_MARGIN_SHARE = 0.2;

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

  constructor(readonly bucket: Bucket) {}

  fail(failure: Failure): void {
    this.acknowledged.resolve(failure);
    this.applied.resolve(failure);
  }
}

/**
 * Bundles the operations of one task. While the gateway limits credit, it bundles those of one batch instead, and
 * refuses what the trader has no credit for.
 */
export class Bundler {
  readonly credit = new CreditAccount();
  #openBundles: Bundle[] = [];
  #timer?: ReturnType<typeof setTimeout>;
  #cutDeadlineMs = 0;
  #cutIntervalMs: number;

  constructor(
    batchIntervalMs: number,
    private readonly emitBundles: (bundles: Bundle[]) => void,
  ) {
    this.#cutIntervalMs = batchIntervalMs;
  }

  observeNextCut(nextCut: NextCut | undefined, roundTripMs: number): void {
    if (nextCut?.intervalUs) {
      this.#cutDeadlineMs = performance.now() + nextCut.deadlineUs / 1000 - roundTripMs;
      this.#cutIntervalMs = nextCut.intervalUs / 1000;
    }
  }

  /** Returns the bundle that now ends with `operations`. It has failed if they are refused. */
  addOperations(operations: Operation[]): Bundle {
    let bundle = this.#openBundles.at(-1);
    // Orders do not alternate with cancels, which would cost an envelope each.
    const canOrder = this.credit.hasUnits("orders") && !(this.credit.isLimited && bundle?.bucket === "cancels");
    const bucket = canOrder || !operations.every(isCancel) ? "orders" : "cancels";
    if (bucket === "orders" ? !canOrder : !this.credit.hasUnits(bucket)) {
      bundle = new Bundle(bucket);
      bundle.fail({ status: "refused", cause: this.credit.createError(bucket) });
      return bundle;
    }
    if (bundle?.bucket !== bucket || bundle.operations.length + operations.length > MAX_BODY_OPERATIONS) {
      bundle = new Bundle(bucket);
      if (this.#openBundles.push(bundle) === 1) {
        this.#scheduleFlush();
      }
    }
    const paidUnits = computeUnits(bundle.operations.length);
    this.credit.chargeUnits(bucket, computeUnits(bundle.operations.push(...operations)) - paidUnits);
    return bundle;
  }

  flushBundles(): void {
    clearTimeout(this.#timer);
    this.emitBundles(this.#openBundles.splice(0));
  }

  #scheduleFlush(): void {
    if (!this.credit.isLimited) {
      queueMicrotask(() => this.flushBundles());
      return;
    }
    const intervalMs = this.#cutIntervalMs;
    const offsetMs = (this.#cutDeadlineMs - CUT_MARGIN_SHARE * intervalMs - performance.now()) % intervalMs;
    this.#timer = setTimeout(() => this.flushBundles(), (offsetMs + intervalMs) % intervalMs);
  }
}
