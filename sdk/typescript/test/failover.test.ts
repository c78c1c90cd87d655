import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { Deferred } from "../src/deferred.js";
import type { Endpoint } from "../src/endpoints.js";
import { GatewayOrder } from "../src/gateway-order.js";
import { ServerFrameSchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import { Client, type ClientOptions, ErrorCode } from "../src/index.js";
import { createFixtureNetwork, fixtureTrader, type Script, startScriptedGateway } from "./scripted-gateway.js";

/** Gateway i is at site i mod 3. */
function createOrder(isDefault: boolean): { order: GatewayOrder; endpoints: Endpoint[] } {
  const endpoints = [0, 1, 2, 3, 4, 5].map((index) => ({
    index,
    site: `${index % 3}`,
    listUrls: () => [new URL("ws://127.0.0.1")],
  }));
  const view = { certifiedBatch: 0n, servingGateways: [...endpoints.keys()] };
  return { order: new GatewayOrder([...endpoints], isDefault, view), endpoints };
}

function listIndexes(endpoints: (Endpoint | undefined)[]) {
  return endpoints.map((endpoint) => endpoint?.index);
}

test("gateways that have failed are tried last, until 15 s pass without a failure", (context) => {
  const { order } = createOrder(false);
  const visited = Array.from({ length: 7 }, () => {
    const endpoint = order.selectEndpoint([]) as Endpoint;
    order.recordFailure(endpoint);
    return endpoint;
  });
  assert.deepEqual(listIndexes(visited), [0, 1, 2, 3, 4, 5, 0]);
  const laterMs = performance.now() + 16_000;
  context.mock.method(performance, "now", () => laterMs);
  assert.equal(order.selectEndpoint([])?.index, 0);
});

test("the sites that answer first are preferred, and a standby is at another site", () => {
  const { order, endpoints } = createOrder(true);
  assert.deepEqual(listIndexes(order.listRaced()), [0, 1, 2]);
  const [far, near, nearest] = endpoints as [Endpoint, Endpoint, Endpoint];
  order.recordHello(nearest);
  order.recordHello(near);
  assert.deepEqual(listIndexes(order.endpoints), [2, 5, 1, 4, 0, 3]);
  assert.equal(order.selectEndpoint([nearest]), near);
  assert.equal(order.selectHomeEndpoint([near, far]), nearest);
  assert.deepEqual(listIndexes(createOrder(false).order.listRaced()), [0]);
});

/** Connects to gateways 0 and 1 at two sites. `subscribed` resolves with the next gateway that gets a stream. */
async function connectToScripts(context: TestContext, scripts: Script[], options: Partial<ClientOptions>) {
  let subscribed = new Deferred<number>();
  const gateways = [];
  for (const [index, script] of scripts.entries()) {
    script.index = index;
    script.onMessage = ({ body }) => body.case === "subscribe" && subscribed.resolve(index);
    gateways.push(await startScriptedGateway(context, script));
  }
  const network = createFixtureNetwork();
  network.file.sites = { "gateway:0": "near", "gateway:1": "far" };
  const client = await Client.connect({ network, gateways, connectTimeoutMs: 4000, ...options });
  context.after(() => client.close());
  const takeSubscription = async () => {
    const index = await subscribed.promise;
    subscribed = new Deferred();
    return index;
  };
  return { client, takeSubscription };
}

test("a client connects without waiting for the timeout of a silent gateway", async (context) => {
  const { takeSubscription } = await connectToScripts(context, [{ delayMs: Infinity }, {}], {});
  assert.equal(await takeSubscription(), 1);
});

for (const trader of [fixtureTrader, undefined]) {
  test(`an overdue query leaves a silent gateway ${trader ? "with" : "without"} a trader`, async (context) => {
    const silent: Script = {};
    const failures: Error[] = [];
    const onConnection = (error?: Error) => error && failures.push(error);
    const { client, takeSubscription } = await connectToScripts(context, [silent, {}], { trader, onConnection });
    assert.equal(await takeSubscription(), 0);
    silent.delayMs = Infinity;
    await client.refreshCatalog();
    assert.equal(await takeSubscription(), 1);
    assert.match(String(failures[0]), /an answer is overdue/);
    if (trader) {
      silent.delayMs = 0;
      assert.equal(await takeSubscription(), 0, "the client returns to its first site");
    }
  });
}

for (const trader of [fixtureTrader, undefined]) {
  test(`a client ${trader ? "with" : "without"} a trader leaves a gateway that is behind another`, async (context) => {
    const ahead: Script = {};
    const failures: Error[] = [];
    const onConnection = (error?: Error) => error && failures.push(error);
    const { takeSubscription } = await connectToScripts(context, [{}, ahead], { trader, onConnection });
    assert.equal(await takeSubscription(), 0);
    ahead.cutBatch = 101;
    assert.equal(await takeSubscription(), 1);
    assert.match(failures.join(), /gateway is at batch 100, but gateway 1 has settled batch 101/);
  });
}

test("alternating transfers and cancels are resent at once after a failover", async (context) => {
  const scripts: [Script, Script] = [{}, {}];
  const { client } = await connectToScripts(context, scripts, { trader: fixtureTrader });
  const transfer = { kind: "transfer", source: 2n, destination: 1n, asset: 0, amount: 5n } as const;
  let sent = new Deferred<Script>();
  for (const script of scripts) {
    script.onMessage = ({ body }) => body.case === "submit" && sent.resolve(script);
  }
  for (let index = 0; index < 12; index++) {
    sent = new Deferred();
    client.submit(index % 2 === 0 ? transfer : { kind: "cancelAll" });
    await sent.promise;
  }
  const primary = await sent.promise;
  const standby = primary === scripts[0] ? scripts[1] : scripts[0];
  const resent = new Deferred<void>();
  let copyCount = 0;
  standby.onMessage = ({ body }) => {
    if (body.case === "submit") {
      // The gateway is silent from the first copy on, so no copy of the first three pairs can wait for a round trip.
      standby.delayMs = Infinity;
      if (++copyCount === 6) {
        resent.resolve();
      }
    }
  };
  primary.delayMs = Infinity;
  await resent.promise;
});

/** Starts a server that ends each connection at once, after `reason` if there is one. */
async function startClosingGateway(context: TestContext, index: number, onConnection: () => void, reason?: string) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) => {
    onConnection();
    if (reason) {
      const body = { case: "error", value: { code: ErrorCode.UNAVAILABLE, message: reason } } as const;
      socket.send(toBinary(ServerFrameSchema, create(ServerFrameSchema, { messages: [{ body }] })));
    }
    socket.close();
  });
  await once(server, "listening");
  return { url: `ws://127.0.0.1:${(server.address() as AddressInfo).port}`, index };
}

test("dials back off while every gateway fails, and the error has each gateway's reason", async (context) => {
  let dialCount = 0;
  const countDial = () => dialCount++;
  const gateways = [
    await startClosingGateway(context, 0, countDial, "waiting for the watermark"),
    await startClosingGateway(context, 1, countDial),
  ];
  const connecting = Client.connect({ network: createFixtureNetwork(), gateways, connectTimeoutMs: 4000 });
  await assert.rejects(connecting, /no gateway is ready: .*waiting for the watermark; .*the connection closed/);
  // Two at once, four after 100 to 800 ms, and then at most one a second.
  assert.ok(dialCount <= 8, `${dialCount} dials`);
});
