import {
  type Client,
  type LimitOrder,
  type OrderRequest,
  OrderState,
  type OrderStatus,
  CloseReason,
} from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { describeOrder, explainClosure, explainRejection, isUnknownStatus } from "./explanations.js";

const STATUS_INTERVAL_MS = 400;

/** What a tab stores about its pending order, so that a reload can report the outcome. */
interface PendingOrder {
  clientOrderId: string;
  instrument: number;
  quantity: string;
  description: string;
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
  /** The order's lots, and those that were not filled. */
  quantity: bigint;
  remaining: bigint;
  isOpen: boolean;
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
    await follow((step) => setSteps((previous) => [...previous, step])).then(setOutcome, setError);
    sessionStorage.removeItem(storageKey);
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
  const placeOrder = (request: OrderRequest) =>
    followOrder(async (reportStep) => {
      const order = client.buildOrder(request);
      const pending: PendingOrder = {
        clientOrderId: `${order.clientOrderId}`,
        instrument: order.instrument,
        quantity: `${order.quantity}`,
        description: describeOrder(client.catalog, order),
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
      while (isOpen) {
        await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
        // The banner reports a gateway that fails.
        const status = await client.getOrderStatus(followed.clientOrderId).catch(() => undefined);
        if (status && isOpen) {
          isOpen = status.state === OrderState.OPEN;
          setLatest({ outcome: followed, remainder: describeLaterState(client, followed, status) });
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

/** Includes the total of the fills if there have been any since `outcome`. */
function describeLaterState(client: Client, outcome: Outcome, status: OrderStatus): string {
  const remainder = describeRemainder(client, outcome.instrument, status);
  if (!remainder || status.remaining === outcome.remaining) {
    return remainder || "completely filled";
  }
  const { quantity } = client.catalog.getInstrument(outcome.instrument);
  return `filled ${quantity.format(outcome.quantity - status.remaining)} in total, ${remainder}`;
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
  const { fill, openQuantity } = (await submission.settled).orders[0] ?? {};
  reportStep(certificate?.header.epoch ? "Revealed by the matchers from escrow" : "Revealed");
  const { price, quantity } = client.catalog.getInstrument(order.instrument);
  const execution = fill ? `filled ${quantity.format(fill.quantity)} at ${price.format(fill.price)}` : "no fill";
  const remaining = BigInt(order.quantity) - (fill?.quantity ?? 0n);
  const state = openQuantity ? OrderState.OPEN : OrderState.CLOSED;
  return {
    clientOrderId: BigInt(order.clientOrderId),
    instrument: order.instrument,
    execution: `Settled after ${Math.round(performance.now() - startMs)} ms: ${execution}`,
    remainder: describeRemainder(client, order.instrument, { state, remaining, closeReason: CloseReason.EXPIRED }),
    quantity: BigInt(order.quantity),
    remaining,
    isOpen: state === OrderState.OPEN,
  };
}

async function followEarlierOrder(client: Client, pending: PendingOrder): Promise<Outcome> {
  let hasExpired = false;
  const expired = client.waitForEarlierEnvelopes().then(() => true);
  expired.catch(() => {}); // Only the loop below needs its result.
  let status = await client.getOrderStatus(BigInt(pending.clientOrderId));
  while (status.state === OrderState.UNKNOWN && !hasExpired) {
    const pause = new Promise<boolean>((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS, false));
    hasExpired = await Promise.race([expired, pause]);
    status = await client.getOrderStatus(BigInt(pending.clientOrderId));
  }
  if (status.state === OrderState.UNKNOWN) {
    throw new Error("It had no effect. Send it again.");
  }
  if (status.state === OrderState.REJECTED) {
    throw new Error(explainRejection(status.rejectCode));
  }
  const { quantity } = client.catalog.getInstrument(pending.instrument);
  return {
    clientOrderId: BigInt(pending.clientOrderId),
    instrument: pending.instrument,
    execution: `Settled: filled ${quantity.format(BigInt(pending.quantity) - status.remaining)}`,
    remainder: describeRemainder(client, pending.instrument, status),
    quantity: BigInt(pending.quantity),
    remaining: status.remaining,
    isOpen: status.state === OrderState.OPEN,
  };
}
