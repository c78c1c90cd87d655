import assert from "node:assert/strict";
import { copyFile, mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { create, fromBinary } from "@bufbuild/protobuf";
import { ClientFrameSchema, RevealRetrySchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import {
  Client,
  type ClientOptions,
  ErrorCode,
  LimitKind,
  MovementKind,
  Network,
  OrderState,
  PrivateKey,
  RecordKind,
  ResultCode,
  type SettledBatch,
  Side,
} from "../src/index.js";
import { Link } from "../src/link.js";
import { runCommand, startDemo } from "./demo.js";
import { type ProxyFault, startFaultyProxy } from "./proxy.js";

// The long window lets a client fail over between its acknowledgment and its reveal on a slow machine.
// escrow.test.ts injects the same faults at the default settings.
const demo = await startDemo("--reveal-mode", "trader", "--reveal-window", "2s");
const network = Network.fromJson(await demo.readText("network.json"));
const networkPath = join(demo.directory, "network.json");
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
const account = 2n;
const restingOrder = { account, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" };

async function connectClient(context: TestContext, options: Partial<ClientOptions> = {}): Promise<Client> {
  const client = await Client.connect({ network, trader, ...options });
  context.after(() => client.close());
  return client;
}

async function getQuoteBalance(client: Client, owned: bigint): Promise<bigint> {
  return (await client.getBalances(owned)).balances.find(({ asset }) => asset === 0)?.amount ?? 0n;
}

test("an order that was sealed for a false cut is refused, instead of pending until that cut", async (context) => {
  const url = await startFaultyProxy(context, demo.consoleUrl, {
    editReply({ body }) {
      if (body.case === "hello" && body.value.progress) {
        body.value.progress.cutBatch += 432_000n;
      }
    },
  });
  const client = await connectClient(context, { gateways: [{ url, index: 0 }] });
  await assert.rejects(client.placeOrder(restingOrder), { status: "refused", message: /false last cut/ });
});

test("a false settled batch ends with its gateway", async (context) => {
  const url = await startFaultyProxy(context, demo.consoleUrl, {
    editReply({ body }) {
      if (body.case === "balances") {
        body.value.batch += 432_000n;
      }
    },
  });
  const gateways = [url, demo.consoleUrl].map((url) => ({ url, index: 0 }));
  const client = await connectClient(context, { gateways });
  assert((await client.getBalances(account)).batch < 432_000n);
});

test("an order fills, and appears in balances, history and market data", async (context) => {
  const client = await connectClient(context);
  const initialBalance = await getQuoteBalance(client, account);
  await new Promise<void>((resolve) => {
    client.watchMarkets({ instruments: [0] }, ({ markets }) => markets[0]?.data?.asks.length && resolve());
  });
  const { batch, fill, clientOrderId, openQuantity } = await client.placeOrder({ ...restingOrder, price: "105.00" });
  assert(fill);
  assert.equal(openQuantity, 0n);
  assert.equal(await getQuoteBalance(client, account), initialBalance - fill.price - fill.fee);
  assert.equal((await client.getOrderStatus(clientOrderId)).state, OrderState.FILLED);

  const stored = await client.readHistory({ kinds: [RecordKind.FILL], newestFirst: true }).next();
  assert.deepEqual(stored.value.traders[0].records[0].record.value, fill);
  const replayed = await new Promise<SettledBatch>((resolve) =>
    client.watchMarkets({ instruments: [0], afterBatch: batch - 1n }, resolve),
  );
  assert.deepEqual([replayed.batch, replayed.markets[0]?.data?.price], [batch, fill.price]);
});

test("submissions of one task share an envelope and keep their own results", async (context) => {
  const client = await connectClient(context);
  const placed = client.submit({
    kind: "placeOrder",
    order: client.buildOrder({ ...restingOrder, clientOrderId: 1n }),
  });
  const rejected = client.submit({ kind: "cancelOrder", clientOrderId: 9 });
  const replaced = client.submit({
    kind: "replaceOrder",
    clientOrderId: 1,
    order: client.buildOrder({ ...restingOrder, clientOrderId: 2n }),
  });
  assert.equal((await placed.acknowledged).envelope_id, (await replaced.acknowledged).envelope_id);
  await assert.rejects(rejected.settled, { index: 0, code: ResultCode.UNKNOWN_ORDER });
  assert.equal((await placed.settled).orders[0]?.openQuantity, 0n);
  assert.deepEqual(
    (await client.getOpenOrders()).orders.map(({ order }) => order?.clientOrderId),
    [2n],
  );
  await client.execute({ kind: "cancelAll", account });
  assert.deepEqual((await client.getOpenOrders()).orders, []);
});

test("the command line verifies a saved acknowledgment", async (context) => {
  const submission = (await connectClient(context)).submit({ kind: "cancelAll" });
  const path = join(demo.directory, "acknowledgment.json");
  await writeFile(path, JSON.stringify(await submission.acknowledged));
  const { stdout } = await runCommand(demo.executable, [
    "acknowledgment",
    "verify",
    path,
    "--network",
    networkPath,
    "--json",
  ]);
  assert.equal(BigInt(JSON.parse(stdout).batch), (await submission.settled).batch);
});

/** Makes each new timer with a positive delay skip its callback while `isSuspended` returns true. */
function suspendTimers(context: TestContext, isSuspended: () => boolean): void {
  for (const name of ["setTimeout", "setInterval"] as const) {
    const schedule: (callback: () => void, delayMs: number) => unknown = globalThis[name];
    context.mock.method(globalThis, name, (callback: () => void, delayMs: number) =>
      schedule(() => {
        if (!(delayMs > 0 && isSuspended())) {
          callback();
        }
      }, delayMs),
    );
  }
}

for (const fault of [
  { trigger: "submit", isDelivered: false, isSilent: false },
  { trigger: "submit", isDelivered: true, isSilent: false },
  { trigger: "submit", isDelivered: false, isSilent: true },
  { trigger: "reveal", isDelivered: false, isSilent: false },
] satisfies ProxyFault[]) {
  test(`a transfer takes effect at most once after the gateway fault ${JSON.stringify(fault)}`, async (context) => {
    const destination = (await (await connectClient(context)).execute({ kind: "createAccount" })).creations[0]?.account;
    assert(destination);
    const failures: Error[] = [];
    const gateways = [{ url: await startFaultyProxy(context, demo.consoleUrl, fault), index: 0 }, 1];
    // The long reveal window allows for a busy machine, but not for a client that waits for a timer.
    let isSettled = false;
    suspendTimers(context, () => failures.length > 0 && !isSettled);
    const client = await connectClient(context, { gateways, onConnection: (error) => error && failures.push(error) });
    await client.execute({ kind: "transfer", source: account, destination, asset: 0, amount: 5 });
    isSettled = true;
    assert.equal(await getQuoteBalance(client, destination), 5n);
    assert.equal(failures.length, 1);
  });
}

test("a RevealRetry repeats the reveals of its batch once", async (context) => {
  const url = await startFaultyProxy(context, demo.consoleUrl, {
    listAddedReplies({ body }) {
      const batches = body.case === "acknowledgments" ? body.value.verdictBatches : [];
      return [...batches, ...batches].map((batch) => ({
        case: "revealRetry",
        value: create(RevealRetrySchema, { batch }),
      }));
    },
  });
  const sendFrame = context.mock.method(Link.prototype, "sendFrame");
  const client = await connectClient(context, { gateways: [{ url, index: 0 }] });
  await client.execute({ kind: "createAccount" });
  const revealCalls = sendFrame.mock.calls.filter(({ arguments: [frame] }) =>
    fromBinary(ClientFrameSchema, frame).messages.some(({ body }) => body.case === "reveal"),
  );
  assert.equal(revealCalls.filter((call) => call.this === revealCalls[0]?.this).length, 2);
});

test("a transfer with an ID takes effect once across clients, and is recorded", async (context) => {
  const [first, second] = [await connectClient(context), await connectClient(context)];
  const destination = (await first.execute({ kind: "createAccount" })).creations[0]?.account;
  assert(destination);
  const [id, reference] = [2n ** 63n, "Rechnung 7ä"];
  const transfer = { kind: "transfer", source: account, destination, asset: 0, amount: 5, id, reference } as const;
  const { batch } = await first.execute(transfer);
  assert.deepEqual((await second.execute(transfer)).codes, [ResultCode.ALREADY_APPLIED]);
  await assert.rejects(second.execute({ ...transfer, amount: 6 }), { code: ResultCode.MOVEMENT_ID_CONFLICT });
  assert.equal(await getQuoteBalance(second, destination), 5n);

  const movements = [];
  for await (const { traders } of second.readHistory({ firstBatch: batch, kinds: [RecordKind.MOVEMENT] })) {
    for (const { record } of traders[0]?.records ?? []) {
      assert.equal(record.case, "movement");
      const { kind, counterparty, amount } = record.value;
      movements.push([kind, counterparty, amount, record.value.id, record.value.reference]);
    }
  }
  assert.deepEqual(movements, [
    [MovementKind.TRANSFER, destination, -5n, id, reference],
    [MovementKind.TRANSFER, account, 5n, id, reference],
  ]);

  assert.throws(() => first.submit({ ...transfer, id: 0 }), /id is 0/);
  assert.throws(() => first.submit({ ...transfer, reference: "a\nb" }), /control characters/);
  const setLimit = { kind: "setLimit", trader: 1, limit: LimitKind.ACCOUNTS, value: 9 } as const;
  await assert.rejects(first.execute(setLimit), { code: ResultCode.NOT_AUTHORIZED });
});

test("a wrong key, account or gateway key is refused", async (context) => {
  await assert.rejects(Client.connect({ network, trader: { id: 1, key: PrivateKey.generate() } }), {
    code: ErrorCode.UNAUTHENTICATED,
  });
  await assert.rejects((await connectClient(context)).getBalances(3), { code: ErrorCode.PERMISSION_DENIED });
  const gateways = network.file.gateways.map((gateway) => ({ ...gateway, key: trader.key.publicKey }));
  await assert.rejects(
    Client.connect({ network: new Network({ ...network.file, gateways }), connectTimeoutMs: 1000 }),
    /server key is/,
  );
});

test("clients of one trader generate distinct order IDs in the same millisecond", async (context) => {
  const clients = [await connectClient(context), await connectClient(context)];
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const ids = clients.flatMap((client) =>
    Array.from({ length: 1000 }, () => client.buildOrder(restingOrder).clientOrderId),
  );
  assert.equal(new Set(ids).size, ids.length);
  assert(ids.every((id) => id <= Number.MAX_SAFE_INTEGER));
});

test("orders settle in submission order after the event loop was blocked for 7 s", async (context) => {
  const client = await connectClient(context);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 7000);
  const order = client.buildOrder(restingOrder);
  const placed = client.submit({ kind: "placeOrder", order });
  await Promise.resolve(); // Ends the first bundle.
  const results = await Promise.all([placed.settled, client.cancelOrder(order.clientOrderId)]);
  assert.deepEqual(
    results.flatMap(({ codes }) => codes),
    [ResultCode.OK, ResultCode.OK],
  );
});

test("an order that waits for the last cut is refused on timeout or close", async (context) => {
  const client = await connectClient(context);
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() + 7000 });
  const overdue = client.placeOrder(restingOrder);
  context.mock.timers.tick(5000);
  await assert.rejects(overdue, { status: "refused", message: /no gateway was reached/ });
  context.mock.timers.tick(7000);
  const abandoned = client.placeOrder(restingOrder);
  client.close();
  await assert.rejects(abandoned, { status: "refused", message: /closed/ });
});

test("an order from getOpenOrders is accepted as a replacement", async (context) => {
  const client = await connectClient(context);
  const { clientOrderId } = await client.placeOrder(restingOrder);
  const order = (await client.getOpenOrders()).orders[0]?.order;
  assert(order);
  const { orders } = await client.execute({
    kind: "replaceOrder",
    clientOrderId,
    order: { ...order, clientOrderId: 3n, quantity: 2 },
  });
  assert.equal(orders[0]?.openQuantity, 2n);
});

test("no credential is signed for a gateway whose hello another endpoint relays", async (context) => {
  // The console's URL is a proxy of gateway 0, so as gateway 1 it is a relay.
  const url = demo.consoleUrl;
  await assert.rejects(connectClient(context, { gateways: [url] }), /expected \{ url, index \}/);
  await assert.rejects(
    connectClient(context, { gateways: [{ url, index: 1 }], connectTimeoutMs: 2000 }),
    /hello names gateway 0, expected 1/,
  );
  await assert.doesNotReject(connectClient(context, { gateways: [url], trader: undefined }));
});

test("a new trade-only key trades until it is revoked", async (context) => {
  const owner = await connectClient(context);
  const key = PrivateKey.generate();
  const { batch } = await owner.execute({ kind: "addKey", key: key.publicKey, tradeOnly: true });
  const restricted = await connectClient(context, { trader: { id: 1, key }, afterBatch: batch });
  await restricted.placeOrder(restingOrder);
  await assert.rejects(restricted.execute({ kind: "createAccount" }), { code: ResultCode.NOT_AUTHORIZED });
  await owner.execute({ kind: "revokeKey", key: key.publicKey });
  await assert.rejects(restricted.closed, { code: ErrorCode.UNAUTHENTICATED });
});

test("the packed package places an order", async () => {
  const cwd = join(demo.directory, "consumer");
  const packageUrl = new URL("..", import.meta.url);
  await mkdir(cwd);
  await writeFile(join(cwd, "package.json"), "{}");
  const packed = await runCommand("npm", ["pack", "--silent", "--pack-destination", cwd], { cwd: packageUrl });
  await runCommand("npm", ["install", "--prefer-offline", "--no-audit", `./${packed.stdout.trim()}`], { cwd });
  await copyFile(new URL("examples/place-order.mjs", packageUrl), join(cwd, "main.mjs"));
  const { stdout } = await runCommand("node", ["main.mjs", networkPath, join(demo.directory, "trader.key"), "1"], {
    cwd,
  });
  assert.match(stdout, /^Settled in batch \d+/);
});
