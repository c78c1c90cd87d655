/** Queries and streams that survive a failover. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import { Deferred } from "./deferred.js";
import { GatewayError } from "./errors.js";
import { ErrorCode, type ServerMessage, type SubscribeSchema } from "./generated/kiwara/v1/gateway_pb.js";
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

/** Sends `body`, and returns the reply of kind `replyCase`, which is not older than `session.settledBatch`. */
export function runQuery<Case extends keyof Replies>(
  session: Session,
  body: Request["body"],
  replyCase: Case,
): Promise<Replies[Case]> {
  return new Promise((resolve, reject) => {
    session.openChannel((requestId) => ({
      resend: () => session.sendMessage({ requestId, minBatch: session.settledBatch, body }),
      abort: reject,
      handleMessage(reply) {
        if (reply.value && "batch" in reply.value) {
          session.observeSettled(reply.value.batch);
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

/** A stream of settled batches in strictly increasing order. */
export interface Stream {
  /** Resolves when a gateway has first accepted the stream. */
  opened: Promise<void>;
  /** Resolves after `close`, and rejects if the stream fails or the client stops. */
  closed: Promise<void>;
  close(): void;
}

/** Opens a stream that resumes after its last batch on each new connection. */
export function openStream(
  session: Session,
  selection: MessageInitShape<typeof SubscribeSchema>,
  deliverBatch: (batch: SettledBatch) => void,
  verifyBatch?: (batch: SettledBatch) => Promise<SettledBatch>,
): Stream {
  const [opened, closed] = [new Deferred<void>(), new Deferred<void>()];
  const request = { ...selection, ...RECORD_FEATURES, proofs: verifyBatch !== undefined };
  let isSubscribed = false;
  let partial: SettledBatch | undefined;
  const handleFragment = (fragment: SettledBatch) => {
    if (fragment.batch <= (request.afterBatch ?? 0n)) {
      throw new Error(`gateway sent batch ${fragment.batch} after batch ${request.afterBatch}`);
    }
    const batch = joinFragment(partial, fragment);
    partial = batch.hasMore ? batch : undefined;
    if (!batch.hasMore) {
      return verifyBatch ? verifyBatch(batch).then(acceptBatch) : acceptBatch(batch);
    }
  };
  const acceptBatch = (batch: SettledBatch) => {
    // A failover during the verification repeats the batch.
    if (batch.batch > (request.afterBatch ?? 0n)) {
      request.afterBatch = batch.batch;
      session.observeSettled(batch.batch);
      deliverBatch(batch);
    }
  };
  const unsubscribe = () => session.sendMessage({ requestId: streamId, body: { case: "unsubscribe", value: {} } });
  const abort = (error: Error) => {
    opened.reject(error);
    closed.reject(error);
  };
  const streamId: bigint = session.openChannel((requestId) => ({
    resend() {
      [isSubscribed, partial] = [false, undefined];
      session.sendMessage({ requestId, body: { case: "subscribe", value: request } });
    },
    withdraw: unsubscribe,
    abort,
    handleMessage(body) {
      if (body.case === "subscribed") {
        if (request.afterBatch === undefined) {
          request.afterBatch = body.value.afterBatch;
          session.observeSettled(request.afterBatch);
        }
        isSubscribed = true;
        session.markReady();
        opened.resolve();
      } else if (body.case === "settledBatch" && isSubscribed) {
        return handleFragment(body.value);
      } else if (body.case === "error") {
        const error = new GatewayError(body.value);
        if (error.isTransient) {
          throw error;
        }
        session.channels.delete(requestId);
        abort(error);
      }
    },
  }));
  const close = () => {
    session.channels.delete(streamId);
    unsubscribe();
    opened.reject(new Error("the stream is closed"));
    closed.resolve();
  };
  return { opened: opened.promise, closed: closed.promise, close };
}
