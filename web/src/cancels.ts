import { type Client, EnvelopeError, type Order, type Resolution } from "@kiwara/sdk";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { describeOrder, explainError, explainRejection, isUnknownStatus } from "./explanations.js";
import { retryQuery } from "./polling.js";

const ERROR_DISPLAY_MS = 10_000;
const CANCELLED_MARK_MS = 2000;

/**
 * Cancels orders. A cancelled order stays marked, because it is listed until the next read. A mark survives a reload
 * under `storageKey`, until its cancel has settled or expired.
 */
export function useCancels(client: Client, storageKey: string) {
  const [earlierKeys] = useState<string[]>(() => JSON.parse(sessionStorage.getItem(storageKey) ?? "[]"));
  const [markedKeys, setMarkedKeys] = useState(earlierKeys);
  useLayoutEffect(() => sessionStorage.setItem(storageKey, JSON.stringify(markedKeys)), [storageKey, markedKeys]);
  useEffect(() => {
    const unmarkOrders = () => setMarkedKeys((keys) => keys.filter((key) => !earlierKeys.includes(key)));
    if (earlierKeys.length > 0) {
      retryQuery(() => client.waitForEarlierEnvelopes()).then(unmarkOrders, unmarkOrders);
    }
  }, [client, earlierKeys]);
  const [cancelError, setCancelError] = useState<Error>();
  useEffect(() => {
    const timer = setTimeout(() => setCancelError(undefined), ERROR_DISPLAY_MS);
    return () => clearTimeout(timer);
  }, [cancelError]);
  const cancelOrder = async (order: Order) => {
    const key = `${order.clientOrderId}`;
    const unmarkOrder = () => setMarkedKeys((keys) => keys.filter((other) => other !== key));
    setCancelError(undefined);
    setMarkedKeys((keys) => [...keys, key]);
    try {
      await executeCancel(client, order);
      setTimeout(unmarkOrder, CANCELLED_MARK_MS);
    } catch (error) {
      unmarkOrder();
      setCancelError(new Error(`Cancel of ${describeOrder(client.catalog, order)}: ${explainError(error as Error)}`));
    }
  };
  return { cancelOrder, cancelError, isCancelling: (order: Order) => markedKeys.includes(`${order.clientOrderId}`) };
}

/** Resolves an unknown status, so that the cancel ends with a definite outcome once the gateway answers. */
async function executeCancel(client: Client, order: Order): Promise<void> {
  let failure: unknown = await client.cancelOrder(order.clientOrderId).then(
    () => undefined,
    (error) => error,
  );
  while (isUnknownStatus(failure)) {
    const { handle } = failure;
    failure = await retryQuery(() => client.resolve(handle)).then(describeFailure, (error) => error);
  }
  if (failure) {
    throw failure;
  }
}

function describeFailure({ state, status, batch, codes }: Resolution): Error | undefined {
  if (status !== "applied") {
    return new EnvelopeError(status, batch);
  }
  return state === "rejected" && codes[0] !== undefined ? new Error(explainRejection(codes[0])) : undefined;
}
