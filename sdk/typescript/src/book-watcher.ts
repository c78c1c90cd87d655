/** Exact books from a snapshot and a stream of changes. */

import { applyUpdate, type Book, type BookEvent } from "./book.js";
import { SnapshotReader } from "./book-snapshot.js";
import { Deferred } from "./deferred.js";
import type { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import type { MarketUpdate, SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Session } from "./session.js";
import { type Stream, Subscription } from "./stream.js";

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
    new SnapshotReader(this.session, this.instruments, () => this.#isClosed)
      .readSnapshot()
      .then((snapshot) => this.#followBooks(snapshot))
      .catch((error: Error) => this.#close(error));
  }

  #followBooks(snapshot: BookEvent): void {
    if (this.#isClosed) {
      return;
    }
    for (const book of snapshot.books) {
      this.#books.set(book.instrument, book);
    }
    this.#emitEvent(snapshot);
    this.#opened.resolve();
    const selection = { instruments: this.instruments, books: true, afterBatch: snapshot.batch };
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
    const book = applyUpdate(this.#books.get(update.instrument), batch, update);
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
