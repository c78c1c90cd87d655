import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import {
  Client,
  type ClientOptions,
  ErrorCode,
  Network,
  PrivateKey,
  type SettledBatch,
  Side,
  verifyProof,
} from "../src/index.js";
import { runCommand, startDemo } from "./demo.js";
import { startFaultyProxy } from "./proxy.js";

const demo = await startDemo();
const network = Network.fromJson(await demo.readText("network.json"));
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
const account = 2n;
const restingOrder = { account, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };
const transfer = {
  kind: "transfer",
  source: account,
  destination: 0,
  asset: 0,
  amount: 5,
  reference: "\uFEFFé",
} as const;

async function connectClient(context: TestContext, options: Partial<ClientOptions> = {}): Promise<Client> {
  const client = await Client.connect({ network, trader, ...options });
  context.after(() => client.close());
  return client;
}

test("verified settlements have the records that the gateway decodes", async (context) => {
  const verified: SettledBatch[] = [];
  const client = await connectClient(context, {
    verifySettlements: true,
    onSettlement: (batch) => verified.push(batch),
  });
  await new Promise<void>((resolve) => {
    client.watchMarkets({ instruments: [0] }, ({ markets }) => markets[0]?.data?.asks.length && resolve());
  });
  const { batch: firstBatch, fill } = await client.placeOrder({ ...restingOrder, price: "105.00" });
  assert(fill);
  const { batches: recentBatches } = await client.getNetworkStatus();
  const { clientOrderId } = await client.placeOrder({ ...restingOrder, expiryMs: Date.now() + 600_000 });
  const quote = (await client.getBalances(account)).balances[0];
  assert(quote && quote.reserved >= 100n && quote.available === quote.amount - quote.reserved);
  assert.equal((await client.getDepth(0)).bids.at(-1)?.price, 100n);
  const [trade] = (await client.getTrades(0, { lastBatch: firstBatch, limit: 1 })).trades;
  assert.equal(trade?.price, fill.price);
  assert.equal(trade.batch, firstBatch);
  // Consecutive batches can have one time.
  const firstAtTime = recentBatches.find(({ timeMs }) => timeMs === trade.timeMs);
  assert.equal(await client.findBatch(trade.timeMs), firstAtTime?.batch);

  const key = PrivateKey.generate().publicKey;
  await client.cancelOrder(clientOrderId);
  await assert.rejects(client.cancelOrder(clientOrderId));
  await client.execute(transfer, { kind: "addKey", key, tradeOnly: true });
  await client.execute({ kind: "createAccount" }, { kind: "createAccount" });
  const { batch: lastBatch } = await client.execute({ kind: "revokeKey", key });
  const listRecords = (batch: SettledBatch) => batch.traders.flatMap(({ records }) => records);
  const expected = [];
  for await (const batch of client.readHistory({ firstBatch, lastBatch })) {
    expected.push(...listRecords(batch));
  }
  assert.deepEqual(verified.flatMap(listRecords), expected);
  assert.equal(new Set(expected.map(({ record }) => record.case)).size, 10);
  assert((await client.readHistory({ account: account + 1n }).next()).done);
});

test("a gateway that forges a settlement is left", async (context) => {
  const gatewayUrl = demo.consoleUrl.replace("http", "ws");
  const proxyUrl = await startFaultyProxy(context, gatewayUrl, {
    editReply({ body }) {
      const proven = body.case === "settledBatch" ? body.value.traders[0]?.provenSections : undefined;
      proven?.set([(proven.at(-1) ?? 0) ^ 2], proven.length - 1);
    },
  });
  const failures: string[] = [];
  const onConnection = (error?: Error) => error && failures.push(error.message);
  const client = await connectClient(context, {
    verifySettlements: true,
    gateways: [proxyUrl, gatewayUrl].map((url) => ({ index: 0, url })),
    onConnection,
  });
  await client.execute(transfer);
  assert.match(failures.join(), /proof leads to root/);
});

test("proofs verify offline, also in the other SDK", async (context) => {
  const client = await connectClient(context);
  const { batch } = await client.execute(transfer);
  const movement = await client.proveRecords(batch, ({ record }) => record.case === "movement");
  await assert.rejects(
    client.proveRecords(batch, ({ record }) => record.case === "fill"),
    { code: ErrorCode.NOT_FOUND },
  );
  const path = join(demo.directory, "transfer.proof");
  const env = {
    KIWARA_NETWORK: join(demo.directory, "network.json"),
    KIWARA_TRADER: "1",
    KIWARA_KEY: join(demo.directory, "trader.key"),
  };
  await writeFile(path, movement.encoded);
  assert.match((await runCommand(demo.executable, ["proof", "verify", path], { env })).stdout, /transfer .* units=-5/);

  const balances = await client.proveBalances(account, batch);
  const expected = (await client.getBalances(account)).balances.map(({ asset, amount }) => ({ asset, amount }));
  assert.deepEqual([balances.trader, balances.accounts], [1, [{ id: account, balances: expected }]]);
  await runCommand(demo.executable, ["proof", "transfer", `${batch}`, "--output", `${path}2`], { env });
  assert.deepEqual((await verifyProof(network, await readFile(`${path}2`))).records, movement.records);
  for (const { encoded } of [movement, balances]) {
    for (const index of [10, 200, encoded.length - 1]) {
      await assert.rejects(
        verifyProof(
          network,
          encoded.map((byte, i) => (i === index ? byte ^ 2 : byte)),
        ),
      );
    }
  }
});
