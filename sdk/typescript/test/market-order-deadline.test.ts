import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Side } from "../src/index.js";
import { createFixtureNetwork, fixtureTrader, startScriptedGateway } from "./scripted-gateway.js";

test("a market order is refused if its price is not read within the delivery timeout", async (context) => {
  const assets = [{ symbol: "USD" }, { id: 1, symbol: "ACME" }];
  const instruments = [{ symbol: "ACME-USD", base: 1, lotUnits: 1n, tickUnits: 1n, priceStep: 1n }];
  // The gateway does not answer getMarkets.
  const gateway = await startScriptedGateway(context, { catalog: { assets, instruments } });
  const client = await Client.connect({ network: createFixtureNetwork(), gateways: [gateway], trader: fixtureTrader });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const placing = client.placeMarketOrder({ account: 2n, instrument: 0, side: Side.BUY, quantity: "1" });
  context.mock.timers.tick(5000);
  context.mock.timers.reset();
  client.close();
  await assert.rejects(placing, { name: "EnvelopeError", status: "refused" });
});
