import assert from "node:assert/strict";
import { test } from "node:test";
import type { ClientMessage } from "../src/generated/kiwara/v1/gateway_pb.js";
import { Client, Side } from "../src/index.js";
import { createFixtureNetwork, startScriptedGateway } from "./scripted-gateway.js";

test("the queries for a market order do not depend on its instrument", async (context) => {
  const assets = [{ symbol: "USD" }, { id: 1, symbol: "ACME" }];
  const instruments = [0, 1].map((id) => ({
    id,
    symbol: `M${id}`,
    base: 1,
    lotUnits: 1n,
    tickUnits: 1n,
    priceStep: 1n,
  }));
  const markets = instruments.map((listing) => ({
    instrument: listing.id,
    listing,
    data: { price: 100n * BigInt(1 + listing.id) },
  }));
  const recordQueries = async (instrument: number) => {
    const queries: ClientMessage["body"][] = [];
    const gateway = await startScriptedGateway(context, {
      catalog: { assets, instruments },
      onMessage: ({ body }) => body.case !== "getProgress" && queries.push(body),
      overrideReply: ({ body }) => {
        if (body.case === "getMarket") {
          return { case: "market", value: { batch: 100n, ...markets[body.value.instrument] } };
        }
        return body.case === "getMarkets" ? { case: "markets", value: { batch: 100n, markets } } : undefined;
      },
    });
    const client = await Client.connect({ network: createFixtureNetwork(), gateways: [gateway] });
    context.after(() => client.close());
    const request = { account: 2n, instrument, side: Side.BUY, quantity: "1" };
    const orders = await Promise.all([client.buildMarketOrder(request), client.buildMarketOrder(request)]);
    const limit = 101n * BigInt(1 + instrument);
    assert.deepEqual([orders[0].price, orders[1].price], [limit, limit]);
    return queries;
  };
  const queries = await recordQueries(0);
  assert.deepEqual(await recordQueries(1), queries);
  assert.equal(queries.filter((body) => body.case === "getMarkets").length, 1);
});
