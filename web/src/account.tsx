import { type Balance, type Client, type Fill, type Order, RecordKind, Side } from "@kiwara/sdk";
import { useState } from "preact/hooks";
import { useClickGuard } from "./click-guard.js";
import { usePolling } from "./polling.js";
import { ErrorMessage, Panel, Table } from "./widgets.js";

const POLL_INTERVAL_MS = 400;
const VISIBLE_FILLS = 6;

interface AccountView {
  batch: bigint;
  balances: Balance[];
  /** `quantity` is the part that is still open. */
  openOrders: Order[];
  /** Newest first. */
  fills: (Fill & { batch: bigint })[];
}

export function AccountPanel({ client, account }: { client: Client; account: number }) {
  const { value: view, error } = usePolling<AccountView>(
    (previous) => loadAccount(client, account, previous),
    POLL_INTERVAL_MS,
  );
  const [cancelError, setCancelError] = useState<Error>();
  const guardClick = useClickGuard();
  const cancelOrder = (order: Order) =>
    client.cancelOrder(order.clientOrderId).then(() => setCancelError(undefined), setCancelError);
  const { catalog } = client;
  const renderSide = ({ side, instrument }: Order | Fill) => (
    <span class={side === Side.BUY ? "positive" : "negative"}>
      {side === Side.BUY ? "Buy" : "Sell"} {catalog.getInstrument(instrument).symbol}
    </span>
  );
  const sizeColumns = {
    Quantity: (row: Order | Fill) => catalog.getInstrument(row.instrument).quantity.format(row.quantity),
    Price: (row: Order | Fill) => catalog.getInstrument(row.instrument).price.format(row.price),
  };
  return (
    <Panel title="Demo trader" detail={`Account ${account}`}>
      <ErrorMessage error={error ?? cancelError} />
      <Table
        label="Balances"
        rows={view?.balances ?? []}
        columns={{
          Asset: ({ asset }) => catalog.getAsset(asset).symbol,
          Balance: ({ asset, amount }) => catalog.getAsset(asset).amount.format(amount),
        }}
      />
      <Table
        label="Open orders"
        rows={view?.openOrders ?? []}
        getKey={(order) => `${order.clientOrderId}`}
        columns={{
          "Open order": renderSide,
          ...sizeColumns,
          "": (order) => (
            <button type="button" class="compact" {...guardClick(() => cancelOrder(order))}>
              Cancel
            </button>
          ),
        }}
      />
      <Table
        label="Fills"
        rows={view?.fills ?? []}
        columns={{ Fill: renderSide, ...sizeColumns, Batch: (fill) => fill.batch }}
      />
    </Panel>
  );
}

async function loadAccount(client: Client, account: number, previous?: AccountView): Promise<AccountView> {
  const [{ batch, balances }, { orders }] = await Promise.all([client.getBalances(account), client.getOpenOrders()]);
  const openOrders = orders.flatMap(({ order, remaining }) => (order ? [{ ...order, quantity: remaining }] : []));
  const newFills = await loadFills(client, (previous?.batch ?? 0n) + 1n, batch);
  const fills = [...newFills, ...(previous?.fills ?? [])].slice(0, VISIBLE_FILLS);
  const { assets, instruments } = client.catalog;
  if (
    balances.some(({ asset }) => !assets[asset]) ||
    [...openOrders, ...fills].some((row) => !instruments[row.instrument])
  ) {
    await client.refreshCatalog();
  }
  return { batch, balances, openOrders, fills };
}

/** Returns the newest fills of the inclusive range, and stops reading once it has VISIBLE_FILLS. */
async function loadFills(client: Client, firstBatch: bigint, lastBatch: bigint): Promise<AccountView["fills"]> {
  const fills: AccountView["fills"] = [];
  const query = { firstBatch, lastBatch, newestFirst: true, kinds: [RecordKind.FILL] };
  for await (const { batch, traders } of firstBatch <= lastBatch ? client.readHistory(query) : []) {
    const records = traders[0]?.records ?? [];
    fills.push(...records.flatMap(({ record }) => (record.case === "fill" ? [{ ...record.value, batch }] : [])));
    if (fills.length >= VISIBLE_FILLS) {
      break;
    }
  }
  return fills;
}
