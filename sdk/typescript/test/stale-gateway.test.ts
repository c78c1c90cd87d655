import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, ErrorCode } from "../src/index.js";
import { runQuery } from "../src/requests.js";
import { Session } from "../src/session.js";
import { Subscription } from "../src/stream.js";
import { createFixtureNetwork, fixtureTrader, type Script, startScriptedGateway } from "./scripted-gateway.js";

/** The cuts before batch 100 are 10 s old. After its first reply to a progress query, the gateway has `cutBatches` in turn. */
async function connectToStaleGateway(context: TestContext, cutBatches: number[]): Promise<Client> {
  let queryCount = 0;
  const script: Script = {
    cutBatch: 50,
    cutTimeMs: Date.now() - 10_000,
    onMessage({ requestId, body }) {
      if (body.case === "getProgress" && requestId < 1n << 63n) {
        script.cutBatch = cutBatches[queryCount - 1] ?? script.cutBatch;
        script.cutTimeMs = Number(script.cutBatch) < 100 ? script.cutTimeMs : undefined;
        queryCount++;
      }
    },
  };
  const gateways = [await startScriptedGateway(context, script)];
  const client = await Client.connect({ network: createFixtureNetwork(), trader: fixtureTrader, gateways });
  context.after(() => client.close());
  return client;
}

test("the wait for earlier envelopes starts from a cut after the call", async (context) => {
  const client = await connectToStaleGateway(context, [90, 100, 124, 1000, 2000]);
  await client.waitForEarlierEnvelopes();
  assert(client.settledBatch >= 125n, `settledBatch is ${client.settledBatch}`);
});

test("a history fails if its gateway stays before lastBatch", async (context) => {
  const client = await connectToStaleGateway(context, []);
  await assert.rejects(client.readHistory({ lastBatch: 90n }).next(), { code: ErrorCode.UNAVAILABLE });
  for (const lastBatch of [0n, 50n, BigInt(Number.MAX_SAFE_INTEGER)]) {
    assert((await client.readHistory({ lastBatch }).next()).done);
  }
});

test("a history ends before lastBatch if its gateway is current", async (context) => {
  const client = await connectToStaleGateway(context, [100]);
  assert((await client.readHistory({ lastBatch: 1_000_000n }).next()).done);
});

test("a history outlasts a clock that is ahead by more than its timeout", async (context) => {
  const clockLeadMs = 9000;
  const script: Script = {
    cutTimeMs: Date.now() - clockLeadMs,
    onMessage({ body }) {
      if (body.case === "getProgress") {
        [script.cutBatch, script.cutTimeMs] = [(script.cutBatch ?? 100) + 1, Date.now() - clockLeadMs];
      }
    },
  };
  const gateways = [await startScriptedGateway(context, script)];
  const client = await Client.connect({ network: createFixtureNetwork(), trader: fixtureTrader, gateways });
  context.after(() => client.close());
  assert((await client.readHistory({ lastBatch: 1_000_000n }).next()).done);
});

test("a history ends at a cut of the gateway's own chunk from after the call, whatever the clock", async (context) => {
  const hourMs = 3_600_000;
  for (const clockLeadMs of [hourMs, -hourMs]) {
    const script: Script = {
      cutBatch: 100,
      cutTimeMs: Date.now() - clockLeadMs,
      onMessage({ body }) {
        if (body.case === "getProgress" && body.value.ownCut) {
          script.cutBatch = Math.min(Number(script.cutBatch) + 1, 103);
          script.ownCut = { batch: BigInt(script.cutBatch), chunkAgeUs: script.cutBatch < 103 ? 1n << 40n : 0n };
        }
      },
    };
    const gateways = [await startScriptedGateway(context, script)];
    const client = await Client.connect({ network: createFixtureNetwork(), trader: fixtureTrader, gateways });
    context.after(() => client.close());
    assert((await client.readHistory({ lastBatch: 1_000_000n }).next()).done);
    assert.equal(client.settledBatch, 103n);
  }
});

test("a stream that opens after a network status resumes after that batch", async (context) => {
  const script: Script = {};
  const network = createFixtureNetwork();
  const session = new Session({ network, gateways: [await startScriptedGateway(context, script)] });
  context.after(() => session.stop(new Error("the test has ended")));
  session.failover.start();
  await runQuery(session, { case: "getCatalog", value: {} }, "catalog");
  script.cutBatch = 102;
  await runQuery(session, { case: "getNetworkStatus", value: {} }, "networkStatus");
  assert.equal(session.view.settledBatch, 102n);
  script.cutBatch = 101;
  const subscription = new Subscription(session, {}, { deliverBatch: () => true });
  subscription.stream.closed.catch(() => {});
  await subscription.stream.opened;
  assert.equal(subscription.deliveredBatch, 102n);
});

test("a market stream that every gateway refuses waits on its link", async (context) => {
  const refusingGateways: number[] = [];
  const startGateway = (index: number) =>
    startScriptedGateway(context, {
      index,
      overrideReply({ body }) {
        if (body.case !== "subscribe" || !body.value.tickers || refusingGateways.length === 4) {
          return undefined;
        }
        refusingGateways.push(index);
        return { case: "error", value: { code: ErrorCode.OVERLOADED, retryAfterMs: 20 } };
      },
    });
  const gateways = [await startGateway(0), await startGateway(1)];
  const client = await Client.connect({ network: createFixtureNetwork(), gateways });
  context.after(() => client.close());
  await client.watchMarkets({ tickers: true }, () => {}).opened;
  const [first, ...later] = refusingGateways;
  assert.deepEqual(later, Array(3).fill(1 - Number(first)));
});
