// Runs the queue on virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Bundle } from "../src/bundle.js";
import { ChainView } from "../src/chain-view.js";
import { Side, TimeInForce } from "../src/index.js";
import { encodeBody, type Operation } from "../src/operations.js";
import { packBody } from "../src/packed-body.js";
import { isUndeliverable, Queue } from "../src/queue.js";
import { readElapsedMs } from "../src/timers.js";
import { createFixtureNetwork } from "./scripted-gateway.js";

const INTERVAL_MS = 200;

function mockClocks(context: TestContext) {
  const clocks = { monotonicMs: 1000, skewMs: Date.now() };
  context.mock.method(performance, "now", () => clocks.monotonicMs);
  context.mock.method(Date, "now", () => clocks.monotonicMs + clocks.skewMs);
  return clocks;
}

/** Returns whether the cut is stale after `elapsedBatches` on a live link whose stream has shown `streamedBatches`. */
function isStaleAfter(context: TestContext, expiryBatches: number, elapsedBatches: number, streamedBatches: bigint) {
  const clocks = mockClocks(context);
  const view = Object.assign(new ChainView(createFixtureNetwork()), { expiryBatches, cutBatch: 100n });
  view.markProbed(readElapsedMs());
  clocks.monotonicMs += elapsedBatches * INTERVAL_MS;
  view.advanceSettled(100n + streamedBatches);
  view.cutCurrentAtMs = readElapsedMs();
  const { isCutStale } = view;
  context.mock.restoreAll();
  return isCutStale;
}

test("the cut is stale while the stream replays old batches, or skips too many for the expiry", (context) => {
  assert.equal(isStaleAfter(context, 25, 40, 30n), false);
  assert.equal(isStaleAfter(context, 25, 40, -50n), true);
  assert.equal(isStaleAfter(context, 5, 1, 0n), false);
  assert.equal(isStaleAfter(context, 5, 4, 0n), true);
});

test("a backward step of the clock does not extend the delivery timeout, and a suspension counts", (context) => {
  const clocks = mockClocks(context);
  const beforeStep = new Bundle();
  clocks.skewMs -= 60_000;
  clocks.monotonicMs += 4999;
  assert.equal(isUndeliverable(beforeStep), false);
  clocks.monotonicMs += 2;
  assert.equal(isUndeliverable(beforeStep), true);
  const beforeSuspension = new Bundle();
  clocks.skewMs += 6000;
  assert.equal(isUndeliverable(beforeSuspension), true);
});

test("a long batch interval does not hold an operation until it is refused", (context) => {
  mockClocks(context);
  const schedule = context.mock.fn<(delayMs: number) => void>();
  const session = { view: new ChainView(createFixtureNetwork()), failover: { timers: { schedule } } };
  const queue = new Queue(session as never, 1, {} as never, {} as never, false, () => {});
  queue.schedule.observeNextCut({ batch: 101n, deadlineUs: 50e6, intervalUs: 60e6 } as never, 0);
  queue.addOperations([{ kind: "cancelAll" }]);
  assert((schedule.mock.calls[0]?.arguments[0] ?? Infinity) < 5000);
});

test("an operation's delivery timeout counts from its call, and a later operation does not extend it", (context) => {
  const clocks = mockClocks(context);
  const session = { view: new ChainView(createFixtureNetwork()), failover: { timers: { schedule: () => () => {} } } };
  const queue = new Queue(session as never, 1, {} as never, {} as never, true, () => {});
  context.mock.method(queue.schedule, "computeDelayMs", () => 1);
  const calledAtMs = readElapsedMs();
  clocks.monotonicMs += 4000;
  const bundles = [undefined, calledAtMs, undefined].map((time) => queue.addOperations([{ kind: "cancelAll" }], time));
  clocks.monotonicMs += 1000;
  assert.deepEqual(bundles.map(isUndeliverable), [false, true, false]);
});

test("a bigint time in force is validated and encoded like a number", () => {
  const fields = { clientOrderId: 1n, account: 2, instrument: 0, side: Side.BUY, price: 1, quantity: 1 };
  const buildOrder = (timeInForce: number | bigint, expiryMs?: number): Operation[] => [
    { kind: "placeOrder", order: { ...fields, timeInForce: timeInForce as TimeInForce, expiryMs } },
  ];
  const timeInForce = TimeInForce.GOOD_TILL_TIME;
  assert.throws(() => encodeBody(buildOrder(BigInt(timeInForce))), RangeError);
  for (const encode of [encodeBody, packBody]) {
    assert.deepEqual(encode(buildOrder(BigInt(timeInForce), 2e12)), encode(buildOrder(timeInForce, 2e12)));
  }
});

/** Returns the number of bundles sealed within 5 s while the primary's probe reply waits behind other frames. */
function countSealedDuringReplay(context: TestContext, hasStandby: boolean, epoch = 0): number {
  const clocks = mockClocks(context);
  const view = new ChainView(createFixtureNetwork());
  const primary = { isProbeBehindFrames: true, probeWaitMs: 0, sendProbe() {}, checkRoundTrip() {} };
  const standby = { sendProbe: () => view.markProbed(readElapsedMs()) };
  const callbacks: (() => void)[] = [];
  const schedule = (_: number, callback: () => void) => {
    callbacks.push(callback);
    return () => {};
  };
  const failover = {
    standby: hasStandby ? standby : undefined,
    timers: { schedule },
    retainSecondLink: () => () => {},
    dialSecondLink: () => {
      failover.standby = standby;
    },
  };
  Object.assign(view, { header: epoch ? { epoch, batch: 100 } : undefined });
  const session = { view, primary, failover };
  const sealBundle = context.mock.fn();
  const queue = new Queue(session as never, 1, {} as never, { checkNewBundle() {} } as never, false, sealBundle);
  context.mock.method(queue.quota, "checkSlots", () => undefined);
  context.mock.method(queue.schedule, "computeDelayMs", () => 1);
  clocks.monotonicMs += 10_000;
  queue.addOperations([{ kind: "cancelAll" }]);
  for (; primary.probeWaitMs < 4900; primary.probeWaitMs += 100) {
    clocks.monotonicMs += 100;
    callbacks.shift()?.();
  }
  return sealBundle.mock.callCount();
}

test("the standby refreshes a stale cut while the primary's reply waits behind a replay", (context) => {
  assert.equal(countSealedDuringReplay(context, true), 1);
});

test("without a standby, a second link refreshes a stale cut during a replay", (context) => {
  assert.equal(countSealedDuringReplay(context, false, 1), 1);
});

test("without a standby or escrow, nothing is sealed during a replay, since its reveal would be late", (context) => {
  assert.equal(countSealedDuringReplay(context, false), 0);
});
