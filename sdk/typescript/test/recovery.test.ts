import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, ErrorCode, type GatewayError } from "../src/index.js";
import { createFixtureNetwork, fixtureTrader, readFixture, startScriptedGateway } from "./scripted-gateway.js";

/** The network has restored batch 70 and resumed at batch 451. */
async function connectAfterRecovery(context: TestContext, afterBatch?: bigint): Promise<Client> {
  const liveAmendments = [readFixture("protocol/testdata/recovery_amendment.json")];
  const gateways = [await startScriptedGateway(context, { cutBatch: 460, liveAmendments })];
  const client = await Client.connect({ network: createFixtureNetwork(), trader: fixtureTrader, gateways, afterBatch });
  context.after(() => client.close());
  return client;
}

async function assertOnlyLostBatchesFail(readAfter: (seenBatch: bigint) => Promise<unknown>): Promise<void> {
  const codes = [];
  for (const seenBatch of [70n, 71n, 449n, 450n]) {
    codes.push(
      await readAfter(seenBatch).then(
        () => undefined,
        (error: GatewayError) => error.code ?? error,
      ),
    );
  }
  assert.deepEqual(codes, [undefined, ErrorCode.BATCH_LOST, ErrorCode.BATCH_LOST, undefined]);
}

test("a client stops only if it has seen a batch that a recovery skips", (context) =>
  assertOnlyLostBatchesFail((seenBatch) => connectAfterRecovery(context, seenBatch)));

test("a read that continues after a lost batch fails", async (context) => {
  const client = await connectAfterRecovery(context);
  await assertOnlyLostBatchesFail((seenBatch) => client.readHistory({ firstBatch: seenBatch + 1n }).next());
  await assertOnlyLostBatchesFail((lastBatch) => client.readHistory({ lastBatch, newestFirst: true }).next());
  await assertOnlyLostBatchesFail((lastBatch) => client.getTrades(0, { lastBatch }));
  assert.equal((await client.getTrades(0)).nextBatch, 70n);
  await assert.rejects(
    client.proveRecords(71n, () => true),
    { code: ErrorCode.BATCH_LOST },
  );
});
