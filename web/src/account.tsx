import { type Balance, type Client, type Fill, type Order, RecordKind, Side } from "@kiwara/sdk";
import { useRef, useState } from "preact/hooks";
import { useCancels } from "./cancels.js";
import { useClickGuard } from "./click-guard.js";
import { usePolling } from "./polling.js";
import { RepriceForm } from "./reprice.js";
import { ErrorMessage, Panel, Table } from "./widgets.js";

const POLL_INTERVAL_MS = 400;
const FILLS_PER_PAGE = 6;

interface AccountView {
  batch: bigint;
  balances: Balance[];
  /** `quantity` is the part that is still open. */
  openOrders: Order[];
  /** Whole batches, newest first. */
  fills: (Fill & { batch: bigint })[];
  /** The highest batch that was not searched for fills, or 0. */
  unreadBatch: bigint;
}

export function AccountPanel({ client, networkId, account }: { client: Client; networkId: string; account: number }) {
  const fillCount = useRef(FILLS_PER_PAGE);
  const { value: view, error } = usePolling<AccountView>(
    (previous) => loadAccount(client, account, fillCount.current, previous),
    POLL_INTERVAL_MS,
  );
  const { cancelOrder, isCancelling, cancelError } = useCancels(client, `pending-cancels-${networkId}`);
  const guardClick = useClickGuard();
  const [repricedId, setRepricedId] = useState<bigint>();
  const repriced = view?.openOrders.find(({ clientOrderId }) => clientOrderId === repricedId);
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
      <ErrorMessage error={error} />
      <Table
        label="Balances"
        rows={view?.balances ?? []}
        columns={{
          Asset: ({ asset }) => catalog.getAsset(asset).symbol,
          Balance: ({ asset, amount }) => catalog.getAsset(asset).amount.format(amount),
          Reserved: ({ asset, reserved }) => catalog.getAsset(asset).amount.format(reserved),
          Available: ({ asset, available }) => catalog.getAsset(asset).amount.format(available),
        }}
      />
      <Table
        label="Open orders"
        rows={view?.openOrders ?? []}
        getKey={(order) => `${order.clientOrderId}`}
        columns={{
          "Open order": renderSide,
          ...sizeColumns,
          "": (order) =>
            isCancelling(order) ? (
              <span class="warning">Cancelling…</span>
            ) : (
              <>
                <button type="button" class="compact" {...guardClick(() => cancelOrder(order))}>
                  Cancel
                </button>{" "}
                <button type="button" class="compact" {...guardClick(() => setRepricedId(order.clientOrderId))}>
                  Reprice
                </button>
              </>
            ),
        }}
      />
      {repriced && (
        <RepriceForm
          key={`${repricedId}`}
          client={client}
          order={repriced}
          onClose={() => setRepricedId((current) => (current === repricedId ? undefined : current))}
        />
      )}
      <ErrorMessage error={cancelError} />
      <Table
        label="Fills"
        rows={view?.fills.slice(0, fillCount.current) ?? []}
        columns={{
          Fill: renderSide,
          ...sizeColumns,
          Fee: ({ instrument, fee }) => catalog.getAsset(catalog.getInstrument(instrument).quote).amount.format(fee),
          Batch: (fill) => fill.batch,
        }}
      />
      {view && view.fills.length > fillCount.current && (
        <button
          type="button"
          class="compact"
          onClick={() => {
            fillCount.current += FILLS_PER_PAGE;
          }}
        >
          Show older fills
        </button>
      )}
    </Panel>
  );
}

async function loadAccount(
  client: Client,
  account: number,
  fillCount: number,
  previous?: AccountView,
): Promise<AccountView> {
  const [{ batch, balances }, { orders }] = await Promise.all([client.getBalances(account), client.getOpenOrders()]);
  const openOrders = orders.flatMap(({ order, remaining }) => (order ? [{ ...order, quantity: remaining }] : []));
  const newer = await loadFills(client, (previous?.batch ?? batch) + 1n, batch, Infinity);
  const known = [...newer.fills, ...(previous?.fills ?? [])];
  // One more fill than is visible shows whether there are older ones.
  const older = await loadFills(client, 1n, previous?.unreadBatch ?? batch, fillCount + 1 - known.length);
  const fills = [...known, ...older.fills];
  const { assets, instruments } = client.catalog;
  if (
    balances.some(({ asset }) => !assets[asset]) ||
    [...openOrders, ...fills].some((row) => !instruments[row.instrument])
  ) {
    await client.refreshCatalog();
  }
  return { batch, balances, openOrders, fills, unreadBatch: older.unreadBatch };
}

/** Returns the newest fills of the inclusive range, and stops reading once it has `count`. */
async function loadFills(client: Client, firstBatch: bigint, lastBatch: bigint, count: number) {
  const fills: AccountView["fills"] = [];
  if (count <= 0 || firstBatch > lastBatch) {
    return { fills, unreadBatch: lastBatch };
  }
  for await (const { batch, traders } of client.readHistory({
    firstBatch,
    lastBatch,
    newestFirst: true,
    kinds: [RecordKind.FILL],
  })) {
    const records = traders[0]?.records ?? [];
    fills.push(...records.flatMap(({ record }) => (record.case === "fill" ? [{ ...record.value, batch }] : [])));
    if (fills.length >= count) {
      return { fills, unreadBatch: batch - 1n };
    }
  }
  return { fills, unreadBatch: firstBatch - 1n };
}
