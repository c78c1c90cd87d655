import type { Client, Network, NetworkStatus } from "@kiwara/sdk";
import { useState } from "preact/hooks";
import { AccountPanel } from "./account.js";
import { BatchesPanel } from "./batches.js";
import type { DemoState } from "./demo.js";
import { MarketPanels } from "./market.js";
import { NodesPanel } from "./nodes.js";
import { usePolling } from "./polling.js";
import { useSettlement } from "./settlement.js";
import { TicketPanel } from "./ticket.js";
import { Panel, Statistics } from "./widgets.js";

const CATALOG_INTERVAL_MS = 10_000;

export function App({ client, network, demo }: { client: Client; network: Network; demo?: DemoState }) {
  const { status, resumedBatch, intervalMs, stopReason, isConnected, isReplaced } = useSettlement(client, network);
  const { value: catalog = client.catalog } = usePolling(() => client.refreshCatalog(), CATALOG_INTERVAL_MS);
  const [symbol, setSymbol] = useState(() => new URLSearchParams(location.hash.slice(1)).get("market"));
  const instrument = catalog.instruments.find((listed) => listed.symbol === symbol) ?? catalog.instruments[0];
  // The address keeps the choice for a reload or a bookmark.
  const selectInstrument = (id: number) => {
    const market = catalog.getInstrument(id).symbol;
    history.replaceState(null, "", `#${new URLSearchParams({ market })}`);
    setSymbol(market);
  };
  const banner = stopReason && (
    <p class="banner negative" role="alert">
      {stopReason}
    </p>
  );
  if (isReplaced) {
    // The data and the key belong to the previous network, and the demo's controls would act on the new one.
    return banner;
  }
  return (
    <>
      <header>
        <img src="icon.svg" alt="" width={32} />
        <div>
          <h1>Kiwara</h1>
          <p class="muted">
            Network {network.file.name}: one sealed auction every {intervalMs} ms
          </p>
        </div>
        <Statistics values={summarizeStatus(status)} />
      </header>
      {banner}
      <main>
        <div class="public">
          {instrument ? (
            <MarketPanels
              client={client}
              network={network}
              catalog={catalog}
              instrument={instrument}
              resumedBatch={resumedBatch}
              onSelect={selectInstrument}
            />
          ) : (
            <Panel title="Markets">None is listed yet. The administrator lists one with kiwara market create.</Panel>
          )}
          {status && <BatchesPanel network={network} status={status} />}
          {status && (
            <NodesPanel
              network={network}
              status={status}
              isStopped={stopReason !== undefined}
              isConnected={isConnected}
              isDemo={demo !== undefined}
            />
          )}
        </div>
        {demo && instrument && (
          <aside>
            <TicketPanel
              client={client}
              networkId={network.file.id}
              stopReason={stopReason}
              account={demo.trader.account}
              instrument={instrument}
            />
            <AccountPanel client={client} networkId={network.file.id} account={demo.trader.account} />
          </aside>
        )}
      </main>
    </>
  );
}

function summarizeStatus(status?: NetworkStatus) {
  const progress = status?.progress;
  const settled = status?.batches.find(({ batch }) => batch === progress?.settledBatch);
  return {
    "Settled batch": progress?.settledBatch,
    "Unsettled batches": progress && Math.max(Number(progress.cutBatch - progress.settledBatch), 0),
    "Envelopes awaiting a cut": status?.pendingEnvelopes,
    "Cut to settlement": settled && `${settled.settleMs} ms`,
    Connections: status?.connectionCount,
  };
}
