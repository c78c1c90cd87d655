import { createUnavailableError, EnvelopeError } from "./errors.js";
import type { Markets } from "./generated/kiwara/v1/queries_pb.js";
import { DELIVERY_TIMEOUT_MS } from "./queue.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** Bounds the age of a cached reply while the client sees no settlement. It is the shortest usual batch interval. */
const MAX_AGE_MS = 50;

/** Returns the result of `read`, which prices an order, unless it takes as long as the queue would hold that order. */
export function limitPriceRead<Reply>(read: Promise<Reply>): Promise<Reply> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => {
      const cause = createUnavailableError(`no gateway sent the market's price within ${DELIVERY_TIMEOUT_MS} ms`);
      reject(new EnvelopeError("refused", undefined, cause));
    }, DELIVERY_TIMEOUT_MS);
    void read.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** Lets a burst of orders share one query. No instrument is passed to it, so none can affect what the gateway sees. */
export class MarketCache {
  readonly #session: Session;
  #latest?: { reply: Markets; readTimeMs: number };
  #pendingRead?: Promise<void>;

  constructor(session: Session) {
    this.#session = session;
  }

  /** Returns every market at `minBatch` or later. The session must have seen that batch. */
  async getMarkets(minBatch: bigint): Promise<Markets> {
    const minTimeMs = performance.now() - MAX_AGE_MS;
    while (!this.#latest || this.#latest.reply.batch < minBatch || this.#latest.readTimeMs < minTimeMs) {
      if (this.#pendingRead) {
        await this.#pendingRead;
        continue;
      }
      const read = runQuery(this.#session, { case: "getMarkets", value: {} }, "markets");
      this.#pendingRead = read
        .then((reply) => {
          this.#latest = { reply, readTimeMs: performance.now() };
        })
        .finally(() => {
          this.#pendingRead = undefined;
        });
      await this.#pendingRead;
      return read;
    }
    return this.#latest.reply;
  }
}
