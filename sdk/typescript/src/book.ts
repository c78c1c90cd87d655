/** Exact books, and the changes that a stream makes to them. */

import { create } from "@bufbuild/protobuf";
import type { Depth } from "./generated/kiwara/v1/queries_pb.js";
import {
  type Band,
  type LevelChange,
  type MarketPhase,
  type MarketUpdate,
  MarketUpdateSchema,
} from "./generated/kiwara/v1/records_pb.js";
import { PAGE_LIMIT, readPages, runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** The open quantity at one price, in lots and ticks. */
export interface BookLevel {
  readonly price: bigint;
  readonly quantity: bigint;
}

/** An instrument after one batch. It is never modified, so it may be kept. */
export interface Book {
  readonly instrument: number;
  readonly batch: bigint;
  /** Every level, best price first. */
  readonly bids: readonly BookLevel[];
  readonly asks: readonly BookLevel[];
  /** The latest clearing price, or 0. */
  readonly lastPrice: bigint;
  readonly halted: boolean;
  readonly delisted: boolean;
  /** The band's reference and the end of a pause. */
  readonly band?: Band;
  /** The phase and its end. In a call, `bids` and `asks` can cross. */
  readonly phase?: MarketPhase;
  /** The levels that `batch` has changed, with a quantity of 0 for a removed one. In a snapshot, every level. */
  readonly changedBids: readonly BookLevel[];
  readonly changedAsks: readonly BookLevel[];
  /** The auction and the other changes of `batch`. In a snapshot it has the whole state, and no volume. */
  readonly update: MarketUpdate;
}

/** The books that one batch has changed, by increasing instrument. */
export interface BookEvent {
  batch: bigint;
  /** Whether `books` has every book, and batches since the previous event may have been skipped. */
  isSnapshot: boolean;
  books: Book[];
}

/** Reads every level at `batch`, or else at the latest batch. */
export async function readDepth(
  session: Session,
  request: { instrument: number; batch?: bigint; marketState?: boolean },
): Promise<Depth> {
  const { pages, lastPage } = await readPages<Depth>(
    (previous) => {
      const batch = previous?.batch ?? request.batch;
      const value = { ...request, offset: previous?.nextOffset, limit: PAGE_LIMIT, batch };
      return runQuery(session, { case: "getDepth", value }, "depth");
    },
    (page) => page.nextOffset,
  );
  const [bids, asks] = [pages.flatMap((page) => page.bids), pages.flatMap((page) => page.asks)];
  return { ...lastPage, bids, asks, market: pages[0]?.market };
}

function mergeState(update: MarketUpdate, previous?: Book) {
  return {
    update,
    instrument: update.instrument,
    lastPrice: update.data?.price ?? previous?.lastPrice ?? 0n,
    halted: update.halted ?? previous?.halted ?? false,
    delisted: update.delisted ?? previous?.delisted ?? false,
    band: update.band ?? previous?.band,
    phase: update.phase ?? previous?.phase,
  };
}

export function createBook({ batch, market, ...depth }: Depth): Book {
  if (!market) {
    throw new Error("the gateway sent a depth without its state; book streams need release 0.6.0");
  }
  const convertLevel = ({ price, quantity }: BookLevel) => ({ price, quantity });
  const [bids, asks] = [depth.bids.map(convertLevel), depth.asks.map(convertLevel)];
  return { ...mergeState(market), batch, bids, asks, changedBids: bids, changedAsks: asks };
}

/** Returns the new levels and the changed ones. It does not modify `levels`. */
export function applyLevelChanges(
  side: "buy" | "sell",
  levels: readonly BookLevel[],
  changes: readonly Pick<LevelChange, "price" | "addedQuantity">[],
): [sums: readonly BookLevel[], changed: BookLevel[]] {
  if (changes.length === 0) {
    return [levels, []];
  }
  const isBetter = (left: bigint, right: bigint) => (side === "buy" ? left > right : left < right);
  const sums: BookLevel[] = [];
  const changed: BookLevel[] = [];
  let index = 0;
  for (const { price, addedQuantity } of changes) {
    const previousPrice = changed.at(-1)?.price;
    if (previousPrice !== undefined && !isBetter(previousPrice, price)) {
      throw new Error(`the gateway's ${side} price ${price} follows ${previousPrice}, expected the best price first`);
    }
    let level = levels[index];
    while (level && isBetter(level.price, price)) {
      sums.push(level);
      index++;
      level = levels[index];
    }
    let quantity = addedQuantity;
    if (level?.price === price) {
      quantity += level.quantity;
      index++;
    }
    if (quantity < 0n) {
      throw new Error(`the gateway's ${side} level at ${price} ticks has ${quantity} lots, expected at least 0`);
    }
    changed.push({ price, quantity });
    if (quantity > 0n) {
      sums.push({ price, quantity });
    }
  }
  return [sums.concat(levels.slice(index)), changed];
}

/** Returns the book after `batch`. `previous` is undefined if the instrument is not subscribed. */
export function applyUpdate(previous: Book | undefined, batch: bigint, update: MarketUpdate): Book {
  if (!previous || !update.book) {
    throw new Error(
      `the gateway sent an update of instrument ${update.instrument} in batch ${batch}, expected the changes of a subscribed book`,
    );
  }
  const [bids, changedBids] = applyLevelChanges("buy", previous.bids, update.book.bids);
  const [asks, changedAsks] = applyLevelChanges("sell", previous.asks, update.book.asks);
  return { ...mergeState(update, previous), batch, bids, asks, changedBids, changedAsks };
}

/** Is `applyUpdate` for a book of a snapshot, and returns one. */
export function applyToSnapshot(previous: Book, batch: bigint, update: MarketUpdate): Book {
  const book = applyUpdate(previous, batch, update);
  const { instrument, halted, delisted, band, phase } = book;
  const { price, bids, asks } = update.data ?? previous.update.data ?? {};
  const state = create(MarketUpdateSchema, { instrument, halted, delisted, band, phase, data: { price, bids, asks } });
  return { ...book, update: state, changedBids: book.bids, changedAsks: book.asks };
}
