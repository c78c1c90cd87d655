import type { Markets } from "./generated/kiwara/v1/queries_pb.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** Bounds the age of a cached reply while the client sees no settlement. It is the shortest usual batch interval. */
const MAX_AGE_MS = 50;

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
