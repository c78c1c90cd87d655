import type { Client, Order } from "@kiwara/sdk";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { describeOrder, explainError } from "./explanations.js";
import { executeOperation } from "./operations.js";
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
      await executeOperation(client, { kind: "cancelOrder", clientOrderId: order.clientOrderId });
      setTimeout(unmarkOrder, CANCELLED_MARK_MS);
    } catch (error) {
      unmarkOrder();
      setCancelError(new Error(`Cancel of ${describeOrder(client.catalog, order)}: ${explainError(error as Error)}`));
    }
  };
  return { cancelOrder, cancelError, isCancelling: (order: Order) => markedKeys.includes(`${order.clientOrderId}`) };
}
