import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, EnvelopeError, Network, PrivateKey, Side } from "../src/index.js";
import { startDemo } from "./demo.js";
import { startFaultyProxy } from "./proxy.js";

// The default reveal window ends long before a client abandons a silent gateway.
const demo = await startDemo();

test("an envelope whose acknowledgment is lost settles as unrevealed", async (context) => {
  const proxyUrl = await startFaultyProxy(context, demo.consoleUrl, {
    trigger: "submit",
    isDelivered: true,
    isSilent: true,
  });
  const client = await Client.connect({
    network: Network.fromJson(await demo.readText("network.json")),
    trader: { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) },
    gateways: [proxyUrl, 1],
  });
  context.after(() => client.close());
  const order = { account: 2n, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };
  await assert.rejects(client.placeOrder(order), { name: EnvelopeError.name, status: "unrevealed" });
});
