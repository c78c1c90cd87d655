import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, OrderState } from "../src/index.js";
import { createFixtureNetwork, fixtureTrader, type Script, startScriptedGateway } from "./scripted-gateway.js";

for (const [state, expectedBatch] of [
  [OrderState.UNKNOWN, 100n],
  [OrderState.FILLED, 100n],
  [OrderState.OPEN, 105n],
] as const) {
  test(`a continued search that ends as ${OrderState[state]} is true of batch ${expectedBatch}`, async (context) => {
    const script: Script = {
      cutBatch: 100,
      orderStatus: { nextBatch: 50n },
      onMessage({ body }) {
        if (body.case === "getOrderStatus" && body.value.lastBatch === 50n) {
          Object.assign(script, { cutBatch: 105, orderStatus: { state } });
        }
      },
    };
    const gateways = [await startScriptedGateway(context, script)];
    const client = await Client.connect({ network: createFixtureNetwork(), trader: fixtureTrader, gateways });
    context.after(() => client.close());
    const status = await client.getOrderStatus(7n);
    assert.deepEqual([status.state, status.batch], [state, expectedBatch]);
  });
}
