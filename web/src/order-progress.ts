import {
  type Client,
  EnvelopeError,
  type LimitOrder,
  type OrderRequest,
  OrderState,
  type OrderStatus,
  CloseReason,
  RecordKind,
} from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { describeOrder, explainClosure, explainRejection, isUnknownStatus } from "./explanations.js";
import { retryQuery } from "./polling.js";

const STATUS_INTERVAL_MS = 400;

/** What a tab stores about its pending order, so that a reload can report the outcome. */
interface PendingOrder {
  clientOrderId: string;
  instrument: number;
  quantity: string;
  description: string;
  /** No earlier batch has the order. The console of release 0.4.0 does not store it. */
  firstBatch?: string;
}

type ReportStep = (step: string) => void;

/** An order after its first known auction. */
interface Outcome {
  clientOrderId: bigint;
  instrument: number;
  /** Describes the order's fills until then. */
  execution: string;
  /** Describes what was not filled, or is empty. */
  remainder: string;
  /** No earlier batch has the order. */
  firstBatch: bigint;
  /** The order's original lots, and those that were filled until then. */
  quantity: bigint;
  filled: bigint;
  isOpen: boolean;
}

/** The status of the latest order with an ID, and the lots that all orders with that ID have filled by its batch. */
interface OrderSummary {
  status: OrderStatus;
  filled: bigint;
}

/** Places one order at a time and follows it, also across a reload. `storageKey` identifies the network. */
export function useOrderProgress(client: Client, storageKey: string) {
  const [steps, setSteps] = useState<string[]>([]);
  const [outcome, setOutcome] = useState<Outcome>();
  const [error, setError] = useState<Error>();
  const [isPending, setPending] = useState(() => storageKey in sessionStorage);
  const outcomeText = useOutcomeText(client, outcome);
  const followOrder = async (follow: (reportStep: ReportStep) => Promise<Outcome>) => {
    setSteps([]);
    setOutcome(undefined);
    setError(undefined);
    setPending(true);
    try {
      setOutcome(await follow((step) => setSteps((previous) => [...previous, step])));
      sessionStorage.removeItem(storageKey);
    } catch (error) {
      setError(error as Error);
      // The next reload reads an unknown outcome again.
      if (!(error instanceof EnvelopeError && error.status === "unknown")) {
        sessionStorage.removeItem(storageKey);
      }
    }
    setPending(false);
  };
  useEffect(() => {
    const stored = sessionStorage.getItem(storageKey);
    if (stored) {
      const pending: PendingOrder = JSON.parse(stored);
      followOrder((reportStep) => {
        reportStep(`${pending.description}: sent before the reload`);
        return followEarlierOrder(client, pending);
      });
    }
  }, [client, storageKey]);
  /** An error of `buildRequest` is shown like any other. */
  const placeOrder = (buildRequest: () => OrderRequest) =>
    followOrder(async (reportStep) => {
      const order = client.buildOrder(buildRequest());
      const pending: PendingOrder = {
        clientOrderId: `${order.clientOrderId}`,
        instrument: order.instrument,
        quantity: `${order.quantity}`,
        description: describeOrder(client.catalog, order),
        firstBatch: `${client.settledBatch + 1n}`,
      };
      sessionStorage.setItem(storageKey, JSON.stringify(pending));
      return submitOrder(client, order, pending.description, reportStep).catch((error) => {
        if (!isUnknownStatus(error)) {
          throw error;
        }
        reportStep("Its outcome is not known yet");
        return followEarlierOrder(client, pending);
      });
    });
  return { steps: outcomeText ? [...steps, outcomeText] : steps, error, isPending, placeOrder };
}

/** Describes `outcome`, and keeps its fills and its remainder current for as long as the order is open. */
function useOutcomeText(client: Client, outcome?: Outcome): string | undefined {
  const [latest, setLatest] = useState<{ outcome: Outcome; remainder: string }>();
  useEffect(() => {
    let isOpen = outcome?.isOpen;
    const pollStatus = async (followed: Outcome) => {
      let order: OrderSummary | undefined;
      while (isOpen) {
        await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
        // The banner reports a gateway that fails.
        order = await readOrder(client, followed, order).catch(() => order);
        if (order && isOpen) {
          isOpen = order.status.state === OrderState.OPEN;
          setLatest({ outcome: followed, remainder: describeLaterState(client, followed, order) });
        }
      }
    };
    if (outcome) {
      pollStatus(outcome);
    }
    return () => {
      isOpen = false;
    };
  }, [client, outcome]);
  if (outcome && latest?.outcome === outcome && latest.remainder !== outcome.remainder) {
    return `${outcome.execution}; now ${latest.remainder}`;
  }
  return outcome && [outcome.execution, outcome.remainder].filter(Boolean).join(", ");
}

/** Sums the fill records, because a replace also changes the remainder. It reuses the sum of an unchanged `previous`. */
async function readOrder(
  client: Client,
  { clientOrderId, firstBatch }: Pick<Outcome, "clientOrderId" | "firstBatch">,
  previous?: OrderSummary,
): Promise<OrderSummary> {
  const status = await client.getOrderStatus(clientOrderId);
  if (status.stateBatch === previous?.status.stateBatch && status.remaining === previous.status.remaining) {
    return { status, filled: previous.filled };
  }
  let filled = 0n;
  if (status.state !== OrderState.UNKNOWN) {
    const query = { firstBatch, lastBatch: status.batch, newestFirst: true, kinds: [RecordKind.FILL] };
    for await (const { traders } of client.readHistory(query)) {
      for (const { record } of traders[0]?.records ?? []) {
        filled += record.case === "fill" && record.value.clientOrderId === clientOrderId ? record.value.quantity : 0n;
      }
    }
  }
  return { status, filled };
}

/** Includes the total of the fills if there have been any since `outcome`. */
function describeLaterState(client: Client, outcome: Outcome, { status, filled }: OrderSummary): string {
  const remainder = describeRemainder(client, outcome.instrument, status);
  if (!remainder && filled === outcome.quantity) {
    return "completely filled";
  }
  const { quantity } = client.catalog.getInstrument(outcome.instrument);
  const total = remainder && filled === outcome.filled ? "" : `filled ${quantity.format(filled)} in total`;
  return [total, remainder].filter(Boolean).join(", ");
}

function describeRemainder(
  client: Client,
  instrument: number,
  status: Pick<OrderStatus, "state" | "remaining" | "closeReason">,
): string {
  const state = status.state === OrderState.OPEN ? "still open" : explainClosure(status.closeReason);
  return status.remaining
    ? `${client.catalog.getInstrument(instrument).quantity.format(status.remaining)} ${state}`
    : "";
}

async function submitOrder(
  client: Client,
  order: LimitOrder,
  description: string,
  reportStep: ReportStep,
): Promise<Outcome> {
  const startMs = performance.now();
  const submission = client.submit({ kind: "placeOrder", order });
  reportStep(`${description}: sealed in this browser`);
  // A failing gateway can lose the acknowledgment of an order that settles. Any other failure also rejects `settled`.
  const acknowledgment = await submission.acknowledged.catch(() => undefined);
  const certificate = acknowledgment?.gateway_proof.certificate;
  if (certificate) {
    reportStep(`Acknowledged in batch ${acknowledgment.batch} by ${certificate.signatures.length} matchers`);
  }
  const { batch, orders } = await submission.settled;
  const { fill, openQuantity } = orders[0] ?? {};
  reportStep(certificate?.header.epoch ? "Revealed by the matchers from escrow" : "Revealed");
  const { price, quantity } = client.catalog.getInstrument(order.instrument);
  const execution = fill ? `filled ${quantity.format(fill.quantity)} at ${price.format(fill.price)}` : "no fill";
  const filled = fill?.quantity ?? 0n;
  const remaining = BigInt(order.quantity) - filled;
  const state = openQuantity ? OrderState.OPEN : OrderState.CLOSED;
  return {
    clientOrderId: BigInt(order.clientOrderId),
    instrument: order.instrument,
    execution: `Settled after ${Math.round(performance.now() - startMs)} ms: ${execution}`,
    remainder: describeRemainder(client, order.instrument, { state, remaining, closeReason: CloseReason.EXPIRED }),
    firstBatch: batch,
    quantity: BigInt(order.quantity),
    filled,
    isOpen: state === OrderState.OPEN,
  };
}

/** Returns the order once a batch has it, or its state UNKNOWN once its envelope has expired. */
async function waitForOrder(client: Client, key: Pick<Outcome, "clientOrderId" | "firstBatch">): Promise<OrderSummary> {
  let hasExpired = false;
  const expired = retryQuery(() => client.waitForEarlierEnvelopes()).then(() => true);
  expired.catch(() => {}); // Only the loop below needs its result.
  let order = await retryQuery(() => readOrder(client, key));
  while (order.status.state === OrderState.UNKNOWN && !hasExpired) {
    const pause = new Promise<boolean>((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS, false));
    hasExpired = await Promise.race([expired, pause]);
    order = await retryQuery(() => readOrder(client, key));
  }
  return order;
}

async function followEarlierOrder(client: Client, pending: PendingOrder): Promise<Outcome> {
  const key = { clientOrderId: BigInt(pending.clientOrderId), firstBatch: BigInt(pending.firstBatch ?? 1) };
  const { status, filled } = await waitForOrder(client, key).catch((error) => {
    throw new EnvelopeError("unknown", undefined, error);
  });
  if (status.state === OrderState.UNKNOWN) {
    throw new Error("It had no effect. Send it again.");
  }
  if (status.state === OrderState.REJECTED) {
    throw new Error(explainRejection(status.rejectCode));
  }
  const { quantity } = client.catalog.getInstrument(pending.instrument);
  return {
    ...key,
    instrument: pending.instrument,
    execution: `Settled: filled ${quantity.format(filled)}`,
    remainder: describeRemainder(client, pending.instrument, status),
    quantity: BigInt(pending.quantity),
    filled,
    isOpen: status.state === OrderState.OPEN,
  };
}
