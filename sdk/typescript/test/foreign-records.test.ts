import assert from "node:assert/strict";
import { test } from "node:test";
import { Deferred } from "../src/deferred.js";
import { Client } from "../src/index.js";
import {
  certifyResult,
  createFixtureNetwork,
  fixtureTrader,
  type Script,
  startScriptedGateway,
} from "./scripted-gateway.js";

const network = createFixtureNetwork();

function createForeignBatch(batch: number) {
  const timeMs = Date.now();
  const record = { case: "fill", value: { clientOrderId: 1n, quantity: 500n } } as const;
  return {
    batch: BigInt(batch),
    timeMs: BigInt(timeMs),
    certificate: certifyResult(network, batch, timeMs),
    traders: [{ trader: fixtureTrader.id + 1, records: [{ record }] }],
  };
}

test("a page of history with another trader's records is refused", async (context) => {
  const script: Script = {
    overrideReply: ({ body }) =>
      body.case === "getHistory"
        ? { case: "history", value: { batch: 100n, batches: [createForeignBatch(90)] } }
        : undefined,
  };
  const gateways = [await startScriptedGateway(context, script)];
  const client = await Client.connect({ network, trader: fixtureTrader, gateways });
  context.after(() => client.close());
  await assert.rejects(client.readHistory().next(), /which the client did not request/);
});

test("a client leaves a gateway that streams another trader's records", async (context) => {
  const script: Script = { streamedReply: { case: "settledBatch", value: createForeignBatch(101) } };
  const gateways = [await startScriptedGateway(context, script)];
  const firstEvent = new Deferred<string>();
  let subscriptionCount = 0;
  script.onMessage = ({ body }) => {
    subscriptionCount += Number(body.case === "subscribe");
    if (subscriptionCount > 1) {
      script.streamedReply = undefined;
      firstEvent.resolve("reconnected");
    }
  };
  const onSettlement = () => firstEvent.resolve("delivered");
  const client = await Client.connect({ network, trader: fixtureTrader, gateways, onSettlement });
  context.after(() => client.close());
  assert.equal(await firstEvent.promise, "reconnected");
});
