import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import WebSocket from "ws";
import { startFaultyProxy } from "./proxy.js";

test("a test can end while its proxy awaits the gateway's handshake", async (context) => {
  const gateway = createServer().listen(0, "127.0.0.1");
  context.after(() => gateway.close());
  await once(gateway, "listening");
  const accepted = once(gateway, "connection");
  await context.test("the proxy connects", async (inner) => {
    const url = await startFaultyProxy(inner, `ws://127.0.0.1:${(gateway.address() as AddressInfo).port}`, {});
    const client = new WebSocket(url);
    context.after(() => client.terminate());
    await Promise.all([once(client, "open"), accepted]);
  });
  const [socket] = await accepted;
  await once(socket.resume(), "close");
});
