import type { Client, Network, NetworkStatus } from "@kiwara/sdk";
import { usePolling } from "./polling.js";

// Not a divisor of the usual batch interval, so that the samples fall on every stage of a batch.
const STATUS_INTERVAL_MS = 130;
/** Settlement counts as stopped when the next batch is this late. */
const STOPPED_AFTER_MS = 2000;

/** Polls the network's status. `stopReason` is set while no batch settles. */
export function useSettlement(client: Client, network: Network) {
  const { value, error } = usePolling<{ status: NetworkStatus; advancedAtMs: number }>(async (previous) => {
    const status = await client.getNetworkStatus();
    const isUnchanged = previous && previous.status.progress?.settledBatch === status.progress?.settledBatch;
    return { status, advancedAtMs: isUnchanged ? previous.advancedAtMs : performance.now() };
  }, STATUS_INTERVAL_MS);
  const intervalMs = network.getParameters(value?.status.progress?.cutBatch ?? 0).batch_interval_ms;
  let stopReason: string | undefined;
  if (error) {
    stopReason = "The gateway does not answer. The console reconnects by itself.";
  } else if (value && performance.now() - value.advancedAtMs > intervalMs + STOPPED_AFTER_MS) {
    stopReason = `Settlement has stopped: ${findStopCause(network, value.status)}.`;
  }
  return { status: value?.status, intervalMs, stopReason };
}

function findStopCause(network: Network, { matchersConnected, shardBatches, progress }: NetworkStatus): string {
  const connectedCount = matchersConnected.filter(Boolean).length;
  if (connectedCount < network.quorum) {
    return `${connectedCount} of ${matchersConnected.length} matchers are reachable, and ${network.quorum} are needed`;
  }
  const behindCount = shardBatches.filter((batch) => batch <= (progress?.settledBatch ?? 0n)).length;
  if (behindCount < shardBatches.length) {
    return `${behindCount} ledger shards have not stored the next batch`;
  }
  return progress?.cutBatch === progress?.settledBatch
    ? "the matchers do not agree on the next batch"
    : "the ledger has not stored the next batch";
}
