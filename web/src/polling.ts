import { GatewayError } from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";

interface Polled<Value> {
  /** The last value that loaded. */
  value?: Value;
  /** Set if the last attempt failed or is overdue. */
  error?: Error;
}

const OVERDUE_MS = 2000;
export const RETRY_INTERVAL_MS = 1000;

/** Repeats `query` until it succeeds, or fails with an error that is not transient. */
export async function retryQuery<Value>(query: () => Promise<Value>): Promise<Value> {
  for (;;) {
    try {
      return await query();
    } catch (error) {
      if (!(error instanceof GatewayError && error.isTransient)) {
        throw error;
      }
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}

/** Calls the `load` of the first render repeatedly, with its previous value, pausing `intervalMs` between calls. */
export function usePolling<Value>(load: (previous?: Value) => Promise<Value>, intervalMs: number): Polled<Value> {
  const [polled, setPolled] = useState<Polled<Value>>({});
  useEffect(() => {
    let isMounted = true;
    const poll = async (previous?: Value) => {
      const reportError = (error: Error) => setPolled({ value: previous, error });
      const overdueTimer = setTimeout(() => reportError(new Error("The gateway does not answer.")), OVERDUE_MS);
      let value = previous;
      try {
        value = await load(previous);
        setPolled({ value });
      } catch (error) {
        reportError(error as Error);
      }
      clearTimeout(overdueTimer);
      setTimeout(() => isMounted && poll(value), intervalMs);
    };
    poll();
    return () => {
      isMounted = false;
    };
  }, [intervalMs]);
  return polled;
}
