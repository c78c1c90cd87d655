import type { Acknowledgment } from "./acknowledgment.js";
import { OperationError } from "./errors.js";
import type { Outcome, ResultCode } from "./generated/kiwara/v1/records_pb.js";
import type { EnvelopeLocation } from "./handle.js";
import { isSuccess, type Result, selectResults } from "./result.js";
import type { SettledOrders } from "./settled-orders.js";

/** Follows the operations of one `Client.submit` call. Either promise may be ignored. */
export interface Submission {
  /** The verified acknowledgment. Rejects with an EnvelopeError. */
  acknowledged: Promise<Acknowledgment>;
  /** Rejects with an EnvelopeError or an OperationError. */
  settled: Promise<Result>;
}

/** The outcome of an applied envelope, with its trader's orders in that batch. */
export interface AppliedEnvelope {
  batch: bigint;
  outcome: Outcome;
  orders: SettledOrders;
  location: EnvelopeLocation;
}

/** Returns an error if an order of the operations from `firstIndex` to before `endIndex` has no definite state. */
export function checkAmbiguity(applied: AppliedEnvelope, firstIndex: number, endIndex: number): Error | undefined {
  for (let index = firstIndex; index < endIndex; index++) {
    const order = applied.orders.getResult(applied.outcome, index);
    if (order?.isAmbiguous) {
      return new Error(
        `batch ${applied.batch} applied the envelope, but another client opened an equal order with the ID ${order.clientOrderId} in it, ` +
          "and the records do not tell them apart; read the order's status, and do not submit again",
      );
    }
  }
  return undefined;
}

/** Extracts the result of the operations from `firstIndex` to before `endIndex`, and throws if one was rejected. */
export function extractResult(applied: AppliedEnvelope, firstIndex: number, endIndex: number): Result {
  const { codes, creations } = selectResults(applied.outcome, firstIndex, endIndex);
  const orders = codes.flatMap((_, index) => applied.orders.getResult(applied.outcome, firstIndex + index) ?? []);
  const firstBatches = applied.orders.selectFirstBatches(applied.outcome, firstIndex, endIndex);
  const result: Result = { batch: applied.batch, codes, creations, orders, firstBatches };
  const rejectedIndex = codes.findIndex((code) => !isSuccess(code));
  if (rejectedIndex >= 0) {
    throw new OperationError(rejectedIndex, codes[rejectedIndex] as ResultCode, result);
  }
  return result;
}
