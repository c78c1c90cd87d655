import { type Client, Network, type NetworkStatus } from "@kiwara/sdk";
import { useRef } from "preact/hooks";
import { RETRY_INTERVAL_MS, usePolling } from "./polling.js";

// Not a divisor of the usual batch interval, so that the samples fall on every stage of a batch.
const STATUS_INTERVAL_MS = 130;
/** Settlement counts as stopped when the next batch is this late. */
const STOPPED_AFTER_MS = 2000;
/** A console that has missed this many batches loads the current state instead of replaying them. */
const MAX_MISSED_BATCHES = 25n;

interface Sample {
  status: NetworkStatus;
  advancedAtMs: number;
  /** The settled batch at which the console last resumed after a gap. */
  resumedBatch: bigint;
}

/** Polls the network's status. `stopReason` is set while no batch settles. */
export function useSettlement(client: Client, network: Network) {
  const { value, error } = usePolling<Sample>(async (previous) => {
    const status = await client.getNetworkStatus();
    const isUnchanged = previous && previous.status.progress?.settledBatch === status.progress?.settledBatch;
    const settledBatch = status.progress?.settledBatch ?? 0n;
    const hasGap = previous && settledBatch - (previous.status.progress?.settledBatch ?? 0n) > MAX_MISSED_BATCHES;
    return {
      status,
      advancedAtMs: isUnchanged ? previous.advancedAtMs : performance.now(),
      resumedBatch: hasGap ? settledBatch : (previous?.resumedBatch ?? 0n),
    };
  }, STATUS_INTERVAL_MS);
  const intervalMs = network.getParameters(value?.status.progress?.cutBatch ?? 0).batch_interval_ms;
  const hasNetworkChanged = useNetworkChange(network, error !== undefined);
  let stopReason: string | undefined;
  const isReplaced = error !== undefined && hasNetworkChanged;
  if (isReplaced) {
    stopReason = "The gateway now serves another network. Reload the page.";
  } else if (error) {
    stopReason = "The gateway does not answer. The console reconnects by itself.";
  } else if (value && performance.now() - value.advancedAtMs > intervalMs + STOPPED_AFTER_MS) {
    stopReason = `Settlement has stopped: ${findStopCause(network, value.status)}.`;
  }
  return {
    status: value?.status,
    resumedBatch: value?.resumedBatch ?? 0n,
    intervalMs,
    stopReason,
    isConnected: !error,
    isReplaced,
  };
}

/** Reads the origin's network file while the gateway does not answer, because the SDK refuses another network's. */
function useNetworkChange(network: Network, isDisconnected: boolean): boolean {
  const needsCheck = useRef(false);
  needsCheck.current = isDisconnected;
  const { value } = usePolling(
    async () => needsCheck.current && (await fetchNetwork()).file.id !== network.file.id,
    RETRY_INTERVAL_MS,
  );
  return value ?? false;
}

export async function fetchNetwork(): Promise<Network> {
  return Network.fromJson(await (await fetch("/network.json", { cache: "no-store" })).text());
}

function findStopCause(network: Network, status: NetworkStatus): string {
  const { matchersConnected, shardBatches, unreachableShard, disagreeingMatchers, progress } = status;
  const settledBatch = progress?.settledBatch ?? 0n;
  const connectedCount = matchersConnected.filter(Boolean).length;
  if (connectedCount < network.quorum) {
    const suspendedCount = status.suspendedMatchers.length;
    const suspensions = suspendedCount > 0 ? `. The gateway has suspended ${suspendedCount} of the others` : "";
    return `${connectedCount} of ${matchersConnected.length} matchers are up, and ${network.quorum} are needed${suspensions}`;
  }
  if (unreachableShard !== undefined) {
    return `most replicas of ledger shard ${unreachableShard} are unreachable`;
  }
  // A shard stores a batch only with its result certificate, so one that is ahead clears the matchers.
  const behindCount = shardBatches.filter((batch) => batch <= settledBatch).length;
  if (behindCount < shardBatches.length) {
    return `${behindCount} ledger shards have not stored the next batch`;
  }
  const subject = progress?.cutBatch === settledBatch ? "contents" : "result";
  const topic = `the ${subject} of batch ${settledBatch + 1n}`;
  if (disagreeingMatchers.length > 0) {
    const names = new Intl.ListFormat("en-GB").format(disagreeingMatchers.map(String));
    const clause = disagreeingMatchers.length === 1 ? `matcher ${names} disagrees` : `matchers ${names} disagree`;
    return `${clause} with others on ${topic}, and ${network.quorum} must agree`;
  }
  return `no ${network.quorum} matchers have agreed on ${topic}`;
}
