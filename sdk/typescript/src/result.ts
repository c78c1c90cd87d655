import { type Creation, type Fill, type Order, type Outcome, ResultCode } from "./generated/kiwara/v1/records_pb.js";

/** The settled outcome of a submission. Indexes are relative to the submission. */
export interface Result {
  batch: bigint;
  /** One per operation. */
  codes: ResultCode[];
  creations: Creation[];
  /** One per order that the submission opened. */
  orders: OrderResult[];
  /** The batch that opened each successful unique order, by ID. After ALREADY_APPLIED, it is that of the earlier order. */
  firstBatches: Map<bigint, bigint>;
}

/** An order after its first auction. */
export interface OrderResult {
  clientOrderId: bigint;
  batch: bigint;
  /** The order as it opened. */
  order?: Order;
  /** Absent if the order did not trade in `batch`. */
  fill?: Fill;
  /** The lots that rest in the book after `batch`. */
  openQuantity: bigint;
}

/** Whether the operation has taken effect, now or under the same ID before. */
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
