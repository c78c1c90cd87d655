import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { WebSocketServer } from "ws";
import type { Network } from "../src/index.js";
import { Session } from "../src/session.js";

/** Closes a session's first six connections to three servers, and returns the index of each one's server. */
async function listVisitedGateways(context: TestContext, settlesBatches: boolean): Promise<number[]> {
  const connections = new EventEmitter();
  const gateways: string[] = [];
  for (const index of [0, 1, 2]) {
    const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    context.after(() => server.close());
    server.on("connection", (socket) => connections.emit("connection", index, socket));
    await once(server, "listening");
    gateways.push(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  // No server sends a hello, so the session reads nothing else of the network.
  const session = new Session({ network: { file: { gateways: [] } } as unknown as Network, gateways });
  session.connect();
  const visited: number[] = [];
  while (visited.length < 6) {
    const [index, socket] = await once(connections, "connection");
    visited.push(index);
    if (settlesBatches) {
      session.markWorking();
    }
    socket.terminate();
  }
  session.stop(new Error("the test has ended"));
  return visited;
}

test("a client that loses a working fallback returns to its first gateway", async (context) => {
  assert.deepEqual(await listVisitedGateways(context, true), [0, 1, 0, 2, 0, 1]);
});

test("a client rotates through gateways that never work", async (context) => {
  assert.deepEqual(await listVisitedGateways(context, false), [0, 1, 2, 0, 1, 2]);
});
