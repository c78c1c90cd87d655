import assert from "node:assert/strict";
import { test } from "node:test";
import { computeCallExpiry, emulateCallOrders } from "../src/call-order.js";
import { Side, TimeInForce } from "../src/generated/kiwara/v1/records_pb.js";

const END_MS = 1_800_000_000_000n;

function computeSentExpiry(expiryMs: bigint, rulesVersion: number): bigint {
  const timeInForce = TimeInForce.GOOD_TILL_TIME;
  const order = { clientOrderId: 1n, account: 2, instrument: 0, side: Side.BUY, timeInForce, price: 1, quantity: 1 };
  const operation = { kind: "placeOrder", order: { ...order, expiryMs } } as const;
  emulateCallOrders([operation], {
    shard_count: 1,
    batch_interval_ms: 5000,
    reveal_window_ms: 100,
    max_unsettled_batches: 10,
    max_expiry_batches: 10,
    rules_version: rulesVersion,
  });
  return operation.order.expiryMs;
}

test("a call order gets a time as its expiry only before rules 6", () => {
  assert.equal(computeSentExpiry(computeCallExpiry(END_MS), 6), 201_800_000_000_000n);
  assert.equal(computeSentExpiry(computeCallExpiry(END_MS), 5), END_MS + 7000n);
  assert.equal(computeSentExpiry(END_MS, 5), END_MS);
});
