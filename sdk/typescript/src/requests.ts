/** Queries and streams that survive a failover. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import { Deferred } from "./deferred.js";
import { GatewayError } from "./errors.js";
import type { ServerMessage, SubscribeSchema } from "./generated/kiwara/v1/gateway_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Request } from "./link.js";
import type { Session } from "./session.js";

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
        session.channels.delete(requestId);
        if (reply.value && "batch" in reply.value) {
          session.observeSettled(reply.value.batch);
        }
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
): Stream {
  const [opened, closed] = [new Deferred<void>(), new Deferred<void>()];
  const request = { ...selection };
  const abort = (error: Error) => {
    opened.reject(error);
    closed.reject(error);
  };
  const streamId = session.openChannel((requestId) => ({
    resend: () => session.sendMessage({ requestId, body: { case: "subscribe", value: request } }),
    abort,
    handleMessage(body) {
      if (body.case === "subscribed") {
        if (request.afterBatch === undefined) {
          request.afterBatch = body.value.afterBatch;
          session.observeSettled(request.afterBatch);
        }
        session.markReady();
        opened.resolve();
      } else if (body.case === "settledBatch") {
        if (body.value.batch <= (request.afterBatch ?? 0n)) {
          throw new Error(`gateway sent batch ${body.value.batch} after batch ${request.afterBatch}`);
        }
        request.afterBatch = body.value.batch;
        session.observeSettled(body.value.batch);
        deliverBatch(body.value);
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
    session.sendMessage({ requestId: streamId, body: { case: "unsubscribe", value: {} } });
    opened.reject(new Error("the stream is closed"));
    closed.resolve();
  };
  return { opened: opened.promise, closed: closed.promise, close };
}
