/** Queries that survive a failover. */

import { concatBytes } from "@noble/hashes/utils.js";
import { GatewayError } from "./errors.js";
import { ErrorCode, type ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import { encodeFrame, type Link, type Request } from "./link.js";
import { LAST_RECORD_KIND } from "./records.js";
import type { Channel, Session } from "./session.js";

/** Asks for every kind of record that this SDK knows, and for a large batch in fragments. */
export const RECORD_FEATURES = {
  fragments: true,
  lastRecordKind: LAST_RECORD_KIND,
};

type Replies = { [Body in ServerMessage["body"] as Body["case"] & string]: Body["value"] };

/** Bounds the wait for the standby after the primary has failed a query. */
const HEDGE_TIMEOUT_MS = 1500;

/** Sends `body`, and returns the reply of kind `replyCase`, which is not older than `session.view.settledBatch`. */
export async function runQuery<Case extends keyof Replies>(
  session: Session,
  body: Request["body"],
  replyCase: Case,
): Promise<Replies[Case]> {
  const reply = await new Promise<ServerMessage["body"]>((resolve, reject) => {
    session.openChannel((requestId) => new Query(session, { requestId, body }, resolve, reject));
  });
  if (reply.case !== replyCase) {
    throw new Error(`reply is ${reply.case}, expected ${replyCase}`);
  }
  return reply.value as Replies[Case];
}

/** Returns the settled batch that `reply` reflects, or 0. */
function getReplyBatch(reply: ServerMessage["body"]): bigint {
  if (reply.case === "networkStatus") {
    return reply.value.progress?.settledBatch ?? 0n;
  }
  return reply.value && "batch" in reply.value ? reply.value.batch : 0n;
}

/** Is sent to the primary, and also to the standby if that answer is late or UNAVAILABLE. The first reply counts. */
class Query implements Channel {
  /** The standby that got a copy. */
  #hedge?: Link;
  /** The primary's error, while the standby may still answer. */
  #failure?: GatewayError;
  #cancelTimer?: () => void;

  constructor(
    private readonly session: Session,
    private readonly request: Request & { requestId: bigint },
    private readonly resolve: (reply: ServerMessage["body"]) => void,
    private readonly reject: (error: Error) => void,
  ) {}

  resend(): void {
    const { session } = this;
    this.request.minBatch = session.view.settledBatch;
    if (!this.#hedge || this.#hedge !== session.primary) {
      session.sendMessage(this.request);
    }
    this.#hedge = this.#failure = undefined;
    this.#cancelTimer?.();
    this.#cancelTimer = session.overdueMonitor.monitorQuery(() => this.#sendHedge());
  }

  abort(error: Error): void {
    this.#close();
    this.reject(error);
  }

  handleMessage(reply: ServerMessage["body"], source: Link): void {
    const { primary, view } = this.session;
    if (source !== primary && source !== this.#hedge) {
      return;
    }
    if (reply.case === "error") {
      this.#handleFailure(new GatewayError(reply.value), source === primary);
      return;
    }
    const batch = getReplyBatch(reply);
    view.checkSettledClaim(batch);
    view.advanceSettled(batch);
    this.#close();
    this.resolve(reply);
  }

  /** Ends the query with the primary's error, unless that is UNAVAILABLE and the standby may still answer. */
  #handleFailure(error: GatewayError, isPrimary: boolean): void {
    this.#failure = isPrimary ? error : this.#failure;
    if (isPrimary && error.code === ErrorCode.UNAVAILABLE) {
      this.#sendHedge();
      this.#cancelTimer?.();
      this.#cancelTimer = this.session.failover.timers.schedule(HEDGE_TIMEOUT_MS, () => this.abort(error));
    } else {
      this.#hedge = undefined;
    }
    if (this.#failure && !this.#hedge) {
      this.abort(this.#failure);
    }
  }

  #sendHedge(): void {
    if (!this.#hedge) {
      this.#hedge = this.session.failover.standby;
      this.#hedge?.sendFrame(encodeFrame(this.request));
    }
  }

  #close(): void {
    this.#cancelTimer?.();
    this.session.channels.delete(this.request.requestId);
  }
}

export const PAGE_LIMIT = 10_000;
/** Bounds how often a paged read starts, if its batch is no longer kept. */
const MAX_READ_ATTEMPTS = 3;

/** Returns all pages of a query, which reflect one batch. `readPage` takes the previous page. */
export async function readPages<Page>(
  readPage: (previous?: Page) => Promise<Page>,
  getCursor: (page: Page) => unknown,
): Promise<{ pages: Page[]; lastPage: Page }> {
  for (let attemptCount = 1; ; attemptCount++) {
    let lastPage = await readPage();
    const pages = [lastPage];
    try {
      while (getCursor(lastPage) !== undefined) {
        lastPage = await readPage(lastPage);
        pages.push(lastPage);
      }
      return { pages, lastPage };
    } catch (error) {
      if (attemptCount === MAX_READ_ATTEMPTS || (error as GatewayError).code !== ErrorCode.UNAVAILABLE) {
        throw error;
      }
    }
  }
}

/** Throws if `settled` has records of a trader that is not among `requestedTraders`. */
export function checkTraders(settled: SettledBatch, requestedTraders: readonly number[]): void {
  const foreign = settled.traders.find(({ trader }) => !requestedTraders.includes(trader));
  if (foreign) {
    throw new Error(
      `gateway sent records of trader ${foreign.trader} in batch ${settled.batch}, which the client did not request`,
    );
  }
}

/** Appends `fragment` to the earlier fragments of its batch, which hold at most one trader's records. */
export function joinFragment(partial: SettledBatch | undefined, fragment: SettledBatch): SettledBatch {
  if (!partial) {
    return fragment;
  }
  if (fragment.batch !== partial.batch) {
    throw new Error(`gateway sent batch ${fragment.batch} before the last fragment of batch ${partial.batch}`);
  }
  const parts = [...partial.traders, ...fragment.traders];
  const records = parts.flatMap((part) => part.records);
  const provenSections = concatBytes(...parts.map((part) => part.provenSections));
  return {
    ...fragment,
    traders: parts.slice(0, 1).map((first) => ({ ...first, records, provenSections })),
    markets: [...partial.markets, ...fragment.markets],
    tickers: [...partial.tickers, ...fragment.tickers],
  };
}
