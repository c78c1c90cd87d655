import { CloseReason, type Order, type Outcome, type Record, ResultCode } from "./generated/kiwara/v1/records_pb.js";
import { type ExpectedOrder, getExpectedOrder, type Operation } from "./operations.js";
import { isSuccess, type OrderResult } from "./result.js";

/** An order that the batch opened, and its state after the batch. */
interface Opening extends Pick<OrderResult, "openQuantity" | "fill"> {
  order: Order;
  /** The least number of operations up to this one: the openings, and the cancels between them. */
  minOperationCount: number;
}

/** An order that an envelope of this client opened with its operation at `index`. */
interface OwnOrder {
  index: number;
  order: ExpectedOrder;
}

/** The orders that an envelope of this client opened. The last run has no outcome, and stands for the end of the batch. */
interface Run {
  outcome?: Outcome;
  orders: OwnOrder[];
  /** The number of other clients' successful operations since the previous run. */
  foreignCount: number;
  /** The indexes of the openings at which the run can start, in increasing order. */
  starts: number[];
}

/** `isAmbiguous` is set if the records fit several equal orders that ended differently. */
export type MatchedOrder = OrderResult & { isAmbiguous?: true };

function isSameOrder(opened: Order | undefined, submitted: ExpectedOrder): boolean {
  if (!("account" in submitted)) {
    return opened?.clientOrderId === BigInt(submitted.clientOrderId);
  }
  const keys = ["clientOrderId", "account", "instrument", "side", "timeInForce", "price", "quantity"] as const;
  const hasSameExpiry = opened?.expiryMs === BigInt(submitted.expiryMs ?? 0);
  return hasSameExpiry && keys.every((key) => BigInt(opened[key]) === BigInt(submitted[key]));
}

/** The states of a trader's orders after one batch. All of the batch's submissions share one pass over its records. */
export class SettledOrders {
  readonly #ownOrders = new Map<Outcome, OwnOrder[]>();
  readonly #operations = new Map<Outcome, Operation[]>();
  #firstBatches?: Map<bigint, bigint>;
  #results?: Map<Outcome, (MatchedOrder | undefined)[]>;

  constructor(
    private readonly batch: bigint,
    private readonly records: Record[],
  ) {}

  /** Takes each of the client's envelopes that the batch applied, before the first `getResult`. */
  addEnvelope(outcome: Outcome, operations: Operation[]): void {
    const orders = operations.flatMap((operation, index) => {
      const order = getExpectedOrder(operation);
      return order && outcome.results[index] === ResultCode.OK ? { index, order } : [];
    });
    this.#ownOrders.set(outcome, orders);
    this.#operations.set(outcome, operations);
  }

  /** Returns `Result.firstBatches` for the operations from `firstIndex` to before `endIndex` in the envelope of `outcome`. */
  selectFirstBatches(outcome: Outcome, firstIndex: number, endIndex: number): Map<bigint, bigint> {
    const selected = new Map<bigint, bigint>();
    for (let index = firstIndex; index < endIndex; index++) {
      const operation = this.#operations.get(outcome)?.[index];
      if (operation?.kind === "placeUniqueOrder" && isSuccess(outcome.results[index] as ResultCode)) {
        const id = BigInt(operation.order.clientOrderId);
        this.#firstBatches ??= this.#indexFirstBatches();
        selected.set(id, this.#firstBatches.get(id) ?? 0n);
      }
    }
    return selected;
  }

  #indexFirstBatches(): Map<bigint, bigint> {
    const used = this.records.flatMap(({ record }) => (record.case === "orderIdUsed" ? record.value : []));
    return new Map(used.map(({ clientOrderId, firstBatch }) => [clientOrderId, firstBatch]));
  }

  /** Describes the order that the operation at `index` in the envelope of `outcome` opened, if any. */
  getResult(outcome: Outcome, index: number): MatchedOrder | undefined {
    this.#results ??= this.#matchOpenings();
    return this.#results.get(outcome)?.[index];
  }

  #matchOpenings(): Map<Outcome, (MatchedOrder | undefined)[]> {
    const openings = this.#listOpenings();
    const runs = this.#listRuns();
    findStarts(openings, runs);
    const openingsById = new Map<bigint, Opening | undefined>();
    for (const opening of openings) {
      const id = opening.order.clientOrderId;
      openingsById.set(id, openingsById.has(id) ? undefined : opening);
    }
    const matched = new Map<Outcome, (MatchedOrder | undefined)[]>();
    for (const { outcome, orders, starts } of runs) {
      const results: MatchedOrder[] = [];
      for (const [offset, { index, order }] of orders.entries()) {
        const id = BigInt(order.clientOrderId);
        const isReused = openingsById.has(id) && !openingsById.get(id);
        const candidates = isReused ? starts.map((start) => openings[start + offset]) : [openingsById.get(id)];
        results[index] = this.#describeOrder(id, candidates);
      }
      if (outcome) {
        matched.set(outcome, results);
      }
    }
    return matched;
  }

  #describeOrder(clientOrderId: bigint, candidates: (Opening | undefined)[]): MatchedOrder {
    const { openQuantity = 0n, fill, order } = candidates[0] ?? {};
    const result = { clientOrderId, batch: this.batch, openQuantity, ...(order && { order }) };
    const isDifferent = (other?: Opening) =>
      other && (other.openQuantity !== openQuantity || other.fill !== fill || !isSameOrder(order, other.order));
    if (candidates.length === 0 || candidates.some(isDifferent)) {
      return { ...result, isAmbiguous: true };
    }
    return fill ? { ...result, fill } : result;
  }

  #listRuns(): Run[] {
    const runs: Run[] = [];
    let foreignCount = 0;
    for (const outcome of this.records.flatMap(({ record }) => (record.case === "outcome" ? record.value : []))) {
      const orders = this.#ownOrders.get(outcome);
      if (orders) {
        runs.push({ outcome, orders, foreignCount, starts: [] });
        foreignCount = 0;
      } else {
        foreignCount += outcome.results.filter((code) => code === ResultCode.OK).length;
      }
    }
    return [...runs, { orders: [], foreignCount, starts: [] }];
  }

  #listOpenings(): Opening[] {
    const openings: Opening[] = [];
    const lastById = new Map<bigint, Opening>();
    // One cancel-all can cause all closures between two openings.
    let hasCancel = false;
    for (const { record } of this.records) {
      hasCancel ||= record.case === "orderClosed" && record.value.reason === CloseReason.CANCELLED;
      if (record.case === "orderOpened") {
        const minOperationCount = (openings.at(-1)?.minOperationCount ?? 0) + (hasCancel ? 2 : 1);
        const opening = { order: record.value, openQuantity: record.value.quantity, minOperationCount };
        hasCancel = false;
        openings.push(opening);
        lastById.set(record.value.clientOrderId, opening);
      } else if (record.case === "fill" || record.case === "orderClosed") {
        const opening = lastById.get(record.value.clientOrderId);
        if (opening && record.case === "fill") {
          [opening.openQuantity, opening.fill] = [record.value.remaining, record.value];
        } else if (opening) {
          opening.openQuantity = 0n;
        }
      }
    }
    return openings;
  }
}

/** Whether `operationCount` operations suffice for the openings from `start` to before `end`. */
function canCause(openings: Opening[], operationCount: number, start: number, end: number): boolean {
  const [first, last] = [openings[start], openings[end - 1]];
  return start === end || (!!first && !!last && last.minOperationCount - first.minOperationCount < operationCount);
}

/**
 * Sets the `starts` of each run. An opening does not name its operation, but envelopes apply in the order of their
 * outcomes, so each one's openings are consecutive. Of another client's envelope, only the number of successful
 * operations is known.
 */
function findStarts(openings: Opening[], runs: Run[]): void {
  let previousEnds = [0];
  for (const run of runs) {
    run.starts = listStartsAfter(openings, previousEnds, run);
    previousEnds = run.starts.map((start) => start + run.orders.length);
  }
  let next = { starts: [openings.length], foreignCount: 0 };
  for (const run of [...runs].reverse()) {
    let nearest = 0;
    run.starts = run.starts.filter((start) => {
      const end = start + run.orders.length;
      while ((next.starts[nearest] ?? Infinity) < end) {
        nearest++;
      }
      const nextStart = next.starts[nearest];
      return nextStart !== undefined && canCause(openings, next.foreignCount, end, nextStart);
    });
    next = run;
  }
}

/** Returns the indexes at which `run` can start if the previous run ends at one of `previousEnds`. */
function listStartsAfter(openings: Opening[], previousEnds: number[], { orders, foreignCount }: Run): number[] {
  const starts: number[] = [];
  for (const [i, previousEnd] of previousEnds.entries()) {
    const maxStart = Math.min(openings.length - orders.length, (previousEnds[i + 1] ?? Infinity) - 1);
    for (let start = previousEnd; start <= maxStart && canCause(openings, foreignCount, previousEnd, start); start++) {
      if (orders.every(({ order }, offset) => isSameOrder(openings[start + offset]?.order, order))) {
        starts.push(start);
      }
    }
  }
  return starts;
}
