import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, EnvelopeError, Network, PrivateKey, Side } from "../src/index.js";
import { RATING_PAUSE_MS, RevealHealth } from "../src/reveal-health.js";
import { startDemo } from "./demo.js";
import { type ProxyFault, startFaultyProxy } from "./proxy.js";

// The default reveal window ends long before a client abandons a silent gateway.
const demo = await startDemo();
const order = { account: 2n, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };
const unrevealed = { name: EnvelopeError.name, status: "unrevealed" };

async function connectThroughProxy(context: TestContext, fault: ProxyFault): Promise<Client> {
  const client = await Client.connect({
    network: Network.fromJson(await demo.readText("network.json")),
    trader: { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) },
    gateways: [{ url: await startFaultyProxy(context, demo.consoleUrl, fault), index: 0 }, 1],
  });
  context.after(() => client.close());
  return client;
}

test("an envelope whose acknowledgment is lost settles as unrevealed", async (context) => {
  const client = await connectThroughProxy(context, { trigger: "submit", isDelivered: true, isSilent: true });
  await assert.rejects(client.placeOrder(order), unrevealed);
});

test("a gateway that loses the reveals of two batches is replaced", async (context) => {
  const fault = { trigger: "reveal", isDelivered: false, isSilent: false, keepsForwarding: true } as const;
  const client = await connectThroughProxy(context, fault);
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() + RATING_PAUSE_MS });
  for (let batchCount = 0; batchCount < 2; batchCount++) {
    await Promise.all(Array.from({ length: 8 }, () => assert.rejects(client.placeOrder(order), unrevealed)));
  }
  await assert.doesNotReject(client.placeOrder(order));
});

test("a light client leaves only a gateway that stays slow", () => {
  const health = new RevealHealth();
  health.pauseRating();
  for (const batch of [100n, 101n, 114n, 115n]) {
    health.throwIfUnhealthy();
    health.observeOutcome(batch, Date.now() + RATING_PAUSE_MS, 1, false);
  }
  assert.throws(() => health.throwIfUnhealthy(), /late in 4 consecutive batches/);
});
