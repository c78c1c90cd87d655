/** Exact books from a snapshot and a stream of changes. */

import { Deferred } from "./deferred.js";
import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import type { Depth } from "./generated/kiwara/v1/queries_pb.js";
import type { Band, LevelChange, MarketPhase, MarketUpdate, SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import { PAGE_LIMIT, readPages, runQuery } from "./requests.js";
import type { Session } from "./session.js";
import { type Stream, Subscription } from "./stream.js";

const MAX_CONCURRENT_DEPTH_READS = 16;
const SNAPSHOT_RETRY_DELAY_MS = 200;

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

function createBook({ batch, market, ...depth }: Depth): Book {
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

/** Takes a snapshot, follows the changes, and takes another snapshot whenever the gateway omits some. */
export class BookWatcher {
  readonly stream: Stream;
  readonly #opened = new Deferred<void>();
  readonly #closed = new Deferred<void>();
  readonly #books = new Map<number, Book>();
  /** Is undefined during a snapshot. */
  #changes?: Stream;
  #isClosed = false;

  /** `instruments` is strictly increasing and not empty. */
  constructor(
    private readonly session: Session,
    private readonly instruments: number[],
    private readonly onEvent: (event: BookEvent) => void,
  ) {
    this.stream = { opened: this.#opened.promise, closed: this.#closed.promise, close: () => this.#close() };
    this.#restart();
  }

  #restart(): void {
    this.#changes?.close();
    this.#changes = undefined;
    try {
      this.session.throwIfStopped();
    } catch (error) {
      this.#close(error as Error);
      return;
    }
    this.#readSnapshot()
      .then((books) => this.#followBooks(books))
      .catch((error: Error) => this.#handleSnapshotError(error));
  }

  #handleSnapshotError(error: Error): void {
    if (!this.#isClosed && error instanceof GatewayError && error.isTransient) {
      const delayMs = Math.max(SNAPSHOT_RETRY_DELAY_MS, error.retryAfterMs);
      setTimeout(() => this.#isClosed || this.#restart(), delayMs);
    } else {
      this.#close(error);
    }
  }

  /** Reads every book at the batch of the first. */
  async #readSnapshot(): Promise<[Book, ...Book[]]> {
    const readBook = async (instrument: number, batch?: bigint) =>
      createBook(await readDepth(this.session, { instrument, batch, marketState: true }));
    const books: [Book, ...Book[]] = [await readBook(this.instruments[0] as number)];
    while (books.length < this.instruments.length) {
      const group = this.instruments.slice(books.length, books.length + MAX_CONCURRENT_DEPTH_READS);
      books.push(...(await Promise.all(group.map((instrument) => readBook(instrument, books[0].batch)))));
    }
    return books;
  }

  #followBooks(books: [Book, ...Book[]]): void {
    if (this.#isClosed) {
      return;
    }
    for (const book of books) {
      this.#books.set(book.instrument, book);
    }
    this.#emitEvent({ batch: books[0].batch, isSnapshot: true, books });
    this.#opened.resolve();
    const selection = { instruments: this.instruments, books: true, afterBatch: books[0].batch };
    const deliverBatch = (batch: SettledBatch) => {
      // A microtask lets the subscription finish its delivery before a restart closes it.
      queueMicrotask(() => this.#changes === stream && this.#handleBatch(batch));
      return true;
    };
    const { stream } = new Subscription(this.session, selection, { deliverBatch });
    this.#changes = stream;
    stream.closed.catch((error: GatewayError) =>
      error.code === ErrorCode.BATCH_LOST ? this.#restart() : this.#close(error),
    );
  }

  #handleBatch({ batch, markets }: SettledBatch): void {
    if (markets.some((update) => update.book?.omitted)) {
      this.#restart();
    } else if (markets.length > 0) {
      try {
        this.#emitEvent({ batch, isSnapshot: false, books: markets.map((update) => this.#applyUpdate(batch, update)) });
      } catch (error) {
        this.#close(error as Error);
      }
    }
  }

  #applyUpdate(batch: bigint, update: MarketUpdate): Book {
    const previous = this.#books.get(update.instrument);
    if (!previous || !update.book) {
      throw new Error(
        `the gateway sent an update of instrument ${update.instrument} in batch ${batch}, expected the changes of a subscribed book`,
      );
    }
    const [bids, changedBids] = applyLevelChanges("buy", previous.bids, update.book.bids);
    const [asks, changedAsks] = applyLevelChanges("sell", previous.asks, update.book.asks);
    const book = { ...mergeState(update, previous), batch, bids, asks, changedBids, changedAsks };
    this.#books.set(book.instrument, book);
    return book;
  }

  /** A microtask keeps an exception in `onEvent` from ending the stream. */
  #emitEvent(event: BookEvent): void {
    queueMicrotask(() => this.#isClosed || this.onEvent(event));
  }

  #close(error?: Error): void {
    this.#isClosed = true;
    this.#changes?.close();
    this.#changes = undefined;
    this.#opened.reject(error ?? new Error("the stream is closed"));
    if (error) {
      this.#closed.reject(error);
    } else {
      this.#closed.resolve();
    }
  }
}
