/** Queries that survive a failover. */

import { GatewayError } from "./errors.js";
import { ErrorCode, type ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import { RecordKindSchema } from "./generated/kiwara/v1/queries_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Request } from "./link.js";
import type { Session } from "./session.js";

/** Asks for every kind of record that this SDK knows, and for a large batch in fragments. */
export const RECORD_FEATURES = {
  fragments: true,
  lastRecordKind: Math.max(...RecordKindSchema.values.map(({ number }) => number)),
};

type Replies = { [Body in ServerMessage["body"] as Body["case"] & string]: Body["value"] };

/** Sends `body`, and returns the reply of kind `replyCase`, which is not older than `session.view.settledBatch`. */
export function runQuery<Case extends keyof Replies>(
  session: Session,
  body: Request["body"],
  replyCase: Case,
): Promise<Replies[Case]> {
  return new Promise((resolve, reject) => {
    session.openChannel((requestId) => ({
      resend: () => session.sendMessage({ requestId, minBatch: session.view.settledBatch, body }),
      abort: reject,
      handleMessage(reply) {
        if (reply.value && "batch" in reply.value) {
          session.view.checkSettledClaim(reply.value.batch);
          session.view.advanceSettled(reply.value.batch);
        }
        session.channels.delete(requestId);
        if (reply.case === replyCase) {
          resolve(reply.value as Replies[Case]);
        } else {
          reject(
            reply.case === "error"
              ? new GatewayError(reply.value)
              : new Error(`reply is ${reply.case}, expected ${replyCase}`),
          );
        }
      },
    }));
  });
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

/** Appends `fragment` to the earlier fragments of its batch, which hold at most one trader's records. */
export function joinFragment(partial: SettledBatch | undefined, fragment: SettledBatch): SettledBatch {
  if (!partial) {
    return fragment;
  }
  if (fragment.batch !== partial.batch) {
    throw new Error(`gateway sent batch ${fragment.batch} before the last fragment of batch ${partial.batch}`);
  }
  const parts = [...partial.traders, ...fragment.traders];
  return {
    ...fragment,
    traders: parts.slice(0, 1).map((first) => ({ ...first, records: parts.flatMap(({ records }) => records) })),
    markets: [...partial.markets, ...fragment.markets],
    tickers: [...partial.tickers, ...fragment.tickers],
  };
}
