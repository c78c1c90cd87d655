import type { BatchStatus, Network, NetworkStatus } from "@kiwara/sdk";
import { Panel, Table } from "./widgets.js";

const VISIBLE_BATCHES = 14;

export function BatchesPanel({ network, status }: { network: Network; status: NetworkStatus }) {
  const isSettled = ({ batch }: BatchStatus) => batch <= (status.progress?.settledBatch ?? 0n);
  const renderStage = (row: BatchStatus) => {
    if (isSettled(row)) {
      return <span class="positive">settled</span>;
    }
    // A shard stores a batch only with its result certificate.
    return <span class="warning">{status.shardBatches.some((stored) => stored >= row.batch) ? "cleared" : "cut"}</span>;
  };
  const renderSigners = (signers: number[]) => (
    <span class="signers" role="img" aria-label={`matchers ${signers.join(", ")}`}>
      {network.file.matchers.map((_, matcher) => (
        <span key={matcher} class={signers.includes(matcher) ? "signed" : ""}>
          {matcher}
        </span>
      ))}
    </span>
  );
  return (
    <Panel title="Batches" detail={`A certificate has ${network.quorum} of ${network.file.matchers.length} signatures`}>
      <Table
        label="Recent batches"
        rows={status.batches.slice(-VISIBLE_BATCHES).reverse()}
        columns={{
          Batch: (row) => row.batch,
          Stage: renderStage,
          "Cut signers": (row) => renderSigners(row.cutSigners),
          "Result signers": (row) => renderSigners(row.resultSigners),
          Operations: (row) => row.operationCount,
          Fills: (row) => row.fillCount,
          ms: (row) => (isSettled(row) ? row.settleMs : undefined),
        }}
      />
    </Panel>
  );
}
