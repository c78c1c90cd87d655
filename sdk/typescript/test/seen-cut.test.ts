import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, ErrorCode, type SeenCut } from "../src/index.js";
import {
  certifyResult,
  createFixtureNetwork,
  fixtureTrader,
  type Script,
  startScriptedGateway,
} from "./scripted-gateway.js";

const seenTimeMs = Date.now() - 1000;
const seenCut = { batch: 100n, timeMs: BigInt(seenTimeMs) };
const batchLost = { code: ErrorCode.BATCH_LOST, message: /batch 100 was lost/ };

async function connectToScripts(context: TestContext, scripts: Script[], seen?: SeenCut): Promise<Client> {
  const gateways = await Promise.all(scripts.map((script) => startScriptedGateway(context, script)));
  const options = { network: createFixtureNetwork(), trader: fixtureTrader, gateways, disableStandby: true };
  const client = await Client.connect({ ...options, seenCut: seen });
  context.after(() => client.close());
  return client;
}

test("a client stops at a chain that is behind its seen cut at a later time", async (context) => {
  await assert.rejects(connectToScripts(context, [{ cutBatch: 90 }], seenCut), batchLost);
  const client = await connectToScripts(context, [{ cutBatch: 90, cutTimeMs: seenTimeMs - 2000 }], seenCut);
  assert.deepEqual(client.seenCut, seenCut, "a lagging gateway contradicts nothing");
});

test("a client stops at a chain that has settled its seen batch again", async (context) => {
  const contradiction = certifyResult(createFixtureNetwork(), 100, seenTimeMs + 500);
  await assert.rejects(connectToScripts(context, [{ cutBatch: 120, contradiction }], seenCut), batchLost);
});

test("a running client stops once a cut contradicts what it has seen", async (context) => {
  const script: Script = { cutBatch: 100, cutTimeMs: seenTimeMs };
  const client = await connectToScripts(context, [script]);
  assert.deepEqual(client.seenCut, seenCut);
  Object.assign(script, { cutBatch: 90, cutTimeMs: undefined });
  await assert.rejects(client.closed, batchLost);
});

test("a gateway cannot stop a client without a contradicting certificate", async (context) => {
  const network = createFixtureNetwork();
  const forged = certifyResult(network, 100, seenTimeMs + 500);
  forged.fill(0, forged.length - 8);
  const otherBatch = certifyResult(network, 101, seenTimeMs + 200);
  for (const contradiction of [forged, otherBatch, certifyResult(network, 100, seenTimeMs)]) {
    const scripts = [
      { index: 0, cutBatch: 120, contradiction },
      { index: 1, cutBatch: 120 },
    ];
    const client = await connectToScripts(context, scripts, seenCut);
    assert.equal(client.seenCut?.batch, 120n);
  }
});
