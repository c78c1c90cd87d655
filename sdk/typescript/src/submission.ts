import type { Acknowledgment } from "./acknowledgment.js";
import { OperationError } from "./errors.js";
import { type Creation, type Fill, type Outcome, type Record, ResultCode } from "./generated/kiwara/v1/records_pb.js";

/** Follows the operations of one `Client.submit` call. Either promise may be ignored. */
export interface Submission {
  /** The verified acknowledgment. Rejects with an EnvelopeError. */
  acknowledged: Promise<Acknowledgment>;
  /** Rejects with an EnvelopeError or an OperationError. */
  settled: Promise<Result>;
}

/** The settled outcome of a submission. Indexes are relative to the submission. */
export interface Result {
  batch: bigint;
  /** One per operation. */
  codes: ResultCode[];
  creations: Creation[];
  /** One per order that the submission opened. */
  orders: OrderResult[];
}

/** An order after its first auction. */
export interface OrderResult {
  clientOrderId: bigint;
  batch: bigint;
  /** Absent if the order did not trade in `batch`. */
  fill?: Fill;
  /** The lots that rest in the book after `batch`. */
  openQuantity: bigint;
}

/** The outcome of an applied envelope, with its trader's orders in that batch. */
export interface AppliedEnvelope {
  batch: bigint;
  outcome: Outcome;
  orders: SettledOrders;
}

/** The states of a trader's orders after one batch. All of the batch's submissions share one pass over its records. */
export class SettledOrders {
  #states?: Map<bigint, Pick<OrderResult, "openQuantity" | "fill">>;

  constructor(
    private readonly batch: bigint,
    private readonly records: Record[],
  ) {}

  getResult(clientOrderId: bigint): OrderResult {
    this.#states ??= this.#indexRecords();
    const { openQuantity = 0n, fill } = this.#states.get(clientOrderId) ?? {};
    const { batch } = this;
    return fill ? { clientOrderId, batch, openQuantity, fill } : { clientOrderId, batch, openQuantity };
  }

  #indexRecords() {
    const states = new Map<bigint, Pick<OrderResult, "openQuantity" | "fill">>();
    for (const { record } of this.records) {
      if (record.case === "orderOpened") {
        states.set(record.value.clientOrderId, { openQuantity: record.value.quantity, fill: undefined });
      } else if (record.case === "fill") {
        states.set(record.value.clientOrderId, { openQuantity: record.value.remaining, fill: record.value });
      } else if (record.case === "orderClosed") {
        const state = states.get(record.value.clientOrderId);
        if (state) {
          state.openQuantity = 0n;
        }
      }
    }
    return states;
  }
}

/** Whether the operation has taken effect, now or under the same movement ID before. */
export function isSuccess(code: ResultCode): boolean {
  return code === ResultCode.OK || code === ResultCode.ALREADY_APPLIED;
}

/** Returns the results of the operations from `firstIndex` to before `endIndex`, with relative indexes. */
export function selectResults(
  outcome: Outcome,
  firstIndex: number,
  endIndex: number,
): Pick<Result, "codes" | "creations"> {
  const creations = outcome.creations
    .filter(({ index }) => index >= firstIndex && index < endIndex)
    .map((creation) => ({ ...creation, index: creation.index - firstIndex }));
  return { codes: outcome.results.slice(firstIndex, endIndex), creations };
}

/**
 * Extracts the result of the operations at `firstIndex` of an envelope, and throws if one was rejected. `orderIds` has
 * one entry per operation: the ID of the order that it opens, if any.
 */
export function extractResult(applied: AppliedEnvelope, firstIndex: number, orderIds: (bigint | undefined)[]): Result {
  const { codes, creations } = selectResults(applied.outcome, firstIndex, firstIndex + orderIds.length);
  const result: Result = { batch: applied.batch, codes, creations, orders: [] };
  orderIds.forEach((orderId, index) => {
    if (orderId !== undefined && codes[index] === ResultCode.OK) {
      result.orders.push(applied.orders.getResult(orderId));
    }
  });
  const rejectedIndex = codes.findIndex((code) => !isSuccess(code));
  if (rejectedIndex >= 0) {
    throw new OperationError(rejectedIndex, codes[rejectedIndex] as ResultCode, result);
  }
  return result;
}
