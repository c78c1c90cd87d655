// Runs the queue against a small quota, on virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Bundle, BundlePart } from "../src/bundle.js";
import { computeSlots } from "../src/credit.js";
import { Side, TimeInForce } from "../src/index.js";
import type { Operation } from "../src/operations.js";
import { Queue } from "../src/queue.js";

const INTERVAL_MS = 200;
const CANCEL: Operation = { kind: "cancelAll" };
const ORDER: Operation = {
  kind: "placeOrder",
  order: {
    clientOrderId: 1n,
    account: 2,
    instrument: 0,
    side: Side.BUY,
    price: 1,
    quantity: 1,
    timeInForce: TimeInForce.ONE_BATCH,
  },
};

function createQueue(
  context: TestContext,
  reportedSlots: number,
  holdsDuringOverload = true,
  intervalMs = INTERVAL_MS,
) {
  let nowMs = 1000;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Date, "now", () => nowMs);
  const parameters = { rules_version: 5, batch_interval_ms: intervalMs };
  const view = { defaultQuotaSlots: reportedSlots, cutBatch: 100n, parameters };
  let flush = () => {};
  const schedule = (_: number, callback: () => void) => {
    flush = callback;
    return () => {};
  };
  const session = { view, primary: { checkRoundTrip() {} }, failover: { timers: { schedule } } };
  const sealed: Bundle[] = [];
  const queue: Queue = new Queue(
    session as never,
    1,
    {} as never,
    { checkNewBundle() {} } as never,
    holdsDuringOverload,
    (bundle) => {
      queue.quota.usedSlots += computeSlots(bundle.operationCount);
      sealed.push(bundle);
    },
  );
  context.mock.method(queue.credit, "checkBundle", () => undefined);
  context.mock.method(queue.schedule, "computeDelayMs", () => 1);
  context.mock.method(queue.quota, "checkSlots", (slots: number) =>
    queue.quota.hasRoom(slots) ? undefined : new Error(),
  );
  const submit = (operation: Operation, count: number) => {
    const operations = Array<Operation>(count).fill(operation);
    return new BundlePart({} as never, queue.addOperations(operations), operations);
  };
  /** Returns the bundles that were sealed for the batch. */
  const cutBatch = () => {
    flush();
    nowMs += intervalMs;
    view.cutBatch++;
    queue.quota.usedSlots = 0;
    return sealed.splice(0);
  };
  return { queue, view, submit, cutBatch };
}

test("a cancel does not wait behind orders without quota", async (context) => {
  const { submit, cutBatch } = createQueue(context, 32);
  const orders = Array.from({ length: 20 }, () => submit(ORDER, 32));
  submit(CANCEL, 1);
  cutBatch();
  assert.deepEqual(cutBatch()[0]?.operations, [CANCEL]);
  await assert.rejects(async () => orders[1]?.waitSettled(), { status: "refused" });
});

test("held cancels wait while the quota admits earlier ones, and the orders behind them do not", async (context) => {
  const { submit, cutBatch } = createQueue(context, 32);
  Array.from({ length: 40 }, () => submit(CANCEL, 32));
  const order = submit(ORDER, 1);
  const sealed = Array.from({ length: 50 }, cutBatch).flat();
  assert.equal(sealed.length, 40);
  await assert.rejects(order.waitSettled(), { status: "refused" });
});

test("cancels fit a quota that no gateway reports", (context) => {
  const { queue, view, submit, cutBatch } = createQueue(context, 8192);
  let dueCount = 100;
  let admittedCount = 0;
  for (let round = 0; round < 20; round++) {
    Array.from({ length: dueCount }, () => submit(CANCEL, 1));
    dueCount = 0;
    let freeSlots = 32;
    for (const { operationCount } of cutBatch()) {
      const slots = computeSlots(operationCount);
      if (slots > freeSlots) {
        queue.quota.estimate.observeRejection(slots, view.cutBatch);
        dueCount += operationCount;
      } else {
        queue.quota.estimate.observeAdmission(slots, view.cutBatch);
        freeSlots -= slots;
        admittedCount += operationCount;
      }
    }
  }
  assert.equal(admittedCount, 100);
  view.cutBatch += 50n;
  assert.equal(queue.quota.slots, 8192);
});

test("a renewal of the dead-man switch does not displace orders", (context) => {
  const { submit, cutBatch } = createQueue(context, 32);
  Array.from({ length: 10 }, () => submit(ORDER, 32));
  submit({ kind: "setDeadManSwitch" } as Operation, 1);
  assert.equal(Array.from({ length: 11 }, cutBatch).flat().length, 11);
});

test("collisions leave a light sender its rate", (context) => {
  const { estimate } = createQueue(context, 256).queue.quota;
  for (let batch = 100n; batch < 160n; batch += 2n) {
    estimate.observeAdmission(1, batch);
    estimate.observeRejection(1, batch + 1n);
    assert.ok(estimate.limitQuota(256, batch + 1n) >= 4);
  }
  assert.equal(estimate.limitQuota(256, 172n), 256);
});

test("cancels that the estimate delays are not refused", (context) => {
  const { queue, submit, cutBatch } = createQueue(context, 256, false, 600);
  for (let batch = 92n; batch <= 100n; batch++) {
    queue.quota.estimate.observeRejection(1, batch);
  }
  Array.from({ length: 100 }, () => submit(CANCEL, 1));
  assert.equal(Array.from({ length: 20 }, cutBatch).flat().length, 100);
});

test("a cancel displaces only the orders that outlast the hold timeout", (context) => {
  const { submit, cutBatch } = createQueue(context, 32, false);
  for (const [bundleCount, maxSealedCount] of [
    [3, 4],
    [20, 8],
  ] as const) {
    Array.from({ length: bundleCount }, () => submit(ORDER, 32));
    submit(CANCEL, 1);
    const sealed = Array.from({ length: 8 }, cutBatch).flat();
    assert.ok(sealed.length >= 4 && sealed.length <= maxSealedCount, `${sealed.length} bundles were sealed`);
    assert.deepEqual(sealed.at(-1)?.operations, [CANCEL]);
  }
});
