import type { Acknowledgment } from "./acknowledgment.js";
import { Deferred } from "./deferred.js";
import { EnvelopeError, type FailureStatus } from "./errors.js";
import { type EnvelopeLocation, formatHandle } from "./handle.js";
import type { Network } from "./network.js";
import { isCancel, type Operation } from "./operations.js";
import { isLongKind } from "./packed-body.js";
import { type AppliedEnvelope, checkAmbiguity, extractResult, type Result } from "./submission.js";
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
  readonly queuedAtMs = readElapsedMs();
  readonly acknowledged = new Deferred<Acknowledgment | Failure>();
  readonly applied = new Deferred<AppliedEnvelope | Failure>();

  get operationCount(): number {
    return this.operations.length;
  }

  addOperations(operations: Operation[]): void {
    this.operations.push(...operations);
    this.isCancelOnly &&= operations.every(isCancel);
    this.hasLongKind ||= operations.some(usesLongSlot);
  }

  fail(failure: Failure): void {
    this.acknowledged.resolve(failure);
    this.applied.resolve(failure);
  }
}

/** The operations of one submission, which `bundle` ends with at first. */
export class BundlePart {
  readonly #firstIndex: number;
  readonly #endIndex: number;

  constructor(
    private readonly network: Network,
    private readonly bundle: Bundle,
    operations: Operation[],
  ) {
    this.#firstIndex = bundle.operationCount - operations.length;
    this.#endIndex = bundle.operationCount;
  }

  waitAcknowledged(): Promise<Acknowledgment> {
    return this.bundle.acknowledged.promise.then((value) => ("status" in value ? this.#throwFailure(value) : value));
  }

  waitSettled(): Promise<Result> {
    return this.bundle.applied.promise.then((value) =>
      "status" in value ? this.#throwFailure(value) : this.#extractResult(value),
    );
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
