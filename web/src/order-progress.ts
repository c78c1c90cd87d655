import { type Client, type LimitOrder, type OrderRequest, OrderState, Side } from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { explainClosure, explainRejection } from "./explanations.js";

const STATUS_INTERVAL_MS = 400;

/** What a tab stores about its pending order, so that a reload can report the outcome. */
interface PendingOrder {
  clientOrderId: string;
  instrument: number;
  quantity: string;
  description: string;
}

type ReportStep = (step: string) => void;

/** Places one order at a time and follows it, also across a reload. `storageKey` identifies the network. */
export function useOrderProgress(client: Client, storageKey: string) {
  const [steps, setSteps] = useState<string[]>([]);
  const [error, setError] = useState<Error>();
  const [isPending, setPending] = useState(() => storageKey in sessionStorage);
  const followOrder = async (follow: (reportStep: ReportStep) => Promise<void>) => {
    setSteps([]);
    setError(undefined);
    setPending(true);
    await follow((step) => setSteps((previous) => [...previous, step])).catch(setError);
    sessionStorage.removeItem(storageKey);
    setPending(false);
  };
  useEffect(() => {
    const stored = sessionStorage.getItem(storageKey);
    if (stored) {
      followOrder((reportStep) => followEarlierOrder(client, JSON.parse(stored), reportStep));
    }
  }, [client, storageKey]);
  const placeOrder = (request: OrderRequest) =>
    followOrder(async (reportStep) => {
      const order = client.buildOrder(request);
      const { id, symbol } = client.catalog.getInstrument(request.instrument);
      const pending: PendingOrder = {
        clientOrderId: `${order.clientOrderId}`,
        instrument: id,
        quantity: `${order.quantity}`,
        description: `${order.side === Side.BUY ? "Buy" : "Sell"} ${request.quantity} ${symbol} at ${request.price}`,
      };
      sessionStorage.setItem(storageKey, JSON.stringify(pending));
      await submitOrder(client, order, pending.description, reportStep);
    });
  return { steps, error, isPending, placeOrder };
}

async function submitOrder(client: Client, order: LimitOrder, description: string, reportStep: ReportStep) {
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
  const unfilledLots = BigInt(order.quantity) - (fill?.quantity ?? 0n);
  const remainder = unfilledLots ? `, ${quantity.format(unfilledLots)} ${openQuantity ? "still open" : "expired"}` : "";
  reportStep(`Settled after ${Math.round(performance.now() - startMs)} ms: ${execution}${remainder}`);
}

async function followEarlierOrder(client: Client, pending: PendingOrder, reportStep: ReportStep) {
  reportStep(`${pending.description}: sent before the reload`);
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
  const state = status.state === OrderState.OPEN ? "still open" : explainClosure(status.closeReason);
  const remainder = status.remaining ? `, ${quantity.format(status.remaining)} ${state}` : "";
  reportStep(`Settled: filled ${quantity.format(BigInt(pending.quantity) - status.remaining)}${remainder}`);
}
