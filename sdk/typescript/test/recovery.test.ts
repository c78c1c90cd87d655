import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { ErrorCode, ServerFrameSchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import { type GatewayError, Network } from "../src/index.js";
import { Session } from "../src/session.js";

function readFixture(path: string): Buffer {
  return readFileSync(new URL(`../../../internal/${path}`, import.meta.url));
}

test("a client stops only if it has seen a batch that a recovery skips", async (context) => {
  const network = new Network(JSON.parse(readFixture("trader/clientcore/testdata/vectors.json").toString()).network);
  const hello = {
    networkId: Buffer.from(network.file.id, "hex"),
    liveAmendments: [readFixture("protocol/testdata/recovery_amendment.json")],
    progress: { cutBatch: 460n },
  };
  const frame = create(ServerFrameSchema, { messages: [{ body: { case: "hello", value: hello } }] });
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) => socket.send(toBinary(ServerFrameSchema, frame)));
  await once(server, "listening");

  const codes = [];
  for (const settledBatch of [70n, 71n, 449n, 450n]) {
    const session = new Session({ network, gateways: [`ws://127.0.0.1:${(server.address() as AddressInfo).port}`] });
    session.settledBatch = settledBatch;
    const error = await new Promise<Error | undefined>((resolve) => {
      session.channels.set(1n, { resend: () => resolve(undefined), handleMessage: () => undefined, abort: resolve });
      session.connect();
    });
    codes.push((error as GatewayError | undefined)?.code);
    session.stop(new Error("the test has ended"));
  }
  assert.deepEqual(codes, [undefined, ErrorCode.BATCH_LOST, ErrorCode.BATCH_LOST, undefined]);
});
