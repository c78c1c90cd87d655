import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, type ClientOptions, EnvelopeError, Network, PrivateKey, Side } from "../src/index.js";
import { RATING_PAUSE_MS, RevealHealth } from "../src/reveal-health.js";
import { startDemo } from "./demo.js";
import { type ProxyFault, startFaultyProxy } from "./proxy.js";

// The default reveal window ends long before a client without a standby abandons a silent gateway.
/** A link whose failure is thrown. */
const failingLink = { fail: (error: Error) => assert.fail(error) } as never;
const demo = await startDemo("--reveal-mode", "trader");
const order = { account: 2n, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };
const unrevealed = { name: EnvelopeError.name, status: "unrevealed" };

async function connectThroughProxy(
  context: TestContext,
  fault: ProxyFault,
  options: Partial<ClientOptions> = {},
): Promise<Client> {
  const client = await Client.connect({
    network: Network.fromJson(await demo.readText("network.json")),
    trader: { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) },
    gateways: [{ url: await startFaultyProxy(context, demo.consoleUrl, fault), index: 0 }, 1],
    ...options,
  });
  context.after(() => client.close());
  return client;
}

test("an envelope whose acknowledgment is lost settles as unrevealed", async (context) => {
  const client = await connectThroughProxy(
    context,
    { trigger: "submit", isDelivered: true, isSilent: true },
    { disableStandby: true },
  );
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

test("a client whose round trip exceeds the reveal window commits nothing", async (context) => {
  const fault = { roundTripMs: 170, trigger: "submit", onTrigger: context.mock.fn() } as const;
  const client = await connectThroughProxy(context, fault, { disableStandby: true });
  await assert.rejects(client.placeOrder(order), {
    status: "refused",
    message: /round trip to gateway 0 takes \d+ ms/,
  });
  assert.equal(fault.onTrigger.mock.callCount(), 0);
});

for (const [intervalMs, lastBatch] of [
  [200, 115n],
  [50, 160n],
] as const) {
  test(`a light client leaves only a gateway that stays slow, with ${intervalMs} ms batches`, () => {
    const health = new RevealHealth();
    health.pauseRating();
    for (const batch of [100n, 101n, lastBatch - 1n, lastBatch]) {
      health.failIfUnhealthy(intervalMs, failingLink);
      health.observeOutcome(batch, Date.now() + RATING_PAUSE_MS, 1, false);
    }
    assert.throws(() => health.failIfUnhealthy(intervalMs, failingLink), /late in 4 consecutive batches/);
  });
}
