import type { Acknowledgment } from "./acknowledgment.js";
import { OperationError } from "./errors.js";
import { type Creation, type Fill, type Outcome, type Record, ResultCode } from "./generated/kiwara/v1/records_pb.js";
import type { Operation } from "./operations.js";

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

/** The outcome of an applied envelope, with all of its trader's records in that batch. */
export interface AppliedEnvelope {
  batch: bigint;
  outcome: Outcome;
  records: Record[];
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

/** Extracts the result of the `operations` at `firstIndex` of an envelope, and throws if one was rejected. */
export function extractResult(applied: AppliedEnvelope, firstIndex: number, operations: Operation[]): Result {
  const { codes, creations } = selectResults(applied.outcome, firstIndex, firstIndex + operations.length);
  const openedIds = operations.flatMap((operation, index) =>
    "order" in operation && codes[index] === ResultCode.OK ? [BigInt(operation.order.clientOrderId)] : [],
  );
  const result = { batch: applied.batch, codes, creations, orders: collectOrderResults(applied, openedIds) };
  for (const [index, code] of codes.entries()) {
    if (!isSuccess(code)) {
      throw new OperationError(index, code, result);
    }
  }
  return result;
}

function collectOrderResults({ batch, records }: AppliedEnvelope, clientOrderIds: bigint[]): OrderResult[] {
  const states = new Map<bigint, Partial<OrderResult>>();
  for (const { record } of records) {
    if (record.case === "orderOpened") {
      states.set(record.value.clientOrderId, { openQuantity: record.value.quantity });
    } else if (record.case === "fill") {
      states.set(record.value.clientOrderId, { openQuantity: record.value.remaining, fill: record.value });
    } else if (record.case === "orderClosed") {
      states.set(record.value.clientOrderId, { ...states.get(record.value.clientOrderId), openQuantity: 0n });
    }
  }
  return clientOrderIds.map((clientOrderId) => ({
    clientOrderId,
    batch,
    openQuantity: 0n,
    ...states.get(clientOrderId),
  }));
}
