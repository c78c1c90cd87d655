/** Sums auctions into candles. */

import type { Client } from "@kiwara/sdk";

/** Each is a multiple of the first. */
export const INTERVALS_MS = { "5 s": 5000, "15 s": 15_000, "1 min": 60_000 };
const SHORTEST_INTERVAL_MS = INTERVALS_MS["5 s"];
export const SHOWN_CANDLES = 40;
const MAX_KEPT_CANDLES = ((SHOWN_CANDLES + 1) * INTERVALS_MS["1 min"]) / SHORTEST_INTERVAL_MS;
/** Bounds what a page load takes of the budget that all anonymous clients share. */
const MAX_HISTORY_PAGES = 6;
const HISTORY_PAGE_TRADES = 2000;

/** Prices are ticks, and the volume is in lots. */
export interface Candle {
  startMs: number;
  open: bigint;
  high: bigint;
  low: bigint;
  close: bigint;
  volume: bigint;
}

/** Candles of the shortest interval, oldest first. */
export interface CandleSeries {
  candles: Candle[];
  /** Whether no auction precedes the first candle's. */
  isComplete: boolean;
}

export function convertAuction(timeMs: bigint, { price, volume }: { price: bigint; volume: bigint }): Candle {
  return { startMs: Number(timeMs), open: price, high: price, low: price, close: price, volume };
}

/** Takes and returns candles oldest first. */
function mergeCandles(parts: Candle[], intervalMs: number): Candle[] {
  const merged: Candle[] = [];
  for (const part of parts) {
    const startMs = part.startMs - (part.startMs % intervalMs);
    const last = merged.at(-1);
    if (last?.startMs === startMs) {
      last.high = part.high > last.high ? part.high : last.high;
      last.low = part.low < last.low ? part.low : last.low;
      last.close = part.close;
      last.volume += part.volume;
    } else {
      merged.push({ ...part, startMs });
    }
  }
  return merged;
}

export function joinSeries(earlier: CandleSeries, later: Candle[]): CandleSeries {
  const candles = mergeCandles([...earlier.candles, ...later], SHORTEST_INTERVAL_MS);
  const isComplete = earlier.isComplete && candles.length <= MAX_KEPT_CANDLES;
  return { candles: candles.slice(-MAX_KEPT_CANDLES), isComplete };
}

/** Returns the latest candles of `intervalMs`, without a first one that may lack auctions. */
export function selectCandles({ candles, isComplete }: CandleSeries, intervalMs: number): Candle[] {
  return mergeCandles(candles, intervalMs)
    .slice(isComplete ? 0 : 1)
    .slice(-SHOWN_CANDLES);
}

/** Yields ever longer series of the auctions up to `lastBatch`. */
export async function* readCandles(
  client: Client,
  instrument: number,
  lastBatch: bigint,
): AsyncGenerator<CandleSeries> {
  let series: CandleSeries = { candles: [], isComplete: lastBatch === 0n };
  let nextBatch = lastBatch;
  yield series;
  for (
    let count = 0;
    count < MAX_HISTORY_PAGES && nextBatch > 0n && series.candles.length < MAX_KEPT_CANDLES;
    count++
  ) {
    const page = await client.getTrades(instrument, { lastBatch: nextBatch, limit: HISTORY_PAGE_TRADES });
    const candles = page.trades.reverse().map((trade) => convertAuction(trade.timeMs, trade));
    nextBatch = page.nextBatch;
    series = joinSeries({ candles, isComplete: nextBatch === 0n }, series.candles);
    yield series;
  }
}
