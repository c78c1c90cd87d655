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
function createQueue(context: TestContext, credit: MessageInitShape<typeof CreditSchema>) {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1000 });
  const network = createFixtureNetwork();
  network.file.parameters.rules_version = 3;
  const session = new Session({ network, gateways: ["ws://127.0.0.1"] });
  session.view.cutCurrentAtMs = Infinity;
  const sealed: Bundle[] = [];
  const queue: Queue = new Queue(session, 1, {} as never, new SubmissionOrder(new Map()), (bundle) => {
    queue.credit.balance -= computeUnits(bundle.operationCount);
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
  return { session, queue, sealed, add, setCredit, advanceTime };
}

async function assertRefused(bundle: Bundle, expected: RegExp): Promise<void> {
  const { status, cause } = (await bundle.applied.promise) as Failure;
  assert.equal(status, "refused");
  assert.match(String(cause), expected);
}

test("under overload bundles wait for their batch, and orders are refused before cancels", async (context) => {
  const { sealed, add, advanceTime } = createQueue(context, {
    orderUnits: 1,
    cancelUnits: 2,
    bundleBatches: 2,
    overloaded: true,
  });
  const first = add(order);
  await assertRefused(add(order), /overloaded: the trader has used its credit/);
  assert.equal(add(cancel), first);
  await assertRefused(add(cancel), /has used its credit/);
  await advanceTime(390);
  assert.deepEqual(sealed, []);
  await advanceTime(20);
  assert.deepEqual(sealed, [first]);
});

test("a stall is named as the cause of a refusal, and allows cancels", async (context) => {
  const { sealed, add, advanceTime } = createQueue(context, { cancelUnits: 100 });
  await assertRefused(add(order), /batches do not settle/);
  const cancels = add(cancel, 3);
  await assertRefused(add(order), /batches do not settle/);
  await advanceTime(0);
  assert.deepEqual(sealed, [cancels]);
});

test("operations wait for credit until an overload, and a cancel follows its orders", async (context) => {
  const orderUnits = computeUnits(1024);
  const { session, queue, sealed, add, setCredit, advanceTime } = createQueue(context, {
    orderUnits,
    cancelUnits: 2048,
  });
  queue.quota.applyAnnouncement(Infinity);
  const bundles = Array.from({ length: 10 }, () => add(order, 1024));
  const cancels = add(cancel);
  await advanceTime(0);
  assert.deepEqual(sealed, bundles.slice(0, 2));
  await advanceTime(230);
  assert.deepEqual(sealed, bundles.slice(0, 3));
  session.view.cutBatch++;
  setCredit({ orderUnits, cancelUnits: 2048, overloaded: true });
  await advanceTime(230);
  assert.deepEqual(sealed, [...bundles.slice(0, 4), cancels]);
  await assertRefused(bundles[4] as Bundle, /has used its credit/);
});

test("a trader earns two intervals and keeps its overload while it awaits a cut", async (context) => {
  const credit = { orderUnits: computeUnits(128), validMs: 300, overloaded: true };
  const { session, sealed, add, advanceTime } = createQueue(context, credit);
  const offerOrders = async (durationMs: number) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      add(order, 128);
      await advanceTime(10);
    }
  };
  await offerOrders(900);
  assert.equal(sealed.length, 4);
  session.view.cutBatch++;
  await offerOrders(200);
  assert.equal(sealed.length, 5);
});

test("a limited trader refuses its orders after an outage of eight intervals", async (context) => {
  const credit = { orderUnits: computeUnits(1024), cancelUnits: 2048, validMs: 1600 };
  const { queue, add, setCredit, advanceTime } = createQueue(context, credit);
  queue.quota.applyAnnouncement(Infinity);
  const bundles = Array.from({ length: 10 }, () => add(order, 1024));
  await advanceTime(1500);
  assert.equal(queue.bundles.at(-1), bundles[9]);
  await advanceTime(200);
  assert.equal(queue.bundles.length, 0);
  assert.ok(add(order) !== queue.bundles.at(-1));
  await assertRefused(bundles[9] as Bundle, /no gateway has renewed it/);
  setCredit(credit);
  assert.equal(add(order), queue.bundles.at(-1));
});

for (const [cause, laterCredit] of [
  ["no gateway has renewed it", undefined],
  ["has used its credit", { orderUnits: 1, cancelUnits: 2048, overloaded: true }],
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
    await advanceTime(1700);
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

test("an outage refuses the orders behind a cancel that waits", async (context) => {
  const credit = { orderUnits: computeUnits(1024), validMs: 1600 };
  const { queue, add, advanceTime } = createQueue(context, credit);
  queue.quota.applyAnnouncement(Infinity);
  const cancels = Array.from({ length: 10 }, () => add(cancel, 1024));
  const last = add(order);
  await advanceTime(1700);
  assert.equal(queue.bundles.at(-1), cancels[9]);
  await assertRefused(last, /no gateway has renewed it/);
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
