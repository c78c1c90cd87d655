import type { Client, Order } from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { describeOrder, explainError } from "./explanations.js";

const ERROR_DISPLAY_MS = 10_000;
const CANCELLED_MARK_MS = 2000;

/** Cancels orders. A cancelled order stays marked, because it is listed until the next read. */
export function useCancels(client: Client) {
  const [markedKeys, setMarkedKeys] = useState<string[]>([]);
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
      await client.cancelOrder(order.clientOrderId);
      setTimeout(unmarkOrder, CANCELLED_MARK_MS);
    } catch (error) {
      unmarkOrder();
      setCancelError(new Error(`Cancel of ${describeOrder(client.catalog, order)}: ${explainError(error as Error)}`));
    }
  };
  return { cancelOrder, cancelError, isCancelling: (order: Order) => markedKeys.includes(`${order.clientOrderId}`) };
}
