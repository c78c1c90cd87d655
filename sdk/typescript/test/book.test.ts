import assert from "node:assert/strict";
import { test } from "node:test";
import { applyLevelChanges } from "../src/book.js";
import { Deferred } from "../src/deferred.js";
import { type Book, type BookEvent, Client, ErrorCode, Network, PrivateKey, Side } from "../src/index.js";
import { startDemo } from "./demo.js";
import { startFaultyProxy } from "./proxy.js";

const demo = await startDemo();
const network = Network.fromJson(await demo.readText("network.json"));
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };

async function assertExact(book: Book): Promise<void> {
  const reply = await fetch(new URL(`/v1/depth?instrument=0&batch=${book.batch}`, demo.consoleUrl));
  const depth = (await reply.json()) as Record<"bids" | "asks", unknown[] | undefined>;
  for (const side of ["bids", "asks"] as const) {
    const levels = book[side].map(({ price, quantity }) => ({ price: `${price}`, quantity: `${quantity}` }));
    assert.deepEqual(levels, depth[side] ?? []);
  }
}

test("changes insert, update and remove levels, and impossible ones are refused", () => {
  const bids = [9n, 7n, 5n, 3n].map((price) => ({ price, quantity: 2n }));
  const changes = [
    { price: 8n, addedQuantity: 5n },
    { price: 7n, addedQuantity: -2n },
    { price: 5n, addedQuantity: 1n },
  ];
  const [sums, changed] = applyLevelChanges("buy", bids, changes);
  assert.deepEqual(sums.map(Object.values).flat(), [9n, 2n, 8n, 5n, 5n, 3n, 3n, 2n]);
  assert.deepEqual(changed.map(Object.values).flat(), [8n, 5n, 7n, 0n, 5n, 3n]);
  assert.throws(() => applyLevelChanges("buy", bids, [{ price: 7n, addedQuantity: -3n }]), /at 7 ticks has -1 lots/);
  assert.throws(() => applyLevelChanges("sell", [], changes), /price 7 follows 8/);
});

test("books stay exact across a failover and omitted changes", async (context) => {
  let changeCount = 0;
  const url = await startFaultyProxy(context, demo.consoleUrl, {
    trigger: "submit",
    editReply({ body }) {
      const book = body.case === "settledBatch" ? body.value.markets[0]?.book : undefined;
      changeCount += book ? 1 : 0;
      if (book && changeCount === 3) {
        Object.assign(book, { bids: [], asks: [], omitted: true });
      }
    },
  });
  const gateways = [url, demo.consoleUrl].map((url) => ({ url, index: 0 }));
  const client = await Client.connect({ network, trader, gateways });
  context.after(() => client.close());
  const books = new Map<number, Book>();
  let snapshotCount = 0;
  let eventReceived = new Deferred<void>();
  const stream = client.watchBooks([1, 0], (event) => {
    snapshotCount += event.isSnapshot ? 1 : 0;
    for (const book of event.books) books.set(book.instrument, book);
    eventReceived.resolve();
    eventReceived = new Deferred();
  });
  while (snapshotCount < 2) await eventReceived.promise;

  // The submission ends the proxy's connection.
  const { batch } = await client.placeOrder({
    account: 2n,
    instrument: "ACME-USD",
    side: Side.BUY,
    quantity: "3",
    price: "1.00",
  });
  for (let comparisonCount = 0; comparisonCount < 5; await eventReceived.promise) {
    const book = books.get(0) as Book;
    await assertExact(book);
    comparisonCount += book.batch >= batch ? 1 : 0;
  }
  assert.equal(books.get(0)?.bids.at(-1)?.price, 100n);
  stream.close();
  await stream.closed;

  await assert.rejects(client.watchBooks([0, 9999], () => {}).closed, { code: ErrorCode.NOT_FOUND });
  assert.throws(() => client.watchBooks([], () => {}), /instruments/);
});

// Bug 3303: a batch stays readable only for a limited time, which a snapshot of many books can exceed.
test("a snapshot of many books moves to later batches", async (context) => {
  const marketCount = 40;
  const key = PrivateKey.fromPem(await demo.readText("administrator.key"));
  const gateways = [{ url: demo.consoleUrl, index: 0 }];
  const administrator = await Client.connect({ network, trader: { id: 0, key }, gateways });
  context.after(() => administrator.close());
  const listing = { kind: "listInstrument", base: 1, quote: 0, lotUnits: 1, tickUnits: 1, feeRatePpm: 0 } as const;
  await administrator.execute(
    ...Array.from({ length: marketCount }, (_, index) => ({ ...listing, symbol: `M${index}` })),
  );

  const depthBatches: bigint[] = [];
  const url = await startFaultyProxy(context, demo.consoleUrl, {
    roundTripMs: 400,
    editReply: ({ body }) => body.case === "depth" && depthBatches.push(body.value.batch),
  });
  const client = await Client.connect({ network, gateways: [{ url, index: 0 }] });
  context.after(() => client.close());
  const received = new Deferred<BookEvent>();
  const stream = client.watchBooks([...Array(marketCount).keys()], (event) => received.resolve(event));
  stream.closed.catch(received.reject);
  const snapshot = await received.promise;
  stream.close();

  assert.ok(snapshot.batch > (depthBatches[0] as bigint), "the snapshot stayed at its first batch");
  assert.equal(snapshot.books.length, marketCount);
  for (const book of snapshot.books) {
    assert.equal(book.batch, snapshot.batch);
    assert.deepEqual([book.changedBids, book.changedAsks, book.update.data?.volume ?? 0n], [book.bids, book.asks, 0n]);
  }
  // The demo's traders change this book in most batches.
  await assertExact(snapshot.books[0] as Book);
});
