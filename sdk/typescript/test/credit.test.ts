import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as runMicrotasks } from "node:timers/promises";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Bundle, BundlePart, type Failure } from "../src/bundle.js";
import { computeSlots, computeUnits } from "../src/credit.js";
import { CreditSchema, TraderSchema } from "../src/generated/kiwara/v1/queries_pb.js";
import { LimitKind, ResultCode, SettledBatchSchema } from "../src/generated/kiwara/v1/records_pb.js";
import type { Operation } from "../src/index.js";
import { Queue } from "../src/queue.js";
import { joinFragment } from "../src/requests.js";
import { Session } from "../src/session.js";
import { SubmissionOrder } from "../src/submission-order.js";
import { createFixtureNetwork } from "./scripted-gateway.js";

const order: Operation = { kind: "createAccount" };
const cancel: Operation = { kind: "cancelAll" };

/** Returns a queue on mocked time, whose batches last 200 ms. */
function createQueue(context: TestContext, credit: MessageInitShape<typeof CreditSchema>, holds = false) {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1000 });
  context.mock.method(performance, "now", Date.now);
  const network = createFixtureNetwork();
  network.file.parameters.rules_version = 3;
  const session = new Session({ network, gateways: ["ws://127.0.0.1"] });
  session.view.cutCurrentAtMs = Infinity;
  const link = { checkRoundTrip() {}, sendProbe() {}, sendFrame() {} };
  const primary = context.mock.getter(session, "primary", () => link as never);
  const sealed: Bundle[] = [];
  const queue: Queue = new Queue(session, 1, {} as never, new SubmissionOrder(new Map()), holds, (bundle) => {
    queue.credit.chargeEnvelope(computeUnits(bundle.operationCount), bundle.isCancelOnly);
    queue.quota.usedSlots += computeSlots(bundle.operationCount);
    sealed.push(bundle);
  });
  const setCredit = (value: typeof credit) =>
    queue.credit.setCredit(create(CreditSchema, { validMs: 60_000, ...value }), 200);
  setCredit(credit);
  const add = (operation: Operation, count = 1) => queue.addOperations(Array(count).fill(operation));
  const advanceTime = async (durationMs: number) => {
    await runMicrotasks();
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      context.mock.timers.tick(1);
    }
  };
  return { session, primary, queue, sealed, add, setCredit, advanceTime };
}

async function assertRefused(bundle: Bundle, expected: RegExp): Promise<void> {
  const { status, cause } = (await bundle.applied.promise) as Failure;
  assert.equal(status, "refused");
  assert.match(String(cause), expected);
}

test("small bundles leave once per bundle period, and a large one at once", async (context) => {
  const { sealed, add, advanceTime } = createQueue(context, { unitsPerSecond: 100_000, bundleMs: 500 });
  for (let elapsedMs = 0; elapsedMs < 5000; elapsedMs += 10) {
    add(order);
    await advanceTime(10);
  }
  assert.ok(sealed.length === 10 || sealed.length === 9, `${sealed.length} envelopes`);
  const large = add(order, 128);
  await advanceTime(0);
  assert.equal(sealed.at(-1), large);
});

test("a stall is named as the cause of a refusal, and allows cancels", async (context) => {
  const { sealed, add, advanceTime } = createQueue(context, { cancelUnits: 100 });
  await assertRefused(add(order), /batches do not settle/);
  const cancels = add(cancel, 3);
  await assertRefused(add(order), /batches do not settle/);
  await advanceTime(0);
  assert.deepEqual(sealed, [cancels]);
});

test("the time that a caller takes to queue a burst is no wait for credit", async (context) => {
  const { queue, sealed, add, advanceTime } = createQueue(context, { unitsPerSecond: 5 * computeUnits(1024) });
  queue.quota.applyAnnouncement(Infinity);
  const bundles = Array.from({ length: 5 }, () => add(order, 1024));
  context.mock.timers.setTime(Date.now() + 1500);
  await advanceTime(700);
  assert.deepEqual(sealed, bundles);
});

test("orders wait for credit for a second, and then not until the bucket is full", async (context) => {
  const { queue, sealed, add, advanceTime } = createQueue(context, {
    unitsPerSecond: 5 * computeUnits(1024),
    cancelUnits: 2048,
  });
  queue.quota.applyAnnouncement(Infinity);
  const bundles = Array.from({ length: 10 }, () => add(order, 1024));
  const cancels = add(cancel);
  await advanceTime(0);
  assert.deepEqual(sealed, bundles.slice(0, 2));
  await advanceTime(900);
  assert.deepEqual(sealed, bundles.slice(0, 6));
  await advanceTime(130);
  assert.deepEqual(sealed, [...bundles.slice(0, 7), cancels]);
  await assertRefused(bundles[7] as Bundle, /has used its credit/);
  await assertRefused(add(order), /overloaded: the trader has used its credit/);
  assert.equal(add(cancel), queue.bundles.at(-1));
  await advanceTime(500);
  const later = Array.from({ length: 3 }, () => add(order, 1024));
  assert.deepEqual(queue.bundles, later);
});

test("the window bounds the unacknowledged orders, and the reserve the cancels beyond it", async (context) => {
  const credit = { unitsPerSecond: 10_000, windowMs: 300, cancelUnits: 2048 };
  const { queue, sealed, add, advanceTime } = createQueue(context, credit);
  queue.quota.applyAnnouncement(Infinity);
  for (const operation of [order, cancel]) {
    Array.from({ length: 5 }, () => add(operation, 1024));
  }
  await advanceTime(2000);
  assert.deepEqual(
    sealed.map(({ isCancelOnly }) => isCancelOnly),
    [false, false, false, true, true],
  );
  assert.equal(queue.bundles.length, 3);
});

test("without a connection, a large backlog of orders is refused after a second", async (context) => {
  const { primary, sealed, add, advanceTime } = createQueue(context, { unitsPerSecond: 1_000_000 });
  primary.mock.mockImplementation(() => undefined as never);
  const small = add(order);
  await advanceTime(1500);
  const bundles = Array.from({ length: 3 }, () => add(order, 1024));
  await advanceTime(1100);
  assert.deepEqual(sealed, [small]);
  await assertRefused(bundles[0] as Bundle, /unavailable: no gateway is connected/);
});

test("the bundles that were opened without a connection share an envelope (bug 1841)", async (context) => {
  const { session, primary, queue, sealed, advanceTime } = createQueue(context, { unitsPerSecond: 1_000_000 });
  const link = session.primary;
  primary.mock.mockImplementation(() => undefined as never);
  const isCutStale = context.mock.getter(session.view, "isCutStale", () => true);
  session.view.cutCurrentAtMs = 0;
  const operations = Array.from(
    { length: 14 },
    (_, id): Operation => ({ kind: "cancelOrder", clientOrderId: BigInt(id) }),
  );
  const waits: Promise<unknown>[] = [];
  for (const operation of operations) {
    const part = new BundlePart(session.view.network, queue.addOperations([operation]), [operation]);
    waits.push(part.waitAcknowledged().catch(({ status }) => status));
    await advanceTime(480);
  }
  primary.mock.mockImplementation(() => link as never);
  isCutStale.mock.mockImplementation(() => false);
  queue.retryFlush();
  assert.deepEqual(
    sealed.map((bundle) => bundle.operations),
    [operations.slice(4)],
  );
  assert.equal(queue.credit.queuedUnits, 0);
  const acknowledgment = { batch: 7n };
  sealed[0]?.acknowledged.resolve(acknowledgment as never);
  assert.deepEqual(await Promise.all(waits), [...Array(4).fill("refused"), ...Array(10).fill(acknowledgment)]);
});

test("a queue that holds refuses only the orders that delay a cancel", async (context) => {
  const { session, sealed, add, setCredit, advanceTime } = createQueue(context, { cancelUnits: 100 }, true);
  const earlier = add(order);
  await advanceTime(1500);
  const cancels = add(cancel);
  new BundlePart(session.view.network, cancels, [cancel]);
  await advanceTime(100);
  await assertRefused(earlier, /batches do not settle/);
  const later = add(order);
  await advanceTime(3000);
  setCredit({ unitsPerSecond: 100 });
  await advanceTime(100);
  assert.deepEqual(sealed, [cancels, later]);
});

for (const [cause, laterCredit] of [
  ["has used its credit", undefined],
  ["batches do not settle", { cancelUnits: 2048 }],
] as const) {
  test(`the refusal "${cause}" spares the cancels that share a bundle with orders`, async (context) => {
    const credit = { orderUnits: computeUnits(1024), cancelUnits: 2048, validMs: 1600 };
    const { session, queue, sealed, add, setCredit, advanceTime } = createQueue(context, credit);
    queue.quota.applyAnnouncement(Infinity);
    const submit = (...operations: Operation[]) => {
      const part = new BundlePart(session.view.network, queue.addOperations(operations), operations);
      return { acknowledged: part.waitAcknowledged(), settled: part.waitSettled() };
    };
    const expectRefusal = (submission: ReturnType<typeof submit>) =>
      Promise.all(Object.values(submission).map((promise) => assert.rejects(promise, new RegExp(cause))));
    for (let count = 0; count < 10; count++) {
      add(order, 1024);
    }
    const cancelOrder: Operation = { kind: "cancelOrder", clientOrderId: 9n };
    const refusals = [expectRefusal(submit(order))];
    const first = submit(cancel);
    refusals.push(expectRefusal(submit(cancel, order)));
    const second = submit(cancelOrder, cancel);
    await advanceTime(0);
    if (laterCredit) {
      setCredit(laterCredit);
    }
    await advanceTime(1100);
    const cancels = sealed.at(-1) as Bundle;
    assert.deepEqual(cancels.operations, [cancel, cancelOrder, cancel]);
    await Promise.all(refusals);

    const acknowledgment = { batch: 7n };
    const outcome = { results: [ResultCode.OK, ResultCode.UNKNOWN_ORDER, ResultCode.OK], creations: [] };
    cancels.acknowledged.resolve(acknowledgment as never);
    cancels.applied.resolve({ batch: 7n, outcome, orders: { getResult() {}, selectFirstBatches() {} } } as never);
    await assert.rejects(second.settled, { index: 0, code: ResultCode.UNKNOWN_ORDER });
    assert.deepEqual((await first.settled).codes, [ResultCode.OK]);
    assert.equal(await first.acknowledged, acknowledgment);
  });
}

test("a lack of credit refuses the orders behind a cancel that waits", async (context) => {
  const credit = { orderUnits: computeUnits(1024), validMs: 1600 };
  const { queue, add, advanceTime } = createQueue(context, credit);
  queue.quota.applyAnnouncement(Infinity);
  const cancels = Array.from({ length: 10 }, () => add(cancel, 1024));
  const last = add(order);
  await advanceTime(1100);
  assert.equal(queue.bundles.at(-1), cancels[9]);
  await assertRefused(last, /has used its credit/);
});

test("a large submission fills each batch up to the trader's quota", async (context) => {
  const { session, queue, sealed, add, advanceTime } = createQueue(context, { orderUnits: 1_000_000 });
  queue.quota.applyAnnouncement(8192);
  queue.quota.observeOverQuota();
  const value = create(TraderSchema, { limits: [{ kind: LimitKind.QUOTA_SLOTS, value: 5000 }] });
  session.channels.get(1n)?.handleMessage({ case: "trader", value }, session.primary as never);
  await advanceTime(0);
  for (let count = 0; count < 20; count++) {
    add(order, 1024);
  }
  for (const expectedCount of [4, 8, 12]) {
    await advanceTime(200);
    assert.equal(sealed.length, expectedCount);
    queue.quota.usedSlots = 0;
  }
});

test("after over_quota, one envelope at a time is sent until the quota has been read", async (context) => {
  const { queue, sealed, add, advanceTime } = createQueue(context, { orderUnits: 1_000_000 });
  queue.quota.applyAnnouncement(8192);
  queue.quota.observeOverQuota();
  for (let count = 0; count < 8; count++) {
    add(order, 1024);
  }
  await advanceTime(200);
  assert.equal(sealed.length, 1);
});

test("an overdue bundle names the quota that delayed it", async (context) => {
  const { queue, add, advanceTime } = createQueue(context, { orderUnits: 1_000_000 });
  queue.quota.applyAnnouncement(1024);
  add(order, 1024);
  add(order, 1024);
  await advanceTime(200);
  const [waiting] = queue.bundles;
  assert.ok(waiting);
  queue.quota.usedSlots = 0;
  context.mock.timers.setTime(Date.now() + 5000);
  await advanceTime(200);
  await assertRefused(waiting, /quota/);
});

test("a bundle fits a small quota with its padding", async (context) => {
  const { queue, sealed, add, advanceTime } = createQueue(context, { orderUnits: 1_000_000 });
  queue.quota.applyAnnouncement(100);
  for (let count = 0; count < 1000; count++) {
    add(order);
  }
  await advanceTime(200);
  assert.deepEqual(
    sealed.map(({ operationCount }) => operationCount),
    [64],
  );
});

test("fragments join into one batch", () => {
  const createBatch = (accounts: bigint[], hasMore: boolean) => {
    const records = accounts.map((value) => ({ record: { case: "accountCreated" as const, value } }));
    return create(SettledBatchSchema, { batch: 7n, hasMore, traders: [{ trader: 1, records }] });
  };
  assert.deepEqual(joinFragment(createBatch([1n], true), createBatch([2n], false)), createBatch([1n, 2n], false));
  assert.throws(() => joinFragment(createBatch([], true), { ...createBatch([], false), batch: 8n }), /last fragment/);
});

test("each submission waits for its own delivery timeout", async (context) => {
  const { session, add, advanceTime } = createQueue(context, { orderUnits: 1000 });
  session.view.cutCurrentAtMs = -Infinity;
  const stepMs = 100;
  const refusalAgesMs: number[] = [];
  for (let index = 0; index < 100; index++) {
    const submittedAtMs = Date.now();
    void add(index % 2 ? cancel : order).applied.promise.then(() => refusalAgesMs.push(Date.now() - submittedAtMs));
    await advanceTime(stepMs);
  }
  assert.ok(refusalAgesMs.length > 40);
  assert.deepEqual(
    refusalAgesMs.filter((ageMs) => ageMs < 5000 || ageMs > 5250 + 2 * stepMs),
    [],
  );
});
