import {
  type Catalog,
  type Client,
  type Instrument,
  type Level,
  type Market,
  type MarketData,
  type Network,
  Phase,
  type SettledBatch,
} from "@kiwara/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { BookPanel, useBook } from "./book.js";
import { CandleChart } from "./candle-chart.js";
import { type CandleSeries, convertAuction, INTERVALS_MS, joinSeries, readCandles, selectCandles } from "./candles.js";
import { Chart, type Point } from "./chart.js";
import { RETRY_INTERVAL_MS, usePolling } from "./polling.js";
import { ErrorMessage, Panel, Statistics } from "./widgets.js";

/** The number of batches that are replayed at first. */
const HISTORY_LENGTH = 300;
const STATE_POLL_INTERVAL_MS = 1000;

interface MarketView {
  /** The auctions before the stream's first batch, and those of the stream. */
  earlier: CandleSeries;
  streamed: CandleSeries;
  /** The newest market data, which a replayed batch does not replace. */
  book?: { batch: bigint; data?: MarketData };
  auction?: { batch: bigint; data: MarketData };
  error?: Error;
}

const EMPTY_VIEW: MarketView = {
  earlier: { candles: [], isComplete: false },
  streamed: { candles: [], isComplete: true },
};

interface MarketProps {
  client: Client;
  network: Network;
  catalog: Catalog;
  instrument: Instrument;
  /** A change restarts the stream, so that it does not replay the batches that were missed. */
  resumedBatch: bigint;
  onSelect(instrumentId: number): void;
}

export function MarketPanels({ client, network, catalog, instrument, resumedBatch, onSelect }: MarketProps) {
  const { earlier, streamed, book, auction, error } = useMarket(client, network, instrument.id, resumedBatch);
  const bookView = useBook(client, instrument.id);
  const [intervalMs, setIntervalMs] = useState(INTERVALS_MS["5 s"]);
  const candles = selectCandles(streamed.isComplete ? joinSeries(earlier, streamed.candles) : streamed, intervalMs);
  const options = useMemo(
    () =>
      catalog.instruments.map(({ id, symbol, halted, delisted }) => (
        <option key={id} value={id}>
          {halted || delisted ? `${symbol} (${delisted ? "delisted" : "halted"})` : symbol}
        </option>
      )),
    [catalog],
  );
  const selector = (
    <>
      <select
        aria-label="Candle interval"
        value={intervalMs}
        onChange={(event) => setIntervalMs(Number(event.currentTarget.value))}
      >
        {Object.entries(INTERVALS_MS).map(([label, lengthMs]) => (
          <option key={label} value={lengthMs}>
            {label}
          </option>
        ))}
      </select>{" "}
      <select
        aria-label="Instrument"
        value={instrument.id}
        onChange={(event) => onSelect(Number(event.currentTarget.value))}
      >
        {options}
      </select>
    </>
  );
  const formatPrice = (ticks?: bigint) => (ticks ? instrument.price.format(ticks) : undefined);
  return (
    <>
      <Panel title="Clearing price" detail={selector}>
        <Statistics
          values={{
            Last: formatPrice(book?.data?.price),
            "Best bid": formatPrice(book?.data?.bids[0]?.price),
            "Best ask": formatPrice(book?.data?.asks[0]?.price),
          }}
        />
        <MarketState key={instrument.id} client={client} instrument={instrument} />
        <ErrorMessage error={error} />
        {candles.length > 0 && <CandleChart instrument={instrument} candles={candles} />}
      </Panel>
      <BookPanel instrument={instrument} {...bookView} />
      <Panel
        title="Last auction"
        detail={
          <>
            <span class="positive">Demand</span> and <span class="negative">supply</span> by price
          </>
        }
      >
        {auction ? (
          <Auction instrument={instrument} {...auction} />
        ) : (
          <p class="muted">{book ? "No recent batch has traded." : "Waiting for the gateway…"}</p>
        )}
      </Panel>
    </>
  );
}

function MarketState({ client, instrument }: Pick<MarketProps, "client" | "instrument">) {
  const market = usePolling(() => client.getMarket(instrument.id), STATE_POLL_INTERVAL_MS).value;
  const state =
    (instrument.delisted && "delisted") ||
    (instrument.halted && "halted") ||
    (market && describeState(instrument, market));
  return state ? <p class="warning">{`${instrument.symbol} is ${state}.`}</p> : null;
}

/** Returns an empty text in continuous trading. */
function describeState({ price, quantity }: Instrument, { band, listing, indicative }: Market): string {
  const formatEnd = (timeMs?: bigint) => (timeMs ? ` until ${new Date(Number(timeMs)).toLocaleString()}` : "");
  if (listing?.phase?.phase === Phase.CALL) {
    const auction = indicative
      ? `${quantity.format(indicative.volume)} would trade at ${price.format(indicative.price)}`
      : "nothing would trade";
    return `in a call${formatEnd(listing.phase.endMs)}. As the book stands, ${auction}`;
  }
  if (listing?.phase?.phase === Phase.CLOSED) {
    const close = listing.closePrice ? `. Its official close is ${price.format(listing.closePrice)}` : "";
    return `closed${formatEnd(listing.phase.endMs)}${close}`;
  }
  return band?.reopeningTimeMs ? `paused${formatEnd(band.reopeningTimeMs)}, because its price left the band` : "";
}

function Auction({ instrument, batch, data }: { instrument: Instrument; batch: bigint; data: MarketData }) {
  const { price, quantity } = instrument;
  const levelPrices = [...data.demand, ...data.supply, data].map((level) => Number(level.price));
  const [lowestPrice, highestPrice] = [Math.min(...levelPrices) - 1, Math.max(...levelPrices) + 1];
  const cleared: Point = [Number(data.price), Number(data.volume)];
  return (
    <>
      <Statistics
        values={{
          Batch: batch,
          Price: price.format(data.price),
          Volume: quantity.format(data.volume),
          Imbalance: quantity.format(data.imbalance),
        }}
      />
      <Chart
        label="Supply and demand curves"
        series={[
          { style: "guide", points: [[cleared[0], 0], cleared, [lowestPrice, cleared[1]]] },
          { style: "positive", points: buildStepCurve(data.demand, lowestPrice) },
          { style: "negative", points: buildStepCurve(data.supply, highestPrice) },
        ]}
        marker={cleared}
        formatX={(ticks) => price.format(ticks)}
        formatY={(lots) => quantity.format(lots)}
      />
    </>
  );
}

/** Returns the corners of a cumulative curve that rises from 0 at its best price and extends to `endPrice`. */
function buildStepCurve(levels: Level[], endPrice: number): Point[] {
  const corners = levels.flatMap(({ price, quantity }, index): Point[] => [
    [Number(price), Number(levels[index - 1]?.quantity ?? 0)],
    [Number(price), Number(quantity)],
  ]);
  return [...corners, [endPrice, corners.at(-1)?.[1] ?? 0]];
}

function useMarket(client: Client, network: Network, instrumentId: number, resumedBatch: bigint): MarketView {
  const [view, setView] = useState<MarketView>(EMPTY_VIEW);
  const [attempt, setAttempt] = useState(0);
  useEffect(() => {
    let isSelected = true;
    const updateView = (update: (previous: MarketView) => MarketView) => isSelected && setView(update);
    setView(EMPTY_VIEW);
    const oldestBatch = BigInt(
      Math.max(Number(client.settledBatch) - HISTORY_LENGTH, Number(resumedBatch) - HISTORY_LENGTH, 0),
    );
    // A cursor among the batches that a recovery has skipped would get BATCH_LOST.
    const recovery = network.findRecovery(oldestBatch);
    const afterBatch = recovery ? recovery.resumeBatch - 1n : oldestBatch;
    // The stream begins with old batches, so the current book comes from a query.
    const loaded = client.getMarket(instrumentId).then(({ batch, data }) =>
      updateView((previous) => ({
        ...previous,
        book: previous.book && previous.book.batch > batch ? previous.book : { batch, data },
      })),
    );
    const stream = client.watchMarkets({ instruments: [instrumentId], afterBatch }, (settled) => {
      updateView((previous) => applyBatch(previous, settled));
    });
    const loadCandles = async () => {
      for await (const earlier of readCandles(client, instrumentId, afterBatch)) {
        updateView((previous) => ({ ...previous, earlier }));
        if (!isSelected) {
          return;
        }
      }
    };
    Promise.all([loaded, loadCandles(), stream.closed]).catch((error) => {
      updateView((previous) => ({ ...previous, error }));
      setTimeout(() => isSelected && setAttempt(attempt + 1), RETRY_INTERVAL_MS);
    });
    return () => {
      isSelected = false;
      stream.close();
    };
  }, [client, network, instrumentId, resumedBatch, attempt]);
  return view;
}

function applyBatch(view: MarketView, { batch, timeMs, markets }: SettledBatch): MarketView {
  const data = markets[0]?.data;
  const book = data && batch > (view.book?.batch ?? 0n) ? { batch, data } : view.book;
  if (!data?.volume) {
    return data ? { ...view, book } : view;
  }
  return {
    ...view,
    book,
    auction: { batch, data },
    streamed: joinSeries(view.streamed, [convertAuction(timeMs, data)]),
  };
}
