// Calls the client as untyped JavaScript can.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, Network, PrivateKey, Side } from "../src/index.js";
import { startDemo } from "./demo.js";

const demo = await startDemo();
const network = Network.fromJson(await demo.readText("network.json"));
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
const client = await Client.connect({ network, trader });
after(() => client.close());
const request = { account: 2, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };
const order = client.buildOrder(request);
const unsupported = { reduceOnly: true };
const ignoreBatch = () => {};

type Call = [method: keyof Client, ...parameters: unknown[]];

async function callMethod([method, ...parameters]: Call): Promise<void> {
  const result = await Reflect.apply(client[method] as () => AsyncGenerator, client, parameters);
  await result.next?.();
}

test("every method rejects an unknown option", async () => {
  for (const call of [
    ["placeOrder", { ...request, ...unsupported }],
    ["buildOrder", { ...request, ...unsupported }],
    ["submit", { kind: "placeOrder", order, ...unsupported }],
    ["execute", { kind: "placeOrder", order: { ...order, ...unsupported } }],
    ["execute", { kind: "replaceOrder", clientOrderId: 1, order: { ...order, ...unsupported } }],
    ["execute", { kind: "cancelAll", ...unsupported }],
    ["readHistory", unsupported],
    ["watchMarkets", unsupported, ignoreBatch],
    ["placeOrder", request, unsupported],
    ["buildOrder", request, unsupported],
    ["cancelOrder", 1, unsupported],
    ["refreshCatalog", unsupported],
    ["getBalances", 2, unsupported],
    ["getTrader", unsupported],
    ["getOpenOrders", unsupported],
    ["getOrderStatus", 1n, unsupported],
    ["readHistory", {}, unsupported],
    ["getMarket", 0, unsupported],
    ["getNetworkStatus", unsupported],
    ["watchMarkets", {}, ignoreBatch, unsupported],
  ] satisfies Call[]) {
    await assert.rejects(callMethod(call), /RangeError: .*reduceOnly/, call[0]);
  }
  assert.deepEqual((await client.getOpenOrders()).orders, []);
});

test("a value is not coerced, and a field of another operation is not ignored", async () => {
  for (const [expected, ...call] of [
    [/unknown property "side"/, "execute", { kind: "cancelAll", side: Side.BUY }],
    [/unknown property "account"/, "execute", { kind: "cancelOrder", clientOrderId: 1, account: 2 }],
    [/halted is "false"/, "execute", { kind: "setHalt", instrument: 0, halted: "false" }],
    [/tradeOnly is undefined/, "execute", { kind: "addKey", key: trader.key.publicKey }],
    [/expiryMs is ""/, "execute", { kind: "placeOrder", order: { ...order, expiryMs: "" } }],
    [/quantity is "20\/2"/, "placeOrder", { ...request, quantity: "20/2" }],
    [/account is "0x2"/, "getBalances", "0x2"],
    [/clientOrderId is "0x10"/, "getOrderStatus", "0x10"],
    [/instrument is undefined/, "getMarket"],
    [/firstBatch is "0x1"/, "readHistory", { firstBatch: "0x1" }],
    [/newestFirst is "false"/, "readHistory", { newestFirst: "false" }],
    [/kinds is "0x1"/, "readHistory", { kinds: ["0x1"] }],
    [/instruments is "0x1"/, "watchMarkets", { instruments: ["0x1"] }, ignoreBatch],
  ] satisfies [RegExp, ...Call][]) {
    await assert.rejects(callMethod(call as Call), expected);
  }
});

test("null is not a value of an optional property", async () => {
  const transfer = { kind: "transfer", source: 2, destination: 3, asset: 0, amount: 1 };
  const calls: Record<string, (options: object) => Promise<unknown>> = {
    "afterBatch trader gateways onSettlement onConnection connectTimeoutMs verifySettlements disableStandby": async (
      options,
    ) => (await Client.connect({ network, ...options })).close(),
    "afterBatch instruments tickers": (options) => callMethod(["watchMarkets", options, ignoreBatch]),
    "firstBatch lastBatch newestFirst kinds account": (options) => callMethod(["readHistory", options]),
    "lastBatch limit": (options) => callMethod(["getTrades", 0, options]),
    "clientOrderId timeInForce expiryMs": (options) => callMethod(["buildOrder", { ...request, ...options }]),
    "id reference": (options) => callMethod(["execute", { ...transfer, ...options }]),
  };
  for (const [properties, call] of Object.entries(calls)) {
    for (const property of properties.split(" ")) {
      await assert.rejects(call({ [property]: null }), new RegExp(`RangeError: ${property} is null`), property);
    }
  }
});

test("connect rejects an unknown or invalid option", async () => {
  for (const [expected, options] of [
    [/unknown property "cancelOnDisconnect"/, { cancelOnDisconnect: true }],
    [/unknown property "account"/, { trader: { ...trader, account: 2 } }],
    [/unknown property "key"/, { gateways: [{ url: demo.consoleUrl, index: 0, key: "00" }] }],
    [/afterBatch is "0x1"/, { afterBatch: "0x1" }],
  ] as [RegExp, object][]) {
    await assert.rejects(async () => (await Client.connect({ network, ...options })).close(), expected);
  }
});
