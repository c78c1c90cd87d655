import type { Acknowledgment } from "./acknowledgment.js";
import { Deferred } from "./deferred.js";
import { EnvelopeError, type FailureStatus } from "./errors.js";
import { type EnvelopeLocation, formatHandle } from "./handle.js";
import type { Network } from "./network.js";
import { isCancel, isOrderCancel, type Operation } from "./operations.js";
import { isLongKind } from "./packed-body.js";
import type { Result } from "./result.js";
import { type AppliedEnvelope, checkAmbiguity, extractResult } from "./submission.js";
import { readElapsedMs } from "./timers.js";

export interface Failure {
  status: FailureStatus;
  batch?: bigint;
  cause?: Error;
  /** Accompanies the status "unknown". */
  location?: EnvelopeLocation;
}

/** Whether `operation` may use up to LONG_SLOT_WEIGHT slots of the quota. No packed order does. */
export function usesLongSlot(operation: Operation): boolean {
  return operation.kind !== "placeOrder" && isLongKind(operation);
}

/** The operations of one envelope, and the promises of their submissions. */
export class Bundle {
  readonly operations: Operation[] = [];
  isCancelOnly = true;
  hasLongKind = false;
  /** Set if the bundle was opened without a connection. */
  isOffline = false;
  /** The submissions, in order. */
  readonly parts: BundlePart[] = [];
  readonly acknowledged = new Deferred<Acknowledgment | Failure>();
  readonly applied = new Deferred<AppliedEnvelope | Failure>();

  /** `queuedAtMs` is the time of the first operation. `joinedAtMs` is that of the last one that joined a held bundle, if any. */
  constructor(
    readonly queuedAtMs = readElapsedMs(),
    public joinedAtMs = queuedAtMs,
  ) {}

  /** Whether the bundle's timeout began before it was queued, which no later operation may extend. */
  get isBackdated(): boolean {
    return this.joinedAtMs < this.queuedAtMs;
  }

  get operationCount(): number {
    return this.operations.length;
  }

  /** The submissions that hold only cancels, in order. */
  get cancelParts(): BundlePart[] {
    return this.parts.filter((part) => part.isCancelOnly);
  }

  addOperations(operations: Operation[]): void {
    this.operations.push(...operations);
    this.isCancelOnly &&= operations.every(isCancel);
    this.hasLongKind ||= operations.some(usesLongSlot);
  }

  /**
   * Refuses an unsealed bundle. Its submissions of only cancels, which may use a reserve of credit, move to the
   * returned bundle.
   */
  refuseExceptCancels(cause: Error): Bundle | undefined {
    const cancels = new Bundle(this.queuedAtMs, this.joinedAtMs);
    for (const part of this.cancelParts) {
      part.moveToBundle(cancels);
    }
    this.fail({ status: "refused", cause });
    return cancels.operationCount > 0 ? cancels : undefined;
  }

  /** Moves every submission of `later` to the end of this bundle. Both must be unsealed. */
  mergeBundle(later: Bundle): void {
    for (const part of later.parts) {
      part.moveToBundle(this);
    }
    this.joinedAtMs = later.joinedAtMs;
    later.fail({ status: "refused" }); // No submission sees this status. It continues their waits here.
  }

  fail(failure: Failure): void {
    this.acknowledged.resolve(failure);
    this.applied.resolve(failure);
  }
}

/** The operations of one submission, which `bundle` ends with at first. */
export class BundlePart {
  readonly isCancelOnly: boolean;
  /** Is false if the submission has an order, or only sets the dead-man switch or uses a session. */
  readonly isOrderCancel: boolean;
  #firstIndex: number;
  #endIndex: number;

  constructor(
    private readonly network: Network,
    private bundle: Bundle,
    operations: Operation[],
  ) {
    this.#firstIndex = bundle.operationCount - operations.length;
    this.#endIndex = bundle.operationCount;
    this.isCancelOnly = operations.every(isCancel);
    this.isOrderCancel = this.isCancelOnly && operations.some(isOrderCancel);
    bundle.parts.push(this);
  }

  /** Appends the operations to `destination`. The waits continue there once the previous bundle has failed. */
  moveToBundle(destination: Bundle): void {
    const operations = this.bundle.operations.slice(this.#firstIndex, this.#endIndex);
    this.bundle = destination;
    this.#firstIndex = destination.operationCount;
    destination.addOperations(operations);
    this.#endIndex = destination.operationCount;
    destination.parts.push(this);
  }

  waitAcknowledged(): Promise<Acknowledgment> {
    const { bundle } = this;
    return bundle.acknowledged.promise.then((value) => {
      if (this.bundle !== bundle) {
        return this.waitAcknowledged();
      }
      return "status" in value ? this.#throwFailure(value) : value;
    });
  }

  waitSettled(): Promise<Result> {
    const { bundle } = this;
    return bundle.applied.promise.then((value) => {
      if (this.bundle !== bundle) {
        return this.waitSettled();
      }
      return "status" in value ? this.#throwFailure(value) : this.#extractResult(value);
    });
  }

  #extractResult(applied: AppliedEnvelope): Result {
    const cause = checkAmbiguity(applied, this.#firstIndex, this.#endIndex);
    if (cause) {
      this.#throwFailure({ status: "unknown", cause, location: applied.location });
    }
    return extractResult(applied, this.#firstIndex, this.#endIndex);
  }

  #throwFailure({ status, batch, cause, location }: Failure): never {
    const range = { firstIndex: this.#firstIndex, endIndex: this.#endIndex };
    throw new EnvelopeError(status, batch, cause, location && formatHandle(this.network, { ...location, ...range }));
  }
}
