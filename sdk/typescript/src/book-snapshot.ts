/** A snapshot of any number of books at one batch. */

import { applyToSnapshot, type Book, type BookEvent, createBook, readDepth } from "./book.js";
import { Deferred } from "./deferred.js";
import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Session } from "./session.js";
import { type Stream, Subscription } from "./stream.js";

/** So many books are read concurrently and at one batch, which stays readable for a limited time. */
const PART_BOOK_COUNT = 16;
const RETRY_DELAY_MS = 200;

/** Reads books in parts, each at the latest batch. A stream keeps the earlier parts at that batch. */
export class SnapshotReader {
  /** The books of a prefix of `instruments`, which are exact at `#batch`. */
  readonly #books = new Map<number, Book>();
  #batch = 0n;
  /** Is undefined until the second part. */
  #changes?: Stream;
  /** The batches after `#batch`, oldest first. */
  #received: SettledBatch[] = [];
  #batchReceived = new Deferred<void>();

  /** `instruments` is strictly increasing and not empty. */
  constructor(
    private readonly session: Session,
    private readonly instruments: number[],
    private readonly isCancelled: () => boolean,
  ) {}

  /** Repeats a part after a transient error, and all parts if their changes are lost. If cancelled, it omits books. */
  async readSnapshot(): Promise<BookEvent> {
    try {
      while (this.#books.size < this.instruments.length && !this.isCancelled()) {
        this.session.throwIfStopped();
        await this.#readPart().catch((error: unknown) => waitForRetry(error));
      }
      const batch = this.#batch;
      return { batch, isSnapshot: true, books: [...this.#books.values()].map((book) => ({ ...book, batch })) };
    } finally {
      this.#reset();
    }
  }

  #reset(): void {
    this.#changes?.close();
    this.#changes = undefined;
    this.#books.clear();
    this.#received = [];
  }

  /** Reads the next books at the batch of their first. */
  async #readPart(): Promise<void> {
    const readBook = async (instrument: number, batch?: bigint) =>
      createBook(await readDepth(this.session, { instrument, batch, marketState: true }));
    const [firstInstrument, ...others] = this.instruments.slice(this.#books.size, this.#books.size + PART_BOOK_COUNT);
    const first = await readBook(firstInstrument as number);
    if (!(await this.#tryAdvance(first.batch))) {
      this.#reset();
      await waitForDelay(RETRY_DELAY_MS);
      return;
    }
    for (const book of [first, ...(await Promise.all(others.map((other) => readBook(other, first.batch))))]) {
      this.#books.set(book.instrument, book);
    }
  }

  /** Applies the changes up to `batch` to the books that have been read. Returns false if the gateway no longer has them. */
  async #tryAdvance(batch: bigint): Promise<boolean> {
    if (batch < this.#batch) {
      throw new Error(`the gateway sent a book of batch ${batch}, expected at least batch ${this.#batch}`);
    }
    while (this.#books.size > 0 && this.#batch < batch) {
      const next = await this.#waitForBatch();
      if (next && next.batch > batch) {
        break;
      }
      if (!next || !this.#tryApply(next)) {
        return false;
      }
      this.#received.shift();
    }
    this.#batch = batch;
    return true;
  }

  #tryApply({ batch, markets }: SettledBatch): boolean {
    for (const update of markets) {
      const previous = this.#books.get(update.instrument);
      if (previous && update.book?.omitted) {
        return false;
      }
      if (previous) {
        this.#books.set(update.instrument, applyToSnapshot(previous, batch, update));
      }
    }
    this.#batch = batch;
    return true;
  }

  /** Returns the first received batch, or undefined if it is lost. */
  async #waitForBatch(): Promise<SettledBatch | undefined> {
    this.#changes ??= this.#openStream();
    if (this.#received.length === 0) {
      this.#batchReceived = new Deferred();
      await Promise.race([this.#batchReceived.promise, this.#changes.closed]).catch((error: GatewayError) => {
        if (error.code !== ErrorCode.BATCH_LOST) {
          throw error;
        }
      });
    }
    return this.#received[0];
  }

  #openStream(): Stream {
    const selection = { instruments: this.instruments, books: true, everyBatch: true, afterBatch: this.#batch };
    const deliverBatch = (batch: SettledBatch) => {
      this.#received.push(batch);
      this.#batchReceived.resolve();
      return true;
    };
    return new Subscription(this.session, selection, { deliverBatch }).stream;
  }
}

function waitForDelay(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Throws `error` unless it is transient. */
function waitForRetry(error: unknown): Promise<void> {
  if (!(error instanceof GatewayError && error.isTransient)) {
    throw error;
  }
  return waitForDelay(Math.max(RETRY_DELAY_MS, error.retryAfterMs));
}
