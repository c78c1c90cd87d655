import { type Order, type Outcome, type Record, ResultCode } from "./generated/kiwara/v1/records_pb.js";
import type { LimitOrder, Operation } from "./operations.js";
import type { OrderResult } from "./submission.js";

/** An order that the batch opened, and its state after the batch. */
interface Opening extends Pick<OrderResult, "openQuantity" | "fill"> {
  order: Order;
}

/** An order that an envelope of this client opened with its operation at `index`. */
interface OwnOrder {
  index: number;
  order: LimitOrder;
}

function isSameOrder(opened: Order | undefined, submitted: LimitOrder): boolean {
  const keys = ["clientOrderId", "account", "instrument", "side", "timeInForce", "price", "quantity"] as const;
  const hasSameExpiry = opened?.expiryMs === BigInt(submitted.expiryMs ?? 0);
  return hasSameExpiry && keys.every((key) => BigInt(opened[key]) === BigInt(submitted[key]));
}

/** The states of a trader's orders after one batch. All of the batch's submissions share one pass over its records. */
export class SettledOrders {
  readonly #ownOrders = new Map<Outcome, OwnOrder[]>();
  #results?: Map<Outcome, (OrderResult | undefined)[]>;

  constructor(
    private readonly batch: bigint,
    private readonly records: Record[],
  ) {}

  /** Takes each of the client's envelopes that the batch applied, before the first `getResult`. */
  addEnvelope(outcome: Outcome, operations: Operation[]): void {
    const orders = operations.flatMap((operation, index) =>
      (operation.kind === "placeOrder" || operation.kind === "replaceOrder") && outcome.results[index] === ResultCode.OK
        ? { index, order: operation.order }
        : [],
    );
    this.#ownOrders.set(outcome, orders);
  }

  /** Describes the order that the operation at `index` in the envelope of `outcome` opened, if any. */
  getResult(outcome: Outcome, index: number): OrderResult | undefined {
    this.#results ??= this.#matchOpenings();
    return this.#results.get(outcome)?.[index];
  }

  /**
   * An opening does not name its operation, and several may have one client order ID. But envelopes apply in the order
   * of their outcomes, so each one's openings are consecutive. An envelope of another client has at most as many as it
   * has successful operations.
   */
  #matchOpenings(): Map<Outcome, (OrderResult | undefined)[]> {
    const openings = this.#listOpenings();
    const outcomes = this.records.flatMap(({ record }) => (record.case === "outcome" ? record.value : []));
    const boundOpenings = (outcome: Outcome) =>
      (this.#ownOrders.get(outcome) ?? outcome.results.filter((code) => code === ResultCode.OK)).length;
    const matched = new Map<Outcome, (OrderResult | undefined)[]>();
    let maxRemainingCount = outcomes.reduce((sum, outcome) => sum + boundOpenings(outcome), 0);
    let nextIndex = 0;
    for (const outcome of outcomes) {
      const run = this.#ownOrders.get(outcome);
      if (run) {
        const start = findRun(openings, run, Math.max(nextIndex, openings.length - maxRemainingCount));
        matched.set(outcome, this.#describeRun(run, start < 0 ? [] : openings.slice(start, start + run.length)));
        nextIndex = start < 0 ? nextIndex : start + run.length;
      }
      maxRemainingCount -= boundOpenings(outcome);
    }
    return matched;
  }

  #describeRun(run: OwnOrder[], openings: Opening[]): (OrderResult | undefined)[] {
    const results: OrderResult[] = [];
    for (const [offset, { index, order }] of run.entries()) {
      const { openQuantity = 0n, fill } = openings[offset] ?? {};
      const result = { clientOrderId: BigInt(order.clientOrderId), batch: this.batch, openQuantity };
      results[index] = fill ? { ...result, fill } : result;
    }
    return results;
  }

  #listOpenings(): Opening[] {
    const openings: Opening[] = [];
    const lastById = new Map<bigint, Opening>();
    for (const { record } of this.records) {
      if (record.case === "orderOpened") {
        const opening = { order: record.value, openQuantity: record.value.quantity };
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

/** Returns the first index from `minIndex` on at which `openings` continues with `run`, or -1. */
function findRun(openings: Opening[], run: OwnOrder[], minIndex: number): number {
  for (let start = minIndex; start + run.length <= openings.length; start++) {
    if (run.every(({ order }, offset) => isSameOrder(openings[start + offset]?.order, order))) {
      return start;
    }
  }
  return -1;
}
